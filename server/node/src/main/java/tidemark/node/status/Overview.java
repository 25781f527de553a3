package tidemark.node.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;
import tidemark.postgres.mirror.MirrorStatus;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the status page and {@code tidemark status} show. A node that has fallen silent stays in
 * {@code nodes}, and counts in no other figure.
 *
 * @param queries the busiest, each second, on the few nodes of each site that report them
 * @param postgres the leader's mirror, if there is one
 */
public record Overview(
    String servedBy,
    boolean wholeCluster,
    List<Site> sites,
    List<NodeState> nodes,
    List<QueryLoad> queries,
    @Nullable MirrorStatus postgres) {

  private static final long SILENT_MILLIS = 3_000;
  private static final int MAX_QUERIES = 15;
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /**
   * A site's caches.
   *
   * @param partitionLagMillis for each partition, the worst of its nodes; empty if none is known
   */
  public record Site(
      String name, int nodes, int readyNodes, List<Long> partitionLagMillis, Traffic perSecond) {}

  /**
   * One node.
   *
   * @param role {@code leader}, {@code follower}, {@code relay} or {@code cache}
   * @param state {@code ready}, {@code not ready} or {@code silent}
   * @param lagMillis of its worst partition; null if it follows no log
   * @param warmPercent how much of its planned rows a cache has; null for a replica
   * @param diskBytes what they take on its disk; likewise
   */
  public record NodeState(
      String name,
      String site,
      String role,
      String state,
      long heardMillisAgo,
      @Nullable Long lagMillis,
      @Nullable Integer warmPercent,
      @Nullable Long diskBytes,
      Traffic perSecond) {}

  private record Aged(Report report, long ageMillis) {
    boolean isLive() {
      return ageMillis < SILENT_MILLIS;
    }
  }

  public static Overview of(StatusExchange.Gathered gathered) {
    List<Aged> all =
        gathered.reports().stream()
            .map(heard -> new Aged(Report.decode(heard.report()), heard.ageMillis()))
            .sorted(
                Comparator.comparing((Aged one) -> !one.report.isReplica())
                    .thenComparing(one -> one.report.node().site())
                    .thenComparingInt(one -> one.report.node().name().length())
                    .thenComparing(one -> one.report.node().name()))
            .toList();
    Map<String, List<Aged>> cachesBySite = new LinkedHashMap<>();
    Map<String, QueryLoad> queries = new HashMap<>();
    for (Aged one : all) {
      if (!one.report.isReplica()) {
        cachesBySite.computeIfAbsent(one.report.node().site(), _ -> new ArrayList<>()).add(one);
      }
      if (one.isLive()) {
        one.report.queries().forEach(query -> queries.merge(query.sql(), query, QueryLoad::plus));
      }
    }
    return new Overview(
        gathered.servedBy(),
        gathered.isWholeCluster(),
        cachesBySite.entrySet().stream().map(site -> site(site.getKey(), site.getValue())).toList(),
        all.stream().map(Overview::node).toList(),
        QueryLoad.top(queries.values(), MAX_QUERIES),
        all.stream()
            .filter(Aged::isLive)
            .map(one -> one.report.postgres())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  private static Site site(String name, List<Aged> caches) {
    List<Report> live = caches.stream().filter(Aged::isLive).map(Aged::report).toList();
    List<Long> worstLags = new ArrayList<>();
    Traffic traffic = Traffic.NONE;
    for (Report report : live) {
      traffic = traffic.combine(report.perSecond(), Long::sum);
      List<Long> lags = report.partitionLagMillis();
      for (int partition = 0; partition < lags.size(); partition++) {
        if (partition == worstLags.size()) {
          worstLags.add(0L);
        }
        worstLags.set(partition, Math.max(worstLags.get(partition), lags.get(partition)));
      }
    }
    int ready = (int) live.stream().filter(Report::isReady).count();
    return new Site(name, caches.size(), ready, worstLags, traffic);
  }

  private static NodeState node(Aged one) {
    Report report = one.report;
    String role =
        report.isReplica()
            ? (report.hasDuty() ? "leader" : "follower")
            : (report.hasDuty() ? "relay" : "cache");
    Peer peer = report.node();
    if (!one.isLive()) {
      return new NodeState(
          peer.name(), peer.site(), role, "silent", one.ageMillis, null, null, null, Traffic.NONE);
    }
    return new NodeState(
        peer.name(),
        peer.site(),
        role,
        report.isReady() ? "ready" : "not ready",
        one.ageMillis,
        report.partitionLagMillis().stream().max(Long::compare).orElse(null),
        report.isReplica() ? null : report.warmPercent(),
        report.isReplica() ? null : report.diskBytes(),
        report.perSecond());
  }

  public byte[] toJson() {
    return JSON.writeValueAsBytes(this);
  }

  public static Overview fromJson(byte[] json) {
    return JSON.readValue(json, Overview.class);
  }
}

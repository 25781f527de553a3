package tidemark.node.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.node.status.NodeState.Lag;
import tidemark.node.status.NodeState.State;
import tidemark.postgres.mirror.MirrorStatus;

/**
 * What the status page and {@code tidemark status} show. A node that is missing stays in {@code
 * nodes} and in its site's count, and adds to no other figure.
 *
 * @param problems the worst first
 * @param nodes the replicas, and then the caches by site
 * @param postgres the leader's mirror, if there is one
 */
public record Overview(
    String servedBy,
    boolean wholeCluster,
    List<Problem> problems,
    List<Site> sites,
    List<NodeState> nodes,
    List<QueryLoad> queries,
    List<SiteWaits> waits,
    List<Event> events,
    @Nullable MirrorStatus postgres) {

  private static final int BUSIEST_QUERIES = 16;

  /**
   * A site's caches. What none of them has reported is null or empty.
   *
   * @param partitionLagMillis for each partition, the worst of its nodes
   */
  public record Site(
      String name,
      int nodes,
      @Nullable Integer readyNodes,
      List<Long> partitionLagMillis,
      @Nullable Lag lag,
      @Nullable Traffic perSecond) {}

  public static Overview of(Gathered gathered) {
    return of(
        gathered,
        nodes ->
            gathered.isWholeCluster()
                ? NodeProblems.newLeader(nodes)
                : Optional.of(NodeProblems.noLeader(gathered.servedBy(), nodes)));
  }

  /** For a node that has asked no other. */
  public static Overview ofOneNode(Gathered own) {
    return of(own, _ -> Optional.empty());
  }

  private static Overview of(
      Gathered gathered, Function<List<NodeState>, Optional<Problem>> whyIncomplete) {
    List<Report> reports = new ArrayList<>();
    List<NodeState> nodes = new ArrayList<>();
    for (Gathered.Heard heard : gathered.reports()) {
      reports.add(Report.decode(heard.report()));
      nodes.add(NodeState.of(reports.getLast(), heard.ageMillis()));
    }
    for (Gathered.Absent node : gathered.absent()) {
      State silence = node.isMissing() ? State.MISSING : State.UNKNOWN;
      Long silentMillis = node.silentMillis() < 0 ? null : node.silentMillis();
      nodes.add(
          NodeState.absent(node.name(), node.site(), node.isReplica(), silence, silentMillis));
    }
    nodes.sort(
        Comparator.comparing(NodeState::servesASite)
            .thenComparing(NodeState::site)
            .thenComparingInt(node -> node.name().length())
            .thenComparing(NodeState::name));
    MirrorStatus postgres =
        reports.stream().map(Report::postgres).filter(Objects::nonNull).findFirst().orElse(null);
    List<Problem> problems = new ArrayList<>(Problem.of(nodes, postgres));
    for (Report report : reports) {
      if (report.refusal() != null) {
        problems.add(NodeProblems.turnsAway(report.node().name(), report.refusal()));
      }
    }
    problems.addAll(MirrorProblems.ofStandbys(reports));
    problems.addAll(
        Notice.problems(
            reports.stream()
                .collect(
                    Collectors.toMap(
                        report -> report.node().name(),
                        Report::notices,
                        (one, _) -> one,
                        LinkedHashMap::new))));
    problems.addAll(NodeProblems.ofSiteStandbys(reports));
    if (reports.stream()
        .flatMap(report -> report.notices().stream())
        .anyMatch(notice -> notice.kind() == Notice.Kind.HOME_UNUSED)) {
      // A second home is meant to wait for its standby.
      problems.removeIf(problem -> problem.text().contains("the server is a standby"));
    }
    List<String> withoutUdp = namesOf(reports, Report::lacksUdp);
    if (!withoutUdp.isEmpty()) {
      problems.add(NodeProblems.withoutUdp(withoutUdp));
    }
    List<String> expired = namesOf(reports, Report::hasExpiredCertificate);
    if (!expired.isEmpty()) {
      problems.add(NodeProblems.expiredCertificates(expired));
    }
    NodeProblems.ofRefusedSaves(reports).ifPresent(problems::add);
    List<String> loggingIn = namesOf(reports, Report::waitsForLogins);
    if (!loggingIn.isEmpty()) {
      problems.add(NodeProblems.slowLogins(loggingIn));
    }
    // Missing home nodes are the cause of all the rest.
    boolean isCause = nodes.stream().anyMatch(node -> node.state() == State.MISSING);
    whyIncomplete.apply(nodes).ifPresent(why -> problems.add(isCause ? 0 : problems.size(), why));
    problems.sort(Comparator.comparing(Problem::severity));
    return new Overview(
        gathered.servedBy(),
        gathered.isWholeCluster(),
        problems,
        nodes.stream()
            .filter(NodeState::servesASite)
            .map(NodeState::site)
            .distinct()
            .map(site -> site(site, nodes, reports))
            .toList(),
        nodes,
        QueryLoad.of(reports, BUSIEST_QUERIES),
        SiteWaits.of(reports),
        Event.of(reports),
        postgres);
  }

  private static List<String> namesOf(List<Report> reports, Predicate<Report> isMeant) {
    return reports.stream().filter(isMeant).map(report -> report.node().name()).sorted().toList();
  }

  private static Site site(String name, List<NodeState> nodes, List<Report> reports) {
    List<State> states =
        nodes.stream()
            .filter(node -> node.servesASite() && node.site().equals(name))
            .map(NodeState::state)
            .toList();
    List<Long> worstLags = new ArrayList<>();
    Traffic traffic = null;
    for (Report report : reports) {
      if (report.isReplica() || !report.node().site().equals(name)) {
        continue;
      }
      traffic = report.perSecond().combine(traffic == null ? Traffic.NONE : traffic, Long::sum);
      List<Long> lags = report.partitionLagMillis();
      for (int partition = 0; partition < lags.size(); partition++) {
        if (partition == worstLags.size()) {
          worstLags.add(0L);
        }
        worstLags.set(partition, Math.max(worstLags.get(partition), lags.get(partition)));
      }
    }
    Integer ready =
        states.contains(State.UNKNOWN)
            ? null
            : (Integer) (int) states.stream().filter(State::answersReads).count();
    return new Site(name, states.size(), ready, worstLags, Lag.of(worstLags), traffic);
  }

  public byte[] toJson() {
    return StatusJson.MAPPER.writeValueAsBytes(this);
  }

  public static Overview fromJson(byte[] json) {
    return StatusJson.MAPPER.readValue(json, Overview.class);
  }
}

package tidemark.node.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import tidemark.core.Scheduler;
import tidemark.frontend.queries.Figures;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.QueryStatistics;
import tidemark.net.Peer;
import tidemark.sql.syntax.Redaction;

/** Turns a node's running totals into a report on the time since the last one. */
final class Reporter {
  private static final int MAX_QUERIES = 10;
  private static final int MAX_SQL_CHARS = 400;

  /** Queries spread evenly over a site, so a few of its nodes can speak for it. */
  private static final int NODES_THAT_REPORT_QUERIES = 4;

  private final Peer self;
  private final Observed node;
  private final StatusExchange.Meters meters;
  private final QueryStatistics queries;
  private Traffic lastTraffic = Traffic.NONE;
  private Map<String, Long> invalidations = Map.of();
  private long lastNanos;

  Reporter(
      Peer self,
      Observed node,
      StatusExchange.Meters meters,
      QueryStatistics queries,
      long nowNanos) {
    this.queries = queries;
    this.self = self;
    this.node = node;
    this.meters = meters;
    lastNanos = nowNanos;
  }

  Report next(long nowNanos) {
    double seconds = Math.max(1, nowNanos - lastNanos) / (double) Scheduler.SECONDS;
    LongBinaryOperator rate = (now, before) -> Math.round(Math.max(0, now - before) / seconds);
    Traffic traffic = traffic();
    Report report =
        new Report(
            self,
            node.isReplica(),
            node.hasDuty(),
            node.isReady(),
            node.partitionLagMillis(),
            (int) (100 * meters.value("tidemark_warmth")),
            (long) meters.value("tidemark_disk_bytes"),
            traffic.combine(lastTraffic, rate),
            loads(rate),
            node.mirrorStatus());
    lastTraffic = traffic;
    lastNanos = nowNanos;
    return report;
  }

  private Traffic traffic() {
    return new Traffic(
        reads("node") + reads("site"),
        reads("home"),
        (long) meters.value("tidemark_reads_refused_total"),
        (long) meters.value("tidemark_db_commits_total"),
        (long) meters.value("tidemark_db_reads_total"));
  }

  private long reads(String source) {
    return (long) meters.value("tidemark_reads_total", "source", source);
  }

  private List<QueryLoad> loads(LongBinaryOperator rate) {
    String name = self.name();
    long rank = node.neighbours().stream().filter(peer -> peer.name().compareTo(name) < 0).count();
    if (rank >= NODES_THAT_REPORT_QUERIES) {
      return List.of();
    }
    Map<String, Long> before = invalidations;
    Map<String, String> causes = new HashMap<>();
    invalidations = new HashMap<>();
    for (Observed.Invalidations each : node.invalidations()) {
      String shape = Redaction.shapeOf(each.sql());
      invalidations.merge(shape, each.count(), Long::sum);
      causes.put(shape, each.cause());
    }
    List<QueryLoad> loads = new ArrayList<>();
    for (Figures read : queries.busiest(MAX_QUERIES, Reporter::isBusyRead)) {
      long count = invalidations.getOrDefault(read.query(), 0L);
      loads.add(
          new QueryLoad(
              Redaction.shorten(read.query(), MAX_SQL_CHARS),
              Math.round(read.callsPerSecond()),
              rate.applyAsLong(count, before.getOrDefault(read.query(), count)),
              causes.getOrDefault(read.query(), ""),
              read.calls(),
              read.localShare(),
              read.quantileMillis(0.99),
              read.whyNotLocal()));
    }
    return loads;
  }

  private static boolean isBusyRead(Figures figures) {
    return figures.kind() == Kind.READ && figures.callsPerSecond() >= 0.01;
  }
}

package tidemark.node.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.node.status.NodeState.State;
import tidemark.session.queries.Figures;
import tidemark.session.queries.QueryStatistics;
import tidemark.sql.syntax.Redaction;

/** Turns a node's running totals into a report on the time since the last one. */
final class Reporter {
  private static final int MAX_SQL_CHARS = 400;

  /** More than the page shows, since nodes rank their shapes differently. */
  private static final int BUSIEST_QUERIES = 24;

  /** An idle shape is reported until its waits have faded to less. */
  private static final double LEAST_WAITED_MILLIS = 10;

  /** To spare a large site's link, its other nodes report only the shape longest waited for. */
  private static final int NODES_THAT_REPORT_QUERIES = 8;

  /** Longer than a cache ever waits before it tries a failed disk again. */
  private static final long DISK_FAILURE_SHOWN_NANOS = 900 * Scheduler.SECONDS;

  private final Peer self;
  private final Observed node;
  private final StatusExchange.Meters meters;
  private final QueryStatistics queries;
  private final LoginWaits loginWaits = new LoginWaits();
  private final Chronicle chronicle;
  Supplier<List<Notice>> notices = List::of;
  private Traffic lastTraffic = Traffic.NONE;
  private ForwardedRequests lastRequests = ForwardedRequests.NONE;
  private Map<String, String> lastCauses = Map.of();
  private long diskFailures;
  private long diskFailedNanos;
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
    chronicle = new Chronicle(self.name(), node);
    lastNanos = nowNanos;
  }

  Report next(long nowNanos) {
    double seconds = Math.max(1, nowNanos - lastNanos) / (double) Scheduler.SECONDS;
    LongBinaryOperator rate = (now, before) -> Math.round(Math.max(0, now - before) / seconds);
    Traffic traffic = traffic();
    boolean isReady = node.isReady();
    boolean plansRows = meters.value("tidemark_planned_indexes") > 0;
    List<Figures> busy =
        queries.busiest(
            QueryStatistics.SHAPES,
            shape -> QueryLoad.isBusy(shape) || shape.waits().millis() >= LEAST_WAITED_MILLIS);
    List<QueryReport> reported = queries(busy, seconds);
    Report report =
        new Report(
            self,
            node.isReplica(),
            node.hasDuty(),
            state(isReady),
            isReady ? null : node.obstacle(),
            node.refusal(),
            node.partitionLagMillis(),
            plansRows ? (int) (100 * meters.value("tidemark_warmth")) : null,
            disk(nowNanos),
            traffic.combine(lastTraffic, rate),
            forwardedRequests(rate),
            reported,
            reported.size() < busy.size(),
            queries.waits(),
            queries.refusedSaves().recent(),
            node.mirrorStatus(),
            node.standbyRisks(),
            Stream.concat(
                    notices.get().stream(),
                    node.unusedPrimaries().stream()
                        .map(host -> new Notice(Notice.Kind.SECOND_PRIMARY, host)))
                .toList(),
            chronicle.update(nowNanos),
            node.standbyObstacle(),
            node.standbyDelayMillis(),
            !node.isReplica() && meters.value("tidemark_network_tcp_peers") > 0,
            meters.value("tidemark_certificates_expired") > 0,
            loginWaits.dominate(
                (long) meters.value("tidemark_slow_logins_total"),
                traffic.forwarded()
                    + (long) meters.value("tidemark_passed_through_total", "kind", "other"),
                seconds));
    lastTraffic = traffic;
    lastNanos = nowNanos;
    return report;
  }

  private @Nullable ForwardedRequests forwardedRequests(LongBinaryOperator rate) {
    ForwardedRequests inAll = ForwardedRequests.inAll(meters);
    if (inAll == null) {
      return null;
    }
    ForwardedRequests perSecond = inAll.since(lastRequests, rate);
    lastRequests = inAll;
    return perSecond;
  }

  private State state(boolean isReady) {
    if (!isReady) {
      return node.canPassThrough() ? State.PASSING_THROUGH : State.NOT_READY;
    }
    return node.isCold() ? State.WARMING : State.READY;
  }

  private @Nullable DiskState disk(long nowNanos) {
    if (node.isReplica()) {
      return new DiskState(null, figure("tidemark_db_disk_free_bytes"), null);
    }
    Long usedBytes = figure("tidemark_disk_bytes");
    if (usedBytes == null) {
      return null;
    }
    long failures = (long) meters.value("tidemark_disk_failures_total");
    if (failures > diskFailures) {
      diskFailures = failures;
      diskFailedNanos = nowNanos;
    }
    long failedNanosAgo = nowNanos - diskFailedNanos;
    long budgetBytes = (long) meters.value("tidemark_disk_budget_bytes");
    // A disk that is not open has neither a budget nor a size.
    return new DiskState(
        budgetBytes == 0 ? null : usedBytes,
        budgetBytes == 0 ? null : Math.max(0, budgetBytes - usedBytes),
        failures > 0 && failedNanosAgo < DISK_FAILURE_SHOWN_NANOS
            ? failedNanosAgo / Scheduler.MILLIS
            : null);
  }

  private @Nullable Long figure(String series) {
    double value = meters.value(series);
    return value >= 0 ? (long) value : null;
  }

  /** A series that this kind of node lacks is NaN, which becomes 0. */
  private Traffic traffic() {
    long postgresReads = queries.postgresReads();
    return new Traffic(
        reads("node")
            + reads("site")
            + (long) meters.value("tidemark_kept_answer_reads_total")
            + (long) meters.value("tidemark_standby_reads_total"),
        reads("home") + postgresReads,
        (long) meters.value("tidemark_reads_refused_total"),
        (long) meters.value("tidemark_db_commits_total"),
        (long) meters.value("tidemark_db_reads_total"),
        postgresReads);
  }

  private long reads(String source) {
    return (long) meters.value("tidemark_reads_total", "source", source);
  }

  private List<QueryReport> queries(List<Figures> busy, double seconds) {
    Map<String, Long> invalidations = new HashMap<>();
    Map<String, String> causes = new HashMap<>(lastCauses);
    for (Observed.Invalidations each : node.takeInvalidations()) {
      String shape = Redaction.shapeOf(each.sql());
      invalidations.merge(shape, each.count(), Long::sum);
      causes.put(shape, each.cause());
    }
    String name = self.name();
    long rank = node.neighbours().stream().filter(peer -> peer.name().compareTo(name) < 0).count();
    List<Figures> ranked =
        Stream.concat(Figures.longestWaited(busy, SiteWaits.STATEMENTS).stream(), busy.stream())
            .distinct()
            .toList();
    List<QueryReport> reports = new ArrayList<>();
    lastCauses = new HashMap<>();
    for (Figures figures :
        QueryLoad.worthShowing(ranked, rank < NODES_THAT_REPORT_QUERIES ? BUSIEST_QUERIES : 1)) {
      String cause = causes.getOrDefault(figures.query(), "");
      lastCauses.put(figures.query(), cause);
      long rate = Math.round(invalidations.getOrDefault(figures.query(), 0L) / seconds);
      reports.add(new QueryReport(figures.shortened(MAX_SQL_CHARS), rate, cause));
    }
    return reports;
  }
}

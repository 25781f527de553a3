package tidemark.node.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.sql.syntax.Redaction;

/** Turns a node's running totals into a report on the time since the last one. */
final class Reporter {
  private static final int MAX_QUERIES = 10;
  private static final int MAX_SQL_CHARS = 400;

  private final Peer self;
  private final Observed node;
  private final StatusExchange.Meters meters;
  private Traffic lastTraffic = Traffic.NONE;
  private Map<String, QueryLoad> lastQueries = Map.of();
  private long lastNanos;

  Reporter(Peer self, Observed node, StatusExchange.Meters meters, long nowNanos) {
    this.self = self;
    this.node = node;
    this.meters = meters;
    lastNanos = nowNanos;
  }

  Report next(long nowNanos) {
    double seconds = Math.max(1, nowNanos - lastNanos) / (double) Scheduler.SECONDS;
    LongBinaryOperator rate = (now, before) -> Math.round(Math.max(0, now - before) / seconds);
    Traffic traffic = traffic();
    Map<String, QueryLoad> queries = new HashMap<>();
    for (QueryLoad query : node.queryTotals()) {
      QueryLoad shown =
          new QueryLoad(
              shown(query.sql()), query.reads(), query.invalidations(), query.invalidatedBy());
      queries.merge(shown.sql(), shown, QueryLoad::plus);
    }

    List<QueryLoad> loads = new ArrayList<>();
    for (QueryLoad now : queries.values()) {
      QueryLoad before = lastQueries.getOrDefault(now.sql(), now);
      if (now.reads() > before.reads()) {
        loads.add(
            new QueryLoad(
                now.sql(),
                rate.applyAsLong(now.reads(), before.reads()),
                rate.applyAsLong(now.invalidations(), before.invalidations()),
                now.invalidatedBy()));
      }
    }
    Report report =
        new Report(
            self,
            node.isReplica(),
            node.hasDuty(),
            node.isReady(),
            node.partitionLagMillis(),
            traffic.combine(lastTraffic, rate),
            QueryLoad.top(loads, MAX_QUERIES),
            node.mirrorStatus());
    lastTraffic = traffic;
    lastQueries = queries;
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

  private static String shown(String sql) {
    String text = Redaction.withoutValues(sql);
    return text.length() > MAX_SQL_CHARS ? text.substring(0, MAX_SQL_CHARS) + "…" : text;
  }
}

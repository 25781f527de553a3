package tidemark.cache.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.log.LogCheck;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;

/** Counts invalidations for the query shapes that have most, from any thread. */
public final class Activity {
  private static final int MAX_SHAPES = 512;
  private static final int MAX_CHARS = 4_096;
  private static final int SHOWN = 20;

  private static final class Tally {
    final LongAdder invalidations = new LongAdder();
    LogCheck.@Nullable Match cause;
  }

  private final Map<String, Tally> tallies = new ConcurrentHashMap<>();
  private final LongAdder invalidations;

  public Activity(Metrics metrics) {
    invalidations =
        metrics.counter("tidemark_invalidations_total", "Kept results found closed by a write");
  }

  /** Without a cause, the result was given up for want of proof. */
  void onInvalidation(Call call, LogCheck.@Nullable Match cause) {
    if (cause != null) {
      invalidations.increment();
      Tally tally = tally(call);
      tally.invalidations.increment();
      if (!cause.equals(tally.cause)) {
        tally.cause = cause;
      }
    }
  }

  public List<QueryActivity> busiest(Catalog catalog) {
    return tallies.entrySet().stream()
        .map(
            entry -> {
              Tally tally = entry.getValue();
              return new QueryActivity(
                  entry.getKey(), tally.invalidations.sum(), describe(tally.cause, catalog));
            })
        .sorted(Comparator.comparingLong(QueryActivity::invalidations).reversed())
        .limit(SHOWN)
        .toList();
  }

  private Tally tally(Call call) {
    String whole = call.shape().sql();
    String sql = whole.length() > MAX_CHARS ? whole.substring(0, MAX_CHARS) : whole;
    Tally tally = tallies.get(sql);
    return tally != null ? tally : newTally(sql);
  }

  private synchronized Tally newTally(String sql) {
    if (tallies.size() >= MAX_SHAPES) {
      long median =
          tallies.values().stream()
              .mapToLong(t -> t.invalidations.sum())
              .sorted()
              .toArray()[MAX_SHAPES / 2];
      tallies.values().removeIf(quiet -> quiet.invalidations.sum() <= median);
    }
    return tallies.computeIfAbsent(sql, _ -> new Tally());
  }

  private static String describe(LogCheck.@Nullable Match cause, Catalog catalog) {
    Table table = cause == null ? null : catalog.tableOfIndex(cause.indexId());
    if (cause == null || table == null) {
      return "";
    }
    if (cause.changedColumns() == -1) {
      return table.name() + " (insert or delete)";
    }
    List<String> names = new ArrayList<>();
    for (int i = 0; i < table.columns().size(); i++) {
      if ((cause.changedColumns() & Table.bit(i)) != 0 && !table.columns().get(i).isHidden()) {
        names.add(table.columns().get(i).name());
      }
    }
    return table.name() + " (" + String.join(", ", names) + ")";
  }
}

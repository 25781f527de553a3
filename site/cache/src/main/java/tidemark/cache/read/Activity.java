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

/** Counts the invalidations of each query shape until they are taken, from any thread. */
public final class Activity {
  private static final int MAX_SHAPES = 512;
  private static final int SHOWN = 20;

  private static final class Tally {
    final LongAdder invalidations = new LongAdder();
    LogCheck.@Nullable Match cause;
  }

  private volatile Map<String, Tally> tallies = new ConcurrentHashMap<>();
  private final LongAdder invalidations;

  public Activity(Metrics metrics) {
    invalidations =
        metrics.counter("tidemark_invalidations_total", "Kept results found closed by a write");
  }

  /** Without a cause, the result was given up for want of proof. */
  void onInvalidation(Call call, LogCheck.@Nullable Match cause) {
    if (cause != null) {
      invalidations.increment();
      Map<String, Tally> current = tallies;
      String sql = call.shape().sql();
      Tally tally = current.get(sql);
      if (tally == null) {
        // A busy shape is nearly sure to be among the first.
        if (current.size() >= MAX_SHAPES) {
          return;
        }
        tally = current.computeIfAbsent(sql, _ -> new Tally());
      }
      tally.invalidations.increment();
      if (!cause.equals(tally.cause)) {
        tally.cause = cause;
      }
    }
  }

  /** The shapes with the most since the last call. A count that races with it may be lost. */
  public List<QueryActivity> take(Catalog catalog) {
    Map<String, Tally> taken = tallies;
    tallies = new ConcurrentHashMap<>();
    return taken.entrySet().stream()
        .map(
            entry -> {
              Tally tally = entry.getValue();
              return new QueryActivity(
                  entry.getKey(), tally.invalidations.sum(), describe(tally.cause, catalog));
            })
        .filter(shape -> !shape.invalidatedBy().isEmpty())
        .sorted(Comparator.comparingLong(QueryActivity::invalidations).reversed())
        .limit(SHOWN)
        .toList();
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

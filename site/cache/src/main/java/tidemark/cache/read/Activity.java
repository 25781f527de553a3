package tidemark.cache.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.log.RecentChanges;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;

/** Counts reads and invalidations for the busiest query shapes. */
public final class Activity {
  private static final int MAX_SHAPES = 512;
  private static final int SHOWN = 20;

  private static final class Tally {
    long reads;
    long invalidations;
    RecentChanges.@Nullable Match cause;
  }

  private final Map<String, Tally> tallies = new LinkedHashMap<>();
  private final LongAdder invalidations;

  public Activity(Metrics metrics) {
    invalidations =
        metrics.counter("tidemark_invalidations_total", "Kept results found closed by a write");
  }

  public void onRead(Call call) {
    tally(call).reads++;
  }

  void onInvalidation(Call call, RecentChanges.Match cause) {
    invalidations.increment();
    Tally tally = tally(call);
    tally.invalidations++;
    tally.cause = cause;
  }

  public List<QueryActivity> busiest(Catalog catalog) {
    return tallies.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().reads))
        .limit(SHOWN)
        .map(
            entry -> {
              Tally tally = entry.getValue();
              return new QueryActivity(
                  entry.getKey(), tally.reads, tally.invalidations, describe(tally.cause, catalog));
            })
        .toList();
  }

  private Tally tally(Call call) {
    Tally tally = tallies.get(call.shape().sql());
    if (tally == null) {
      if (tallies.size() >= MAX_SHAPES) {
        long median =
            tallies.values().stream().mapToLong(t -> t.reads).sorted().toArray()[MAX_SHAPES / 2];
        tallies.values().removeIf(quiet -> quiet.reads <= median);
      }
      tally = new Tally();
      tallies.put(call.shape().sql(), tally);
    }
    return tally;
  }

  private static String describe(RecentChanges.@Nullable Match cause, Catalog catalog) {
    Table table = cause == null ? null : catalog.tableOfIndex(cause.indexId());
    if (cause == null || table == null) {
      return "";
    }
    if (cause.changedColumns() == -1) {
      return table.name() + " (insert or delete)";
    }
    List<String> names = new ArrayList<>();
    for (int i = 0; i < table.columns().size(); i++) {
      if ((cause.changedColumns() & Table.bit(i)) != 0) {
        names.add(table.columns().get(i).name());
      }
    }
    return table.name() + " (" + String.join(", ", names) + ")";
  }
}

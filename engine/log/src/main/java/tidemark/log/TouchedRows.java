package tidemark.log;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.patch.Ranker;

/** Finds the driving rows of a ranked result that the log may have touched. */
final class TouchedRows {
  /** Redoing a driving row costs about as much as looking at this many changes. */
  private static final int STEPS_PER_JOINED_RANGE = 8;

  private TouchedRows() {}

  /**
   * Their keys in ascending order, or null if they are unknown or too many.
   *
   * @param maxSteps how many changes to look at in the driving table
   */
  static @Nullable List<byte[]> find(
      LogCheck check,
      ReadRanges ranges,
      ScanFilters filters,
      long afterTs,
      int maxRows,
      int maxSteps) {
    if (!check.point.hasFollowed(ranges, afterTs)) {
      return null;
    }
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    LogCheck.Walker noteKey =
        change -> {
          keys.add(change.key());
          return keys.size() <= maxRows;
        };
    int stepsLeft = maxSteps;
    for (int position : check.point.suspects(ranges, afterTs)) {
      Scanned one = ranges.get(position);
      boolean byBulk = check.bulkMayAffect(one, filters, afterTs);
      if (one.scan() == Ranker.DRIVING_SCAN) {
        if (byBulk || !check.walkMatches(one, filters, afterTs, stepsLeft, noteKey)) {
          return null;
        }
        stepsLeft = check.stepsLeft();
      } else if (byBulk
          || !check.walkMatches(one, filters, afterTs, STEPS_PER_JOINED_RANGE, _ -> false)) {
        // A chain that is long, or partly forgotten, costs only its own driving row.
        byte[] drivingKey = one.drivingKey();
        if (drivingKey == null || (keys.add(drivingKey) && keys.size() > maxRows)) {
          return null;
        }
      }
    }
    return List.copyOf(keys);
  }
}

package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.KeyRange;
import tidemark.log.BulkChange;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.RowChange.IndexKeys;
import tidemark.log.RowEdits;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.CoveringRanges;
import tidemark.store.rows.Layer;
import tidemark.store.rows.StorageKeys;

/**
 * How the log tells of more changes to a table than it can list. If their {@link RowEdits} are
 * small enough, caches go on with the rows that they hold. Otherwise they fetch them again.
 */
final class Outline {
  /** An edit cannot bring a row to a new place, so a few such rows are listed beside the edits. */
  private static final int MAX_LISTED_BYTES = 1 << 20;

  /** Every later commit waits behind them on the link. */
  private static final long EDIT_BYTES_PER_SECOND = 2 << 20;

  /** Each cache keeps them unpacked for a while. */
  private static final int MAX_PLAIN_EDIT_BYTES = 8 << 20;

  static final double EDIT_BURST_SECONDS = 2;

  private final Table table;
  private final List<RowChange> listed = new ArrayList<>();
  private final List<RowChange> outlined;
  private final byte @Nullable [] edits;

  Outline(Table table, List<RowChange> changes, Allowance budget, long nowNanos) {
    this.table = table;
    List<RowChange> inPlace = new ArrayList<>();
    List<RowChange> moved = new ArrayList<>();
    for (RowChange change : changes) {
      boolean hasMoved = change.keys().stream().anyMatch(Outline::arrives);
      (change.oldRow() == null ? listed : hasMoved ? moved : inPlace).add(change);
    }
    (bytes(listed) + bytes(moved) <= MAX_LISTED_BYTES ? listed : inPlace).addAll(moved);
    boolean mayEdit =
        !inPlace.isEmpty()
            && bytes(listed) <= MAX_LISTED_BYTES
            && budget.isOpen(EDIT_BYTES_PER_SECOND, nowNanos);
    edits = mayEdit ? edits(inPlace, budget) : null;
    if (edits == null) {
      listed.clear();
    }
    outlined = edits == null ? changes : inPlace;
  }

  private static boolean arrives(IndexKeys keys) {
    return keys.newKey() != null && !Arrays.equals(keys.oldKey(), keys.newKey());
  }

  private static long bytes(List<RowChange> changes) {
    return changes.stream()
        .mapToLong(change -> Objects.requireNonNull(change.newRow()).length * 2L + 32)
        .sum();
  }

  private static byte @Nullable [] edits(List<RowChange> changes, Allowance budget) {
    changes.sort(Comparator.comparing(Outline::oldKey, StorageKeys.ORDER));
    RowEdits.Builder builder = new RowEdits.Builder();
    for (RowChange change : changes) {
      if (!builder.add(oldKey(change), Objects.requireNonNull(change.oldRow()), change.newRow())
          || builder.size() > MAX_PLAIN_EDIT_BYTES) {
        return null;
      }
    }
    byte[] packed = builder.build();
    if (packed.length > budget.left()) {
      return null;
    }
    budget.take(packed.length);
    return packed;
  }

  private static byte[] oldKey(RowChange change) {
    return Objects.requireNonNull(change.keys().getFirst().oldKey());
  }

  /** The layer has every key that was written. */
  Stream<LogRecord> records(long commitTs, Layer written) {
    List<KeyRange> ranges = new ArrayList<>();
    for (Index index : table.indexes()) {
      CoveringRanges covering = new CoveringRanges(index.id());
      covering.cover(written);
      covering.addTo(ranges);
    }
    long columns = 0;
    Set<Integer> reordered = new TreeSet<>();
    for (RowChange change : outlined) {
      columns |= change.changedColumns();
      for (IndexKeys keys : change.keys()) {
        if (arrives(keys)) {
          reordered.add(keys.indexId());
        }
      }
    }
    return Stream.concat(
        Stream.of(new BulkChange(commitTs, columns, ranges, List.copyOf(reordered), null, edits)),
        listed.stream());
  }
}

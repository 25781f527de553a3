package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Arrays;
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
import tidemark.sql.catalog.Table;
import tidemark.store.intake.RowWrites.Write;
import tidemark.store.rows.CoveringRanges;
import tidemark.store.rows.LeanRow;
import tidemark.store.rows.SortedChunks;

/**
 * How the log tells of more changes to a table than it can list. If their {@link RowEdits} are
 * small enough, caches go on with the rows that they hold. Otherwise they fetch them again.
 */
final class Outline {
  /** An edit cannot bring a row to a new place, so a few such rows are listed beside the edits. */
  private static final int MAX_LISTED_BYTES = 1 << 20;

  /** An edit that many rows share is small, yet each cache would make all of those rows. */
  private static final int MAX_LONG_ROW_BYTES = 16 << 20;

  /** Every later commit waits behind them on the link. */
  private static final long EDIT_BYTES_PER_SECOND = 2 << 20;

  static final double EDIT_BURST_SECONDS = 2;

  /** Which columns and keys some changes touch. */
  static final class Extent {
    private final List<CoveringRanges> coverings;
    private final Set<Integer> reordered = new TreeSet<>();
    private long columns;
    private boolean isEmpty = true;

    Extent(Table table) {
      coverings = table.indexes().stream().map(index -> new CoveringRanges(index.id())).toList();
    }

    void add(RowChange change) {
      isEmpty = false;
      columns |= change.changedColumns();
      for (IndexKeys keys : change.keys()) {
        if (arrives(keys)) {
          reordered.add(keys.indexId());
        }
      }
    }

    void cover(SortedChunks written) {
      coverings.forEach(covering -> covering.cover(written.asOf(0)));
    }

    boolean isEmpty() {
      return isEmpty;
    }
  }

  private final long firstTs;
  private final Extent extent;
  private final List<RowChange> listed = new ArrayList<>();
  private final byte @Nullable [] edits;

  /** The changes come on top of the draft, and what it has for the overruled keys is void. */
  Outline(
      long firstTs,
      Extent extent,
      List<RowChange> changes,
      @Nullable Draft draft,
      List<RowKey> overruled,
      Allowance budget,
      long nowNanos) {
    this.firstTs = firstTs;
    this.extent = extent;
    List<RowChange> inPlace = new ArrayList<>();
    List<RowChange> moved = new ArrayList<>();
    for (RowChange change : changes) {
      boolean hasMoved = change.keys().stream().anyMatch(Outline::arrives);
      (change.oldRow() == null ? listed : hasMoved ? moved : inPlace).add(change);
    }
    (bytes(listed) + bytes(moved) <= MAX_LISTED_BYTES ? listed : inPlace).addAll(moved);
    byte[] packed =
        bytes(listed) <= MAX_LISTED_BYTES
                && longRowBytes(inPlace) <= MAX_LONG_ROW_BYTES
                && budget.isOpen(EDIT_BYTES_PER_SECOND, nowNanos)
            ? RowPairs.edits(pairs(draft, overruled, inPlace))
            : null;
    edits = packed == null || packed.length > budget.left() ? null : packed;
    if (edits == null) {
      listed.clear();
    } else {
      budget.take(edits.length);
    }
    (edits == null ? changes : inPlace).forEach(extent::add);
  }

  private static boolean arrives(IndexKeys keys) {
    return keys.newKey() != null && !Arrays.equals(keys.oldKey(), keys.newKey());
  }

  private static long bytes(List<RowChange> changes) {
    return changes.stream().mapToLong(Footprint::listed).sum();
  }

  private static long longRowBytes(List<RowChange> changes) {
    return changes.stream()
        .map(RowChange::newRow)
        .mapToLong(row -> row == null || row.length < LeanRow.LONG_BYTES ? 0 : row.length)
        .sum();
  }

  private static List<SortedChunks> pairs(
      @Nullable Draft draft, List<RowKey> overruled, List<RowChange> changes) {
    RowWrites latest = new RowWrites();
    overruled.forEach(key -> latest.add(new Write(key.bytes(), RowPairs.pair(null, null))));
    changes.parallelStream()
        .map(change -> new Write(oldKey(change), RowPairs.pair(change.oldRow(), change.newRow())))
        .toList()
        .forEach(latest::add);
    List<SortedChunks> runs = new ArrayList<>(draft == null ? List.of() : draft.pairs());
    runs.add(latest.pack(RowPairs.CHUNK_BYTES));
    return runs;
  }

  private static byte[] oldKey(RowChange change) {
    return Objects.requireNonNull(change.keys().getFirst().oldKey());
  }

  /** Its extent must have covered every key that was written. */
  Stream<LogRecord> records(long commitTs) {
    List<KeyRange> ranges = new ArrayList<>();
    extent.coverings.forEach(covering -> covering.addTo(ranges));
    BulkChange bulk =
        new BulkChange(
            commitTs, firstTs, extent.columns, ranges, List.copyOf(extent.reordered), null, edits);
    return Stream.concat(Stream.of(bulk), listed.stream());
  }
}

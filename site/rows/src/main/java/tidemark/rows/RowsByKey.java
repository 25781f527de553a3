package tidemark.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.log.LogPoint;
import tidemark.origin.Slice;
import tidemark.sql.RowCursor;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.KeyForm;
import tidemark.sql.catalog.Table;

/**
 * Makes a secondary index's slice from its keys alone. Each key contains the primary key, so the
 * rows can be read from the held primary index, as they were at the slice's snapshot. Any thread
 * may. See journal/warming.md.
 */
public final class RowsByKey {
  /** Home only estimates what the rows take, so a slice may have to end early. */
  private static final int MAX_BYTES = 1 << 20;

  /** A slice in which more than one row in so many would be a hole is better fetched whole. */
  private static final int ROWS_PER_HOLE = 16;

  private final Supplier<HeldSnapshot> snapshots;
  private HeldSnapshot snapshot;
  private final int primaryId;

  /** For each column of the primary key, its position in the secondary one. */
  private final int[] positions;

  /** Where the current key's columns start, and where the last one ends. */
  private final int[] starts;

  private RowsByKey(Supplier<HeldSnapshot> snapshots, Index primary, Index index) {
    this.snapshots = snapshots;
    this.snapshot = snapshots.get();
    this.primaryId = primary.id();
    this.positions = new int[primary.columns().size()];
    int columns = index.columns().size();
    for (int i = 0; i < positions.length; i++) {
      int own = index.positionOf(primary.columns().get(i));
      positions[i] = own >= 0 ? own : columns++;
    }
    this.starts = new int[columns + 1];
  }

  /**
   * The slice with its rows, or a start of it. A row that cannot be told as of its snapshot is left
   * as a hole. Null if there are many such.
   */
  public static @Nullable Slice fill(Slice keys, HeldRows rows, LogPoint log, Catalog catalog) {
    Table table = catalog.tableOfIndex(keys.range().indexId());
    Index index = catalog.index(keys.range().indexId());
    if (table == null
        || index == null
        || keys.snapshotTs() > log.closedTs()
        || !table.primaryKey().forms().stream().allMatch(KeyForm::isPlain)) {
      return null;
    }
    Supplier<HeldSnapshot> snapshots =
        () -> rows.snapshot(log, keys.snapshotTs(), () -> false, _ -> true).uncounted();
    return new RowsByKey(snapshots, table.primaryKey(), index).fill(keys);
  }

  private @Nullable Slice fill(Slice keys) {
    List<KeyRange> wanted = new ArrayList<>();
    for (Entries entry = entriesOf(keys); entry.next(); ) {
      byte[] key = primaryKey(entry);
      if (key == null) {
        return null;
      }
      wanted.add(KeyRange.prefix(primaryId, key));
    }
    KeyRange range = keys.range();
    ByteWriter out = new ByteWriter(4 * keys.entries().length);
    Entries entry = entriesOf(keys);
    int holes = 0;
    for (int i = 0; entry.next(); i++) {
      if (out.size() >= MAX_BYTES) {
        range = new KeyRange(range.indexId(), range.low(), entry.key());
        break;
      }
      if (i % Prefetcher.BATCH == 0) {
        snapshot.prefetch(wanted.subList(i, Math.min(wanted.size(), i + Prefetcher.BATCH)));
      }
      out.varLong(entry.keyLength).raw(entry.data, entry.keyOffset, entry.keyLength);
      if (!copyRow(wanted.get(i), out)) {
        out.varLong(0);
        if (++holes > wanted.size() / ROWS_PER_HOLE) {
          return null;
        }
      }
    }
    return new Slice(range, keys.snapshotTs(), out.toBytes());
  }

  private boolean copyRow(KeyRange primaryKey, ByteWriter out) {
    try (RowCursor row = snapshot.lookUp(primaryKey)) {
      boolean isFound = row.next();
      if (isFound) {
        out.varLong(row.length()).raw(row.array(), row.offset(), row.length());
      }
      return isFound;
    } catch (SqlException notHeld) {
      // That one has given up.
      snapshot = snapshots.get();
      return false;
    }
  }

  private static Entries entriesOf(Slice slice) {
    return Entries.of(slice.entries(), 0, slice.entries().length);
  }

  /** Null unless the key has exactly the index's columns. */
  private byte @Nullable [] primaryKey(Entries entry) {
    int end = entry.keyOffset + entry.keyLength;
    starts[0] = entry.keyOffset;
    for (int i = 1; i < starts.length; i++) {
      int length = Keys.firstColumnLength(entry.data, starts[i - 1], end - starts[i - 1]);
      if (length == 0) {
        return null;
      }
      starts[i] = starts[i - 1] + length;
    }
    ByteWriter key = new ByteWriter(entry.keyLength);
    for (int position : positions) {
      key.raw(entry.data, starts[position], starts[position + 1] - starts[position]);
    }
    return starts[starts.length - 1] == end ? key.toBytes() : null;
  }
}

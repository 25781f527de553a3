package tidemark.store.intake;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.MergedCursor;
import tidemark.store.rows.References;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.View;

/**
 * Checks that a table's secondary indexes hold just the rows of its primary one. It walks each
 * index in turn, in short steps. A batch changes all indexes at once, so they must agree in every
 * view, and each step may have another. One thread at a time may use it.
 */
public final class IndexAudit {
  private static final int ENTRIES_PER_STEP = 2_000;
  private static final int BYTES_PER_STEP = 8 << 20;

  private final int primaryIndexId;
  private final ArrayDeque<Integer> unwalked = new ArrayDeque<>();
  private byte @Nullable [] lastKey;
  private int wrongEntries;

  public IndexAudit(Table table) {
    primaryIndexId = table.primaryKey().id();
    if (table.indexes().size() > 1) {
      table.indexes().forEach(index -> unwalked.add(index.id()));
    }
  }

  /** It ends at the first step that finds anything. */
  public boolean isOver() {
    return unwalked.isEmpty() || wrongEntries > 0;
  }

  /** Those that are missing, differ or should not be there. */
  public int wrongEntries() {
    return wrongEntries;
  }

  void advance(View view) {
    Table table = view.plans().catalog().tableOfIndex(unwalked.getFirst());
    Index index = view.plans().catalog().index(unwalked.getFirst());
    if (table == null || index == null || walk(view.layers(), table, index)) {
      unwalked.remove();
      lastKey = null;
    }
  }

  /** Gives whether it has come to the index's end. */
  private boolean walk(List<Layer> layers, Table table, Index index) {
    KeyRange all = KeyRange.all(index.id());
    byte[] low = lastKey == null ? all.low() : Arrays.copyOf(lastKey, lastKey.length + 1);
    try (LayeredRows rows = new LayeredRows(layers);
        MergedCursor entries = rows.entries(new KeyRange(index.id(), low, all.high()), false)) {
      for (int count = 0, bytes = 0; count < ENTRIES_PER_STEP && bytes < BYTES_PER_STEP; count++) {
        if (!entries.next()) {
          return true;
        }
        byte[] key = StorageKeys.indexKey(entries.key());
        byte[] row = rowOf(entries.key(), entries.stored(), layers);
        boolean isMarked = References.isMarked(entries.stored());
        wrongEntries += row != null && isSound(layers, table, index, key, row, isMarked) ? 0 : 1;
        bytes += row == null ? 0 : row.length;
        lastKey = key;
      }
      return false;
    }
  }

  /** Null if the entry refers to no row. */
  private static byte @Nullable [] rowOf(byte[] key, byte[] stored, List<Layer> layers) {
    byte[] row =
        References.isReference(stored)
            ? Layer.first(layers, References.target(key, stored))
            : stored;
    return row == null ? null : References.wholeRow(key, row, layers);
  }

  private boolean isSound(
      List<Layer> layers, Table table, Index index, byte[] key, byte[] row, boolean isMarked) {
    @Nullable Object[] values = table.decode(row, 0, row.length);
    List<Index> others =
        index.id() == primaryIndexId
            ? table.indexes().subList(1, table.indexes().size())
            : List.of(table.primaryKey());
    for (Index other : others) {
      byte[] twinKey = StorageKeys.of(other.id(), table.key(other, values));
      byte[] twin = Layer.first(layers, twinKey);
      if (twin == null
          || (isMarked && !References.isReference(twin))
          || !Arrays.equals(row, rowOf(twinKey, twin, layers))) {
        return false;
      }
    }
    return Arrays.equals(key, table.key(index, values));
  }
}

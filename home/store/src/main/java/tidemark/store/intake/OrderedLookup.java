package tidemark.store.intake;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.MergedCursor;
import tidemark.store.rows.References;
import tidemark.store.rows.StorageKeys;

/**
 * Finds rising keys by walking a cursor, and seeking over the gaps. A page of PostgreSQL's mostly
 * holds neighbouring keys. Where they turn out to be scattered, looking each one up is quicker.
 */
final class OrderedLookup implements AutoCloseable {
  static final Comparator<RowKey> ORDER =
      (one, other) -> Arrays.compareUnsigned(one.bytes(), other.bytes());

  /** So many steps cost about as much as a seek. */
  private static final int STEPS_PER_SEEK = 8;

  private static final int MAX_SEEKS_IN_A_ROW = 3;
  private static final int KEYS_BEFORE_RETRY = 200;

  private final LayeredRows rows;
  private final int indexId;
  private @Nullable MergedCursor cursor;
  private boolean isAtEnd;
  private int seeksInARow;
  private int keysToSkip;

  OrderedLookup(List<Layer> layers, int indexId) {
    rows = new LayeredRows(layers);
    this.indexId = indexId;
  }

  static List<RowKey> sorted(Collection<RowKey> keys) {
    return keys.stream().sorted(ORDER).toList();
  }

  /** False if the key is better looked up. */
  boolean reach(byte[] key) {
    if (keysToSkip > 0) {
      keysToSkip--;
      return false;
    }
    for (int steps = 0; cursor != null && steps < STEPS_PER_SEEK; steps++) {
      if (isAtEnd || compareTo(cursor, key) >= 0) {
        seeksInARow = 0;
        return true;
      }
      isAtEnd = !cursor.next();
    }
    if (cursor != null) {
      cursor.close();
    }
    cursor = rows.entries(new KeyRange(indexId, key, KeyRange.all(indexId).high()), false);
    isAtEnd = !cursor.next();
    if (++seeksInARow >= MAX_SEEKS_IN_A_ROW) {
      keysToSkip = KEYS_BEFORE_RETRY;
    }
    return true;
  }

  /** That of the key that has just been reached, or null. */
  byte @Nullable [] storedRow(byte[] key) {
    return cursor == null || isAtEnd || compareTo(cursor, key) != 0
        ? null
        : References.unmarked(cursor.stored());
  }

  private static int compareTo(Cursor cursor, byte[] key) {
    byte[] stored = cursor.key();
    return Arrays.compareUnsigned(stored, StorageKeys.PREFIX, stored.length, key, 0, key.length);
  }

  @Override
  public void close() {
    rows.close();
  }
}

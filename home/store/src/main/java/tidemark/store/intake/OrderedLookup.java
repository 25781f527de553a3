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
import tidemark.store.rows.StorageKeys;

/**
 * Finds rising keys by walking a cursor, for as long as that is quicker than looking each one up. A
 * page of PostgreSQL's mostly holds neighbouring keys.
 */
final class OrderedLookup implements AutoCloseable {
  private static final int STEPS_PER_KEY = 4;

  private final LayeredRows rows;
  private final int indexId;
  private @Nullable Cursor cursor;
  private boolean isAtEnd;
  private int stepsLeft = 64;

  OrderedLookup(List<Layer> layers, int indexId) {
    rows = new LayeredRows(layers);
    this.indexId = indexId;
  }

  static List<RowKey> sorted(Collection<RowKey> keys) {
    return keys.stream().sorted(Comparator.comparing(RowKey::bytes, StorageKeys.ORDER)).toList();
  }

  /** False once it has given up. */
  boolean reach(byte[] key) {
    if (cursor == null) {
      cursor = rows.entries(new KeyRange(indexId, key, KeyRange.all(indexId).high()), false);
      isAtEnd = !cursor.next();
    }
    stepsLeft += stepsLeft > 0 ? STEPS_PER_KEY : 0;
    for (; stepsLeft > 0 && !isAtEnd && compareTo(cursor, key) < 0; stepsLeft--) {
      isAtEnd = !cursor.next();
    }
    return stepsLeft > 0;
  }

  /** That of the key that has just been reached, or null. */
  byte @Nullable [] row(byte[] key) {
    return cursor == null || isAtEnd || compareTo(cursor, key) != 0 ? null : cursor.value();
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

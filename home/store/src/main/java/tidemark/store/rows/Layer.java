package tidemark.store.rows;

import org.jspecify.annotations.Nullable;

/** Rows by their stored keys. Layers stack, and the topmost that knows a key decides it. */
public interface Layer {
  /** Stands for a deleted row. No real row is empty. */
  byte[] DELETED = {};

  /** Null if this layer says nothing of the key. */
  byte @Nullable [] get(byte[] key);

  /** Null if it is plain that this layer, which is not the storage, has nothing in the range. */
  @Nullable Cursor scan(byte[] low, byte[] high, boolean descending);

  /** What the topmost layer that knows a key has for it; null if it is deleted or unknown. */
  static byte @Nullable [] first(Iterable<Layer> layers, byte[] key) {
    for (Layer layer : layers) {
      byte[] row = layer.get(key);
      if (row != null) {
        return isDeleted(row) ? null : row;
      }
    }
    return null;
  }

  static boolean isDeleted(byte[] row) {
    return row.length == 0;
  }
}

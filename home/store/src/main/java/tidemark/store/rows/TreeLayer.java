package tidemark.store.rows;

import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A layer that is still being written. It may change under its cursors. */
public final class TreeLayer implements Layer {
  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(StorageKeys.ORDER);
  private long bytes;

  public void put(byte[] key, byte[] row) {
    byte[] before = rows.put(key, row);
    bytes += before == null ? key.length + row.length : row.length - before.length;
  }

  public void putAll(TreeLayer other) {
    other.rows.forEach(this::put);
  }

  /** Visits every key in order. */
  public void forEach(BiConsumer<byte[], byte[]> visitor) {
    rows.forEach(visitor);
  }

  /** Visits the keys of one index in order. */
  public void forEach(int indexId, BiConsumer<byte[], byte[]> visitor) {
    rows.subMap(StorageKeys.startOf(indexId), StorageKeys.endOf(indexId)).forEach(visitor);
  }

  public void removeIndex(int indexId) {
    forEach(indexId, (key, row) -> bytes -= key.length + row.length);
    rows.subMap(StorageKeys.startOf(indexId), StorageKeys.endOf(indexId)).clear();
  }

  public int size() {
    return rows.size();
  }

  public long bytes() {
    return bytes;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public @Nullable Cursor scan(byte[] low, byte[] high, boolean descending) {
    return rows.isEmpty() ? null : new MapCursor<>(rows, low, high, descending, row -> row);
  }
}

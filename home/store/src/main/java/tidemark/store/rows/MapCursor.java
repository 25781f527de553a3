package tidemark.store.rows;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Walks a range of a map that may change meanwhile, skipping entries that show no value. */
final class MapCursor<V> implements Cursor {
  private final NavigableMap<byte[], V> map;
  private final byte[] low;
  private final byte[] high;
  private final boolean descending;
  private final Function<V, byte @Nullable []> show;
  private byte @Nullable [] key;
  private byte @Nullable [] value;

  MapCursor(
      NavigableMap<byte[], V> map,
      byte[] low,
      byte[] high,
      boolean descending,
      Function<V, byte @Nullable []> show) {
    this.map = map;
    this.low = low;
    this.high = high;
    this.descending = descending;
    this.show = show;
  }

  @Override
  public boolean next() {
    do {
      Map.Entry<byte[], V> entry = following();
      if (entry == null
          || Arrays.compareUnsigned(entry.getKey(), low) < 0
          || Arrays.compareUnsigned(entry.getKey(), high) >= 0) {
        return false;
      }
      key = entry.getKey();
      value = show.apply(entry.getValue());
    } while (value == null);
    return true;
  }

  private Map.@Nullable Entry<byte[], V> following() {
    if (descending) {
      return map.lowerEntry(key == null ? high : key);
    }
    return key == null ? map.ceilingEntry(low) : map.higherEntry(key);
  }

  @Override
  public byte[] key() {
    return Objects.requireNonNull(key);
  }

  @Override
  public byte[] value() {
    return Objects.requireNonNull(value);
  }
}

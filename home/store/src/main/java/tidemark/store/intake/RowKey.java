package tidemark.store.intake;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;

/** A primary key, for hash tables. */
public record RowKey(byte[] bytes) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) Keys.hash(bytes, 0, bytes.length);
  }
}

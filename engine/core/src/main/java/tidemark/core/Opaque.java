package tidemark.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A value that Tidemark only carries, in PostgreSQL's binary form. */
public record Opaque(byte[] bytes) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Opaque opaque && Arrays.equals(bytes, opaque.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}

package tidemark.core;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Text while it is compared in another order than that of its bytes. It is never stored or sent.
 *
 * @param key what the order compares
 */
public record Collated(String text, byte[] key, Comparator<byte[]> order) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Collated collated && Arrays.equals(key, collated.key);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(key);
  }
}

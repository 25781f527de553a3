package tidemark.frontend.session;

import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Bounds what a client's values grow to: {@code 1e399} is 5 bytes of text and 166 of number. */
public final class Arguments {
  private static final int GROWTH = 8;
  private static final int ALLOWANCE_BYTES = 256 << 10;

  private Arguments() {}

  /** Throws if values that were sent in so many bytes take far more now that they are encoded. */
  public static void requireModestGrowth(long sentBytes, long encodedBytes) {
    if (encodedBytes > GROWTH * sentBytes + ALLOWANCE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the values take over %d times the space in which they were sent".formatted(GROWTH));
    }
  }
}

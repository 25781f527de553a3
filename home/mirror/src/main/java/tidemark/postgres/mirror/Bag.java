package tidemark.postgres.mirror;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;

/**
 * Gives keys to the rows of a table that has none. Equal rows are numbered from 0 with no gaps, and
 * a row's key is a hash of its values and its number. So a streamed change, which carries the whole
 * old row, finds a row that is as good as the one that PostgreSQL changed.
 */
final class Bag {
  private Bag() {}

  /** The values, and after them the key. */
  static @Nullable Object[] keyed(@Nullable Object[] values, int number) {
    MessageDigest digest = sha256();
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(Rows.encode(values)));
    @Nullable Object[] row = Arrays.copyOf(values, values.length + 1);
    row[values.length] = new UUID(hash.getLong(), hash.getLong());
    return row;
  }

  /** How many numbers are taken, in a logarithmic number of looks. */
  static int count(IntPredicate isTaken) {
    int atLeast = 0;
    int atMost = 0;
    while (isTaken.test(atMost)) {
      atLeast = atMost + 1;
      atMost = 2 * atLeast - 1;
    }
    while (atLeast < atMost) {
      int middle = (atLeast + atMost) >>> 1;
      if (isTaken.test(middle)) {
        atLeast = middle + 1;
      } else {
        atMost = middle;
      }
    }
    return atLeast;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}

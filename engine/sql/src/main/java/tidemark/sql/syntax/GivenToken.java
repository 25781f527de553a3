package tidemark.sql.syntax;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.catalog.Origin;

/**
 * A token as a client hands it in: a timestamp or, in front of PostgreSQL, a WAL position. Which
 * timestamp a position stands for depends on the catalog, so until then it travels as a number far
 * above any that is issued.
 */
public final class GivenToken {
  private static final long POSITION = 1L << 62;

  private GivenToken() {}

  /** Throws 22023 if the text is neither. */
  public static long parse(String text) {
    try {
      if (isDigits(text)) {
        long ts = Long.parseLong(text);
        return isPosition(ts) ? Long.MAX_VALUE : ts;
      }
    } catch (NumberFormatException tooLarge) {
      throw malformed(text);
    }
    long position = Origin.parsePosition(text);
    if (position < 0) {
      throw malformed(text);
    }
    return POSITION | position;
  }

  private static boolean isDigits(String text) {
    int digits = 0;
    while (digits < text.length() && text.charAt(digits) >= '0' && text.charAt(digits) <= '9') {
      digits++;
    }
    return digits > 0 && digits == text.length();
  }

  private static boolean isPosition(long given) {
    return given >>> 61 == POSITION >>> 61;
  }

  /** One that covers both. A timestamp that is read as a position only comes out higher. */
  public static long higher(long one, long other) {
    return isPosition(one) || isPosition(other)
        ? POSITION | Math.max(one & ~POSITION, other & ~POSITION)
        : Math.max(one, other);
  }

  /** Its timestamp in front of PostgreSQL. A node has no origin until it has joined the log. */
  public static long resolve(long given, Supplier<@Nullable Origin> origins) {
    if (!isPosition(given)) {
      return given;
    }
    Origin origin = origins.get();
    if (origin == null) {
      throw new SqlException(
          SqlState.READ_REFUSED, "a position is no token until the node has joined the log");
    }
    return origin.token(given - POSITION);
  }

  /** Its timestamp in the built-in database, which has no WAL. */
  public static long requireTimestamp(long given) {
    if (isPosition(given)) {
      throw malformed(Origin.formatPosition(given - POSITION));
    }
    return given;
  }

  private static SqlException malformed(String text) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "malformed token \"%.40s\": expected a decimal timestamp".formatted(text));
  }
}

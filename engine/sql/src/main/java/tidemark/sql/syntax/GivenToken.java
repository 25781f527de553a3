package tidemark.sql.syntax;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.catalog.Origin;

/**
 * A token as a client hands it in: a timestamp or, in front of PostgreSQL, a WAL position. Which
 * timestamp a position stands for depends on the catalog, so until then it travels as a number far
 * above any that is issued.
 *
 * <p>A server that has been restored or promoted uses old positions again. So a position may name
 * its server by the time at which that started, as in {@code 16/B374D848@1767225600.123456}.
 */
public final class GivenToken {
  private static final long POSITION = 1L << 62;

  /** Positions lie below this bit. There is no room for the name, which stays in the text. */
  private static final long NAMES_SERVER = 1L << 60;

  private static final Pattern SERVER = Pattern.compile("@\\d{1,12}\\.\\d{6}$");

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
    Matcher server = SERVER.matcher(text);
    boolean namesServer = server.find();
    long position = Origin.parsePosition(namesServer ? text.substring(0, server.start()) : text);
    if (position < 0 || position >= NAMES_SERVER) {
      throw malformed(text);
    }
    return POSITION | (namesServer ? NAMES_SERVER : 0) | position;
  }

  private static boolean isDigits(String text) {
    int digits = 0;
    while (digits < text.length() && text.charAt(digits) >= '0' && text.charAt(digits) <= '9') {
      digits++;
    }
    return digits > 0 && digits == text.length();
  }

  public static boolean isPosition(long given) {
    return given >>> 61 == POSITION >>> 61;
  }

  /** Whether it is position 0 of some server, and so only asks for all that is saved by now. */
  public static boolean isFresh(long given) {
    return given == (POSITION | NAMES_SERVER);
  }

  /** One that covers both. Tokens of two kinds cannot be compared, and count as an unknown one. */
  public static long higher(long one, long other) {
    boolean areAlike = isPosition(one) == isPosition(other) && !namesServer(Math.max(one, other));
    return areAlike || one == 0 || other == 0 ? Math.max(one, other) : POSITION | NAMES_SERVER;
  }

  private static boolean namesServer(long given) {
    return isPosition(given) && (given & NAMES_SERVER) != 0;
  }

  /** Whether it is a position that does not name the server which the catalog describes. */
  public static boolean isOfUnknownServer(long given, String text, @Nullable Origin origin) {
    if (!isPosition(given)) {
      return false;
    }
    return origin == null
        || !namesServer(given)
        || !text.contains(
            Origin.formatPosition(positionOf(given)) + "@" + origin.definitions().serverStart())
        || origin.definitions().serverStart().isEmpty();
  }

  private static long positionOf(long given) {
    return given & (NAMES_SERVER - 1);
  }

  /**
   * Its timestamp in front of PostgreSQL, or 1 if it names another server or the node has yet to
   * join the log. For a bare position that is only a guess.
   */
  public static long resolve(long given, String text, @Nullable Origin origin) {
    if (!isPosition(given)) {
      return given;
    }
    return origin == null || (namesServer(given) && isOfUnknownServer(given, text, origin))
        ? 1
        : origin.token(positionOf(given));
  }

  /** Its timestamp in the built-in database, which has no WAL. */
  public static long requireTimestamp(long given) {
    if (isPosition(given)) {
      throw malformed(Origin.formatPosition(positionOf(given)));
    }
    return given;
  }

  private static SqlException malformed(String text) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "malformed token \"%.40s\": expected a decimal timestamp".formatted(text));
  }
}

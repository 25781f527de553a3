package tidemark.sql.syntax;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.ByteWriter;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.Names;

/** The values of literals, names and token comments, from their source text. */
public final class Literals {

  private static final String TOKEN_SETTING = "tidemark.token";
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|(.))",
          Pattern.DOTALL);

  private Literals() {}

  /** A {@code Long} if the text is an integer that fits, else a {@code BigDecimal}. */
  static Object number(String source) {
    BigDecimal value = (BigDecimal) TextFormat.parse(SqlType.NUMERIC, source, ZoneOffset.UTC);
    boolean integral = source.chars().allMatch(c -> c == '-' || Character.isDigit(c));
    if (integral && value.toBigInteger().bitLength() < Long.SIZE) {
      return value.longValue();
    }
    return value;
  }

  public static SqlType typeOf(Object literal) {
    return switch (literal) {
      case Long integer -> integer == integer.intValue() ? SqlType.INTEGER : SqlType.BIGINT;
      case BigDecimal _ -> SqlType.NUMERIC;
      case Boolean _ -> SqlType.BOOLEAN;
      default -> SqlType.UNKNOWN;
    };
  }

  /** The value of the string literal that lies between two positions. */
  static String string(String text, int start, int end) {
    return switch (text.charAt(start)) {
      case '\'' -> text.substring(start + 1, end - 1).replace("''", "'");
      case '$' -> {
        int delimiter = text.indexOf('$', start + 1) + 1 - start;
        yield text.substring(start + delimiter, end - delimiter);
      }
      default -> unescape(text.substring(start + 2, end - 1));
    };
  }

  public static String string(String source) {
    return string(source, 0, source.length());
  }

  /** A name, folded to lower case unless it is quoted, and cut to PostgreSQL's length. */
  public static String name(String source) {
    if (source.charAt(0) != '"') {
      return Names.truncate(Comparisons.lower(source), Limits.NAME_BYTES);
    }
    if (source.length() == 2) {
      throw Errors.syntaxNear("zero-length delimited identifier", source);
    }
    String name = source.substring(1, source.length() - 1).replace("\"\"", "\"");
    return Names.truncate(name, Limits.NAME_BYTES);
  }

  /** The token that the inside of a comment hands in, or 0 if it is some other comment. */
  static long tokenInComment(String text, int from, int to) {
    int position = from;
    while (position < to && text.charAt(position) <= ' ') {
      position++;
    }
    if (!text.regionMatches(true, position, TOKEN_SETTING, 0, TOKEN_SETTING.length())) {
      return 0;
    }
    String rest = text.substring(position + TOKEN_SETTING.length(), to).strip();
    if (!rest.startsWith("=")) {
      return 0;
    }
    return GivenToken.parse(rest.substring(1).strip());
  }

  /** Octal and hexadecimal escapes give bytes, so the string is put together as UTF-8. */
  private static String unescape(String body) {
    ByteWriter utf8 = new ByteWriter();
    StringBuilder pending = new StringBuilder();
    Matcher escape = ESCAPE.matcher(body);
    int copied = 0;
    while (escape.find()) {
      pending.append(body, copied, escape.start());
      copied = escape.end();
      if (escape.group(1) != null || escape.group(2) != null) {
        boolean octal = escape.group(1) != null;
        flush(pending, utf8);
        utf8.int8(Integer.parseInt(escape.group(octal ? 1 : 2), octal ? 8 : 16));
      } else {
        pending.appendCodePoint(escapedCharacter(escape));
      }
    }
    flush(pending.append(body, copied, body.length()), utf8);
    return TextFormat.utf8(utf8.array(), 0, utf8.size());
  }

  private static int escapedCharacter(Matcher escape) {
    String hex = escape.group(3) != null ? escape.group(3) : escape.group(4);
    if (hex != null) {
      int codePoint = Integer.parseUnsignedInt(hex, 16);
      if (codePoint == 0 || !Character.isValidCodePoint(codePoint)) {
        throw Errors.syntaxNear("invalid Unicode escape value", escape.group());
      }
      return codePoint;
    }
    int escaped = escape.group().codePointAt(1);
    return switch (escaped) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'u', 'U' -> throw new SqlException("22025", "invalid Unicode escape");
      default -> escaped;
    };
  }

  private static void flush(StringBuilder pending, ByteWriter utf8) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(pending)) {
      throw Errors.syntax("invalid Unicode surrogate pair");
    }
    utf8.raw(pending.toString().getBytes(StandardCharsets.UTF_8));
    pending.setLength(0);
  }
}

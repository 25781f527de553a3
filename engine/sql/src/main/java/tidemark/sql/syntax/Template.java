package tidemark.sql.syntax;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/**
 * A statement's text with a blank for each literal that {@link StatementScanner} lifts. A text that
 * fills the blanks with plain literals of the same types has the same shape, so comparing its bytes
 * takes the place of reading its words.
 */
public final class Template {
  private static final int MAX_LONG_DIGITS = 18;

  /** In UTF-8, with a blank between each two. */
  private final byte[][] parts;

  private final SqlType[] blanks;

  private Template(byte[][] parts, SqlType[] blanks) {
    this.parts = parts;
    this.blanks = blanks;
  }

  /** Of a text with one statement. Null if a literal that is lifted from it is not plain. */
  public static @Nullable Template of(String text) {
    StatementScanner scanner = new StatementScanner(text);
    List<StatementScanner.Literal> lifted =
        scanner.next() && scanner.canLift() ? scanner.liftedLiterals() : List.of();
    byte[][] parts = new byte[lifted.size() + 1][];
    SqlType[] blanks = new SqlType[lifted.size()];
    int copied = 0;
    for (int i = 0; i < blanks.length; i++) {
      StatementScanner.Literal literal = lifted.get(i);
      parts[i] = text.substring(copied, literal.start()).getBytes(StandardCharsets.UTF_8);
      blanks[i] = Literals.typeOf(literal.value());
      copied = literal.end();
    }
    parts[blanks.length] = text.substring(copied).getBytes(StandardCharsets.UTF_8);
    Template template = new Template(parts, blanks);
    byte[] own = text.getBytes(StandardCharsets.UTF_8);
    return template.literalsIn(own, 0, own.length) == null ? null : template;
  }

  /** It leaves out numbers and strings, so the texts of one template nearly always share it. */
  public static int hashOf(byte[] text, int start, int end) {
    int hash = 0;
    boolean isInName = false;
    for (int i = start; i < end; i++) {
      byte next = text[i];
      if (next == '\'') {
        do {
          i++;
        } while (i < end && text[i] != '\'');
      } else if (isInName || !isDigit(next)) {
        hash = 31 * hash + next;
        isInName = next >= 'A' || isDigit(next);
      }
    }
    return hash;
  }

  public int countBlanks() {
    return blanks.length;
  }

  /** The values with which a text fills the blanks, or null if it does not fit. */
  public @Nullable List<Object> literalsIn(byte[] text, int start, int end) {
    try {
      return valuesIn(text, start, end);
    } catch (SqlException malformedValue) {
      return null;
    }
  }

  private @Nullable List<Object> valuesIn(byte[] text, int start, int end) {
    List<Object> values = new ArrayList<>(blanks.length);
    int position = start;
    for (int i = 0; ; i++) {
      byte[] part = parts[i];
      if (part.length > end - position
          || !Arrays.equals(text, position, position + part.length, part, 0, part.length)) {
        return null;
      }
      position += part.length;
      if (i == blanks.length) {
        return position == end ? values : null;
      }
      boolean isString = blanks[i] == SqlType.UNKNOWN;
      int after = isString ? endOfString(text, position, end) : endOfNumber(text, position, end);
      if (after == position) {
        return null;
      }
      Object value = isString ? string(text, position, after) : number(text, position, after);
      if (Literals.typeOf(value) != blanks[i] || StatementScanner.narrowsIfNegated(value)) {
        return null;
      }
      values.add(value);
      position = after;
    }
  }

  /** Gives the start unless a plain string is there: one in single quotes, with no backslash. */
  private static int endOfString(byte[] text, int start, int end) {
    if (start == end || text[start] != '\'') {
      return start;
    }
    for (int i = start + 1; i < end && text[i] != '\\' && text[i] != 0; i++) {
      if (text[i] == '\'' && (++i == end || text[i] != '\'')) {
        return i;
      }
    }
    return start;
  }

  /** Gives the start unless a plain number is there: digits, perhaps with a point among them. */
  private static int endOfNumber(byte[] text, int start, int end) {
    int point = endOfDigits(text, start, end);
    boolean hasFraction =
        point > start && point + 1 < end && text[point] == '.' && isDigit(text[point + 1]);
    return hasFraction ? endOfDigits(text, point + 1, end) : point;
  }

  private static int endOfDigits(byte[] text, int start, int end) {
    int position = start;
    while (position < end && isDigit(text[position])) {
      position++;
    }
    return position;
  }

  private static String string(byte[] text, int start, int end) {
    return Literals.string(TextFormat.utf8(text, start, end - start));
  }

  private static Object number(byte[] text, int start, int end) {
    String source = new String(text, start, end - start, StandardCharsets.ISO_8859_1);
    return source.length() <= MAX_LONG_DIGITS && source.indexOf('.') < 0
        ? Long.valueOf(source)
        : Literals.number(source);
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}

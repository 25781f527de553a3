package tidemark.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A piece of a date or timestamp's text, in lower case, sorted by its look alone. */
record DateTimeField(Kind kind, String text) {
  enum Kind {
    /** Digits, perhaps with a point. */
    NUMBER,
    /** {@code 10:30:00.5}. */
    CLOCK,
    /** {@code 2027-01-05}, {@code 5/jan/27} or {@code europe/berlin}. */
    JOINED,
    /** {@code +05:30}. */
    OFFSET,
    /** {@code pm} or {@code -infinity}. */
    WORD
  }

  /** Null if the text cannot be a date. Blanks and stray punctuation only separate fields. */
  static @Nullable List<DateTimeField> split(String text) {
    return new Splitter(text).fields();
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  static boolean isLetter(int c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
  }

  private static final class Splitter {
    // PostgreSQL's limits.
    private static final int MAX_FIELDS = 25;
    private static final int MAX_CHARS = 128;

    private final String text;
    private int position;

    Splitter(String text) {
      this.text = text;
    }

    @Nullable List<DateTimeField> fields() {
      List<DateTimeField> fields = new ArrayList<>();
      int chars = 0;
      while (position < text.length()) {
        int start = position;
        int first = peek();
        DateTimeField field;
        if (isDigit(first)) {
          field = since(start, afterDigit());
        } else if (isLetter(first)) {
          field = since(start, afterLetter());
        } else if (first == '.') {
          position++;
          skip(DateTimeField::isDigit);
          field = since(start, Kind.NUMBER);
        } else if (first == '+' || first == '-') {
          field = signed();
        } else if (TextFormat.isSpace(first) || (first > ' ' && first <= '~')) {
          position++;
          continue;
        } else {
          return null;
        }
        if (field == null || fields.size() == MAX_FIELDS) {
          return null;
        }
        fields.add(field);
        chars += field.text.length();
      }
      return chars > MAX_CHARS ? null : fields;
    }

    private Kind afterDigit() {
      skip(DateTimeField::isDigit);
      int separator = peek();
      if (separator == ':') {
        skip(c -> isDigit(c) || c == ':' || c == '.');
        return Kind.CLOCK;
      }
      if (!joins(separator)) {
        return Kind.NUMBER;
      }
      position++;
      if (!isDigit(peek())) {
        skip(c -> isDigit(c) || isLetter(c) || c == separator);
        return Kind.JOINED;
      }
      skip(DateTimeField::isDigit);
      if (peek() != separator) {
        return separator == '.' ? Kind.NUMBER : Kind.JOINED;
      }
      skip(c -> isDigit(c) || c == separator);
      return Kind.JOINED;
    }

    private Kind afterLetter() {
      int start = position;
      skip(DateTimeField::isLetter);
      int next = peek();
      // "gmt+2" is one field, but "t10" and "jan5" are two.
      boolean goesOn =
          joins(next)
              || ((next == '+' || isDigit(next))
                  && DateTimeWord.of(since(start, Kind.WORD).text) == null);
      if (!goesOn) {
        return Kind.WORD;
      }
      skip(c -> isDigit(c) || isLetter(c) || "+-/_.:".indexOf(c) >= 0);
      return Kind.JOINED;
    }

    private @Nullable DateTimeField signed() {
      char sign = text.charAt(position++);
      skip(TextFormat::isSpace);
      int start = position;
      boolean numeric = isDigit(peek());
      skip(numeric ? c -> isDigit(c) || ":.-".indexOf(c) >= 0 : DateTimeField::isLetter);
      DateTimeField rest = since(start, numeric ? Kind.OFFSET : Kind.WORD);
      return position == start ? null : new DateTimeField(rest.kind, sign + rest.text);
    }

    private DateTimeField since(int start, Kind kind) {
      return new DateTimeField(kind, Comparisons.lower(text.substring(start, position)));
    }

    private void skip(IntPredicate belongs) {
      while (position < text.length() && belongs.test(text.charAt(position))) {
        position++;
      }
    }

    private int peek() {
      return position < text.length() ? text.charAt(position) : -1;
    }

    private static boolean joins(int c) {
      return c == '-' || c == '/' || c == '.';
    }
  }
}

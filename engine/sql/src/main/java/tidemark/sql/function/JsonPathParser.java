package tidemark.sql.function;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;

/**
 * Reads the forms that {@link JsonPath} has, in their plainest spellings. It throws for all else.
 */
public final class JsonPathParser {
  /** It also bounds how deeply a path is nested. */
  private static final int MAX_CHARS = 400;

  private static final Pattern STRING = Pattern.compile("\"[^\"\\\\\\p{Cntrl}]*\"");
  private static final Pattern KEY = Pattern.compile("[A-Za-z_]\\w*");
  private static final Pattern POSITION = Pattern.compile("\\[(?:0|[1-9]\\d{0,8})]");
  private static final Pattern COMPARISON = Pattern.compile("==|!=|<>|<=|>=|<|>");
  private static final Pattern LITERAL =
      Pattern.compile(
          "(?:true|false|null|-?(?:0|[1-9]\\d*)(?:\\.\\d+)?)(?![\\w.])|" + STRING.pattern());

  private final String text;
  private int at;
  private int openFilters;

  private JsonPathParser(String text) {
    this.text = text;
  }

  public static JsonPath parse(String text) {
    require(text.length() <= MAX_CHARS);
    JsonPathParser parser = new JsonPathParser(text);
    parser.take("lax ");
    int start = parser.at;
    JsonPath path = parser.take("$") ? parser.steps(JsonPath.Start.ROOT) : null;
    if (path == null || !parser.isAtEnd()) {
      parser.at = start;
      path = parser.disjunction();
    }
    require(parser.isAtEnd());
    return path;
  }

  private JsonPath disjunction() {
    JsonPath left = conjunction();
    return take("||") ? new JsonPath.Junction(JsonPath.TRUE, left, disjunction()) : left;
  }

  private JsonPath conjunction() {
    JsonPath left = condition();
    return take("&&") ? new JsonPath.Junction(JsonPath.FALSE, left, conjunction()) : left;
  }

  private JsonPath condition() {
    boolean isNegated = take("!");
    boolean asksForAny = take("exists");
    if (take("(")) {
      JsonPath inner = asksForAny ? new JsonPath.Exists(path()) : disjunction();
      require(take(")"));
      return isNegated ? new JsonPath.Not(inner) : inner;
    }
    require(!isNegated && !asksForAny);
    JsonPath left = operand();
    return new JsonPath.Compare(
        Comparison.of(next(COMPARISON).replace("==", "=")), left, operand());
  }

  private JsonPath operand() {
    String literal = take(LITERAL);
    return literal == null ? path() : new JsonPath.Literal(literal);
  }

  private JsonPath path() {
    if (take("$")) {
      return steps(JsonPath.Start.ROOT);
    }
    require(openFilters > 0 && take("@"));
    return steps(JsonPath.Start.CURRENT);
  }

  private JsonPath steps(JsonPath start) {
    if (take(".")) {
      String quoted = take(STRING);
      return steps(new JsonPath.Member(start, quoted == null ? next(KEY) : inside(quoted)));
    }
    if (take("[*]")) {
      return steps(new JsonPath.Elements(start, 0, Integer.MAX_VALUE));
    }
    if (take("?")) {
      require(take("("));
      openFilters++;
      JsonPath filter = new JsonPath.Filter(start, disjunction());
      openFilters--;
      require(take(")"));
      return steps(filter);
    }
    String position = take(POSITION);
    return position == null
        ? start
        : steps(new JsonPath.Elements(start, Integer.parseInt(inside(position)), 1));
  }

  private boolean take(String word) {
    boolean isNext = !isAtEnd() && text.startsWith(word, at);
    at += isNext ? word.length() : 0;
    return isNext;
  }

  private @Nullable String take(Pattern token) {
    Matcher found = token.matcher(text);
    if (isAtEnd() || !found.region(at, text.length()).lookingAt()) {
      return null;
    }
    at = found.end();
    return found.group();
  }

  private String next(Pattern token) {
    String found = take(token);
    require(found != null);
    return Objects.requireNonNull(found);
  }

  /** It skips spaces. */
  private boolean isAtEnd() {
    while (text.startsWith(" ", at)) {
      at++;
    }
    return at == text.length();
  }

  private static String inside(String enclosed) {
    return enclosed.substring(1, enclosed.length() - 1);
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw Errors.unsupported("this form of JSON path");
    }
  }
}

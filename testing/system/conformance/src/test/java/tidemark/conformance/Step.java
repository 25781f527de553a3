package tidemark.conformance;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * A statement, and what SQL leaves open about its outcome.
 *
 * @param text the statement, with each parameter written in place as {@code «type:value»}
 */
record Step(String text, Set<Leeway> leeway) {
  private static final Pattern PARAMETER = Pattern.compile("«(\\w+)(?::([^»]*))?»");

  /** Ways in which two correct databases may differ, because they plan differently. */
  enum Leeway {
    /** The rows may come in any order. */
    ROW_ORDER,
    /** Of equal numbers, such as 7.1 and 7.10, either may stand for both. */
    NUMBER_SPELLING,
    /** Of several bad values or broken constraints, either may be reported. */
    WHICH_ERROR,
    /** An expression that can fail may or may not be evaluated on rows that are not needed. */
    WHETHER_ERROR
  }

  record Parameter(SqlType type, @Nullable String value) {}

  static Step of(String text, Leeway... leeway) {
    return new Step(text, Set.of(leeway));
  }

  static String parameter(SqlType type, @Nullable String value) {
    return "«" + type + (value == null ? "" : ":" + value) + "»";
  }

  List<Parameter> parameters() {
    return PARAMETER
        .matcher(text)
        .results()
        .map(match -> new Parameter(SqlType.valueOf(match.group(1)), match.group(2)))
        .toList();
  }

  /** The statement with a placeholder, made from its number, for each parameter. */
  String sql(Function<Integer, String> placeholder) {
    int[] count = {0};
    return PARAMETER
        .matcher(text)
        .replaceAll(_ -> Matcher.quoteReplacement(placeholder.apply(++count[0])));
  }

  boolean isQuery() {
    return text.matches("(?is)[(\\s]*(select|with|values).*");
  }
}

package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A statement's text, in which {@code @} stands for a table and each {@code #} for a number. */
public final class Template {
  /** A statement without a table has the first, and one without a number has 0. */
  record Blanks(String table, List<Integer> numbers) {
    int number(int index) {
      return index < numbers.size() ? numbers.get(index) : 0;
    }
  }

  private final String text;
  private final Pattern pattern;

  Template(String text) {
    this.text = text;
    pattern =
        Pattern.compile(
            Pattern.quote(text).replace("@", "\\E(t\\d)\\Q").replace("#", "\\E(\\d+)\\Q"));
  }

  public int numberCount() {
    return (int) text.chars().filter(c -> c == '#').count();
  }

  /** The function gives the text of each number, or of the parameter that stands for it. */
  public String fill(String table, IntFunction<String> number) {
    String sql = text.replace("@", table);
    for (int i = 0; i < numberCount(); i++) {
      sql = sql.replaceFirst("#", Matcher.quoteReplacement(number.apply(i)));
    }
    return sql;
  }

  @Nullable Blanks match(String sql) {
    Matcher found = pattern.matcher(sql);
    if (!found.matches()) {
      return null;
    }
    String table = Contents.NAMES.getFirst();
    List<Integer> numbers = new ArrayList<>();
    for (int i = 1; i <= found.groupCount(); i++) {
      if (found.group(i).startsWith("t")) {
        table = found.group(i);
      } else {
        numbers.add(Integer.parseInt(found.group(i)));
      }
    }
    return new Blanks(table, numbers);
  }
}

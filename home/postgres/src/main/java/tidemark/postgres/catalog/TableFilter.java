package tidemark.postgres.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Which tables to mirror. A pattern is {@code schema.table}, or {@code table} in any schema, and
 * {@code *} stands for any text.
 */
public final class TableFilter {
  /** Why a table that it leaves out is passed through. */
  public static final String EXCLUDED = "it is excluded";

  public static final TableFilter ALL = new TableFilter(List.of(), List.of());

  private final List<Pattern> included;
  private final List<Pattern> excluded;

  /** With nothing included, everything is. */
  public TableFilter(List<String> included, List<String> excluded) {
    this.included = included.stream().map(TableFilter::compile).toList();
    this.excluded = excluded.stream().map(TableFilter::compile).toList();
  }

  boolean admits(ServerCatalog.Name table) {
    Predicate<Pattern> matches =
        pattern -> pattern.matcher(table.schema() + '\0' + table.name()).matches();
    return (included.isEmpty() || included.stream().anyMatch(matches))
        && excluded.stream().noneMatch(matches);
  }

  private static Pattern compile(String pattern) {
    String whole = pattern.contains(".") ? pattern.strip() : "*." + pattern.strip();
    return Pattern.compile(
        Arrays.stream(whole.replaceFirst("\\.", "\0").split("\\*", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining("[^\0]*")));
  }
}

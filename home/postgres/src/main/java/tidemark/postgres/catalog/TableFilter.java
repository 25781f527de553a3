package tidemark.postgres.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidemark.postgres.catalog.ServerCatalog.Name;

/** Which tables to mirror, by {@link NamePatterns}. */
public final class TableFilter {
  /** Why a table that it leaves out is passed through. */
  public static final String EXCLUDED = "it is excluded";

  public static final TableFilter ALL = new TableFilter(List.of(), List.of());

  private final NamePatterns included;
  private final NamePatterns excluded;

  /** With nothing included, everything is. */
  public TableFilter(List<String> included, List<String> excluded) {
    this.included = new NamePatterns(included);
    this.excluded = new NamePatterns(excluded);
  }

  /**
   * A pattern that does not do what it says.
   *
   * @param what a whole sentence without its stop, as the advice is
   * @param isRefused whether it names partitions, and does not merely match nothing
   */
  public record Misfit(String what, String advice, boolean isRefused) {}

  /** Such a partition keeps its whole table out, since its rows must not reach the sites. */
  boolean excludes(Name partition) {
    return excluded.match(partition.schema(), partition.name());
  }

  /**
   * @param whole every relation that is no partition
   * @param partitions each with its topmost table
   */
  List<Misfit> misfits(List<Name> whole, Map<Name, Name> partitions) {
    List<Misfit> found = new ArrayList<>();
    for (String text : included.texts()) {
      Predicate<Name> isMatch = matcher(text);
      if (whole.stream().noneMatch(isMatch)) {
        found.add(misfit("--include", text, partitions, isMatch));
      }
    }
    for (String text : excluded.texts()) {
      Predicate<Name> isMatch = matcher(text);
      Map<Name, Name> wanted = new HashMap<>(partitions);
      wanted.entrySet().removeIf(it -> !isMatch.test(it.getKey()) || !admits(it.getValue()));
      if (!wanted.isEmpty()
          || Stream.concat(whole.stream(), partitions.keySet().stream()).noneMatch(isMatch)) {
        found.add(misfit("--exclude", text, wanted, isMatch));
      }
    }
    return found;
  }

  private static Predicate<Name> matcher(String text) {
    NamePatterns pattern = new NamePatterns(List.of(text));
    return name -> pattern.match(name.schema(), name.name());
  }

  private static Misfit misfit(
      String flag, String text, Map<Name, Name> partitions, Predicate<Name> isMatch) {
    Name partition =
        partitions.keySet().stream()
            .filter(isMatch)
            .min(Comparator.comparing(Name::toString))
            .orElse(null);
    if (partition == null) {
      return new Misfit(
          "%s %s matches no table".formatted(flag, text),
          "write the name with its schema and capitals, or take the pattern out",
          /* isRefused= */ false);
    }
    Name table = partitions.get(partition);
    return new Misfit(
        "%s %s names the partition %s, but %s can be mirrored only as a whole"
            .formatted(flag, text, partition, table),
        "name %s itself, or take the pattern out".formatted(table),
        /* isRefused= */ true);
  }

  boolean admitsAll() {
    return included.isEmpty() && excluded.isEmpty();
  }

  boolean admits(Name table) {
    return (included.isEmpty() || included.match(table.schema(), table.name()))
        && !excluded.match(table.schema(), table.name());
  }
}

package tidemark.cli;

import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tidemark.postgres.catalog.TableFilter;

/** The flags that choose which of PostgreSQL's tables are mirrored. */
public final class TableOptions {
  @Option(
      names = "--include",
      paramLabel = "TABLE",
      split = ",",
      description =
          "Mirror only these of PostgreSQL's tables, as in hotels,sales.*. Default: all that can be.")
  private List<String> included = List.of();

  @Option(
      names = "--exclude",
      paramLabel = "TABLE",
      split = ",",
      description = "Mirror none of these. Their reads go to PostgreSQL.")
  private List<String> excluded = List.of();

  public TableFilter filter() {
    return new TableFilter(included, excluded);
  }

  /** The same choice, for another command. */
  public List<String> flags() {
    return Stream.concat(
            included.stream().map(table -> "--include=" + table),
            excluded.stream().map(table -> "--exclude=" + table))
        .toList();
  }
}

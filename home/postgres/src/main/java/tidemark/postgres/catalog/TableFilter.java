package tidemark.postgres.catalog;

import java.util.List;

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

  boolean admits(ServerCatalog.Name table) {
    return (included.isEmpty() || included.match(table.schema(), table.name()))
        && !excluded.match(table.schema(), table.name());
  }
}

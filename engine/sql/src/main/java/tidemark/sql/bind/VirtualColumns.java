package tidemark.sql.bind;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Names;
import tidemark.sql.catalog.Definitions.View;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Lexemes;

/** A table's virtual generated columns, which PostgreSQL too computes only as they are read. */
record VirtualColumns(Table table, List<ColumnSource> sources) {
  /** If it errs, the query reads a column that sites do not hold, and is passed through. */
  boolean mayBeReadIn(String sql, String alias) {
    List<String> names = positions().filter(this::isVirtual).mapToObj(this::nameOf).toList();
    Lexemes words = Lexemes.of(names.isEmpty() ? "" : sql);
    for (int i = 0; i < words.size(); i++) {
      boolean isOwnStar =
          words.at(i).is("*")
              && (words.at(i - 1).keyword().matches("select|distinct|,")
                  || words.at(i - 2).text().equals(alias));
      if (isOwnStar || (words.at(i).isName() && names.contains(words.at(i).text()))) {
        return true;
      }
    }
    return false;
  }

  /** The table with all its columns, as a view of its stored rows. */
  View over(String rows) {
    String items = positions().mapToObj(this::item).collect(Collectors.joining(", "));
    return new View(
        "SELECT %s FROM %s stored".formatted(items, rows),
        Set.of(),
        "",
        positions().mapToObj(this::nameOf).toList(),
        positions().mapToObj(this::sourceOf).toList());
  }

  private String item(int position) {
    return isVirtual(position) ? sources.get(position).expression() : Names.quote(nameOf(position));
  }

  private ColumnSource sourceOf(int position) {
    ColumnSource source = sources.get(position);
    SqlType type = SqlType.ofOid(source.type().oid());
    return isVirtual(position) && type != null && !type.isArray()
        ? new ColumnSource(
            source.table(),
            source.number(),
            ServerType.of(type),
            source.collation(),
            false,
            true,
            source.expression())
        : source;
  }

  private boolean isVirtual(int position) {
    return !sources.get(position).expression().isEmpty();
  }

  private String nameOf(int position) {
    return table.columns().get(position).name();
  }

  private IntStream positions() {
    return table.visiblePositions().filter(position -> position < sources.size());
  }
}

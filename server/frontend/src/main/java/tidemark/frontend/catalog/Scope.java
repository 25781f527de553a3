package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.catalog.Syntax.ColumnName;

/** The columns that one block of a query can name. */
final class Scope {
  record Entry(String table, String name, Term term) {}

  private final @Nullable Scope outer;
  private final List<Entry> entries = new ArrayList<>();

  Scope(@Nullable Scope outer) {
    this.outer = outer;
  }

  void add(String table, String name, Term term) {
    entries.add(new Entry(table, name, term));
  }

  List<Entry> matching(ColumnName column) {
    return entries.stream()
        .filter(entry -> column.table() == null || column.table().equals(entry.table()))
        .filter(entry -> column.name().equals("*") || column.name().equals(entry.name()))
        .toList();
  }

  Term resolve(ColumnName column) {
    List<Entry> found = matching(column);
    if (found.size() > 1) {
      throw new SqlException("42702", "column reference \"" + column.name() + "\" is ambiguous");
    } else if (found.size() == 1) {
      return found.getFirst().term();
    } else if (outer == null) {
      throw Datums.unsupported("the column \"" + column.name() + '"');
    }
    return outer.resolve(column);
  }
}

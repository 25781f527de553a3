package tidemark.sql.write;

import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.bind.Scope;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogEditor;
import tidemark.sql.catalog.StoredExpression;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Parser;

/** Gives a table or a column another name. Its indexes, constraints and sequences keep theirs. */
record Renaming(CatalogEditor catalog, Catalog before, Command.Rename command) {
  void apply() {
    if (before.table(command.table()) == null && catalog.isTaken(command.table())) {
      throw Errors.unsupported("renaming an index");
    }
    Table table = before.requireTable(command.table());
    String column = command.column();
    if (column == null) {
      catalog.admits(command.newName(), false);
    } else if (Scope.SYSTEM_COLUMNS.contains(column)) {
      throw Errors.unsupported("renaming a system column");
    } else if (table.position(column) < 0) {
      throw Errors.noColumn(table.name(), column);
    } else {
      TableEditor.requireFreeColumnName(table, command.newName());
    }
    Table renamed =
        new Table(
            column == null ? command.newName() : table.name(),
            table.columns().stream()
                .map(each -> each.renamed(newNameOf(each.name()), table.name()))
                .toList(),
            table.indexes(),
            table.checks().stream().map(this::reworded).toList());
    requireValidChecks(renamed);
    catalog.replace(table.name(), renamed);
  }

  private String newNameOf(String column) {
    return column.equals(command.column()) ? command.newName() : column;
  }

  private Table.Check reworded(Table.Check check) {
    String sql = Parser.withColumnNames(check.sql(), this::newNameOf);
    return new Table.Check(check.name(), new StoredExpression(sql, check.condition().timeZone()));
  }

  private static void requireValidChecks(Table table) {
    try {
      table.checks().forEach(check -> TableEditor.columnsOf(check, table));
    } catch (SqlException _) {
      throw Errors.unsupported("renaming a table whose check uses its whole row");
    }
  }
}

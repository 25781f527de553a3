package tidemark.sql.write;

import java.util.LinkedHashSet;
import java.util.List;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.RowSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogEditor;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Definition;
import tidemark.sql.syntax.Command;

/** A planned change to the catalog. It is checked when it is applied, against that catalog. */
public record DefinitionPlan(Command.Ddl command, List<SqlType> parameterTypes)
    implements Definition {
  @Override
  public List<ResultColumn> columns() {
    return List.of();
  }

  @Override
  public Catalog apply(Call call, Catalog before, RowSource source) {
    CatalogEditor catalog = new CatalogEditor(before);
    ExistingRows rows = new ExistingRows(call, source);
    switch (command) {
      case Command.CreateTable create -> {
        if (catalog.admits(create.table(), create.ifNotExists())) {
          Table empty = new Table(create.table(), List.of(), List.of(), List.of());
          new TableEditor(catalog, empty, rows).addAll(create.elements());
        }
      }
      case Command.AlterTable alter -> {
        if (!alter.ifExists() || before.table(alter.table()) != null) {
          TableEditor table = new TableEditor(catalog, before.requireTable(alter.table()), rows);
          alter.drops().forEach(table::drop);
          table.addAll(alter.additions());
        }
      }
      case Command.Rename rename -> {
        if (!rename.ifExists() || catalog.isTaken(rename.table())) {
          new Renaming(catalog, before, rename).apply();
        }
      }
      case Command.CreateIndex create ->
          new TableEditor(catalog, before.requireTable(create.table()), rows).addIndex(create);
      case Command.Drop drop -> {
        for (String name : new LinkedHashSet<>(drop.names())) {
          catalog.drop(name, drop.indexes(), drop.ifExists());
        }
      }
      case Command.Truncate truncate ->
          truncate
              .tables()
              .forEach(
                  name -> catalog.truncate(before.requireTable(name), truncate.restartIdentity()));
    }
    return catalog.finish();
  }
}

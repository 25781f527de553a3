package tidemark.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import tidemark.conformance.TableModel.Field;
import tidemark.core.SqlType;

/** Makes random DDL, each with the table that results if it succeeds. */
record Definitions(Dice dice) {
  record Change(Step step, TableModel after) {}

  Change createTable(String name) {
    List<Field> fields = new ArrayList<>();
    List<String> parts = new ArrayList<>();
    for (int i = dice.between(3, 7); i > 0; i--) {
      fields.add(newField(fields));
      parts.add(declaration(fields.getLast()));
    }
    List<List<Field>> keys = new ArrayList<>();
    keys.add(dice.some(fields, dice.percent(70) ? 2 : 1, 3));
    parts.add("primary key (" + TableModel.names(keys.getFirst()) + ")");
    if (dice.percent(25)) {
      keys.add(dice.some(fields, 2, 3));
      parts.add("unique (" + TableModel.names(keys.getLast()) + ")");
    }
    if (dice.percent(20)) {
      Field checked = dice.pick(fields);
      parts.add("check (" + checked.name() + " <> " + literal(checked.type()) + ")");
    }
    String sql =
        "create table "
            + dice.maybe(20, "if not exists ")
            + name
            + " ("
            + String.join(", ", parts)
            + ")";
    return new Change(Step.of(sql), new TableModel(name, fields, keys));
  }

  Change createIndex(TableModel table, String name) {
    List<Field> columns = dice.some(table.fields(), 1, 3);
    boolean unique = dice.percent(20);
    List<List<Field>> keys = new ArrayList<>(table.uniqueKeys());
    if (unique) {
      keys.add(columns);
    }
    String sql =
        "create %sindex %s on %s (%s)"
            .formatted(unique ? "unique " : "", name, table.name(), TableModel.names(columns));
    return new Change(Step.of(sql), new TableModel(table.name(), table.fields(), keys));
  }

  Change addColumn(TableModel table) {
    List<Field> fields = new ArrayList<>(table.fields());
    fields.add(newField(fields));
    String sql =
        "alter table "
            + table.name()
            + " add "
            + dice.maybe(70, "column ")
            + declaration(fields.getLast());
    return new Change(Step.of(sql), new TableModel(table.name(), fields, table.uniqueKeys()));
  }

  /** If the column that it picks is in the primary key, it drops one that the table lacks. */
  Change dropColumn(TableModel table) {
    Field field = dice.pick(table.fields());
    if (table.primaryKey().contains(field)
        || table.fields().size() == table.primaryKey().size() + 1) {
      return new Change(Step.of("alter table " + table.name() + " drop if exists nosuch"), table);
    }
    return new Change(
        Step.of(
            "alter table " + table.name() + " drop " + dice.maybe(50, "column ") + field.name()),
        new TableModel(
            table.name(),
            table.fields().stream().filter(each -> !each.equals(field)).toList(),
            table.uniqueKeys().stream().filter(key -> !key.contains(field)).toList()));
  }

  Change renameColumn(TableModel table, String name) {
    Field field = dice.pick(table.fields());
    UnaryOperator<List<Field>> renamed =
        fields ->
            fields.stream()
                .map(each -> each.equals(field) ? new Field(name, field.type()) : each)
                .toList();
    return new Change(
        Step.of("alter table " + table.name() + " rename " + field.name() + " to " + name),
        new TableModel(
            table.name(),
            renamed.apply(table.fields()),
            table.uniqueKeys().stream().map(renamed).toList()));
  }

  private Field newField(List<Field> earlier) {
    return new Field(
        "c" + earlier.size(), dice.percent(25) ? SqlType.INTEGER : dice.pick(Samples.TYPES));
  }

  private String declaration(Field field) {
    String type =
        switch (field.type()) {
          case VARCHAR -> "varchar" + dice.maybe(60, "(4)");
          case NUMERIC -> "numeric" + dice.maybe(50, dice.pick("(7,2)", "(30)"));
          case TIMESTAMP, TIMESTAMPTZ -> field.type().catalogName() + dice.maybe(30, "(3)");
          default -> dice.pick(field.type().sqlName(), field.type().catalogName());
        };
    return field.name()
        + " "
        + type
        + dice.maybe(15, " not null")
        + dice.maybe(30, " default " + literal(field.type()));
  }

  private String literal(SqlType type) {
    return Samples.quote(Samples.common(type, dice));
  }
}

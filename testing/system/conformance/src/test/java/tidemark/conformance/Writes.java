package tidemark.conformance;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import tidemark.conformance.Step.Leeway;
import tidemark.conformance.TableModel.Field;

/** Makes one random {@code INSERT}, {@code UPDATE} or {@code DELETE}. */
final class Writes {
  private final TableModel table;
  private final Dice dice;
  private final Expressions expressions;
  private final Set<Leeway> leeway = EnumSet.of(Leeway.ROW_ORDER);

  Writes(TableModel table, List<TableModel> tables, Dice dice) {
    this.table = table;
    this.dice = dice;
    expressions =
        new Expressions(
            dice,
            TableModel.qualify(table.name(), table.fields()),
            tables,
            dice.percent(8),
            dice.percent(50));
  }

  Step any() {
    return switch (dice.between(0, 9)) {
      case 0 -> finish("delete from " + table.name() + selection());
      case 1, 2, 3 -> updateMany();
      case 4, 5 -> updateOne();
      case 6 -> insertSelected();
      default -> insert();
    };
  }

  /** Copies changed rows of the table into itself, in an order that decides every conflict. */
  private Step insertSelected() {
    leeway.addAll(List.of(Leeway.WHICH_ERROR, Leeway.WHETHER_ERROR));
    List<String> values =
        table.fields().stream()
            .map(field -> dice.percent(60) ? field.name() : expressions.of(field.type(), 1))
            .toList();
    String order = TableModel.names(TableModel.qualify(table.name(), table.primaryKey()));
    return finish(
        "insert into %1$s select %2$s from %1$s%3$s order by %4$s limit 5 on conflict do nothing"
            .formatted(table.name(), String.join(", ", values), selection(), order));
  }

  Step insert() {
    List<Field> fields =
        dice.percent(70) ? table.fields() : dice.some(table.fields(), table.fields().size() - 1, 9);
    List<String> rows =
        dice.repeat(
            1,
            dice.percent(50) ? 1 : 4,
            () -> "(" + String.join(", ", fields.stream().map(this::value).toList()) + ")");
    leeway.add(Leeway.WHICH_ERROR);
    String columns =
        fields.equals(table.fields()) && dice.percent(50)
            ? ""
            : " (" + TableModel.names(fields) + ")";
    return finish(
        "insert into "
            + table.name()
            + columns
            + " values "
            + String.join(", ", rows)
            + onConflict());
  }

  private String value(Field field) {
    Expressions constants =
        new Expressions(dice, List.of(), List.of(), false, expressions.parameters());
    return switch (dice.between(0, 29)) {
      case 0 -> "default";
      case 1, 2 -> table.primaryKey().contains(field) ? constants.constant(field.type()) : "null";
      case 3, 4, 5 -> constants.constant(constants.comparable(field.type()));
      default -> constants.untyped(Samples.of(field.type(), dice));
    };
  }

  private String onConflict() {
    String target =
        " on conflict (" + TableModel.names(dice.some(dice.pick(table.uniqueKeys()), 9, 9)) + ")";
    return switch (dice.between(0, 5)) {
      case 0, 1 -> " on conflict do nothing";
      case 2 -> target + " do nothing";
      case 3, 4 -> {
        List<Field> scope = new ArrayList<>(TableModel.qualify(table.name(), table.fields()));
        scope.addAll(TableModel.qualify("excluded", table.fields()));
        Expressions both = new Expressions(dice, scope, List.of(), false, expressions.parameters());
        yield target
            + " do update"
            + assignments(table.fields(), both)
            + dice.maybe(25, " where " + both.condition(1));
      }
      default -> "";
    };
  }

  /** Leaves unique columns alone: PostgreSQL checks them row by row, in an order of its own. */
  private Step updateMany() {
    List<Field> free =
        table.fields().stream().filter(field -> !table.isInUniqueKey(field)).toList();
    if (free.isEmpty()) {
      return updateOne();
    }
    return finish("update " + table.name() + assignments(free, expressions) + selection());
  }

  private Step updateOne() {
    List<String> terms =
        table.primaryKey().stream()
            .map(
                field ->
                    field.name() + " = " + expressions.untyped(Samples.common(field.type(), dice)))
            .toList();
    return finish(
        "update "
            + table.name()
            + assignments(table.fields(), expressions)
            + " where "
            + String.join(" and ", terms));
  }

  private String assignments(List<Field> fields, Expressions values) {
    // A constant that does not fit its column fails in PostgreSQL even if no row is updated.
    leeway.addAll(List.of(Leeway.WHICH_ERROR, Leeway.WHETHER_ERROR));
    List<String> assignments = new ArrayList<>();
    for (Field field : dice.some(fields, 1, 2)) {
      String value =
          switch (dice.between(0, 9)) {
            case 0 -> "default";
            case 1, 2, 3, 4 -> values.constantBeside(field.type());
            default -> values.of(values.comparable(field.type()), dice.between(0, 2));
          };
      assignments.add(field.name() + " = " + value);
    }
    return " set " + String.join(", ", assignments);
  }

  private String selection() {
    return Queries.where(expressions, dice.pick(table.uniqueKeys()));
  }

  private Step finish(String sql) {
    if (expressions.risky()) {
      leeway.addAll(List.of(Leeway.WHICH_ERROR, Leeway.WHETHER_ERROR));
    }
    String returned =
        dice.percent(60) ? "*" : expressions.repeatable().of(expressions.anyType(), 1);
    return new Step(sql + dice.maybe(40, " returning " + returned), leeway);
  }
}

package tidemark.conformance;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tidemark.conformance.Step.Leeway;
import tidemark.conformance.TableModel.Field;
import tidemark.core.SqlType;

/** Makes one random {@code SELECT}. */
final class Queries {
  private final Dice dice;
  private final Set<Leeway> leeway = EnumSet.noneOf(Leeway.class);
  private final List<Field> scope = new ArrayList<>();
  private final List<Field> rowIdentity = new ArrayList<>();
  private final Expressions expressions;

  private Queries(List<TableModel> tables, Dice dice) {
    this.dice = dice;
    expressions = new Expressions(dice, scope, tables, dice.percent(15), dice.percent(50));
    if (expressions.risky()) {
      leeway.addAll(List.of(Leeway.WHICH_ERROR, Leeway.WHETHER_ERROR));
    }
  }

  static Step withoutTables(Dice dice) {
    Expressions expressions = new Expressions(dice, List.of(), List.of(), true, dice.percent(50));
    String sql = "select " + expressions.of(expressions.anyType(), dice.between(1, 3));
    // PostgreSQL folds constants even in branches that are never taken.
    boolean branches = sql.matches("(?s).*(case|coalesce| and | or | in |null|«\\w+»).*");
    return branches
        ? Step.of(sql, Leeway.WHICH_ERROR, Leeway.WHETHER_ERROR)
        : Step.of(sql, Leeway.WHICH_ERROR);
  }

  static Step over(List<TableModel> tables, Dice dice) {
    return new Queries(tables, dice).select(tables);
  }

  /** A {@code WHERE} clause that often binds the first columns of a key. */
  static String where(Expressions expressions, List<Field> key) {
    Dice dice = expressions.dice();
    List<String> terms = new ArrayList<>();
    if (dice.percent(55)) {
      int bound = dice.between(0, key.size() - 1);
      for (Field field : key.subList(0, bound)) {
        terms.add(field.name() + " = " + expressions.constantBeside(field.type()));
      }
      Field last = key.get(bound);
      terms.addAll(dice.repeat(1, 2, () -> expressions.test(last.name(), last.type(), 0)));
    }
    if (dice.percent(terms.isEmpty() ? 70 : 25)) {
      terms.add(expressions.condition(dice.between(0, 2)));
    }
    return terms.isEmpty() ? "" : " where " + String.join(" and ", dice.some(terms, 9, 9));
  }

  private Step select(List<TableModel> tables) {
    TableModel first = dice.pick(tables);
    StringBuilder from = new StringBuilder(" from " + enter(first, "a"));
    for (String alias : List.of("b", "c")) {
      if (!dice.percent(28)) {
        break;
      }
      from.append(join(dice.pick(tables), alias));
    }
    List<Field> key = TableModel.qualify("a", dice.pick(first.uniqueKeys()));
    from.append(where(expressions, dice.percent(60) ? key : dice.some(scope, 1, 2)));
    String sql =
        switch (dice.between(0, 9)) {
          case 0, 1, 2 -> grouped(from.toString());
          case 3 -> distinct(from.toString());
          default -> plain(from.toString());
        };
    return new Step(sql, leeway);
  }

  private String enter(TableModel table, String alias) {
    scope.addAll(TableModel.qualify(alias, table.fields()));
    rowIdentity.addAll(TableModel.qualify(alias, table.primaryKey()));
    if (dice.percent(90)) {
      return table.name() + dice.pick(" ", " as ") + alias;
    }
    Expressions inner =
        new Expressions(dice, table.fields(), List.of(), false, expressions.parameters());
    String limit = dice.maybe(40, " order by " + TableModel.names(table.primaryKey()) + " limit 4");
    return "(select * from "
        + table.name()
        + where(inner, table.primaryKey())
        + limit
        + ") "
        + alias;
  }

  private String join(TableModel table, String alias) {
    List<Field> outer = List.copyOf(scope);
    String clause =
        dice.pick(" join ", " inner join ", " left join ", " left outer join ")
            + enter(table, alias);
    List<String> terms = new ArrayList<>();
    List<Field> inner =
        dice.percent(60) ? dice.pick(table.uniqueKeys()) : dice.some(table.fields(), 1, 1);
    for (Field field : TableModel.qualify(alias, inner.subList(0, dice.between(1, inner.size())))) {
      List<Field> partners =
          outer.stream()
              .filter(other -> Expressions.family(field.type()).contains(other.type()))
              .toList();
      if (!partners.isEmpty()) {
        terms.add(
            field.name()
                + dice.pick(" = ", " = ", " = ", " < ", " >= ")
                + dice.pick(partners).name());
      }
    }
    if (terms.isEmpty() || dice.percent(30)) {
      terms.add(expressions.condition(1));
    }
    return clause + " on " + String.join(" and ", terms);
  }

  private String plain(String from) {
    String outputs =
        dice.percent(25)
            ? dice.pick("*", "a.*")
            : dice.list(
                1,
                3,
                () ->
                    expressions.of(expressions.anyType(), dice.between(0, 2))
                        + dice.maybe(20, " as \"Out\""));
    List<String> order = new ArrayList<>(dice.repeat(0, 2, () -> dice.pick(scope).name()));
    if (dice.percent(20)) {
      order.add(expressions.condition(0));
    }
    rowIdentity.forEach(field -> order.add(field.name()));
    return "select " + outputs + from + orderAndLimit(order);
  }

  private String distinct(String from) {
    List<String> outputs = dice.repeat(1, 2, this::groupKey);
    return "select distinct "
        + String.join(", ", outputs)
        + from
        + orderAndLimit(positions(outputs.size()));
  }

  private String grouped(String from) {
    List<String> keys = dice.repeat(0, 2, this::groupKey);
    List<String> outputs = new ArrayList<>(keys);
    outputs.addAll(dice.repeat(1, 3, this::aggregate));
    String groups = String.join(", ", dice.percent(30) ? positions(keys.size()) : keys);
    String having =
        dice.pick(
            "count(*) > 1",
            "count(" + dice.pick(scope).name() + ") <= 2",
            aggregate() + " is not null");
    return "select "
        + String.join(", ", outputs)
        + from
        + (keys.isEmpty() ? "" : " group by " + groups)
        + dice.maybe(25, " having " + having)
        + orderAndLimit(dice.some(positions(outputs.size()), 9, 9));
  }

  private String groupKey() {
    Field field = dice.pick(scope);
    if (dice.percent(75)) {
      return representative(field.name(), field.type());
    }
    SqlType type = expressions.anyType();
    // The cast keeps a bare integer from being taken for a position.
    return representative(
        "cast(" + expressions.repeatable().of(type, 1) + " as " + type.sqlName() + ")", type);
  }

  private String aggregate() {
    SqlType type = expressions.anyType();
    String argument = expressions.of(type, dice.between(0, 1));
    int choice = dice.between(0, 5);
    if (choice <= 1 && type.isNumber()) {
      // A sum of doubles depends on the order of the rows, unless every partial sum is exact.
      String summed =
          type == SqlType.DOUBLE
              ? "(" + expressions.of(SqlType.SMALLINT, 0) + "::float8 / 4)"
              : argument;
      return dice.pick("sum(", "avg(") + summed + ")";
    }
    if (choice <= 3 && type != SqlType.BOOLEAN && type != SqlType.UUID) {
      return representative(dice.pick("min(", "max(") + argument + ")", type);
    }
    return dice.pick("count(*)", "count(" + argument + ")", "count(distinct " + argument + ")");
  }

  /** Notes that the expression's value is any one of several equal values. */
  private String representative(String expression, SqlType type) {
    if (type == SqlType.NUMERIC || type == SqlType.DOUBLE) {
      leeway.add(Leeway.NUMBER_SPELLING);
    }
    return expression;
  }

  /** Sorts by all the terms, which must leave no ties, or by none. */
  private String orderAndLimit(List<String> terms) {
    if (dice.percent(35)) {
      leeway.add(Leeway.ROW_ORDER);
      return "";
    }
    // One direction throughout is the kind of order that an index can give.
    String uniform = dice.percent(60) ? dice.pick("", " desc") : null;
    List<String> directed = new ArrayList<>();
    for (String term : terms) {
      directed.add(
          term
              + (uniform != null
                  ? uniform
                  : dice.pick("", " asc", " desc")
                      + dice.maybe(30, dice.pick(" nulls first", " nulls last"))));
    }
    String limit =
        switch (dice.between(0, 7)) {
          case 0, 1 -> " limit " + count();
          case 2 -> " limit " + count() + " offset " + count();
          case 3 ->
              " offset "
                  + count()
                  + " rows"
                  + dice.maybe(70, " fetch first " + count() + " rows only");
          default -> "";
        };
    return " order by " + String.join(", ", directed) + limit;
  }

  private String count() {
    String value = Integer.toString(dice.between(0, 5));
    return expressions.parameters()
        ? Step.parameter(
            dice.pick(List.of(SqlType.UNKNOWN, SqlType.INTEGER, SqlType.BIGINT)), value)
        : value;
  }

  private static List<String> positions(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
  }
}

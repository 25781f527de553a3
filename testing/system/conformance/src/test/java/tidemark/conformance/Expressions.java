package tidemark.conformance;

import static tidemark.core.SqlType.BIGINT;
import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.DATE;
import static tidemark.core.SqlType.DOUBLE;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.NUMERIC;
import static tidemark.core.SqlType.SMALLINT;
import static tidemark.core.SqlType.TEXT;
import static tidemark.core.SqlType.TIMESTAMP;
import static tidemark.core.SqlType.TIMESTAMPTZ;
import static tidemark.core.SqlType.UNKNOWN;
import static tidemark.core.SqlType.VARCHAR;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tidemark.conformance.TableModel.Field;
import tidemark.core.SqlType;

/**
 * Makes well-typed random expressions over some columns.
 *
 * @param tables what subqueries may read
 * @param risky whether they may fail on some values, as by overflow or division by zero
 * @param parameters whether constants may be sent as parameters
 */
record Expressions(
    Dice dice, List<Field> scope, List<TableModel> tables, boolean risky, boolean parameters) {
  private static final List<SqlType> NUMBERS = List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, DOUBLE);
  private static final List<SqlType> TIMES = List.of(DATE, TIMESTAMP, TIMESTAMPTZ);

  /** For an expression that is written twice and must be seen to be the same. */
  Expressions repeatable() {
    return new Expressions(dice, scope, List.of(), risky, false);
  }

  /** A type, most often that of a column. */
  SqlType anyType() {
    return scope.isEmpty() || dice.percent(20) ? dice.pick(Samples.TYPES) : dice.pick(scope).type();
  }

  /** An expression of exactly this type, except that text and varchar stand for each other. */
  String of(SqlType type, int depth) {
    if (depth <= 0 || dice.percent(20)) {
      return leaf(type);
    }
    int inner = depth - 1;
    return switch (dice.between(0, 10)) {
      case 0 ->
          dice.pick("coalesce(", "coalesce(", "greatest(", "least(")
              + of(narrower(type), inner)
              + ", "
              + of(type, inner)
              + ")";
      case 10 ->
          tables.isEmpty()
              ? "nullif(" + of(type, inner) + ", " + leaf(type) + ")"
              : scalarSubquery(type);
      case 1 ->
          "case when %s then %s%s end"
              .formatted(
                  condition(inner),
                  of(type, inner),
                  dice.maybe(70, " else " + of(narrower(type), inner)));
      case 2 -> {
        SqlType tested = anyType();
        yield "case %s when %s then %s else %s end"
            .formatted(leaf(tested), constantBeside(tested), of(type, inner), leaf(type));
      }
      case 3, 4 -> cast(type, inner);
      default -> operation(type, inner);
    };
  }

  String condition(int depth) {
    if (depth > 0 && dice.percent(50)) {
      return switch (dice.between(0, 5)) {
        case 0 -> "(not " + condition(depth - 1) + ")";
        case 1, 2 -> "(" + condition(depth - 1) + " or " + condition(depth - 1) + ")";
        default -> "(" + condition(depth - 1) + " and " + condition(depth - 1) + ")";
      };
    }
    SqlType type = anyType();
    if (!tables.isEmpty() && dice.percent(12)) {
      Subquery rows = subquery();
      String select = "(select " + rows.values().of(comparable(type), 0) + rows.from() + ")";
      String operator = dice.pick(" in ", " not in ", " = any ", " > all ", " <= any ");
      return dice.percent(35) ? "exists " + select : "(" + leaf(type) + operator + select + ")";
    }
    return "(" + test(of(type, dice.percent(70) ? 0 : depth), type, depth) + ")";
  }

  /** A test of an operand, often of a kind that an index can serve. */
  String test(String operand, SqlType type, int depth) {
    Supplier<String> other =
        () -> dice.percent(60) ? constantBeside(type) : of(comparable(type), depth - 1);
    String not = dice.maybe(25, " not");
    String operator = dice.pick(" = ", " = ", " <> ", " != ", " < ", " <= ", " > ", " >= ");
    return switch (dice.between(0, 11)) {
      case 0 -> operand + " is" + not + " null";
      case 1 -> operand + not + " between " + other.get() + " and " + other.get();
      case 2 -> operand + not + " in (" + dice.list(1, 4, () -> constantBeside(type)) + ")";
      case 3 -> operand + " = any(" + array(type) + ")";
      case 4, 5 ->
          type.isText() ? operand + not + " like " + pattern() : other.get() + operator + operand;
      default -> operand + operator + other.get();
    };
  }

  /** A constant for a place whose type is known, so that it needs none of its own. */
  String constantBeside(SqlType type) {
    if (dice.percent(3)) {
      return "null";
    }
    return dice.percent(50) ? untyped(Samples.of(type, dice)) : constant(type);
  }

  String untyped(String value) {
    return parameters && dice.percent(40) ? Step.parameter(UNKNOWN, value) : Samples.quote(value);
  }

  String constant(SqlType type) {
    String value = dice.percent(3) ? null : Samples.of(type, dice);
    if (parameters && dice.percent(30)) {
      return Step.parameter(type, value);
    }
    if (value == null) {
      return "null::" + type.sqlName();
    }
    if ((type == INTEGER && value.length() < 9) || (type == NUMERIC && value.contains("."))) {
      return value.startsWith("-") ? "(" + value + ")" : value;
    }
    return switch (dice.between(0, 3)) {
      case 0 -> type.catalogName() + " " + Samples.quote(value);
      case 1 -> "cast(" + untyped(value) + " as " + type.sqlName() + ")";
      default -> untyped(value) + "::" + type.catalogName();
    };
  }

  private record Subquery(Expressions values, String from, List<Field> key) {}

  private Subquery subquery() {
    TableModel table = dice.pick(tables);
    List<Field> visible = new ArrayList<>(TableModel.qualify("s", table.fields()));
    if (dice.percent(60)) {
      visible.addAll(scope);
    }
    Expressions values = new Expressions(dice, visible, List.of(), risky, parameters);
    List<Field> key = TableModel.qualify("s", table.primaryKey());
    return new Subquery(values, " from " + table.name() + " s" + Queries.where(values, key), key);
  }

  private String scalarSubquery(SqlType type) {
    Subquery rows = subquery();
    if (type == BIGINT && dice.percent(50)) {
      return "(select count(*)" + rows.from() + ")";
    }
    return "(select %s%s order by %s limit 1)"
        .formatted(rows.values().of(type, 0), rows.from(), TableModel.names(rows.key()));
  }

  private String leaf(SqlType type) {
    List<Field> fields = scope.stream().filter(field -> field.type() == type).toList();
    return fields.isEmpty() || dice.percent(10) ? constant(type) : dice.pick(fields).name();
  }

  private String operation(SqlType type, int depth) {
    if (type.isText()) {
      return dice.percent(50)
          ? dice.pick("lower(", "upper(") + of(type, depth) + ")"
          : "(" + of(type, depth) + " || " + of(TEXT, depth) + ")";
    }
    if (type.isNumber()) {
      return arithmetic(type, depth);
    }
    if (type == DATE) {
      return "(" + of(DATE, depth) + dice.pick(" + ", " - ") + dice.between(0, 40) + ")";
    }
    if (type.isTemporal()) {
      String interval =
          dice.pick(
              "1 day",
              "24 hours",
              "1 month",
              "-90 minutes",
              "1 year 2 days",
              "15 seconds",
              "2 weeks");
      return "(" + of(type, depth) + dice.pick(" + ", " - ") + "interval '" + interval + "')";
    }
    return type == BOOLEAN ? condition(depth) : leaf(type);
  }

  private String arithmetic(SqlType type, int depth) {
    String left = of(type, depth);
    if (dice.percent(20) && (type == NUMERIC || type == DOUBLE)) {
      String call = dice.pick("abs(%s)", "round(%s)", "floor(%s)", "ceil(%s)");
      return (type == NUMERIC && dice.percent(30) ? "round(%s, " + dice.between(-1, 3) + ")" : call)
          .formatted(left);
    }
    if (dice.percent(15) && type == INTEGER) {
      return "length(" + of(TEXT, depth) + ")";
    }
    if (!risky && type != NUMERIC) {
      return type == DOUBLE
          ? "(" + dice.pick("- " + left, left + " + 0.5") + ")"
          : "("
              + left
              + dice.pick(" % ", " / ")
              + dice.between(2, 5)
              + "::"
              + type.catalogName()
              + ")";
    }
    if (type == INTEGER && dice.percent(15)) {
      return "(" + of(DATE, depth) + " - " + of(DATE, depth) + ")";
    }
    String operator =
        risky
            ? dice.pick(" + ", " - ", " * ", " / ", type == DOUBLE ? " / " : " % ")
            : dice.pick(" + ", " - ", " * ");
    String right = of(narrower(type), depth);
    return switch (dice.between(0, 6)) {
      case 0 -> "(- " + left + ")";
      case 1, 2 -> "(" + right + operator + left + ")";
      default -> "(" + left + operator + right + ")";
    };
  }

  private String cast(SqlType type, int depth) {
    SqlType from;
    if (type.isText()) {
      from = anyType();
    } else if (risky && type.isNumber()) {
      from = type == INTEGER && dice.percent(20) ? BOOLEAN : dice.pick(NUMBERS);
    } else if (type.isTemporal()) {
      from = dice.pick(TIMES);
    } else {
      from = type == BOOLEAN ? INTEGER : narrower(type);
    }
    String name =
        switch (type) {
          case VARCHAR -> "varchar" + dice.maybe(50, "(2)");
          case NUMERIC -> "numeric" + dice.maybe(risky ? 50 : 0, dice.pick("(7,2)", "(3)"));
          case TIMESTAMP, TIMESTAMPTZ ->
              type.catalogName() + dice.maybe(30, dice.pick("(0)", "(3)"));
          default -> type.sqlName();
        };
    return "cast(" + of(from, depth) + " as " + name + ")";
  }

  private String array(SqlType type) {
    String elements =
        dice.list(
            0,
            4,
            () ->
                dice.percent(8)
                    ? "NULL"
                    : '"'
                        + Samples.of(type, dice).replace("\\", "\\\\").replace("\"", "\\\"")
                        + '"');
    String text = "{" + elements + "}";
    return parameters && dice.percent(40) ? Step.parameter(type.array(), text) : untyped(text);
  }

  private String pattern() {
    String parts =
        String.join(
            "", dice.repeat(0, 3, () -> dice.pick("a", "a", "b", "%", "%", "_", "\\%", "é", "A")));
    return untyped(parts) + dice.maybe(15, dice.pick(" escape '\\'", " escape ''", " escape '#'"));
  }

  /** The type, or one that converts to it implicitly. */
  private SqlType narrower(SqlType type) {
    List<SqlType> family = family(type);
    return dice.percent(60) ? type : family.get(dice.between(0, family.indexOf(type)));
  }

  SqlType comparable(SqlType type) {
    return dice.percent(60) ? type : dice.pick(family(type));
  }

  static List<SqlType> family(SqlType type) {
    if (type.isText()) {
      return List.of(VARCHAR, TEXT);
    }
    if (type.isNumber()) {
      return NUMBERS;
    }
    return type.isTemporal() ? TIMES : List.of(type);
  }
}

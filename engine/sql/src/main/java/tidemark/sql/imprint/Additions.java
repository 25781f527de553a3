package tidemark.sql.imprint;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.DateTimes;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;

/**
 * Finds the updates that only add to numbers, perhaps beside setting timestamps to the present.
 * Those carry no value that their client has read.
 */
public final class Additions {
  /** How far an application's clock, and its time to send a statement, may be off. */
  private static final long PRESENT_MICROS = TimeUnit.MINUTES.toMicros(1);

  private static final Set<String> CLOCKS =
      Set.of(
          "now",
          "current_timestamp",
          "localtimestamp",
          "transaction_timestamp",
          "statement_timestamp",
          "clock_timestamp");

  private final List<? extends @Nullable Object> arguments;
  private final String alias;
  private final long nowMicros;
  private final ZoneId zone;

  private Additions(
      List<? extends @Nullable Object> arguments, String alias, long nowMicros, ZoneId zone) {
    this.arguments = arguments;
    this.alias = alias;
    this.nowMicros = nowMicros;
    this.zone = zone;
  }

  /**
   * The columns that such an update or upsert assigns, as {@link Table#bit}s; 0 for any other
   * statement.
   *
   * @param arguments as for {@link Imprints#of}
   * @param nowMicros since 1970
   */
  public static long columnsOf(
      Shape shape,
      List<? extends @Nullable Object> arguments,
      Table table,
      long nowMicros,
      ZoneId zone) {
    return switch (Parser.parse(shape).command()) {
      case Command.Modify modify ->
          new Additions(arguments, modify.alias(), nowMicros, zone)
              .columnsOf(modify.assignments(), table);
      case Command.Insert insert when insert.onConflict() != null ->
          new Additions(arguments, insert.alias(), nowMicros, zone)
              .columnsOf(insert.onConflict().assignments(), table);
      case null, default -> 0;
    };
  }

  private long columnsOf(List<Command.Assignment> assignments, Table table) {
    long columns = 0;
    boolean adds = false;
    for (Command.Assignment assignment : assignments) {
      int position = table.position(assignment.column());
      SqlType type = position < 0 ? SqlType.UNKNOWN : table.columns().get(position).type();
      boolean isSum = isNumber(type) && adds(assignment.value(), assignment.column());
      boolean isStamp = type == SqlType.TIMESTAMP || type == SqlType.TIMESTAMPTZ;
      if (!isSum && !(isStamp && isPresent(assignment.value()))) {
        return 0;
      }
      adds |= isSum;
      columns |= Table.bit(position);
    }
    return adds ? columns : 0;
  }

  private static boolean isNumber(SqlType type) {
    return type.isInteger()
        || type == SqlType.NUMERIC
        || type == SqlType.DOUBLE
        || type == SqlType.REAL;
  }

  /** Whether it is a sum that has the column just once, and with a plus. */
  private boolean adds(Node sum, String column) {
    return switch (sum) {
      case Node.Infix(String operator, Node left, Node right) ->
          ((operator.equals("+") || operator.equals("-"))
                  && adds(left, column)
                  && lacks(right, column))
              || (operator.equals("+") && lacks(left, column) && adds(right, column));
      case Node.FunctionCall(String name, List<Node> given, boolean _) ->
          name.equals("coalesce")
              && given.size() == 2
              && isColumn(given.getFirst(), column)
              && lacks(given.getLast(), column);
      default -> isColumn(sum, column);
    };
  }

  private boolean isColumn(Node node, String column) {
    return node instanceof Node.ColumnName(String relation, String name)
        && name.equals(column)
        && (relation == null || relation.equals(alias));
  }

  /** A subquery could take the column's value away again, and a NULL would. */
  private boolean lacks(Node term, String column) {
    return switch (term) {
      case Node.Literal(Object value) -> value != null;
      case Node.Parameter(int index) -> index < arguments.size() && arguments.get(index) != null;
      case Node.ColumnName _ -> !isColumn(term, column);
      case Node.Signed(boolean _, Node operand) -> lacks(operand, column);
      case Node.Cast(Node operand, var target) -> isNumber(target.type()) && lacks(operand, column);
      case Node.Infix(String _, Node left, Node right) ->
          lacks(left, column) && lacks(right, column);
      case Node.Compare(var _, Node left, Node right) ->
          lacks(left, column) && lacks(right, column);
      case Node.FunctionCall call -> allLack(call.arguments(), column);
      case Node.Case(Node operand, List<Node> conditions, List<Node> results, Node otherwise) ->
          (operand == null || lacks(operand, column))
              && allLack(conditions, column)
              && allLack(results, column)
              && otherwise != null
              && lacks(otherwise, column);
      default -> false;
    };
  }

  private boolean allLack(List<Node> terms, String column) {
    return terms.stream().allMatch(term -> lacks(term, column));
  }

  private boolean isPresent(Node value) {
    return switch (value) {
      case Node.FunctionCall(String name, List<Node> given, boolean _) ->
          CLOCKS.contains(name) || (name.equals("timezone") && isPresent(given.getLast()));
      case Node.Cast(Node operand, var _) -> isPresent(operand);
      case Node.Literal(Object given) -> isNearNow(given);
      case Node.Parameter(int index) -> index < arguments.size() && isNearNow(arguments.get(index));
      default -> false;
    };
  }

  /** A time without a zone may be UTC's or the session's. */
  private boolean isNearNow(@Nullable Object given) {
    try {
      return switch (given) {
        case String text ->
            Stream.of(ZoneOffset.UTC, zone)
                .anyMatch(each -> isNearNow(TextFormat.parse(SqlType.TIMESTAMPTZ, text, each), 0));
        case byte[] binary -> {
          Object micros = BinaryFormat.parse(SqlType.TIMESTAMPTZ, binary, 0, binary.length);
          int seconds =
              zone.getRules().getOffset(Instant.ofEpochMilli(nowMicros / 1_000)).getTotalSeconds();
          yield isNearNow(micros, 0) || isNearNow(micros, TimeUnit.SECONDS.toMicros(seconds));
        }
        case null, default -> false;
      };
    } catch (SqlException onlyPostgresReadsIt) {
      return false;
    }
  }

  private boolean isNearNow(Object time, long offsetMicros) {
    long micros = (Long) time;
    long present = DateTimes.fromUnixMicros(nowMicros) + offsetMicros;
    return micros > present - PRESENT_MICROS && micros < present + PRESENT_MICROS;
  }
}

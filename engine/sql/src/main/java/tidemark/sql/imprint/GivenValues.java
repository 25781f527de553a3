package tidemark.sql.imprint;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.TypeModifier;
import tidemark.sql.Comparison;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Column;
import tidemark.sql.syntax.Node;

/**
 * Reads the literals and parameters that a statement gives its columns, where PostgreSQL can read
 * them in one way only: integers, text, dates, UUIDs and booleans, under any setting.
 */
final class GivenValues {
  private static final int MAX_TEXT_CHARS = 256;
  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d( [+-][\\d:]+)?");

  private final Shape shape;
  private final List<? extends @Nullable Object> arguments;

  GivenValues(Shape shape, List<? extends @Nullable Object> arguments) {
    this.shape = shape;
    this.arguments = arguments;
  }

  /** A column once it has been given this value. */
  Bounds stored(Node value, Column column) {
    Object known = valueOf(value, column.type());
    // A declared length may cut off trailing spaces.
    return known == null || (known instanceof String text && text.endsWith(" "))
        ? Bounds.Any.VALUE
        : Bounds.exactly(known);
  }

  /** A column that stands before this comparison. */
  Bounds compared(Comparison comparison, Node value, Column column) {
    Object known =
        column.type() == SqlType.NUMERIC ? numericOf(value) : valueOf(value, column.type());
    if (known != null && comparison == Comparison.EQUAL) {
      return Bounds.exactly(known);
    }
    if (!(known instanceof Long number) || number == Long.MIN_VALUE || number == Long.MAX_VALUE) {
      return Bounds.Any.VALUE;
    }
    return switch (comparison) {
      case LESS -> new Bounds.Between(Long.MIN_VALUE, number - 1);
      case LESS_OR_EQUAL -> new Bounds.Between(Long.MIN_VALUE, number);
      case GREATER -> new Bounds.Between(number + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new Bounds.Between(number, Long.MAX_VALUE);
      default -> Bounds.Any.VALUE;
    };
  }

  /** Only for a comparison, since a column may round what it stores. */
  private @Nullable BigDecimal numericOf(Node node) {
    if (node instanceof Node.Cast(Node operand, var target)) {
      return target.type() == SqlType.NUMERIC && target.modifier().equals(TypeModifier.NONE)
          ? numericOf(operand)
          : null;
    }
    Object known =
        switch (node) {
          case Node.Literal(Object value) -> read(value, SqlType.NUMERIC);
          case Node.Parameter(int index) when index < arguments.size() ->
              parameter(index, SqlType.NUMERIC);
          default -> null;
        };
    known = known != null ? known : valueOf(node, SqlType.BIGINT);
    return switch (known) {
      case Long whole -> BigDecimal.valueOf(whole);
      case BigDecimal decimal -> decimal;
      case null, default -> null;
    };
  }

  long countOr(Node count, long ifUnknown) {
    return valueOf(count, SqlType.BIGINT) instanceof Long known ? known : ifUnknown;
  }

  Bounds among(List<Node> items, Column column) {
    return among(items.stream().map(item -> valueOf(item, column.type())).toList());
  }

  Bounds amongElements(Node array, Column column) {
    SqlType type = column.type();
    return isPlain(type) && valueOf(array, type.array()) instanceof List<?> elements
        ? among(elements)
        : Bounds.Any.VALUE;
  }

  private static Bounds among(List<?> values) {
    List<byte[]> keys = new ArrayList<>();
    for (Object value : values) {
      if (value == null || keys.size() == Bounds.MAX_RANGES) {
        return Bounds.Any.VALUE;
      }
      keys.add(Keys.of(value));
    }
    return keys.isEmpty() ? Bounds.Any.VALUE : new Bounds.Among(keys);
  }

  /** Null if it is not known, or is NULL. */
  private @Nullable Object valueOf(Node node, SqlType type) {
    if (!isPlain(type.scalar())) {
      return null;
    }
    return switch (node) {
      case Node.Literal(Object value) -> read(value, type);
      case Node.Parameter(int index) when index < arguments.size() -> parameter(index, type);
      case Node.Cast(Node operand, var target)
          when areKin(target.type(), type) && target.modifier().equals(TypeModifier.NONE) ->
          valueOf(operand, target.type());
      default -> null;
    };
  }

  private @Nullable Object parameter(int index, SqlType type) {
    List<SqlType> types = shape.parameterTypes();
    SqlType declared = index < types.size() ? types.get(index) : SqlType.UNKNOWN;
    if (declared == SqlType.UNKNOWN) {
      // Another place could give it another type.
      return isUsedOnce(index) ? read(arguments.get(index), type) : null;
    }
    return declared == type || areKin(declared, type) ? read(arguments.get(index), declared) : null;
  }

  private boolean isUsedOnce(int index) {
    String sql = shape.sql();
    int uses = 0;
    for (int at = sql.indexOf('$'); at >= 0; at = sql.indexOf('$', at + 1)) {
      long number = 0;
      for (int i = at + 1; i < sql.length() && Character.isDigit(sql.charAt(i)); i++) {
        number = 10 * number + sql.charAt(i) - '0';
      }
      uses += number == index + 1 ? 1 : 0;
    }
    return uses == 1;
  }

  private static @Nullable Object read(@Nullable Object given, SqlType type) {
    try {
      Object value =
          switch (given) {
            case String text
                when type.scalar() != SqlType.DATE || ISO_DATE.matcher(text).matches() ->
                TextFormat.parse(type, text, ZoneOffset.UTC);
            case byte[] binary -> BinaryFormat.parse(type, binary, 0, binary.length);
            case BigDecimal decimal when type == SqlType.NUMERIC -> decimal;
            case Long integer when type.isInteger() -> integer;
            case Boolean truth when type == SqlType.BOOLEAN -> truth;
            case null, default -> null;
          };
      return isPortable(value) ? value : null;
    } catch (SqlException onlyPostgresReadsIt) {
      return null;
    }
  }

  /** Beyond ASCII, text depends on the session's encoding at that moment. */
  private static boolean isPortable(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length() <= MAX_TEXT_CHARS && text.chars().allMatch(c -> c < 128);
      case List<?> elements -> elements.stream().allMatch(GivenValues::isPortable);
      case null, default -> true;
    };
  }

  private static boolean isPlain(SqlType type) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR, DATE, UUID, BOOLEAN -> true;
      default -> false;
    };
  }

  /** Whether a value keeps its meaning from one type to the other, if it fits. */
  private static boolean areKin(SqlType one, SqlType other) {
    SqlType a = one.scalar();
    SqlType b = other.scalar();
    return one.isArray() == other.isArray()
        && isPlain(a)
        && (a == b || (a.isInteger() && b.isInteger()) || (a.isText() && b.isText()));
  }
}

package tidemark.frontend.catalog;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/**
 * The values of catalog queries: {@code Long}, {@code String}, {@code Boolean}, {@code List} and
 * the two records here. Text stands in for any of the others, as a quoted literal does in SQL.
 */
final class Datums {
  /** An oid that is shown as its object's name, such as a {@code regclass}. */
  record Named(long oid, String name) {}

  /** An {@code int2vector}: an array whose subscripts start at 0. */
  record Vector(List<Long> elements) {}

  private Datums() {}

  static String text(Object value) {
    return switch (value) {
      case Named named -> named.name();
      case Vector vector ->
          vector.elements().stream().map(String::valueOf).collect(Collectors.joining(" "));
      case List<?> list -> {
        List<@Nullable String> texts = new ArrayList<>();
        list.forEach(element -> texts.add(element == null ? null : text(element)));
        yield TextFormat.format(SqlType.TEXT_ARRAY, texts, ZoneOffset.UTC);
      }
      default -> value.toString();
    };
  }

  static long integer(Object value) {
    return switch (value) {
      case Long integer -> integer;
      case Named named -> named.oid();
      default -> (Long) parse(SqlType.BIGINT, value);
    };
  }

  static boolean truth(Object value) {
    return value instanceof Boolean truth ? truth : (Boolean) parse(SqlType.BOOLEAN, value);
  }

  static boolean isTrue(@Nullable Object value) {
    return value != null && truth(value);
  }

  static List<?> list(Object value) {
    return switch (value) {
      case List<?> list -> list;
      case Vector vector -> vector.elements();
      default -> (List<?>) parse(SqlType.TEXT_ARRAY, value);
    };
  }

  /** The value as a client is sent it, in a column of this type. */
  static @Nullable Object as(SqlType type, @Nullable Object value) {
    if (value == null) {
      return null;
    } else if (type.isInteger()) {
      return integer(value);
    } else if (type.isArray()) {
      List<@Nullable Object> elements = new ArrayList<>();
      list(value).forEach(element -> elements.add(as(type.element(), element)));
      return elements;
    }
    return type == SqlType.BOOLEAN ? truth(value) : text(value);
  }

  /** Nulls sort last. */
  static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    } else if (isInteger(left) || isInteger(right)) {
      return Long.compare(integer(left), integer(right));
    } else if (left instanceof Boolean || right instanceof Boolean) {
      return Boolean.compare(truth(left), truth(right));
    }
    return Comparisons.compareText(text(left), text(right));
  }

  static SqlException unsupported(String construct) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported in a catalog query");
  }

  static SqlException tooComplex() {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "catalog query is too complex");
  }

  private static boolean isInteger(Object value) {
    return value instanceof Long || value instanceof Named;
  }

  private static Object parse(SqlType type, Object value) {
    return TextFormat.parse(type, text(value), ZoneOffset.UTC);
  }
}

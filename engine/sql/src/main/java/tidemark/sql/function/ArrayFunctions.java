package tidemark.sql.function;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.TEXT;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;

/** The functions on arrays, each with a signature for every type of array. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void addTo(Library library) {
    for (SqlType array : SqlType.values()) {
      if (array.isArray() && !array.standsForMany() && !array.isSystem()) {
        addFor(array, library);
        if (array != SqlType.JSON_ARRAY) {
          addSearches(array, library);
        }
      }
    }
  }

  private static void addFor(SqlType array, Library library) {
    SqlType element = array.element();
    List<SqlType> counted = List.of(array, INTEGER);
    library.strict(
        "[]",
        element,
        counted,
        a ->
            a.integer(1) >= 1 && a.integer(1) <= a.list(0).size()
                ? a.list(0).get((int) a.integer(1) - 1)
                : null);
    library.strict("cardinality", INTEGER, List.of(array), a -> (long) a.list(0).size());
    library.strict("array_length", INTEGER, counted, a -> bound(a, a.list(0).size()));
    library.strict("array_upper", INTEGER, counted, a -> bound(a, a.list(0).size()));
    library.strict("array_lower", INTEGER, counted, a -> bound(a, 1));
    library.strict("array_to_string", TEXT, List.of(array, TEXT), ArrayFunctions::toText);
    library.rows("unnest", List.of(new ResultColumn("", element)), List.of(array), a -> a.list(0));
    for (String name : List.of("||", "array_cat")) {
      library.lax(name, array, List.of(array, array), ArrayFunctions::concatenate);
    }
    for (String name : List.of("||", "array_append")) {
      library.lax(name, array, List.of(array, element), ArrayFunctions::concatenate);
    }
    for (String name : List.of("||", "array_prepend")) {
      library.lax(name, array, List.of(element, array), ArrayFunctions::concatenate);
    }
  }

  private static void addSearches(SqlType array, Library library) {
    List<SqlType> two = List.of(array, array);
    List<SqlType> withElement = List.of(array, array.element());
    library.strict("@>", BOOLEAN, two, a -> a.list(1).stream().allMatch(among(a.list(0))));
    library.strict("<@", BOOLEAN, two, a -> a.list(0).stream().allMatch(among(a.list(1))));
    library.strict("&&", BOOLEAN, two, a -> a.list(0).stream().anyMatch(among(a.list(1))));
    library.lax("array_position", INTEGER, withElement, ArrayFunctions::position);
    library.lax(
        "array_remove",
        array,
        withElement,
        a ->
            a.orNull(0) == null
                ? null
                : a.list(0).stream().filter(each -> !isSame(each, a.orNull(1))).toList());
  }

  private static @Nullable Object bound(Arguments a, long value) {
    return a.integer(1) == 1 && !a.list(0).isEmpty() ? (Object) value : null;
  }

  private static String toText(Arguments a) {
    SqlType element = a.types().getFirst().element();
    return TextFunctions.join(
        a.list(0).stream()
            .filter(Objects::nonNull)
            .map(each -> TextFormat.format(element, each, a.zone()))
            .toList(),
        a.text(1));
  }

  /** A null array counts as empty, unless both are. */
  private static @Nullable Object concatenate(Arguments a) {
    List<@Nullable Object> all = new ArrayList<>();
    boolean isNull = true;
    for (int i = 0; i < a.size(); i++) {
      if (!a.types().get(i).isArray()) {
        all.add(a.orNull(i));
        isNull = false;
      } else if (a.orNull(i) != null) {
        all.addAll(a.list(i));
        isNull = false;
      }
    }
    Errors.checkArrayLength(all.size());
    return isNull ? null : all;
  }

  /** A null is among none. */
  private static Predicate<@Nullable Object> among(List<?> elements) {
    Set<Object> values = new TreeSet<>(Comparisons::compare);
    elements.stream().filter(Objects::nonNull).forEach(values::add);
    return value -> value != null && values.contains(value);
  }

  private static @Nullable Object position(Arguments a) {
    for (int i = 0; a.orNull(0) != null && i < a.list(0).size(); i++) {
      if (isSame(a.list(0).get(i), a.orNull(1))) {
        return i + 1L;
      }
    }
    return null;
  }

  private static boolean isSame(@Nullable Object left, @Nullable Object right) {
    return (left == null || right == null)
        ? (left == null && right == null)
        : Comparisons.compare(left, right) == 0;
  }
}

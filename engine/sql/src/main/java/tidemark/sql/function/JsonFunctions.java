package tidemark.sql.function;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.JSON;
import static tidemark.core.SqlType.JSONB;
import static tidemark.core.SqlType.TEXT;
import static tidemark.core.SqlType.TEXT_ARRAY;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Json;
import tidemark.core.Jsonb;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;

/** The functions and operators on {@code json} and {@code jsonb}. */
final class JsonFunctions {
  private static final List<String> KINDS_IN_ORDER =
      List.of("null", "string", "number", "boolean", "array", "object");

  private JsonFunctions() {}

  static void addTo(Library library) {
    for (SqlType type : List.of(JSON, JSONB)) {
      addPaths(type, library);
      addBuilders(type, library);
      addRows(type, library);
      String prefix = type.catalogName();
      library.strict(
          prefix + "_strip_nulls",
          type,
          List.of(type),
          a -> JsonWriter.typed(type, withoutNulls(readable(a).strip())));
      library.strict(prefix + "_typeof", TEXT, List.of(type), a -> Json.typeOf(a.json(0)));
      library.strict(
          prefix + "_array_length",
          INTEGER,
          List.of(type),
          a -> (long) Json.elements(required("array", a)).size());
    }
    List<SqlType> two = List.of(JSONB, JSONB);
    library.strict("@>", BOOLEAN, two, a -> jsonb(a, 0).contains(jsonb(a, 1), a.work()));
    library.strict("<@", BOOLEAN, two, a -> jsonb(a, 1).contains(jsonb(a, 0), a.work()));
    library.strict("?", BOOLEAN, List.of(JSONB, TEXT), a -> jsonb(a, 0).has(a.text(1)));
    library.strict(
        "?|",
        BOOLEAN,
        List.of(JSONB, TEXT_ARRAY),
        a -> strings(a.list(1)).anyMatch(key -> has(a, key)));
    library.strict(
        "?&",
        BOOLEAN,
        List.of(JSONB, TEXT_ARRAY),
        a -> strings(a.list(1)).allMatch(key -> has(a, key)));
    library.strict("||", JSONB, two, a -> concatenate(a.json(0), a.json(1)));
    library.strict("jsonb_exists", BOOLEAN, List.of(JSONB, TEXT), a -> jsonb(a, 0).has(a.text(1)));
    library.strict("-", JSONB, List.of(JSONB, TEXT), a -> without(a.json(0), List.of(a.text(1))));
    library.strict("-", JSONB, List.of(JSONB, TEXT_ARRAY), a -> without(a.json(0), a.list(1)));
    for (Comparison comparison : Comparison.values()) {
      if (comparison.isOrdering()) {
        library.strict(
            comparison.symbol(), BOOLEAN, two, a -> comparison.holds(order(a.json(0), a.json(1))));
      }
    }
  }

  private static void addPaths(SqlType type, Library library) {
    String prefix = type.catalogName();
    for (SqlType result : List.of(type, TEXT)) {
      String more = result == TEXT ? ">" : "";
      library.strict(
          "->" + more,
          result,
          List.of(type, TEXT),
          a -> part(result, Json.member(readable(a), a.text(1))));
      library.strict(
          "->" + more,
          result,
          List.of(type, INTEGER),
          a -> part(result, subscripted(type, readable(a), a.integer(1))));
      library.strict(
          "#>" + more,
          result,
          List.of(type, TEXT_ARRAY),
          a -> part(result, follow(readable(a), a.list(1))));
      library.variadic(
          prefix + "_extract_path" + (result == TEXT ? "_text" : ""),
          result,
          List.of(type, TEXT, TEXT),
          a ->
              a.orNull(0) == null
                  ? null
                  : part(result, follow(readable(a), a.values().subList(1, a.size()))));
    }
  }

  private static void addBuilders(SqlType type, Library library) {
    String prefix = type.catalogName();
    List<SqlType> any = List.of(Library.ANY);
    library.strict("to_" + prefix, type, any, a -> JsonWriter.typed(type, written(a, 0)));
    library.variadic(
        prefix + "_build_array",
        type,
        any,
        a ->
            JsonWriter.typed(
                type,
                JsonWriter.enclosed(
                    "[",
                    IntStream.range(0, a.size()).mapToObj(i -> written(a, i)).toList(),
                    ", ",
                    "]")));
    library.variadic(prefix + "_build_object", type, any, a -> JsonWriter.typed(type, object(a)));
  }

  private static void addRows(SqlType type, Library library) {
    String prefix = type.catalogName();
    for (SqlType result : List.of(type, TEXT)) {
      String suffix = result == TEXT ? "_text" : "";
      ResultColumn value = new ResultColumn("value", result);
      library.rows(
          prefix + "_array_elements" + suffix,
          List.of(value),
          List.of(type),
          a ->
              Json.elements(required("array", a)).stream()
                  .map(each -> part(result, each))
                  .toList());
      library.rows(
          prefix + "_each" + suffix,
          List.of(new ResultColumn("key", TEXT), value),
          List.of(type),
          a ->
              Json.members(required("object", a)).stream()
                  .map(each -> Arrays.asList(each.key(), part(result, each.value())))
                  .toList());
    }
    library.rows(
        prefix + "_object_keys",
        List.of(new ResultColumn("", TEXT)),
        List.of(type),
        a -> Json.members(required("object", a)).stream().map(Json.Member::key).toList());
  }

  /**
   * PostgreSQL fails on some escapes wherever they lie in a {@code json} value that it searches.
   */
  private static String readable(Arguments a) {
    String json = a.json(0);
    if (a.types().getFirst() == JSON && json.contains("\\u")) {
      Jsonb.of(json);
    }
    return json;
  }

  private static String required(String kind, Arguments a) {
    if (!Json.typeOf(a.json(0)).equals(kind)) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the JSON value is not an " + kind);
    }
    return readable(a);
  }

  private static @Nullable Object part(SqlType type, @Nullable String json) {
    return json == null
        ? null
        : type == TEXT ? Json.asText(json) : type == JSONB ? new Jsonb(json) : json;
  }

  /** To a subscript, a scalar of jsonb is an array of itself. */
  private static @Nullable String subscripted(SqlType type, String json, long index) {
    return element(
        type == JSONB && !json.startsWith("{") ? elementsOrSelf(json) : Json.elements(json), index);
  }

  private static @Nullable String element(List<String> elements, long index) {
    long position = index < 0 ? index + elements.size() : index;
    return position >= 0 && position < elements.size() ? elements.get((int) position) : null;
  }

  private static @Nullable String follow(String json, List<?> path) {
    String found = json.strip();
    if (path.isEmpty() && found.length() < json.length()) {
      throw Errors.unsupported("an empty path into JSON that has space around it");
    }
    boolean passesRepeatedKey = false;
    for (int i = 0; i < path.size() && found != null; i++) {
      if (!(path.get(i) instanceof String name)) {
        return null;
      }
      passesRepeatedKey |= i < path.size() - 1 && Json.repeatsKey(found, name);
      boolean isIndex = found.startsWith("[") && name.matches("\\s*[+-]?0*\\d{1,9}");
      found =
          isIndex
              ? element(Json.elements(found), Long.parseLong(name.strip()))
              : Json.member(found, name);
    }
    // PostgreSQL would go on to try the earlier values of that key.
    if (found == null && passesRepeatedKey) {
      throw Errors.unsupported("a path that ends nowhere beyond a repeated key of JSON");
    }
    return found;
  }

  private static Jsonb concatenate(String left, String right) {
    if (left.startsWith("{") && right.startsWith("{")) {
      Stream<String> members =
          Stream.of(left, right)
              .map(each -> each.substring(1, each.length() - 1))
              .filter(each -> !each.isEmpty());
      return Jsonb.of(JsonWriter.enclosed("{", members.toList(), ",", "}"));
    }
    List<String> elements =
        Stream.of(left, right).flatMap(each -> elementsOrSelf(each).stream()).toList();
    return new Jsonb(JsonWriter.enclosed("[", elements, ", ", "]"));
  }

  /** Without these keys of an object, or these strings of an array. */
  private static Jsonb without(String json, List<?> unwanted) {
    Set<String> quoted = strings(unwanted).map(Json::quote).collect(Collectors.toSet());
    return switch (Json.typeOf(json)) {
      case "object" ->
          new Jsonb(
              JsonWriter.enclosed(
                  "{",
                  Json.members(json).stream()
                      .filter(each -> !quoted.contains(Json.quote(each.key())))
                      .map(each -> Json.quote(each.key()) + ": " + each.value())
                      .toList(),
                  ", ",
                  "}"));
      case "array" ->
          new Jsonb(
              JsonWriter.enclosed(
                  "[",
                  Json.elements(json).stream().filter(each -> !quoted.contains(each)).toList(),
                  ", ",
                  "]"));
      default ->
          throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "cannot delete from scalar");
    };
  }

  private static String withoutNulls(String json) {
    return switch (Json.typeOf(json)) {
      case "object" ->
          JsonWriter.enclosed(
              "{",
              Json.members(json).stream()
                  .filter(each -> !each.value().equals("null"))
                  .map(each -> Json.quote(each.key()) + ":" + withoutNulls(each.value()))
                  .toList(),
              ",",
              "}");
      case "array" ->
          JsonWriter.enclosed(
              "[",
              Json.elements(json).stream().map(JsonFunctions::withoutNulls).toList(),
              ",",
              "]");
      case "string" -> Json.quote(Objects.requireNonNull(Json.asText(json)));
      default -> json;
    };
  }

  /** Strings would need a collation, and containers may hold strings. */
  private static int order(String left, String right) {
    int byKind = Integer.compare(rank(left), rank(right));
    if (byKind != 0 || left.equals(right)) {
      return byKind;
    }
    return switch (Json.typeOf(left)) {
      case "number" -> new BigDecimal(left).compareTo(new BigDecimal(right));
      case "boolean" -> left.compareTo(right);
      default -> throw Errors.unsupported("ordering two strings, arrays or objects of jsonb");
    };
  }

  /** An empty array is below all else. */
  private static int rank(String json) {
    return json.equals("[]") ? -1 : KINDS_IN_ORDER.indexOf(Json.typeOf(json));
  }

  private static List<String> elementsOrSelf(String json) {
    return json.startsWith("[") ? Json.elements(json) : List.of(json);
  }

  private static String object(Arguments a) {
    if (a.size() % 2 != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    List<String> members = new ArrayList<>();
    for (int i = 0; i < a.size(); i += 2) {
      members.add(JsonWriter.key(a.types().get(i), written(a, i)) + " : " + written(a, i + 1));
    }
    return JsonWriter.enclosed("{", members, ", ", "}");
  }

  private static String written(Arguments a, int position) {
    return JsonWriter.of(a.types().get(position), a.orNull(position), a.zone());
  }

  private static boolean has(Arguments a, String key) {
    a.work().accept(a.json(0).length());
    return jsonb(a, 0).has(key);
  }

  private static Jsonb jsonb(Arguments a, int position) {
    return (Jsonb) a.get(position);
  }

  private static Stream<String> strings(List<?> elements) {
    return elements.stream().filter(Objects::nonNull).map(String.class::cast);
  }
}

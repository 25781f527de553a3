package tidemark.sql.function;

import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tidemark.core.Comparisons;
import tidemark.core.Json;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Comparison;

/**
 * A path of SQL/JSON in its lax mode, or a part of one. The forms here never fail: a step that does
 * not fit a value finds nothing, and a comparison that does not is unknown. Items are the texts of
 * {@code jsonb} values, and a condition gives one of {@code true}, {@code false} and {@code null}.
 */
public sealed interface JsonPath {
  String TRUE = "true";
  String FALSE = "false";
  String NULL = "null";

  /**
   * What a path is applied to.
   *
   * @param work told of the bytes that are gone through
   */
  record Document(String root, LongConsumer work) {
    /** An array's elements, or else the item itself. */
    List<String> unwrapped(String item) {
      work.accept(item.length());
      return item.startsWith("[") ? Json.elements(item) : List.of(item);
    }
  }

  /** The items that it finds, where {@code @} stands for the current one. */
  List<String> find(Document document, String current);

  private Stream<String> findUnwrapped(Document document, String current) {
    return find(document, current).stream().flatMap(item -> document.unwrapped(item).stream());
  }

  enum Start implements JsonPath {
    ROOT,
    CURRENT;

    @Override
    public List<String> find(Document document, String current) {
      return List.of(this == ROOT ? document.root : current);
    }
  }

  record Literal(String json) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      return List.of(json);
    }
  }

  record Member(JsonPath of, String key) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      return of.findUnwrapped(document, current)
          .flatMap(item -> Stream.ofNullable(Json.member(item, key)))
          .toList();
    }
  }

  record Elements(JsonPath of, int first, int count) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      return of.find(document, current).stream()
          .flatMap(item -> document.unwrapped(item).stream().skip(first).limit(count))
          .toList();
    }
  }

  record Filter(JsonPath of, JsonPath condition) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      return of.findUnwrapped(document, current)
          .filter(item -> condition.find(document, item).contains(TRUE))
          .toList();
    }
  }

  record Exists(JsonPath path) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      return List.of(path.find(document, current).isEmpty() ? FALSE : TRUE);
    }
  }

  record Not(JsonPath condition) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      String truth = condition.find(document, current).getFirst();
      return List.of(truth.equals(NULL) ? NULL : String.valueOf(truth.equals(FALSE)));
    }
  }

  /** An {@code ||} if true {@code decides}, and an {@code &&} if false does. */
  record Junction(String decides, JsonPath left, JsonPath right) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      List<String> both =
          List.of(
              left.find(document, current).getFirst(), right.find(document, current).getFirst());
      return List.of(
          both.contains(decides) ? decides : both.contains(NULL) ? NULL : both.getFirst());
    }
  }

  /** It holds if it does for any pair of items. */
  record Compare(Comparison comparison, JsonPath left, JsonPath right) implements JsonPath {
    @Override
    public List<String> find(Document document, String current) {
      List<String> others = right.findUnwrapped(document, current).toList();
      Set<String> truths = new HashSet<>();
      for (String one : left.findUnwrapped(document, current).toList()) {
        for (String other : others) {
          document.work.accept((long) one.length() + other.length());
          truths.add(truthOf(one, other));
        }
      }
      return List.of(truths.contains(TRUE) ? TRUE : truths.contains(NULL) ? NULL : FALSE);
    }

    private String truthOf(String one, String other) {
      String kind = Json.typeOf(one);
      if (!kind.equals(Json.typeOf(other))) {
        return one.equals(NULL) || other.equals(NULL)
            ? String.valueOf(comparison == Comparison.NOT_EQUAL)
            : NULL;
      }
      return kind.equals("array") || kind.equals("object")
          ? NULL
          : String.valueOf(comparison.holds(Comparisons.compare(scalar(one), scalar(other))));
    }

    /** The word for false comes before that for true. */
    private static Object scalar(String json) {
      return Json.isNumber(json)
          ? TextFormat.parse(SqlType.NUMERIC, json, ZoneOffset.UTC)
          : String.valueOf(Json.asText(json));
    }
  }
}

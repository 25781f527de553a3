package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.Jsonb;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.function.JsonWriter;

/** The aggregates that keep all their input. */
public enum Collector {
  ARRAY_AGG,
  STRING_AGG,
  /**
   * This and the rest take JSON text. Its second argument tells whether each value starts a line.
   */
  JSON_AGG,
  JSONB_AGG,
  JSON_OBJECT_AGG,
  JSONB_OBJECT_AGG;

  public static @Nullable Collector named(String function) {
    return Arrays.stream(values())
        .filter(each -> Comparisons.lower(each.name()).equals(function))
        .findFirst()
        .orElse(null);
  }

  /** Takes the arguments of each row, of which there is at least one. */
  @Nullable Object finish(List<@Nullable Object[]> rows) {
    return switch (this) {
      case ARRAY_AGG -> rows.stream().map(row -> row[0]).toList();
      case STRING_AGG -> joined(rows);
      case JSON_AGG -> array(rows);
      case JSONB_AGG -> Jsonb.of(array(rows));
      case JSON_OBJECT_AGG -> object(rows);
      case JSONB_OBJECT_AGG -> Jsonb.of(object(rows));
    };
  }

  private static String array(List<@Nullable Object[]> rows) {
    List<String> elements = new ArrayList<>(rows.size());
    for (@Nullable Object[] row : rows) {
      boolean startsLine = Objects.equals(row[1], true) && row[0] != null && !elements.isEmpty();
      elements.add((startsLine ? "\n " : "") + json(row[0]));
    }
    return JsonWriter.enclosed("[", elements, ", ", "]");
  }

  private static String object(List<@Nullable Object[]> rows) {
    List<String> members =
        rows.stream()
            .map(row -> JsonWriter.key(SqlType.TEXT, json(row[0])) + " : " + json(row[1]))
            .toList();
    return JsonWriter.enclosed("{ ", members, ", ", " }");
  }

  private static String json(@Nullable Object text) {
    return text == null ? "null" : (String) text;
  }

  private static @Nullable String joined(List<@Nullable Object[]> rows) {
    StringBuilder text = null;
    for (@Nullable Object[] row : rows) {
      if (row[0] instanceof String part) {
        text =
            text == null
                ? new StringBuilder(part)
                : text.append(Objects.requireNonNullElse(row[1], "")).append(part);
        Errors.checkTextLength(text.length());
      }
    }
    return text == null ? null : text.toString();
  }
}

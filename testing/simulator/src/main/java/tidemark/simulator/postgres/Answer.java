package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query's result, with its values as text. */
public record Answer(List<Field> fields, List<List<@Nullable String>> rows) {
  static final int BIGINT = 20;
  public static final int INTEGER = 23;
  static final int TEXT = 25;

  public record Field(String name, int type) {}

  @Override
  public String toString() {
    return fields.stream()
            .map(field -> field.name + (field.type == BIGINT ? "::int8" : ""))
            .toList()
        + "="
        + rows;
  }

  static Answer of(String name, int type, @Nullable Object value) {
    return new Answer(List.of(new Field(name, type)), List.of(row(value)));
  }

  /** For the pool's own queries, which go by position. */
  static Answer unnamed(List<List<@Nullable String>> rows) {
    return new Answer(
        Collections.nCopies(rows.isEmpty() ? 1 : rows.getFirst().size(), new Field("?", TEXT)),
        rows);
  }

  static List<@Nullable String> row(@Nullable Object... values) {
    List<@Nullable String> texts = new ArrayList<>();
    for (Object value : values) {
      texts.add(value == null ? null : value.toString());
    }
    return texts;
  }
}

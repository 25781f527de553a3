package tidemark.frontend.routing.overwrite;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells, from two answers to one query, what has changed in one of its tables. It errs wide. */
final class Differences {
  private static final int MAX_ROWS = 256;

  private final Reading reading;
  private final Layout table;
  private final Operands operands;
  private final List<Answer.Field> fields;

  /** The fields that are the table's columns, and those columns. */
  private final List<Integer> positions = new ArrayList<>();

  private final List<Layout.Field> columns = new ArrayList<>();
  private final List<Integer> others = new ArrayList<>();
  private final List<Difference> found = new ArrayList<>();

  private Differences(Reading reading, List<Answer.Field> fields, Operands operands) {
    this.reading = reading;
    this.fields = fields;
    this.operands = operands;
    table = reading.table();
    for (int i = 0; i < fields.size(); i++) {
      Layout.Field column = table.columnOf(fields.get(i));
      (column == null ? others : positions).add(i);
      if (column != null) {
        columns.add(column);
      }
    }
  }

  /** For answers that are not the same. The newer one has to be described. */
  static List<Difference> between(Answer old, Answer newer, Reading reading, Operands operands) {
    int width = newer.fields().size();
    if (!reading.tellsRows() || !old.hasWidth(width) || !newer.hasWidth(width)) {
      return List.of(reading.unseen());
    }
    Differences differences = new Differences(reading, newer.fields(), operands);
    differences.compareRows(old, newer);
    differences.compareOthers(old, newer);
    return differences.found.size() > MAX_ROWS ? List.of(reading.unseen()) : differences.found;
  }

  /** A join repeats a row, which is no change of that row's if it has its key. */
  private void compareRows(Answer old, Answer newer) {
    Map<List<@Nullable ByteBuffer>, Long> before = old.count(positions);
    Map<List<@Nullable ByteBuffer>, Long> after = newer.count(positions);
    Map<Map<String, Set<Object>>, List<@Nullable ByteBuffer>> gone = new LinkedHashMap<>();
    for (List<@Nullable ByteBuffer> row : before.keySet()) {
      Map<String, Set<Object>> key = isLacking(after, row, before) ? keyOf(row) : null;
      if (key != null) {
        gone.put(key, row);
      } else if (isLacking(after, row, before)) {
        add(Difference.Kind.VANISHED, reading.named(), valuesOf(row));
      }
    }
    for (List<@Nullable ByteBuffer> row : after.keySet()) {
      if (isLacking(before, row, after)) {
        List<@Nullable ByteBuffer> earlier = gone.remove(keyOf(row));
        if (earlier == null) {
          add(Difference.Kind.APPEARED, reading.named(), valuesOf(row));
        } else {
          add(Difference.Kind.CHANGED, changedColumns(earlier, row), valuesOf(row));
        }
      }
    }
    gone.keySet().forEach(key -> add(Difference.Kind.VANISHED, reading.named(), key));
  }

  private boolean isLacking(
      Map<List<@Nullable ByteBuffer>, Long> answer,
      List<@Nullable ByteBuffer> row,
      Map<List<@Nullable ByteBuffer>, Long> other) {
    long count = answer.getOrDefault(row, 0L);
    return count < other.getOrDefault(row, 0L) && (count == 0 || keyOf(row) == null);
  }

  /** A column that the result lacks may still show in what is computed from it, or joined by it. */
  private void compareOthers(Answer old, Answer newer) {
    Set<String> unshown = new HashSet<>(reading.named());
    columns.forEach(column -> unshown.remove(column.name()));
    table.key().forEach(unshown::remove);
    if (unshown.isEmpty() && !positions.isEmpty()) {
      return;
    }
    Map<Map<String, Set<Object>>, Set<List<@Nullable ByteBuffer>>> after = othersByRow(newer);
    othersByRow(old)
        .forEach(
            (row, values) -> {
              if (!values.equals(after.getOrDefault(row, values))) {
                add(Difference.Kind.COMPUTED, unshown, row);
              }
            });
  }

  private Map<Map<String, Set<Object>>, Set<List<@Nullable ByteBuffer>>> othersByRow(
      Answer answer) {
    Map<Map<String, Set<Object>>, Set<List<@Nullable ByteBuffer>>> byRow = new LinkedHashMap<>();
    for (List<@Nullable ByteBuffer> row : answer.rows()) {
      byRow
          .computeIfAbsent(
              reading.keyOnly(valuesOf(Answer.part(row, positions))), _ -> new HashSet<>())
          .add(Answer.part(row, others));
    }
    return byRow;
  }

  private void add(Difference.Kind kind, Set<String> changed, Map<String, Set<Object>> rows) {
    found.add(new Difference(kind, table, changed, rows));
  }

  private Set<String> changedColumns(
      List<@Nullable ByteBuffer> before, List<@Nullable ByteBuffer> after) {
    return IntStream.range(0, columns.size())
        .filter(i -> !Objects.equals(before.get(i), after.get(i)))
        .mapToObj(i -> columns.get(i).name())
        .collect(Collectors.toSet());
  }

  /** Null unless all of the key is known. */
  private @Nullable Map<String, Set<Object>> keyOf(List<@Nullable ByteBuffer> row) {
    Map<String, Set<Object>> key = reading.keyOnly(valuesOf(row));
    return key.size() == table.key().size() && key.values().stream().allMatch(it -> it.size() == 1)
        ? key
        : null;
  }

  private Map<String, Set<Object>> valuesOf(List<@Nullable ByteBuffer> row) {
    Map<String, Set<Object>> values = new HashMap<>(reading.selected());
    for (int i = 0; i < columns.size(); i++) {
      Layout.Field column = columns.get(i);
      Object value = column.isComparable() ? valueAt(row, i) : null;
      if (value != null) {
        values.put(column.name(), Set.of(value));
      }
    }
    return values;
  }

  private @Nullable Object valueAt(List<@Nullable ByteBuffer> row, int index) {
    ByteBuffer value = row.get(index);
    if (value == null) {
      return null;
    }
    byte[] bytes = new byte[value.remaining()];
    value.duplicate().get(bytes);
    return operands.read(
        fields.get(positions.get(index)).isBinary()
            ? bytes
            : new String(bytes, StandardCharsets.UTF_8),
        columns.get(index).type());
  }
}

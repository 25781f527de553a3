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
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells, from two answers to one query, what has changed in one of its tables. It errs wide. */
final class Differences {
  private static final int MAX_ROWS = 256;

  /**
   * What tells one of the table's rows in a result from the others.
   *
   * @param shown its columns there; null if all of its key is known
   */
  private record Identity(
      Map<String, Set<Object>> key, @Nullable List<@Nullable ByteBuffer> shown) {}

  private final Reading reading;
  private final Layout table;
  private final Operands operands;
  private final List<Answer.Field> fields;

  /** The fields that are the table's columns, and those columns. */
  private final List<Integer> positions = new ArrayList<>();

  private final List<Layout.Field> columns = new ArrayList<>();
  private final List<Integer> others = new ArrayList<>();

  /** The columns that the query may read and does not give, apart from the key. */
  private final Set<String> unshown;

  private final List<Difference> found = new ArrayList<>();
  private final Set<Map<String, Set<Object>>> maybeDeleted = new HashSet<>();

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
    unshown = new HashSet<>(reading.named());
    columns.forEach(column -> unshown.remove(column.name()));
    table.key().forEach(unshown::remove);
  }

  /** For answers that are not the same. The newer one has to be described. */
  static List<Difference> between(Answer old, Answer newer, Reading reading, Operands operands) {
    int width = newer.fields().size();
    if (!reading.tellsRows() || !old.hasWidth(width) || !newer.hasWidth(width)) {
      return List.of(old.hasRowsOf(newer) ? reading.moved(reading.named()) : reading.unseen());
    }
    Differences differences = new Differences(reading, newer.fields(), operands);
    differences.compareRows(old, newer);
    differences.compareOthers(old, newer);
    if (reading.isSorted()) {
      differences.compareOrder(old, newer);
    }
    return differences.found.stream().filter(each -> each.kind() != Difference.Kind.AS_READ).count()
            > MAX_ROWS
        ? oneOfEachKind(differences.found)
        : differences.found;
  }

  private static List<Difference> oneOfEachKind(List<Difference> all) {
    return all.stream()
        .collect(Collectors.groupingBy(Difference::kind, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(Difference::covering)
        .toList();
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
        addMaybeDeleted(valuesOf(row), newer.rows().size() < old.rows().size());
      }
    }
    for (List<@Nullable ByteBuffer> row : after.keySet()) {
      if (isLacking(before, row, after)) {
        List<@Nullable ByteBuffer> earlier = gone.remove(keyOf(row));
        if (earlier == null) {
          add(Difference.Kind.APPEARED, reading.named(), valuesOf(row));
        } else {
          addChange(earlier, row);
        }
      }
    }
    gone.keySet().forEach(key -> add(Difference.Kind.VANISHED, reading.named(), key));
  }

  private void addChange(List<@Nullable ByteBuffer> before, List<@Nullable ByteBuffer> after) {
    Set<String> changed = changedColumns(before, after);
    add(Difference.Kind.CHANGED, changed, valuesOf(after));
    if (changed.size() > 1) {
      Map<String, Set<Object>> read = valuesOf(before);
      IntStream.range(0, columns.size())
          .filter(i -> before.get(i) == null)
          .forEach(i -> read.put(columns.get(i).name(), Set.of()));
      add(Difference.Kind.AS_READ, changed, read);
    }
  }

  /**
   * A row is brought back even if its other values are new. But one that has no key, or that has
   * more likely changed than gone, is known only by the conditions that found it.
   */
  private void addMaybeDeleted(Map<String, Set<Object>> values, boolean hasShrunk) {
    boolean goesByKey = table.hasKey() && (hasShrunk || table.isIdentifiedByAny(reading.named()));
    Map<String, Set<Object>> identity = goesByKey ? reading.keyOnly(values) : reading.selected();
    if (maybeDeleted.add(identity)) {
      add(Difference.Kind.MAYBE_DELETED, Set.of(), identity);
    }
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
    if (!positions.isEmpty() && showsAllNamed()) {
      return;
    }
    Map<Identity, Map<List<@Nullable ByteBuffer>, Long>> after = othersByRow(newer);
    List<Identity> changed = new ArrayList<>();
    othersByRow(old)
        .forEach(
            (row, values) -> {
              if (!values.equals(after.getOrDefault(row, values))) {
                changed.add(row);
              }
            });
    addSwaps(changed.stream().flatMap(row -> Stream.ofNullable(row.shown)).toList());
    if (unshown.isEmpty() && !positions.isEmpty()) {
      return;
    }
    for (Identity row : changed) {
      add(Difference.Kind.COMPUTED, unshown, row.key);
      if (mayHoldRow(row)) {
        addMaybeDeleted(row.key, /* hasShrunk= */ false);
      }
    }
  }

  private boolean showsAllNamed() {
    return columns.stream().map(Layout.Field::name).toList().containsAll(reading.named());
  }

  /**
   * A join or a cast can tell the client whose values these are, where the result has no key. If
   * several now stand beside other fields, their rows may have swapped them.
   */
  private void addSwaps(List<List<@Nullable ByteBuffer>> rows) {
    Set<String> swapped = new HashSet<>();
    rows.forEach(row -> swapped.addAll(changedColumns(rows.getFirst(), row)));
    if (!swapped.isEmpty()) {
      found.add(reading.moved(swapped));
    }
  }

  /** Whether a computed value may be a row's own, and no total of many. */
  private boolean mayHoldRow(Identity row) {
    return row.shown == null ? positions.isEmpty() && !unshown.isEmpty() : reading.gathersRows();
  }

  /**
   * The order of rows tells of columns that the result lacks, and of which row has which values.
   */
  private void compareOrder(Answer old, Answer newer) {
    List<Identity> before = old.rows().stream().map(this::identityOf).toList();
    List<Identity> after = newer.rows().stream().map(this::identityOf).toList();
    if (old.hasRowsOf(newer) && before.stream().anyMatch(row -> row.shown != null)) {
      found.add(reading.moved(reading.named()));
    } else if (!unshown.isEmpty() && !among(before, after).equals(among(after, before))) {
      found.add(reading.moved(unshown));
    }
  }

  private static List<Identity> among(List<Identity> rows, List<Identity> others) {
    return rows.stream().filter(new HashSet<>(others)::contains).distinct().toList();
  }

  private Identity identityOf(List<@Nullable ByteBuffer> row) {
    List<@Nullable ByteBuffer> shown = Answer.part(row, positions);
    Map<String, Set<Object>> key = keyOf(shown);
    return key == null
        ? new Identity(reading.keyOnly(valuesOf(shown)), shown)
        : new Identity(key, null);
  }

  /** Repeats count only among rows that have no key to tell them apart. */
  private Map<Identity, Map<List<@Nullable ByteBuffer>, Long>> othersByRow(Answer answer) {
    Map<Identity, Map<List<@Nullable ByteBuffer>, Long>> byRow = new LinkedHashMap<>();
    for (List<@Nullable ByteBuffer> row : answer.rows()) {
      Identity identity = identityOf(row);
      byRow
          .computeIfAbsent(identity, _ -> new HashMap<>())
          .merge(Answer.part(row, others), identity.shown == null ? 0L : 1L, Long::sum);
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
        .mapToObj(columns::get)
        .flatMap(
            column ->
                Stream.concat(
                    Stream.of(column.name()),
                    column.isGenerated() ? unshown.stream() : Stream.empty()))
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

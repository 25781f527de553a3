package tidemark.frontend.routing.overwrite;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells from a query's answers what it has missed in one of its tables. It errs wide. */
final class Misses {
  private static final int MAX_ROWS = 64;
  private static final int MAX_VALUE_BYTES = 256;

  private final Reading reading;
  private final Layout table;
  private final Operands operands;
  private final List<Answer.Field> fields;

  /** The table's columns among the fields, by position. */
  private final Map<Integer, Layout.Field> shown = new LinkedHashMap<>();

  private final boolean showsAllNamed;

  Misses(Reading reading, List<Answer.Field> fields, Operands operands) {
    this.reading = reading;
    this.fields = fields;
    this.operands = operands;
    table = reading.table();
    Set<String> unshown = new HashSet<>(reading.named());
    table.key().forEach(unshown::remove);
    for (int i = 0; i < fields.size(); i++) {
      Layout.Field column = table.columnOf(fields.get(i));
      if (column != null) {
        shown.put(i, column);
        unshown.remove(column.name());
      }
    }
    showsAllNamed = unshown.isEmpty();
  }

  /** All that an answer may have missed, before there is a second. */
  List<Miss> possibleIn(Answer old) {
    return old.rows().isEmpty()
        ? List.of(appeared(reading.selected(), old))
        : List.of(
            appeared(reading.selected(), old),
            outdated(Miss.Kind.VANISHED, old.rows(), Miss.Inserts.ALL));
  }

  /** For answers that are not the same. */
  List<Miss> between(Answer old, Answer newer) {
    // A row leaves a full page, and a total changes, whenever another row comes.
    boolean mayHaveLostRow = newer.rows().size() < old.rows().size() || !reading.isAbridged();
    Miss.Inserts ofGone = mayHaveLostRow ? Miss.Inserts.ALL : Miss.Inserts.OF_ITS_TRANSACTION;
    var before = byKey(old);
    var after = byKey(newer);
    List<Miss> found = new ArrayList<>();
    if (before == null || after == null || hasMoved(before.keySet(), after.keySet())) {
      return ofAnyRows(old, newer, ofGone);
    } else if (!withoutKeys(old).hasRowsOf(withoutKeys(newer))) {
      found.addAll(ofAnyRows(old, newer, ofGone));
    }
    before.forEach(
        (key, rows) -> {
          Answer now = after.remove(key);
          Miss change = now == null ? null : changed(rows.rows().getFirst(), now.rows().getFirst());
          if (now == null) {
            found.add(outdated(Miss.Kind.VANISHED, rows.rows(), ofGone));
          } else if (change != null) {
            found.add(change);
          } else if (!showsAllNamed && !rows.hasRowsOf(now)) {
            Miss unshown = outdated(Miss.Kind.OUTDATED, rows.rows(), Miss.Inserts.NONE);
            forgetValuesOf(now.rows().getFirst(), unshown);
            found.add(unshown);
          }
        });
    after.values().forEach(rows -> found.add(appeared(valuesOf(rows.rows().getFirst()), old)));
    return found.size() <= MAX_ROWS ? found : sumUp(found);
  }

  /** The rows that have left also stay apart, since the same query will not replace those. */
  private List<Miss> sumUp(List<Miss> all) {
    Miss many = Miss.covering(all, Miss.Kind.MANY, reading, mostInserts(all));
    List<Miss> lost = all.stream().filter(Miss::mayHaveLostRow).toList();
    return lost.isEmpty()
        ? List.of(many)
        : List.of(many, Miss.covering(lost, Miss.Kind.VANISHED, reading, mostInserts(lost)));
  }

  /** For a difference that no key accounts for. */
  private List<Miss> ofAnyRows(Answer old, Answer newer, Miss.Inserts ofGone) {
    Miss come = appeared(reading.selected(), old);
    if (old.rows().isEmpty() || old.isProperPartOf(newer)) {
      return List.of(come);
    }
    boolean mayHaveGone = newer.rows().size() < old.rows().size() || reading.isAbridged();
    Miss any = outdated(mayHaveGone ? Miss.Kind.VANISHED : Miss.Kind.OUTDATED, old.rows(), ofGone);
    newer.rows().forEach(row -> forgetValuesOf(row, any));
    return List.of(come, any);
  }

  private static Miss.Inserts mostInserts(List<Miss> all) {
    return all.stream().map(Miss::inserts).max(Comparator.naturalOrder()).orElseThrow();
  }

  /** The keys of the table's rows in an answer; none if it does not show them. */
  Set<Map<String, Set<Object>>> keysIn(Answer answer) {
    var rows = byKey(answer);
    return rows == null ? Set.of() : rows.keySet();
  }

  /**
   * Null unless each row shows its key. An outer join's empty row has none, and counts for none.
   */
  private @Nullable Map<Map<String, Set<Object>>, Answer> byKey(Answer answer) {
    Map<Map<String, Set<Object>>, Answer> rows = new LinkedHashMap<>();
    for (List<@Nullable ByteBuffer> row : answer.rows()) {
      Map<String, Set<Object>> key = table.keysIn(valuesOf(row));
      if (table.isKeyedBy(key) && key.values().stream().allMatch(values -> values.size() == 1)) {
        rows.computeIfAbsent(key, _ -> new Answer(fields, new ArrayList<>(1))).rows().add(row);
      } else if (!hasNullKey(row)) {
        return null;
      }
    }
    return reading.tellsRows() ? rows : null;
  }

  /** The rows of outer joins and totals, which tell of the table and are none of its own. */
  private Answer withoutKeys(Answer answer) {
    return new Answer(fields, answer.rows().stream().filter(this::hasNullKey).toList());
  }

  private boolean hasNullKey(List<@Nullable ByteBuffer> row) {
    return shown.entrySet().stream()
        .anyMatch(at -> table.key().contains(at.getValue().name()) && row.get(at.getKey()) == null);
  }

  /** The order of rows tells of columns that the result lacks. */
  private <T> boolean hasMoved(Set<T> before, Set<T> after) {
    return reading.isSorted()
        && !showsAllNamed
        && !before.stream()
            .filter(after::contains)
            .toList()
            .equals(after.stream().filter(before::contains).toList());
  }

  /** An insert can only collide with a row that has come under the very key that was read. */
  private Miss appeared(Map<String, Set<Object>> rows, Answer old) {
    Miss.Inserts inserts =
        table.isKeyedBy(reading.selected())
            ? Miss.Inserts.NONE
            : old.rows().isEmpty() ? Miss.Inserts.ALL : Miss.Inserts.OF_ITS_TRANSACTION;
    return new Miss(
        Miss.Kind.APPEARED, reading, rows, reading.named(), Map.of(), Map.of(), inserts, null);
  }

  private Miss outdated(
      Miss.Kind kind, List<List<@Nullable ByteBuffer>> rows, Miss.Inserts inserts) {
    // A page of a whole table says nothing of which row an insert would bring back.
    if (inserts == Miss.Inserts.ALL && reading.isAbridged() && reading.selected().isEmpty()) {
      return outdated(kind, rows, Miss.Inserts.OF_ITS_TRANSACTION);
    }
    List<Miss> each = new ArrayList<>();
    for (List<@Nullable ByteBuffer> row : rows) {
      Map<String, Set<Integer>> stale = new HashMap<>();
      shown.forEach((at, column) -> stale.put(column.name(), printsAt(row, at, column)));
      each.add(
          new Miss(kind, reading, valuesOf(row), reading.named(), stale, Map.of(), inserts, null));
    }
    return Miss.covering(each, kind, reading, inserts);
  }

  private void forgetValuesOf(List<@Nullable ByteBuffer> current, Miss miss) {
    shown.forEach(
        (at, column) ->
            miss.stale()
                .getOrDefault(column.name(), new HashSet<>())
                .removeAll(printsAt(current, at, column)));
  }

  private @Nullable Miss changed(
      List<@Nullable ByteBuffer> before, List<@Nullable ByteBuffer> after) {
    Map<String, Set<Object>> rows = valuesOf(before);
    Map<String, Set<Integer>> stale = new HashMap<>();
    Map<String, Miss.Replacement> replaced = new HashMap<>();
    shown.forEach(
        (at, column) -> {
          if (!Objects.equals(before.get(at), after.get(at))) {
            rows.remove(column.name());
            stale.put(column.name(), printsAt(before, at, column));
            replaced.put(
                column.name(),
                new Miss.Replacement(valueAt(before, at, column), valueAt(after, at, column)));
          }
        });
    return stale.isEmpty()
        ? null
        : new Miss(
            Miss.Kind.CHANGED,
            reading,
            rows,
            stale.keySet(),
            stale,
            replaced,
            Miss.Inserts.NONE,
            null);
  }

  private Map<String, Set<Object>> valuesOf(List<@Nullable ByteBuffer> row) {
    Map<String, Set<Object>> values = new HashMap<>(reading.selected());
    shown.forEach(
        (at, column) -> {
          Object value = reading.tellsRows() ? valueAt(row, at, column) : null;
          if (value != null) {
            values.put(column.name(), Set.of(value));
          }
        });
    return values;
  }

  private @Nullable Object valueAt(List<@Nullable ByteBuffer> row, int at, Layout.Field column) {
    ByteBuffer value = row.get(at);
    return value != null && column.isComparable() && value.remaining() <= MAX_VALUE_BYTES
        ? operands.read(givenAt(row, at), column.type())
        : null;
  }

  private Set<Integer> printsAt(List<@Nullable ByteBuffer> row, int at, Layout.Field column) {
    return Prints.of(givenAt(row, at), column.type(), operands);
  }

  private @Nullable Object givenAt(List<@Nullable ByteBuffer> row, int at) {
    ByteBuffer value = row.get(at);
    if (value == null) {
      return null;
    }
    byte[] bytes = new byte[value.remaining()];
    value.duplicate().get(bytes);
    return fields.get(at).isBinary() ? bytes : new String(bytes, StandardCharsets.UTF_8);
  }
}

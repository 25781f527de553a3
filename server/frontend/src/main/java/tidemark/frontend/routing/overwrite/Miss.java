package tidemark.frontend.routing.overwrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change to a table that a read in the site has missed, or may have.
 *
 * @param rows the values by which its client knows the rows that have changed
 * @param columns those that it read, and that may have changed
 * @param stale by column, the {@link Prints} of the values that it gave and that may have gone
 * @param replaced by column, how the values of one row are known to have changed
 * @param covered the keys of the rows that it stands for, if it stands for several and knows them
 */
record Miss(
    Kind kind,
    Reading reading,
    Map<String, Set<Object>> rows,
    Set<String> columns,
    Map<String, Set<Integer>> stale,
    Map<String, Replacement> replaced,
    Inserts inserts,
    @Nullable KeyPrints covered) {
  private static final int MAX_VALUES = 256;

  enum Kind {
    /** Two answers show one row with different values. */
    CHANGED,
    /** Rows that were read may have changed or gone. */
    OUTDATED,
    /** The same, and nothing is known of what values they have now. */
    VANISHED,
    /** It stands for more of these than are worth keeping apart. */
    MANY,
    /** It stands for reads that there was no room or no time to look into. */
    UNKNOWN,
    /** Rows may have come that were not read. */
    APPEARED
  }

  /** Which inserts it may have decided, of rows that meet the read's conditions. */
  enum Inserts {
    NONE,
    /** A list or a sum of rows may have been wrong. */
    OF_ITS_TRANSACTION,
    /** It showed a row that may have been deleted, or none where there may be one. */
    ALL
  }

  /** Each is null if it is NULL, or cannot be compared. */
  record Replacement(@Nullable Object read, @Nullable Object newer) {}

  /** For a read of whose answer nothing is known. */
  static Miss anyOf(Reading reading) {
    return new Miss(
        Kind.UNKNOWN,
        reading,
        reading.selected(),
        reading.named(),
        Map.of(),
        Map.of(),
        Inserts.OF_ITS_TRANSACTION,
        null);
  }

  /** One that stands for several in a table. */
  static Miss covering(List<Miss> all, Kind kind, Reading reading, Inserts inserts) {
    Set<String> columns = new HashSet<>();
    Map<String, Set<Object>> rows = new HashMap<>();
    Map<String, Set<Integer>> stale = new HashMap<>();
    all.getFirst().rows.keySet().forEach(column -> rows.put(column, new HashSet<>()));
    for (Miss each : all) {
      columns.addAll(each.columns);
      rows.keySet().retainAll(each.rows.keySet());
      rows.forEach((column, values) -> values.addAll(each.rows.getOrDefault(column, Set.of())));
      each.stale.forEach(
          (column, prints) -> stale.computeIfAbsent(column, _ -> new HashSet<>()).addAll(prints));
    }
    rows.values().removeIf(values -> values.size() > MAX_VALUES);
    stale.values().removeIf(prints -> prints.size() > 2 * MAX_VALUES);
    return new Miss(kind, reading, rows, columns, stale, Map.of(), inserts, KeyPrints.ofAll(all));
  }

  /** The same for a session's older ones. It does not know which row had which value. */
  static Miss summaryOf(List<Miss> all) {
    Kind kind =
        KeyPrints.ofAll(all) == null || all.getFirst().hasKeysOfLog() ? Kind.UNKNOWN : Kind.MANY;
    Miss covering = covering(all, kind, Reading.anyOf(all.getFirst().table()), Inserts.NONE);
    return covering.with(covering.columns, Map.of());
  }

  Miss with(Set<String> otherColumns, Map<String, Set<Integer>> otherStale) {
    return new Miss(kind, reading, rows, otherColumns, otherStale, Map.of(), inserts, covered);
  }

  /** The same, where only the log can tell which rows it may be of. */
  Miss within(KeyPrints touched) {
    return new Miss(Kind.UNKNOWN, reading, rows, columns, stale, replaced, inserts, touched);
  }

  boolean hasKeysOfLog() {
    return kind == Kind.UNKNOWN && covered != null;
  }

  Miss without(Set<Map<String, Set<Object>>> keys) {
    KeyPrints rest = covered == null ? null : covered.without(table(), keys);
    return new Miss(kind, reading, rows, columns, stale, replaced, inserts, rest);
  }

  @Nullable KeyPrints knownKeys() {
    return covered != null ? covered : KeyPrints.of(table(), rows);
  }

  /** False only if it knows the keys of its rows, and these values allow none of them. */
  boolean mayCover(Map<String, Set<Object>> values) {
    return covered == null || covered.mayMeet(table(), values);
  }

  /** Whether it is of something that the client was shown, and not just of a list's extent. */
  boolean isOfShownRow() {
    return kind != Kind.APPEARED || inserts == Inserts.ALL;
  }

  /** A list that is read again then leaves the client with its first copy of that row. */
  boolean mayHaveLostRow() {
    return kind == Kind.VANISHED
        && (table().isKeyedBy(rows)
            || covered != null
            || (inserts == Inserts.ALL && !stale.isEmpty()));
  }

  boolean knowsSeveralLostRows() {
    return kind == Kind.VANISHED
        && covered != null
        && !table().isOneRow(rows)
        && !reading.selectsOnlyByKey();
  }

  /** Whether some values single out a row that the client knows by them. */
  boolean isSingledOutBy(Map<String, Set<Object>> values) {
    // A write that only repeats the query's conditions finds no row that has left its answer.
    boolean repeatsQuery = values.keySet().containsAll(reading.selected().keySet());
    return table().isKeyedBy(values)
        || values.keySet().stream()
            .filter(rows::containsKey)
            .anyMatch(column -> !repeatsQuery || !reading.filtered().contains(column));
  }

  Layout table() {
    return reading.table();
  }

  Map<String, Set<Object>> keys() {
    return table().keysIn(rows);
  }

  long heldBytes() {
    return 512
        + (covered == null ? 0 : covered.heldBytes())
        + Stream.concat(rows.values().stream(), stale.values().stream())
            .mapToLong(values -> 96 + 64L * values.size())
            .sum();
  }
}

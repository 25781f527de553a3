package tidemark.sql.imprint;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;

/** Bounds on the rows of one table that a statement has changed, before and after. */
public final class Imprint {
  private final Table table;

  /** As {@link Table#bit}s; all for an insert or a delete. */
  private final long changedColumns;

  /** One for each column. An insert has none before, and a delete none after. */
  private final List<Bounds> before;

  private final List<Bounds> after;

  /** Between them they hold every old and new key, in every index. */
  private final KeyRange[] ranges;

  /** For each range, whether keys may have come or gone in it. */
  private final boolean[] reorders;

  Imprint(Table table, long changedColumns, List<Bounds> before, List<Bounds> after) {
    this.table = table;
    this.changedColumns = changedColumns;
    this.before = before;
    this.after = after;
    List<KeyRange> all = new ArrayList<>();
    List<Integer> reordered = new ArrayList<>();
    for (Index index : table.indexes()) {
      List<Integer> columns = table.keyColumns(index);
      if (!before.isEmpty()) {
        all.addAll(Bounds.ranges(before, index, columns));
      }
      if (after.isEmpty() || (changedColumns & bitsOf(columns)) != 0) {
        reordered.add(index.id());
        if (!after.isEmpty()) {
          all.addAll(Bounds.ranges(after, index, columns));
        }
      }
    }
    ranges = all.toArray(KeyRange[]::new);
    reorders = new boolean[ranges.length];
    for (int i = 0; i < ranges.length; i++) {
      reorders[i] = reordered.contains(ranges[i].indexId());
    }
  }

  private static long bitsOf(List<Integer> columns) {
    long bits = 0;
    for (int column : columns) {
      bits |= Table.bit(column);
    }
    return bits;
  }

  /** As it was defined when the write was sent. */
  public Table table() {
    return table;
  }

  /**
   * The same write under another definition of the same stored table, in which a column keeps its
   * place. It may have done anything to the columns that are new there.
   */
  public Imprint under(Table other) {
    return other.equals(table) ? this : fitted(other, changedColumns, before, after);
  }

  private static Imprint fitted(
      Table table, long changed, List<Bounds> before, List<Bounds> after) {
    int count = table.columns().size();
    long added = 0;
    for (int column = Math.max(before.size(), after.size()); column < count; column++) {
      added |= Table.bit(column);
    }
    return new Imprint(table, changed | added, fitted(before, count), fitted(after, count));
  }

  private static List<Bounds> fitted(List<Bounds> row, int count) {
    return IntStream.range(0, row.isEmpty() ? 0 : count)
        .mapToObj(column -> column < row.size() ? row.get(column) : Bounds.Any.VALUE)
        .toList();
  }

  List<KeyRange> ranges() {
    return Arrays.asList(ranges);
  }

  /** False only if the write cannot change what this range gave its scan. */
  boolean mayAffect(Scanned read, ScanFilters filters) {
    for (int i = 0; i < ranges.length; i++) {
      if (ranges[i].overlaps(read.range())
          && (reorders[i] || (changedColumns & filters.columns(read.scan())) != 0)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Ranges that hold every key which its rows can have had at any time. Only a primary key stays
   * the same, and a new row has had no other keys.
   */
  public List<KeyRange> lifelongRanges() {
    if (isInsert() || table.indexes().size() == 1) {
      return ranges();
    }
    List<KeyRange> all = new ArrayList<>();
    for (List<Bounds> row :
        (after.isEmpty() || !reorders[0]) ? List.of(before) : List.of(before, after)) {
      List<Bounds> key =
          IntStream.range(0, row.size())
              .mapToObj(
                  i -> table.primaryKey().columns().contains(i) ? row.get(i) : Bounds.Any.VALUE)
              .toList();
      table
          .indexes()
          .forEach(index -> all.addAll(Bounds.ranges(key, index, table.keyColumns(index))));
    }
    return all;
  }

  /** Whether it may delete rows, or give them other primary keys. */
  public boolean mayRemoveKeys() {
    return !isInsert() && reorders[0];
  }

  public boolean isInsert() {
    return before.isEmpty();
  }

  /** False only if it inserts no row that has these key bytes in the columns at these positions. */
  public boolean mayInsert(List<Integer> columns, List<byte[]> values) {
    return isInsert()
        && IntStream.range(0, columns.size())
            .allMatch(i -> after.get(columns.get(i)).admits(values.get(i)));
  }

  /** The primary keys of the rows that it may update. Null if it does not list them. */
  public @Nullable List<byte[]> updatedKeys() {
    if (before.isEmpty() || after.isEmpty()) {
      return List.of();
    }
    List<Integer> columns = table.primaryKey().columns();
    List<KeyRange> rows = Bounds.ranges(before, table.primaryKey(), columns);
    boolean areKeys =
        columns.stream().allMatch(column -> before.get(column) instanceof Bounds.Among)
            && Keys.countColumns(rows.getFirst().low()) == columns.size();
    return areKeys ? rows.stream().map(KeyRange::low).toList() : null;
  }

  /**
   * Those of some columns to which an update may give another value than a stored row has.
   *
   * @param row null if it is not known
   */
  public long replacedAmong(long columns, byte @Nullable [] row) {
    @Nullable Object @Nullable [] values = row == null ? null : table.decode(row, 0, row.length);
    return table
        .visiblePositions()
        .filter(i -> (columns & changedColumns & Table.bit(i)) != 0)
        .filter(
            i ->
                values == null
                    || !(after.get(i) instanceof Bounds.Among given
                        && given.admits(Keys.of(values[i]))))
        .mapToLong(Table::bit)
        .reduce(0, (one, other) -> one | other);
  }

  /** The primary key of the one row that it updates or deletes; null if there may be others. */
  @Nullable KeyRange onlyRow() {
    boolean isOne =
        !before.isEmpty()
            && table.primaryKey().columns().stream()
                .allMatch(i -> before.get(i) instanceof Bounds.Among(var all) && all.size() == 1);
    return isOne ? ranges[0] : null;
  }

  /**
   * The columns of that row which this write may change. An insert counts for none, since it can
   * take the place of a row only after a write that counts for all.
   */
  long columnsChangedIn(KeyRange row) {
    for (int i = 0; i < ranges.length && !before.isEmpty(); i++) {
      if (ranges[i].overlaps(row)) {
        return reorders[i] ? Rows.ALL_COLUMNS : changedColumns;
      }
    }
    return 0;
  }

  /**
   * The same write of its {@link #onlyRow}, given that row in the state that it is applied to.
   *
   * @param unsureColumns those that other writes may change first
   */
  Imprint on(@Nullable Object[] row, long unsureColumns) {
    List<Bounds> knownBefore = new ArrayList<>(before);
    List<Bounds> knownAfter = new ArrayList<>(after);
    for (Index index : table.indexes()) {
      for (int column : index.columns()) {
        long bit = Table.bit(column);
        if ((unsureColumns & bit) == 0) {
          knownBefore.set(column, Bounds.exactly(row[column]));
          if (!after.isEmpty() && (changedColumns & bit) == 0) {
            knownAfter.set(column, knownBefore.get(column));
          }
        }
      }
    }
    return new Imprint(table, changedColumns, knownBefore, knownAfter);
  }
}

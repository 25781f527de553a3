package tidemark.frontend.routing.overwrite;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a statement may put in the place of a table's values, whatever those are by then.
 *
 * @param table its name without its schema, or {@link #ANY_TABLE}
 * @param rows the values to which its rows are confined. A key that no row has had has none.
 * @param columns those that it sets with no regard to their values
 * @param values by each column that it sets, the {@link Prints} of what it may give that
 */
record Overwrite(
    Kind kind,
    String table,
    Map<String, Set<Object>> rows,
    Set<String> columns,
    Map<String, Set<Integer>> values) {
  static final String ANY_TABLE = "";

  /** Among the values, for constants of which there is no telling where they go. */
  static final String ANY_COLUMN = "";

  /** What code does that the site cannot read. */
  static final Overwrite ANYTHING = anythingWith(Set.of());

  enum Kind {
    UPDATE,
    /** The update of an {@code ON CONFLICT}, which meets rows that nobody has seen. */
    UPSERT,
    /** It may remove or change all of a row. */
    REPLACE,
    INSERT,
    /** A migration or some upkeep, which takes no values from an earlier transaction. */
    DEFINE
  }

  static Overwrite wholeRows(Kind kind, String table, Map<String, Set<Object>> rows) {
    return new Overwrite(kind, table, rows, Set.of(), Map.of());
  }

  static Overwrite anythingWith(Set<Integer> constants) {
    return new Overwrite(
        Kind.REPLACE, ANY_TABLE, Map.of(), Set.of(), Map.of(ANY_COLUMN, constants));
  }

  /** The same, now that its table is known. */
  Overwrite in(String name) {
    return new Overwrite(kind, name, rows, columns, values);
  }

  boolean isOfAnyTable() {
    return table.equals(ANY_TABLE);
  }

  boolean isUnreadable() {
    return isOfAnyTable() || (kind == Kind.REPLACE && values.containsKey(ANY_COLUMN));
  }

  boolean deletes() {
    return kind == Kind.REPLACE && !isUnreadable();
  }

  boolean mayBeOf(Layout read) {
    return isOfAnyTable() || table.equals(read.name());
  }

  /** Whether it only adds to numbers, and gives stamps by which a read did not choose its rows. */
  boolean onlyAddsAfter(Reading read) {
    return (kind == Kind.UPDATE || kind == Kind.UPSERT)
        && columns.isEmpty()
        && read.table().columns().values().stream()
            .filter(column -> values.containsKey(column.name()))
            .noneMatch(column -> read.tested().contains(column.name()) && column.isStamp());
  }

  boolean mayChange(Miss read) {
    return mayBeOf(read.table())
        && !read.reading().onlyCounts()
        && (kind == Kind.INSERT) == (read.kind() == Miss.Kind.APPEARED)
        && Conditions.mayMeet(rows, read.rows());
  }

  /** Whether it may change the answer to a query, if only a count or the extent of a list. */
  boolean mayShowIn(Reading read) {
    return mayBeOf(read.table()) && Conditions.mayMeet(rows, read.table().keysIn(read.selected()));
  }

  /** Whether it writes the very value, or the very row, that was read stale. */
  boolean putsBack(Miss miss) {
    return kind == Kind.INSERT
        ? miss.kind() == Miss.Kind.VANISHED
            && miss.table().isKeyedBy(rows)
            && miss.table().isKeyedBy(miss.rows())
            && Conditions.mayMeet(rows, miss.keys())
        : values.keySet().stream().anyMatch(column -> gives(column, miss.stale().get(column)));
  }

  /** Whether it sets only columns that were not read, or that it finds as read, as a claim does. */
  boolean claims(Miss miss) {
    List<String> read = columns.stream().filter(miss.columns()::contains).toList();
    return kind == Kind.UPDATE
        && miss.kind() == Miss.Kind.VANISHED
        && !read.isEmpty()
        && read.stream()
            .allMatch(
                column ->
                    rows.getOrDefault(column, Set.of()).size() == 1
                        && Objects.equals(rows.get(column), miss.rows().get(column)));
  }

  /** Whether it updates a row by a value that a list without keys has shown, and shows no more. */
  boolean namesRowGoneFrom(Miss miss) {
    return kind == Kind.UPDATE
        && !columns.isEmpty()
        && !miss.table().isKeyedBy(miss.rows())
        && rows.entrySet().stream()
            .anyMatch(
                column ->
                    column.getValue().stream()
                        .map(Prints::hash)
                        .anyMatch(miss.stale().getOrDefault(column.getKey(), Set.of())::contains));
  }

  boolean mayPutBack(Miss miss) {
    return putsBack(miss)
        || miss.stale().values().stream().anyMatch(prints -> gives(ANY_COLUMN, prints));
  }

  /** A hash of each column and value, where that may be the stale one in another spelling. */
  IntStream respellingsOf(Miss miss) {
    return columns.stream()
        .filter(
            column ->
                miss.stale().getOrDefault(column, Set.of()).stream()
                    .anyMatch(print -> print != Prints.OF_NULL))
        .map(column -> Map.entry(column, values.getOrDefault(column, Set.of(Prints.UNREAD))))
        .filter(given -> given.getValue().contains(Prints.UNREAD))
        .mapToInt(Map.Entry::hashCode);
  }

  private boolean gives(String column, @Nullable Set<Integer> prints) {
    return prints != null && !Collections.disjoint(prints, values.getOrDefault(column, Set.of()));
  }

  /**
   * Whether its own conditions keep it off the changed row, as those of optimistic locking do. A
   * value may come back, so they have to check all that it overwrites, or else a number that both
   * it and the missed commit move on.
   */
  boolean checks(Miss miss) {
    Set<String> unchecked = new HashSet<>(miss.replaced().keySet());
    for (Map.Entry<String, Miss.Replacement> column : miss.replaced().entrySet()) {
      Object read = column.getValue().read();
      Object newer = column.getValue().newer();
      if (read != null && !read.equals(newer) && Set.of(read).equals(rows.get(column.getKey()))) {
        if (values.containsKey(column.getKey())
            && read instanceof Long before
            && newer instanceof Long after
            && after > before) {
          return true;
        }
        unchecked.remove(column.getKey());
      }
    }
    return unchecked.size() < miss.replaced().size()
        && (kind == Kind.REPLACE ? unchecked.isEmpty() : Collections.disjoint(unchecked, columns));
  }
}

package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.postgres.Table.Column;
import tidemark.simulator.postgres.Table.Row;

/** Writes and migrates straight in PostgreSQL, so that Tidemark learns of it only by following. */
public final class DirectUser {
  /** Few, so that they are used again. */
  private static final List<String> COLUMN_NAMES = List.of("a", "b", "c");

  private enum Migration {
    ADD_COLUMN,
    ADD_COMPUTED_COLUMN,
    DROP_COLUMN,
    RENAME_COLUMN,
    CHANGE_TYPE,
    VACUUM_FULL,
    /** As an extension does, with no change of a column. */
    EXCHANGE_FILE,
    TRUNCATE,
    TOGGLE_INDEX,
    TOGGLE_TRIGGER,
    UNPUBLISH,
    REPLACE_PARTITION,
    ATTACH_AGAIN,
    MAKE_AGAIN,
    SWAP_NAMES
  }

  /** What a program would hand to a site after its commit. */
  public record Token(String text, int moment) {}

  private final Postgres postgres;
  private final RandomGenerator random;
  private final List<Migration> habits = new ArrayList<>();
  private @Nullable Token lastToken;

  public DirectUser(Postgres postgres) {
    this.postgres = postgres;
    random = postgres.world.newRandom();
    // A few kinds, so that they often meet.
    for (int i = random.nextInt(2, 9); i > 0; i--) {
      habits.add(any(List.of(Migration.values())));
    }
  }

  public @Nullable Token lastToken() {
    return lastToken;
  }

  public void write() {
    if (postgres.isUp()) {
      Commit commit = postgres.primary().begin();
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        edit(commit, any(Contents.NAMES));
      }
      if (random.nextInt(10) == 0) {
        Table table = commit.contents.table(any(Contents.NAMES));
        int key = random.nextInt(Contents.KEYS);
        Row row = Commit.newRow(table, key).with(Table.VALUE, 1);
        Heap heap = table.heaps.get(table.heapOf(key));
        commit.stream(new Commit.Change(table, heap, null, row, /* isRolledBack= */ true));
      }
      commit.notifies = random.nextInt(4) == 0;
      commit(commit);
    }
  }

  public void writeUnsendably() {
    if (postgres.isUp()) {
      Commit commit = postgres.primary().begin();
      edit(commit, any(Contents.NAMES));
      commit.isUnsendable = true;
      commit(commit);
    }
  }

  /** Several changes and writes in one transaction. It does nothing if it would have to wait. */
  public void migrate() {
    Server server = postgres.primary();
    Commit commit = server.begin();
    String name = any(Contents.NAMES);
    List<Migration> steps = Stream.generate(() -> any(habits)).limit(random.nextInt(1, 4)).toList();
    List<String> locked = steps.contains(Migration.SWAP_NAMES) ? Contents.NAMES : List.of(name);
    if (!postgres.isUp()
        || server.isMigrating()
        || locked.stream().anyMatch(each -> server.isLocked(commit.contents.table(each).oid))) {
      return;
    }
    for (Migration step : steps) {
      migrate(commit, step, commit.contents.table(name).copy());
      postgres.diary.note("migrations " + step, () -> name);
      if (random.nextInt(3) == 0) {
        edit(commit, name);
      }
    }
    commit(commit);
  }

  private void commit(Commit commit) {
    Server server = postgres.primary();
    int write = postgres.history.newWrite();
    commit.writes.add(write);
    server.commit(
        commit,
        () -> {
          postgres.diary.note(
              "direct commits", () -> "moment " + postgres.history.last() + " " + commit.changes);
          lastToken =
              new Token(
                  server.printedPosition() + "@" + server.run(),
                  postgres.history.onConfirmed(write));
        });
  }

  private void edit(Commit commit, String name) {
    Table table = commit.contents.table(name);
    int key = random.nextInt(Contents.KEYS);
    int column = any(table.columns).number();
    int value = postgres.history.newWrite();
    if (column == Table.ID) {
      int newKey = random.nextInt(Contents.KEYS);
      Edit.Kind kind = table.rows.containsKey(newKey) ? Edit.Kind.DELETE : Edit.Kind.UPDATE;
      if (postgres.primary().isFree(name, key, /* removes= */ true, List.of())) {
        commit.apply(new Edit(kind, name, key, column, newKey));
      }
    } else {
      Edit.Kind kind = column == Table.VALUE ? Edit.Kind.UPSERT : Edit.Kind.UPDATE;
      commit.apply(new Edit(kind, name, key, column, value));
    }
  }

  private void migrate(Commit commit, Migration step, Table table) {
    long xid = commit.xid;
    int index = random.nextInt(1, table.columns.size());
    Column column = table.columns.get(index);
    int part = random.nextInt(table.heaps.size());
    Heap heap = table.heaps.get(part);
    boolean isExtra = column.number() > Table.VALUE;
    String name = any(COLUMN_NAMES);
    boolean isFree = table.columns.stream().noneMatch(each -> each.name().equals(name));
    switch (step) {
      case ADD_COLUMN, ADD_COMPUTED_COLUMN -> {
        if (isFree) {
          addColumn(commit, table, name, step == Migration.ADD_COMPUTED_COLUMN);
        }
      }
      case DROP_COLUMN -> {
        if (isExtra) {
          table.columns.remove(index);
          table.indexed.remove(column.number());
        }
      }
      case RENAME_COLUMN -> {
        if (isExtra) {
          // If the name is taken, the two change names.
          table.columns.replaceAll(
              each ->
                  each.equals(column)
                      ? renamed(each, name, xid)
                      : each.name().equals(name) ? renamed(each, column.name(), xid) : each);
        }
      }
      case CHANGE_TYPE -> {
        table.columns.set(
            index,
            new Column(
                column.number(),
                column.name(),
                random.nextBoolean(),
                xid,
                column.byDefault(),
                null));
        rewriteRaised(commit, table, column);
      }
      case EXCHANGE_FILE -> rewriteRaised(commit, table, column);
      case VACUUM_FULL -> rewrite(commit, table, false);
      case TRUNCATE -> {
        table.rows.keySet().removeIf(key -> table.heapOf(key) == part);
        table.heaps.set(
            part, heap.truncated(commit.contents.newOid(), random.nextBoolean() ? xid : 0));
        commit.stream(new Commit.Change(table, heap, null, null, false));
      }
      case REPLACE_PARTITION -> {
        if (table.isPartitioned()) {
          replacePartition(commit, table, part);
        }
      }
      case ATTACH_AGAIN -> table.heaps.set(part, heap.attachedBy(xid));
      case TOGGLE_INDEX -> {
        if (!table.indexed.remove(column.number())) {
          table.indexed.add(column.number());
        }
      }
      case TOGGLE_TRIGGER -> table.trigger = table.trigger == 0 ? xid : 0;
      case UNPUBLISH -> table.heaps.set(part, heap.publishedBy(0));
      case MAKE_AGAIN -> {
        commit.alter(new Table(commit.contents.newOid(), table.name, random.nextInt(2) * 3, xid));
        return;
      }
      case SWAP_NAMES -> {
        Table other = commit.contents.table(any(Contents.NAMES)).copy();
        String own = table.name;
        table.name = other.name;
        other.name = own;
        commit.alter(other);
      }
    }
    commit.alter(table);
  }

  private void addColumn(Commit commit, Table table, String name, boolean isComputed) {
    Integer value = isComputed || random.nextBoolean() ? null : random.nextInt(10);
    int number = ++table.width;
    table.columns.add(new Column(number, name, random.nextBoolean(), commit.xid, value, value));
    table.rows.replaceAll(
        (key, row) -> row.with(number, isComputed ? Integer.valueOf(key + number) : value));
    if (isComputed) {
      rewrite(commit, table, true);
    }
  }

  private static Column renamed(Column old, String name, long xid) {
    return new Column(old.number(), name, old.isBigint(), xid, old.byDefault(), old.missing());
  }

  private void rewriteRaised(Commit commit, Table table, Column column) {
    table.rows.replaceAll(
        (_, row) -> {
          Integer value = row.values().get(column.number());
          return row.with(column.number(), value == null ? null : value + 1);
        });
    rewrite(commit, table, true);
  }

  /** Every row now has every value, so PostgreSQL forgets those that it kept for older rows. */
  private void rewrite(Commit commit, Table table, boolean changesRows) {
    long file = commit.contents.newOid();
    for (int i = 0; i < table.heaps.size(); i++) {
      table.heaps.set(i, table.heaps.get(i).rewritten(file + i));
    }
    table.columns.replaceAll(
        old ->
            old.missing() == null
                ? old
                : new Column(
                    old.number(), old.name(), old.isBigint(), commit.xid, old.byDefault(), null));
    table.rows.replaceAll(
        (_, row) ->
            new Row(
                row.values(), changesRows ? commit.xid : row.xmin(), random.nextInt(Table.PAGES)));
  }

  /** The new one is empty, or was filled before it was attached. */
  private void replacePartition(Commit commit, Table table, int part) {
    Heap heap = Heap.of(commit.contents.newOid(), commit.xid);
    table.rows.keySet().removeIf(key -> table.heapOf(key) == part);
    if (random.nextBoolean()) {
      table.rows.put(
          part, Commit.newRow(table, part).with(Table.VALUE, postgres.history.newWrite()));
      heap = heap.withRows();
    }
    table.heaps.set(part, heap);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

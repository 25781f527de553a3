package tidemark.simulator.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.postgres.Table.Row;

/** A transaction. It is made from the one before it, and does not change once it is in the WAL. */
final class Commit {
  /** Ids go up in twos, which leaves one for a subtransaction that is rolled back. */
  static final int XID_STEP = 2;

  /**
   * What the stream tells of a row. With neither row it is a truncation.
   *
   * @param table as it was at the time
   */
  record Change(
      Table table, Heap heap, @Nullable Row before, @Nullable Row after, boolean isRolledBack) {
    @Override
    public String toString() {
      return "%s %s to %s%s"
          .formatted(
              table.name, valuesOf(before), valuesOf(after), isRolledBack ? " rolled back" : "");
    }

    private static Object valuesOf(@Nullable Row row) {
      return row == null ? "none" : new TreeMap<>(row.values()).values();
    }
  }

  final long xid;
  final long start;
  final List<Change> changes = new ArrayList<>();

  /** The numbers by which clients know the writes in it. */
  final List<Integer> writes = new ArrayList<>();

  Contents contents;
  long micros;

  /** A heartbeat's; otherwise 0. */
  long mark;

  boolean notifies;

  /** Whether the stream fails at it every time, as at a value that has no binary form. */
  boolean isUnsendable;

  Commit(long xid, long start, Contents contents) {
    this.xid = xid;
    this.start = start;
    this.contents = contents;
  }

  /** Few sizes, so that a server that has gone back often uses a position again. */
  long end() {
    return start + (changes.isEmpty() ? 64 : 128);
  }

  Commit next() {
    return new Commit(xid + XID_STEP, end(), contents);
  }

  void apply(Edit edit) {
    Table old = contents.table(edit.table());
    Row before = old.rows.get(edit.key());
    if (before == null && edit.kind() != Edit.Kind.UPSERT) {
      return;
    }
    Table table = old.copy();
    table.rows.remove(edit.key());
    Row after = null;
    if (edit.kind() != Edit.Kind.DELETE) {
      Row row = before == null ? newRow(table, edit.key()) : before;
      after =
          new Row(row.with(edit.column(), edit.value()).values(), xid, edit.value() % Table.PAGES);
      table.rows.put(after.get(Table.ID), after);
    }
    Heap from = table.heaps.get(table.heapOf(edit.key()));
    int index = table.heapOf(after == null ? edit.key() : after.get(Table.ID));
    Heap to = table.heaps.set(index, table.heaps.get(index).withRows());
    if (from.oid() == to.oid()) {
      stream(new Change(table, to, before, after, false));
    } else {
      stream(new Change(table, from, before, null, false));
      stream(new Change(table, to, null, after, false));
    }
    put(table, contents.catalogVersion(), contents.namesVersion(), contents.triggersVersion());
  }

  static Row newRow(Table table, int key) {
    Row row = new Row(Map.of(Table.ID, key), 0, 0);
    for (Table.Column column : table.columns) {
      row = column.byDefault() == null ? row : row.with(column.number(), column.byDefault());
    }
    return row;
  }

  void stream(Change change) {
    if (change.heap.published() != 0) {
      changes.add(change);
    }
  }

  /** Takes a table whose definition has changed, in the place of the one that has its name. */
  void alter(Table table) {
    Table old = contents.tables().get(table.name);
    table.version = xid;
    table.named = old == null || old.oid != table.oid ? xid : table.named;
    put(
        table,
        xid,
        Math.max(table.named, contents.namesVersion()),
        old != null && old.trigger != table.trigger ? xid : contents.triggersVersion());
  }

  private void put(Table table, long catalogVersion, long namesVersion, long triggersVersion) {
    SortedMap<String, Table> tables = new TreeMap<>(contents.tables());
    tables.put(table.name, table);
    contents = new Contents(tables, catalogVersion, namesVersion, triggersVersion);
  }

  /** The database as a transaction sees it that has made these edits. */
  static Contents overlay(Contents contents, List<Edit> edits) {
    Commit draft = new Commit(0, 0, contents);
    edits.forEach(draft::apply);
    return draft.contents;
  }
}

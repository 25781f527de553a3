package tidemark.cache.rehearsal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.RowEdits;
import tidemark.log.RowEdits.Difference;
import tidemark.log.SchemaChange;
import tidemark.origin.Slice;
import tidemark.results.LogView;
import tidemark.rows.HeldRows;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogPatch;
import tidemark.sql.catalog.Table;
import tidemark.sql.planner.MemoryTables;

/** Two held tables, and a log that changes them in each way that a real one can. */
final class MadeUpRows {
  static final int GROUPS = 16;
  static final int PARENTS = 512;

  /** Enough rows for an index to count as large, so that joins look ahead in it. */
  static final int CHILDREN_EACH = 48;

  private static final long LOG_BYTES = 1 << 20;
  private static final int WRITES_PER_FRAME = 8;
  private static final int FRAMES_PER_BULK = 16;
  private static final int AMOUNT = 2;

  final LogView log;
  final HeldRows held;

  private final Table children;
  private final Call bulkUpdate;
  private final long[][] amounts = new long[PARENTS][CHILDREN_EACH];
  private long ts = 1;
  private int frames;

  /**
   * @param role who may read them, as a mirror of PostgreSQL; null for the built-in database
   */
  MadeUpRows(@Nullable String role) {
    MemoryTables tables = new MemoryTables();
    tables.execute("CREATE TABLE parents (grp int, id int, name text, PRIMARY KEY (grp, id))");
    tables.execute(
        "CREATE TABLE children (parent int, n int, amount bigint, note text, PRIMARY KEY (parent, n))");
    children = Objects.requireNonNull(tables.catalog().table("children"));
    bulkUpdate = tables.call("UPDATE children SET amount = amount + 1 WHERE n < $1", CHILDREN_EACH);
    Catalog catalog = role == null ? tables.catalog() : MadeUpMirror.of(tables.catalog(), role);
    log = new LogView(ts, catalog.withVersion(ts), LOG_BYTES, () -> 0);
    held = new HeldRows(log.changes());

    ByteWriter parentEntries = new ByteWriter();
    ByteWriter childEntries = new ByteWriter();
    for (int id = 0; id < PARENTS; id++) {
      long group = id / (PARENTS / GROUPS);
      parentEntries
          .bytes(Keys.of(group, (long) id))
          .bytes(Rows.encode(new Object[] {group, (long) id, "parent " + id}));
      for (int n = 0; n < CHILDREN_EACH; n++) {
        amounts[id][n] = 1000L + (id * 31 + n * 17) % 997;
        childEntries.bytes(keyOf(id, n)).bytes(childRow(id, n));
      }
    }
    hold(Objects.requireNonNull(tables.catalog().table("parents")), parentEntries);
    hold(children, childEntries);
  }

  private void hold(Table table, ByteWriter entries) {
    held.install(new Slice(KeyRange.all(table.primaryKey().id()), ts, entries.toBytes()), 0);
  }

  private static byte[] keyOf(long parent, long n) {
    return Keys.of(parent, n);
  }

  private byte[] childRow(int parent, int n) {
    return Rows.encode(
        new Object[] {(long) parent, (long) n, amounts[parent][n], "a note of some length"});
  }

  void applyNextFrame() {
    long afterTs = ts;
    List<LogRecord> records = new ArrayList<>();
    if (++frames % FRAMES_PER_BULK == 0) {
      records.add(log.catalog().origin() == null ? raiseAll() : raiseSome());
    } else {
      for (int i = 0; i < WRITES_PER_FRAME; i++) {
        records.add(changeOne());
      }
    }
    log.apply(Frame.of(afterTs, ts, records), held::apply);
    held.catchUpBusyPages(WRITES_PER_FRAME);
  }

  /** A new version of a mirror's catalog, which differs in nothing else. */
  void applyMigration() {
    byte[] patch = CatalogPatch.between(log.catalog(), log.catalog());
    if (patch != null) {
      long afterTs = ts++;
      List<LogRecord> records = List.of(new SchemaChange(ts, patch, true, List.of()));
      log.apply(Frame.of(afterTs, ts, records), held::apply);
    }
  }

  private BulkChange raiseAll() {
    for (long[] ofParent : amounts) {
      for (int n = 0; n < ofParent.length; n++) {
        ofParent[n]++;
      }
    }
    List<KeyRange> all = List.of(KeyRange.all(children.primaryKey().id()));
    return new BulkChange(++ts, Table.bit(AMOUNT), all, List.of(), bulkUpdate);
  }

  /** As a mirror tells of it, by edits. */
  private BulkChange raiseSome() {
    RowEdits.Builder edits = new RowEdits.Builder();
    for (int parent = 0; parent < PARENTS; parent++) {
      for (int n = 0; n < (parent % 8 == 0 ? CHILDREN_EACH : parent % 8); n++) {
        byte[] before = childRow(parent, n);
        amounts[parent][n] += 1 + n / 40;
        edits.add(
            keyOf(parent, n), Objects.requireNonNull(Difference.of(before, childRow(parent, n))));
      }
    }
    List<KeyRange> all = List.of(KeyRange.all(children.primaryKey().id()));
    return new BulkChange(
        ++ts, ts, Table.bit(AMOUNT), all, List.of(), null, RowEdits.pack(List.of(edits)));
  }

  /** Some amounts grow longer, so that pages are copied as well as overwritten. */
  private RowChange changeOne() {
    long drawn = Keys.mix(++ts) >>> 1;
    int parent = (int) (drawn % PARENTS);
    int n = (int) (drawn / PARENTS % CHILDREN_EACH);
    byte[] key = keyOf(parent, n);
    byte[] before = childRow(parent, n);
    amounts[parent][n] = drawn % (ts % 4 == 0 ? 1_000_000 : 2000);
    return new RowChange(
        ts,
        Keys.partition(key),
        Table.bit(AMOUNT),
        List.of(new RowChange.IndexKeys(children.primaryKey().id(), key, key)),
        before,
        childRow(parent, n));
  }
}

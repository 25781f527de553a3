package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.log.BulkChange;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.origin.CommitLog;
import tidemark.origin.Database;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Mutation;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.StorageKeys;

/** Rebuilds the tables from frames alone, as a cache would, and holds the log to its contract. */
final class LogFollower implements CommitLog.LogListener {
  private final Map<Integer, TreeMap<byte[], byte[]>> indexes = new TreeMap<>();
  private Catalog catalog;
  private long closedTs;
  int replayedBulks;

  /** The tables must be empty. */
  LogFollower(Database database) {
    catalog = database.catalog();
    closedTs = database.closedTs();
    database.follow(this);
  }

  @Override
  public void onFrame(Frame frame) {
    assertEquals(closedTs, frame.afterTs());
    long previousTs = closedTs + 1;
    for (LogRecord record : frame.records()) {
      assertTrue(record.commitTs() >= previousTs && record.commitTs() <= frame.closedTs());
      previousTs = record.commitTs();
      switch (record) {
        case RowChange change -> apply(change);
        case BulkChange bulk -> apply(bulk);
        case Touch _, Passing _, Clock _ -> {}
        case SchemaChange schema -> adopt(Catalog.decode(schema.catalog()));
      }
    }
    closedTs = frame.closedTs();
  }

  private void adopt(Catalog next) {
    catalog = next;
    for (Table table : catalog.tables()) {
      List.copyOf(index(table.primaryKey().id()).values()).forEach(row -> move(table, null, row));
    }
  }

  private void apply(RowChange change) {
    RowChange.IndexKeys primary = change.keys().getFirst();
    byte[] key = primary.oldKey() == null ? primary.newKey() : primary.oldKey();
    assertArrayEquals(index(primary.indexId()).get(key), change.oldRow());
    assertEquals(Keys.partition(key), change.partition());
    for (RowChange.IndexKeys keys : change.keys()) {
      if (keys.oldKey() != null) {
        index(keys.indexId()).remove(keys.oldKey());
      }
      if (keys.newKey() != null) {
        index(keys.indexId()).put(keys.newKey(), change.newRow());
      }
    }
  }

  private void apply(BulkChange bulk) {
    assertNotNull(bulk.statement(), "this follower cannot fetch");
    replayedBulks++;
    Table table = catalog.tableOfIndex(bulk.ranges().getFirst().indexId());
    Mutation mutation = (Mutation) new Plans(catalog).plan(bulk.statement().shape());
    RowRewrite rewrite = mutation.asRewrite(bulk.statement());
    for (byte[] row : List.copyOf(index(table.primaryKey().id()).values())) {
      if (rewrite.selects(row, 0, row.length)) {
        byte[] next = rewrite.rewrite(row, 0, row.length);
        assertEquals(0, table.changedColumns(row, next) & ~bulk.changedColumns());
        for (int i = 0; i < table.indexes().size(); i++) {
          int indexId = table.indexes().get(i).id();
          byte[] oldKey = table.keys(row).get(i);
          byte[] newKey = next == null ? oldKey : table.keys(next).get(i);
          for (byte[] key : List.of(oldKey, newKey)) {
            assertTrue(
                bulk.ranges().stream().anyMatch(r -> r.indexId() == indexId && r.contains(key)));
          }
          assertTrue(Arrays.equals(oldKey, newKey) || bulk.reorderedIndexes().contains(indexId));
        }
        move(table, row, next);
      }
    }
  }

  private void move(Table table, byte[] oldRow, byte[] newRow) {
    for (int i = 0; i < table.indexes().size(); i++) {
      Map<byte[], byte[]> index = index(table.indexes().get(i).id());
      if (oldRow != null) {
        index.remove(table.keys(oldRow).get(i));
      }
      if (newRow != null) {
        index.put(table.keys(newRow).get(i), newRow);
      }
    }
  }

  private Map<byte[], byte[]> index(int indexId) {
    return indexes.computeIfAbsent(indexId, _ -> new TreeMap<>(StorageKeys.ORDER));
  }

  byte[] contents(int indexId) {
    ByteWriter out = new ByteWriter();
    index(indexId).forEach((key, row) -> out.bytes(key).bytes(row));
    return out.toBytes();
  }
}

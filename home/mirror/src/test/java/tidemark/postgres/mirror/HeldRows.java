package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.RowEdits;
import tidemark.origin.Extract;
import tidemark.origin.Slice;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;

/** Holds every index of a table, and applies the log to them as a cache does. */
final class HeldRows {
  private final Home home;
  private final Table table;
  private final Map<Integer, NavigableMap<byte[], byte[]>> indexes = new HashMap<>();
  private final List<KeyRange> dropped = new ArrayList<>();
  private long ts;

  /** Nothing may be changing the table. */
  HeldRows(Home home, String name) {
    this.home = home;
    table = home.catalog().requireTable(name);
    ts = home.prove();
    table.indexes().forEach(index -> indexes.put(index.id(), stored(index)));
  }

  /** Whether the log has had it drop some of the primary index. */
  boolean hasDropped() {
    return dropped.stream().anyMatch(range -> range.indexId() == table.primaryKey().id());
  }

  /** What it still holds must be what is stored, and every stored index must have the same rows. */
  void catchUpAndCompare() {
    for (long endTs = home.prove(); ts < endTs; ) {
      Frame frame = home.ask((database, reply) -> database.readLog(ts, 8 << 20, reply));
      frame.records().forEach(this::apply);
      ts = frame.closedTs();
    }
    NavigableMap<byte[], byte[]> primary = stored(table.primaryKey());
    for (Index index : table.indexes()) {
      NavigableMap<byte[], byte[]> stored = stored(index);
      assertEquals(primary.size(), stored.size(), index.name());
      for (byte[] row : primary.values()) {
        assertArrayEquals(row, stored.get(table.key(index, row, 0, row.length)), index.name());
      }
      NavigableMap<byte[], byte[]> held = indexes.get(index.id());
      for (KeyRange range : dropped) {
        if (range.indexId() == index.id()) {
          held.subMap(range.low(), range.high()).clear();
          stored.subMap(range.low(), range.high()).clear();
        }
      }
      assertEquals(stored.size(), held.size(), index.name());
      stored.forEach((key, row) -> assertArrayEquals(row, held.get(key), index.name()));
    }
  }

  private void apply(LogRecord record) {
    if (record instanceof RowChange change && change.table() == table.primaryKey().id()) {
      for (RowChange.IndexKeys keys : change.keys()) {
        NavigableMap<byte[], byte[]> held = indexes.get(keys.indexId());
        byte[] old = keys.oldKey() == null ? null : held.remove(keys.oldKey());
        if (change.patch() != null && old != null) {
          held.put(keys.newKey(), change.patch().apply(old));
        } else if (change.patch() != null) {
          dropped.add(KeyRange.prefix(keys.indexId(), keys.newKey()));
        } else if (keys.newKey() != null) {
          held.put(keys.newKey(), change.newRow());
        }
      }
    } else if (record instanceof BulkChange bulk) {
      RowEdits edits = bulk.edits() == null ? null : new RowEdits(table, bulk.edits());
      for (KeyRange range : bulk.ranges()) {
        Map<byte[], byte[]> rows = indexes.get(range.indexId()).subMap(range.low(), range.high());
        if (edits == null || bulk.reorderedIndexes().contains(range.indexId())) {
          dropped.add(range);
          rows.clear();
        } else {
          RowRewrite rewrite = edits.newRewrite();
          rows.replaceAll((_, row) -> rewrite.rewrite(row, 0, row.length));
          rows.values().removeIf(Objects::isNull);
        }
      }
    }
  }

  private NavigableMap<byte[], byte[]> stored(Index index) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    KeyRange all = KeyRange.all(index.id());
    for (byte[] low = all.low(); Arrays.compareUnsigned(low, all.high()) < 0; ) {
      List<KeyRange> rest = List.of(new KeyRange(index.id(), low, all.high()));
      byte[] encoded =
          home.ask(
              (database, reply) ->
                  database.fetch(Extract.Batch.ofRows(rest, 4 << 20), HeldRows::first, reply));
      Slice slice = Slice.readFrom(new ByteReader(encoded));
      for (ByteReader in = new ByteReader(slice.entries()); in.remaining() > 0; ) {
        rows.put(in.bytes(), in.bytes());
      }
      low = slice.range().high();
    }
    return rows;
  }

  private static byte[] first(List<Extract> extracts) {
    ByteWriter out = new ByteWriter();
    extracts.getFirst().slice().writeTo(out);
    return out.toBytes();
  }
}

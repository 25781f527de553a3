package tidemark.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.disk.memory.MemoryDisk;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.origin.Epochs;
import tidemark.sql.Call;
import tidemark.sql.planner.MemoryTables;

class RowKeeperTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final long START_TS = 100;
  private static final int IDS = 60;
  private static final long HOLE = -1;

  private final Sample sample = new Sample();

  private DiskWriter open(MemoryDisk disk, long ts) {
    DiskWriter writer = Sample.writer(disk, Runnable::run, 0);
    writer.attach(HISTORY, Epochs.startingWith(HISTORY), ts, sample.catalog);
    return writer;
  }

  private DiskWriter filled(MemoryDisk disk) {
    DiskWriter writer = open(disk, START_TS);
    writer.run(
        List.of(
            Sample.keep(sample.slice(0, 20, START_TS)),
            Sample.keep(sample.slice(30, IDS, START_TS))),
        true);
    return writer;
  }

  private RowChange set(long ts, long id, Long before, Long after) {
    byte[] key = Keys.of(id);
    return new RowChange(
        ts,
        0,
        Rows.ALL_COLUMNS,
        List.of(
            new RowChange.IndexKeys(
                sample.indexId, before == null ? null : key, after == null ? null : key)),
        before == null ? null : Sample.row(id, before),
        after == null ? null : Sample.row(id, after));
  }

  private BulkChange addOne(long ts, long from, long to) {
    String sql = "UPDATE t SET value = value + 1 WHERE id >= %d AND id < %d".formatted(from, to);
    return new BulkChange(ts, 2, List.of(sample.range(from, to)), List.of(), Sample.call(sql));
  }

  private static Map<Long, Long> read(DiskWriter writer, KeyRange range) {
    Map<Long, Long> rows = new TreeMap<>();
    ByteReader in =
        new ByteReader(Sample.reader(writer.view(HISTORY)).read(range, false, 1 << 20).entries());
    while (in.remaining() > 0) {
      long id = (Long) Keys.decode(in.bytes()).getFirst();
      byte[] row = in.bytes();
      rows.put(id, row.length == 0 ? HOLE : (Long) Rows.decode(row)[1]);
    }
    return rows;
  }

  private static void assertHolds(DiskWriter writer, NavigableMap<Long, Map<Long, Long>> states) {
    DiskWriter.Report report = writer.run(List.of(), false);
    for (KeyRange span : report.coverage().ranges()) {
      Map<Long, Long> expected = new TreeMap<>(states.floorEntry(report.ts()).getValue());
      expected.keySet().removeIf(id -> !span.contains(Keys.of(id)));
      assertEquals(expected, read(writer, span), "at " + report.ts());
    }
  }

  @Test
  void whicheverSaveACrashGoesBackToItHoldsTheRowsOfItsTimestampAndCatchesUp() {
    SplittableRandom random = new SplittableRandom(1);
    int covered = 0;
    for (int trial = 0; trial < 300; trial++) {
      TreeMap<Long, Long> table = new TreeMap<>();
      for (long id = 0; id < IDS; id++) {
        table.put(id, 0L);
      }
      NavigableMap<Long, Map<Long, Long>> states =
          new TreeMap<>(Map.of(START_TS, new TreeMap<>(table)));
      List<LogRecord> records = new ArrayList<>();
      long endTs = START_TS + 12;
      for (long ts = START_TS + 1; ts <= endTs; ts++) {
        boolean isBulk = random.nextInt(3) == 0;
        for (int i = random.nextInt(1, 3); i > 0; i--) {
          long id = random.nextInt(IDS);
          if (isBulk) {
            records.add(addOne(ts, id, id + 15));
            table.subMap(id, id + 15).replaceAll((_, value) -> value + 1);
          } else {
            Long after = table.containsKey(id) && random.nextBoolean() ? null : ts;
            records.add(
                set(ts, id, after == null ? table.remove(id) : table.put(id, after), after));
          }
        }
        states.put(ts, new TreeMap<>(table));
      }
      List<DiskJob> log = List.of(new DiskJob.Apply(Frame.of(START_TS, endTs, records)));
      MemoryDisk disk = new MemoryDisk(1 << 20);
      filled(disk).run(log, random.nextBoolean());

      disk.crash(random);
      DiskWriter recovered = open(disk, endTs);
      assertHolds(recovered, states);
      covered += recovered.run(log, false).coverage().ranges().size();
      assertHolds(recovered, states);
    }
    assertTrue(covered >= 300);
  }

  @Test
  void rowsThatABulkUpdateMakesManyTimesWiderAreDropped() {
    MemoryTables tables = new MemoryTables();
    tables.execute("CREATE TABLE t (id bigint PRIMARY KEY, value bigint, note text)");
    DiskWriter writer = Sample.writer(new MemoryDisk(64 << 20), Runnable::run, 0);
    writer.attach(HISTORY, Epochs.startingWith(HISTORY), START_TS, tables.catalog());
    KeyRange range = sample.range(0, 2_000);
    writer.run(List.of(Sample.keep(sample.slice(0, 2_000, START_TS))), true);
    Call widening = Sample.call("UPDATE t SET note = repeat('x', 10000)");
    BulkChange bulk = new BulkChange(START_TS + 1, 4, List.of(range), List.of(), widening);
    writer.run(List.of(new DiskJob.Apply(Frame.of(START_TS, START_TS + 1, List.of(bulk)))), true);
    assertNull(Sample.reader(writer.view(HISTORY)).read(range, false, 1));
  }

  @Test
  void aRepairFillsOnlyTheHoleThatItsOwnChangeLeft() {
    DiskWriter writer = filled(new MemoryDisk(1 << 20));
    List<RowChange> changes =
        List.of(set(101, 1, 0L, 10L), set(102, 2, 0L, 20L), set(103, 3, 0L, 30L));
    List<LogRecord> summaries = new ArrayList<>(changes.stream().map(RowChange::summary).toList());
    summaries.add(set(104, 2, 20L, 21L).summary());
    summaries.add(addOne(105, 3, 5));

    writer.run(
        List.of(
            new DiskJob.Apply(Frame.of(START_TS, 105, summaries)),
            new DiskJob.Repair(Frame.of(START_TS, 103, changes))),
        false);

    assertEquals(Map.of(1L, 10L, 2L, HOLE, 3L, HOLE, 4L, 1L), read(writer, sample.range(1, 5)));
  }
}

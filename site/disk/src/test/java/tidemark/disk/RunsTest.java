package tidemark.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.disk.memory.MemoryDisk;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.origin.Slice;

/** Runs and changes together must read as a plain sorted map does. */
class RunsTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final int IDS = 2_000;

  private final Sample sample = new Sample();
  private final MemoryDisk disk = new MemoryDisk(1 << 24);
  private final NavigableMap<byte[], byte[]> table = new TreeMap<>(Arrays::compareUnsigned);
  private SplittableRandom random = new SplittableRandom(0);
  private long ts = 100;
  private DiskWriter writer = open();

  private DiskWriter open() {
    DiskWriter opened = new DiskWriter(disk, Set.of());
    opened.recover();
    opened.attach(HISTORY, ts, sample.catalog);
    return opened;
  }

  /** A key, or a bound just after one. */
  private byte[] bound(long id) {
    byte[] key = Keys.of(id);
    return switch (random.nextInt(4)) {
      case 0 -> Arrays.copyOf(key, key.length + 1);
      case 1 -> KeyRange.prefix(0, key).high();
      default -> key;
    };
  }

  private KeyRange anyRange() {
    long from = random.nextInt(IDS);
    long to = from + 1 + random.nextInt(random.nextBoolean() ? 20 : 900);
    return new KeyRange(sample.indexId, bound(from), bound(to));
  }

  private byte[] entries(KeyRange range) {
    ByteWriter out = new ByteWriter();
    table.subMap(range.low(), range.high()).forEach((key, row) -> out.bytes(key).bytes(row));
    return out.toBytes();
  }

  private DiskJob keep(KeyRange range) {
    return Sample.keep(new Slice(range, ts, entries(range)));
  }

  private RowChange set(long id, byte[] row) {
    byte[] key = Keys.of(id);
    byte[] old = row == null ? table.remove(key) : table.put(key, row);
    var keys =
        new RowChange.IndexKeys(sample.indexId, old == null ? null : key, row == null ? null : key);
    return new RowChange(ts, 0, Rows.ALL_COLUMNS, List.of(keys), old, row);
  }

  private DiskJob changes() {
    List<LogRecord> records = new ArrayList<>();
    long afterTs = ts;
    int from = random.nextInt(IDS);
    int deletionsInTen = random.nextInt(11);
    for (int i = 0; i < 200; i++) {
      ts++;
      long id = from + random.nextLong(150);
      boolean deletes = random.nextInt(10) < deletionsInTen;
      if (!deletes || table.containsKey(Keys.of(id))) {
        String padding = "x".repeat(random.nextInt(100) == 0 ? 5_000 : random.nextInt(30));
        records.add(set(id, deletes ? null : Rows.encode(new Object[] {id, ts, padding})));
      }
    }
    return new DiskJob.Apply(Frame.of(afterTs, ts, records));
  }

  private void assertReadsRight(KeyRange range, boolean descending, int maxBytes) {
    try (DiskReader reader = new DiskReader(writer.retainView(HISTORY), new LongAdder(), _ -> {})) {
      Slice slice = reader.read(range, descending, maxBytes);
      KeyRange got = slice.range();
      assertArrayEquals(
          descending ? range.high() : range.low(), descending ? got.high() : got.low());
      assertTrue(Arrays.compareUnsigned(got.low(), got.high()) < 0);
      assertTrue(maxBytes < Integer.MAX_VALUE || got.equals(range));
      assertArrayEquals(entries(got), slice.entries());
    }
  }

  @RepeatedTest(10)
  void anyMixOfSlicesChangesAndDropsReadsRightBothWays(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    for (long id = 0; id < IDS; id += 2) {
      set(id, Sample.row(id, 0));
    }
    for (int step = 0; step < 150; step++) {
      List<DiskJob> jobs = new ArrayList<>();
      for (int i = random.nextInt(3); i >= 0; i--) {
        int kind = random.nextInt(8);
        jobs.add(
            kind < 2 ? keep(anyRange()) : kind == 2 ? new DiskJob.Drop(anyRange()) : changes());
      }
      Spans coverage = writer.run(jobs, false).coverage();
      for (KeyRange span : coverage.ranges()) {
        assertReadsRight(span, random.nextBoolean(), Integer.MAX_VALUE);
      }
      for (KeyRange part : coverage.within(anyRange())) {
        assertReadsRight(part, random.nextBoolean(), 1 << random.nextInt(14));
      }
    }
  }

  @Test
  void aCrashDuringADropLeavesTheRowsBesideIt() {
    for (long id = 0; id < IDS; id++) {
      set(id, Sample.row(id, 0));
    }
    for (int trial = 0; trial < 200; trial++) {
      writer.run(List.of(keep(KeyRange.all(sample.indexId))), true);
      writer.run(List.of(new DiskJob.Drop(anyRange())), false);
      disk.crash(random);
      writer = open();
      for (KeyRange span : writer.run(List.of(), false).coverage().ranges()) {
        assertReadsRight(span, false, Integer.MAX_VALUE);
      }
    }
  }

  @Test
  void insertsAreFoldedIntoRunsAndDeletionsLeaveLittle() {
    writer.run(List.of(keep(KeyRange.all(sample.indexId))), false);
    for (boolean inserts : new boolean[] {true, false}) {
      for (long id = 0; id < 3 * IDS; ) {
        List<LogRecord> records = new ArrayList<>();
        ts++;
        for (int i = 0; i < 20; i++, id++) {
          records.add(set(id, inserts ? Sample.row(id, 0) : null));
        }
        writer.run(List.of(new DiskJob.Apply(Frame.of(ts - 1, ts, records))), false);
      }
      assertEquals(inserts, !table.isEmpty());
      assertReadsRight(KeyRange.all(sample.indexId), false, Integer.MAX_VALUE);
      assertTrue(disk.values().size() < IDS / 5, () -> disk.values().size() + " keys");
    }
  }
}

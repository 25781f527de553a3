package tidemark.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.disk.blocks.Tree.Reach;
import tidemark.disk.memory.MemoryDisk;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.origin.Epochs;
import tidemark.origin.Slice;

/** Blocks and changes together must read as a plain sorted map does. */
class BlocksTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final int IDS = 2_000;

  private final Sample sample = new Sample();
  private final MemoryDisk disk = new MemoryDisk(1 << 24);
  private final NavigableMap<byte[], byte[]> table = new TreeMap<>(Arrays::compareUnsigned);
  private SplittableRandom random = new SplittableRandom(0);
  private long ts = 100;
  private final List<Runnable> saves = new ArrayList<>();
  private DiskWriter writer = open();

  private DiskWriter open() {
    DiskWriter opened = Sample.writer(disk, saves::add, 1 << random.nextInt(24));
    opened.attach(HISTORY, Epochs.startingWith(HISTORY), ts, sample.catalog);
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

  /** Stretches of ids have rows that are much alike, or that do not compress, or both kinds. */
  private byte[] anyRow(long id) {
    long kind = id / 400 % 4;
    if (kind == 0 || (kind == 1 && random.nextInt(50) != 0)) {
      return Sample.row(id, random.nextInt(kind == 0 ? 9 : 400) - 100);
    }
    byte[] noise =
        new byte[1 + random.nextInt(random.nextInt(100) == 0 ? 9_000 : kind == 2 ? 30 : 1_500)];
    random.nextBytes(noise);
    return noise;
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
        records.add(set(id, deletes ? null : anyRow(id)));
      }
    }
    return new DiskJob.Apply(Frame.of(afterTs, ts, records));
  }

  private void finishSaves() {
    saves.forEach(Runnable::run);
    saves.clear();
  }

  /** Reads all of it, in steps. */
  private void assertReadsRight(KeyRange range, boolean descending, int maxBytes) {
    for (KeyRange rest = range; Arrays.compareUnsigned(rest.low(), rest.high()) < 0; ) {
      Slice slice = Sample.reader(writer.view(HISTORY)).read(rest, descending, maxBytes);
      KeyRange got = slice.range();
      assertArrayEquals(descending ? rest.high() : rest.low(), descending ? got.high() : got.low());
      assertTrue(Arrays.compareUnsigned(got.low(), got.high()) < 0);
      assertTrue(descending || slice.entries().length >= maxBytes || got.equals(rest));
      assertArrayEquals(entries(got), slice.entries());
      rest =
          descending
              ? new KeyRange(rest.indexId(), rest.low(), got.low())
              : new KeyRange(rest.indexId(), got.high(), rest.high());
    }
  }

  private KeyRange fill() {
    for (long id = 0; id < IDS; id++) {
      set(id, anyRow(id));
    }
    KeyRange all = KeyRange.all(sample.indexId);
    writer.run(List.of(keep(all)), true);
    finishSaves();
    return all;
  }

  @RepeatedTest(10)
  void anyMixOfSlicesChangesAndDropsReadsRightBothWays(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    for (long id = 0; id < IDS; id += 2) {
      set(id, anyRow(id));
    }
    for (int step = 0; step < 150; step++) {
      List<DiskJob> jobs = new ArrayList<>();
      for (int i = random.nextInt(3); i >= 0; i--) {
        int kind = random.nextInt(8);
        jobs.add(
            kind < 2 ? keep(anyRange()) : kind == 2 ? new DiskJob.Drop(anyRange()) : changes());
      }
      Spans coverage = writer.run(jobs, random.nextInt(8) == 0).coverage();
      if (random.nextInt(3) == 0) {
        finishSaves();
      }
      for (KeyRange span : coverage.ranges()) {
        assertReadsRight(span, random.nextBoolean(), 1 << 20);
      }
      if (random.nextInt(40) == 0) {
        writer.close();
        finishSaves();
        writer = open();
      }
      for (KeyRange part : coverage.within(anyRange())) {
        assertReadsRight(part, random.nextBoolean(), 1 << random.nextInt(14));
      }
    }
  }

  @Test
  void aCrashLeavesTheRowsOfTheLastSaveThoughSpaceHasBeenUsedAgain() {
    KeyRange all = fill();
    for (int trial = 0; trial < 4; trial++) {
      for (int step = 0; step < 80; step++) {
        writer.run(List.of(changes()), step % 10 == 0 || step == 79);
        finishSaves();
      }
      for (int step = 0; step < 60; step++) {
        writer.run(List.of(new DiskJob.Drop(anyRange()), keep(anyRange())), step == 2);
      }
      saves.clear();
      disk.crash(random);
      writer = open();

      assertReadsRight(all, false, Integer.MAX_VALUE);
    }
  }

  @Test
  void anOldViewGivesItsOwnRowsOrNoneAndTheFileStopsGrowing() {
    writer.setMemory(0);
    KeyRange all = fill();
    DiskReader old = Sample.reader(writer.view(HISTORY));
    byte[] then = entries(all);
    int mostSlots = 0;
    int lastSeen = 0;
    for (int step = 0; step < 400; step++) {
      writer.run(List.of(changes()), true);
      finishSaves();
      Slice found = step < 100 ? old.read(all, false, Integer.MAX_VALUE) : null;
      assertTrue(found == null || Arrays.equals(then, found.entries()));
      lastSeen = found == null ? lastSeen : step;
      mostSlots = step < 130 ? Math.max(mostSlots, disk.slots().size()) : mostSlots;
    }

    assertTrue(lastSeen > 20 && lastSeen < 99);
    assertTrue(disk.slots().size() < 2 * mostSlots);
  }

  @Test
  void aBacklogReadsRightAndSoDoTheChangesThatFoldItIn() {
    writer.setMemory(1 << 24);
    KeyRange all = fill();

    for (int frames : new int[] {100, 1, 1, 1}) {
      writer.run(Stream.generate(this::changes).limit(frames).toList(), false);
      assertReadsRight(all, false, Integer.MAX_VALUE);
    }
  }

  @Test
  void theFileStaysSmallUnderLargeWritesThoughSavesNeverEnd() {
    KeyRange all = fill();
    DiskJob again = keep(all);
    int mostSlots = 0;
    for (int step = 0; step < 100; step++) {
      writer.run(Collections.nCopies(step == 0 ? 100 : 1, again), false);
      mostSlots = Math.max(mostSlots, disk.slots().size());
    }

    assertTrue(mostSlots < 10_000, mostSlots + " slots");
    assertReadsRight(all, false, Integer.MAX_VALUE);
  }

  @Test
  void aBlockThatHasBeenReadOftenStaysInMemory() {
    KeyRange all = fill();
    writer.close();
    writer = open();
    writer.setMemory(64 << 10);
    DiskView view = writer.view(HISTORY);
    KeyRange hot = sample.range(10, 12);
    assertNull(DiskReader.read(view, hot, false, 100, Reach.MEMORY));

    for (long id = 0; id < IDS; id += 10) {
      Sample.reader(view).read(sample.range(id, id + 1), false, 100);
      assertArrayEquals(
          entries(hot), DiskReader.read(view, hot, false, 100, Reach.MEMORY).entries());
    }
    Sample.reader(view).read(all, false, Integer.MAX_VALUE);

    assertNotNull(DiskReader.read(view, hot, false, 100, Reach.MEMORY));
    assertTrue(writer.run(List.of(), false).memoryBytes() <= 64 << 10);
  }

  @Test
  void insertsAreFoldedIntoBlocksAndDeletionsLeaveLittle() {
    writer.run(List.of(keep(KeyRange.all(sample.indexId))), false);
    for (boolean inserts : new boolean[] {true, false}) {
      for (long id = 0; id < 3 * IDS; ) {
        List<LogRecord> records = new ArrayList<>();
        ts++;
        for (int i = 0; i < 20; i++, id++) {
          records.add(set(id, inserts ? anyRow(id) : null));
        }
        writer.run(List.of(new DiskJob.Apply(Frame.of(ts - 1, ts, records))), false);
      }
      assertEquals(inserts, !table.isEmpty());
      assertReadsRight(KeyRange.all(sample.indexId), false, Integer.MAX_VALUE);
      long bytes = writer.run(List.of(), false).bytes();
      assertTrue(
          bytes < (32 << 10) + 3L * entries(KeyRange.all(sample.indexId)).length, bytes + " bytes");
    }
  }
}

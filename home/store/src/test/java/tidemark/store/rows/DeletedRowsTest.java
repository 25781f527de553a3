package tidemark.store.rows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Storage.Space;

/** Scans over long stretches of deleted rows. */
class DeletedRowsTest {
  private static final int KEYS = 6_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private RocksStorage storage;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    storage = new RocksStorage(directory, 1 << 20);
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEndOfAQueueIsSoonReachedWithoutASlowStep(boolean descending) {
    write(0, 100_001, true);
    Storage.Snapshot before = storage.snapshot();
    write(descending ? 1 : 0, 100_000, false);

    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (firstStepIsSlow(descending)) {
      assertTrue(System.nanoTime() < deadlineNanos, "every scan walks over the deleted rows");
    }
    assertEquals(100_001, scan(before, 0, 200_000, descending).size());

    write(descending ? 100_001 : 0, 10, true);
    write(descending ? 100_001 : 0, 10, false);
    assertFalse(firstStepIsSlow(descending), "a few more deletions have hidden the gap");
  }

  private boolean firstStepIsSlow(boolean descending) {
    AtomicBoolean wasSlow = new AtomicBoolean();
    Storage.Snapshot now = storage.snapshot();
    try (Cursor cursor = now.scan(Space.ROWS, key(0), key(200_000), descending)) {
      cursor.beforeSlowStep(() -> wasSlow.set(true));
      assertTrue(cursor.next());
      assertArrayEquals(key(descending ? 0 : 100_000), cursor.key());
    }
    now.release();
    return wasSlow.get();
  }

  @Test
  void snapshotsOldAndNewShowJustTheirRowsWhileSurveysRun() {
    record Kept(Storage.Snapshot snapshot, TreeSet<Integer> keys) {}
    TreeSet<Integer> keys = new TreeSet<>();
    List<Kept> kept = new ArrayList<>();
    for (int round = 0; round < 400; round++) {
      int first = random.nextInt(KEYS);
      int count = random.nextBoolean() ? 1 : random.nextInt(KEYS - first);
      boolean fills = random.nextInt(3) == 0 || count == 1;
      write(first, count, fills);
      IntStream.range(first, first + count).forEach(fills ? keys::add : keys::remove);
      kept.add(new Kept(storage.snapshot(), new TreeSet<>(keys)));
      if (kept.size() > 4) {
        kept.removeFirst().snapshot.release();
      }
      for (Kept one : kept) {
        int low = random.nextBoolean() ? 0 : random.nextInt(KEYS);
        int high = random.nextBoolean() ? KEYS : random.nextInt(low, KEYS);
        List<Integer> expected = List.copyOf(one.keys.subSet(low, high));
        assertEquals(expected, scan(one.snapshot, low, high, false));
        assertEquals(expected.reversed(), scan(one.snapshot, low, high, true));
      }
    }
  }

  private void write(int first, int count, boolean fills) {
    try (Storage.Edits edits = storage.edit()) {
      for (int i = first; i < first + count; i++) {
        if (fills) {
          edits.put(Space.ROWS, key(i), new byte[] {1});
        } else {
          edits.delete(Space.ROWS, key(i));
        }
      }
      edits.commit();
    }
  }

  private static List<Integer> scan(
      Storage.Snapshot snapshot, int low, int high, boolean descending) {
    List<Integer> found = new ArrayList<>();
    try (Cursor cursor = snapshot.scan(Space.ROWS, key(low), key(high), descending)) {
      while (cursor.next()) {
        found.add((int) ByteBuffer.wrap(cursor.key()).getLong(StorageKeys.PREFIX));
      }
    }
    return found;
  }

  private static byte[] key(int number) {
    return StorageKeys.of(7, StorageKeys.ofNumber(number));
  }
}

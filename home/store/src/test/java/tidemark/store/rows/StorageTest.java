package tidemark.store.rows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.sql.RowCursor;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.state.Layouts;

/** Both storages, and the layers over them, against a plain map. */
class StorageTest {
  private static final int INDEX = 7;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void editsThatPutAndDeleteRangesSurviveOtherWriters(@TempDir Path directory) throws IOException {
    try (RocksStorage storage = new RocksStorage(directory, 1 << 20)) {
      IntStream.range(0, 4)
          .mapToObj(
              writer ->
                  CompletableFuture.runAsync(
                      () -> replaceRepeatedly(storage, writer), Thread.ofPlatform()::start))
          .toList()
          .forEach(CompletableFuture::join);
      storage.flush();
      Storage.Snapshot stored = storage.snapshot();
      for (long key = 0; key < 4 * 4_000; key++) {
        assertEquals(key % 2 == 1, stored.get(Space.STAGED, StorageKeys.ofNumber(key)) != null);
      }
    }
  }

  private static void replaceRepeatedly(Storage storage, int writer) {
    for (long key = writer * 4_000L; key < (writer + 1) * 4_000L; key += 2) {
      try (Storage.Edits edits = storage.edit()) {
        edits.deleteRange(Space.STAGED, StorageKeys.ofNumber(key), StorageKeys.ofNumber(key + 1));
        edits.put(Space.STAGED, StorageKeys.ofNumber(key + 1), new byte[] {0});
        edits.commit();
      }
    }
  }

  @Test
  void rocksDbShowsWhatAMapWould(@TempDir Path directory) throws IOException {
    try (RocksStorage storage = new RocksStorage(directory, 1 << 20)) {
      compare(storage, storage::flush);
    }
  }

  @Test
  void memoryShowsWhatAMapWould() {
    compare(new MemoryStorage(), () -> {});
  }

  @Test
  void aClosedStorageTurnsReadersAway(@TempDir Path directory) throws IOException {
    RocksStorage storage = new RocksStorage(directory, 1 << 20);
    Storage.Snapshot snapshot = storage.snapshot();
    storage.close();
    assertEquals(
        Database.UNAVAILABLE,
        assertThrows(SqlException.class, () -> snapshot.get(Space.ROWS, new byte[1])).state());
    snapshot.release();
  }

  private void compare(Storage storage, Runnable flush) {
    TreeMap<byte[], byte[]> stored = new TreeMap<>(StorageKeys.ORDER);
    for (int round = 0; round < 8; round++) {
      write(storage, stored, 1_500);
      if (round % 3 != 2) {
        flush.run();
      }
      TreeMap<byte[], byte[]> expected = new TreeMap<>(stored);
      TreeLayer staged = randomLayer(expected);
      TreeLayer top = randomLayer(expected);
      View view =
          new View(
              storage.snapshot(),
              Progress.EMPTY,
              null,
              new Plans(Catalog.EMPTY),
              List.of(Packer.pack(staged, 500)));
      write(storage, stored, 100);
      List<Layer> layers = new ArrayList<>(view.layers());
      layers.addFirst(top);
      try (LayeredRows rows = new LayeredRows(layers)) {
        for (int i = 0; i < 500; i++) {
          compareScan(rows, expected);
        }
      }
      view.release();
    }
  }

  private void compareScan(LayeredRows rows, NavigableMap<byte[], byte[]> expected) {
    byte[] low = randomKey();
    KeyRange range =
        random.nextBoolean() ? KeyRange.prefix(INDEX, low) : new KeyRange(INDEX, low, randomKey());
    boolean descending = random.nextInt(4) == 0;
    try (RowCursor cursor = rows.scan(range, descending)) {
      for (var entry : (descending ? expected.descendingMap() : expected).entrySet()) {
        if (range.contains(entry.getKey()) && !Layer.isDeleted(entry.getValue())) {
          assertTrue(cursor.next());
          assertArrayEquals(entry.getValue(), cursor.array());
        }
      }
      assertFalse(cursor.next());
    }
    assertEquals(
        !Layer.isDeleted(expected.getOrDefault(low, Layer.DELETED)),
        rows.lookUp(KeyRange.prefix(INDEX, low)).next());
  }

  private void write(Storage storage, Map<byte[], byte[]> model, int count) {
    try (Storage.Edits edits = storage.edit()) {
      for (int i = 0; i < count; i++) {
        byte[] key = randomKey();
        byte[] row = randomRow();
        Layouts.store(edits, StorageKeys.of(INDEX, key), row);
        model.put(key, row);
      }
      edits.commit();
    }
  }

  private TreeLayer randomLayer(Map<byte[], byte[]> model) {
    TreeLayer layer = new TreeLayer();
    for (int i = 0; i < 1_000; i++) {
      byte[] key = randomKey();
      byte[] row = randomRow();
      layer.put(StorageKeys.of(INDEX, key), row);
      model.put(key, row);
    }
    return layer;
  }

  /** Keys that are prefixes of each other, and some that differ only past a long common start. */
  private byte[] randomKey() {
    byte[] key = new byte[1 + random.nextInt(6) + (random.nextInt(3) == 0 ? 40 : 0)];
    for (int i = Math.max(1, key.length - 6); i < key.length; i++) {
      key[i] = (byte) random.nextInt(-1, 3);
    }
    return key;
  }

  private byte[] randomRow() {
    byte[] row = new byte[random.nextInt(4) == 0 ? 0 : random.nextInt(1, 300)];
    random.nextBytes(row);
    // No encoded row starts with these marks.
    if (LeanRow.isLean(row) || References.isMarked(row) || References.isReference(row)) {
      row[0] = 0;
    }
    return row;
  }
}

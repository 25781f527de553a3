package tidemark.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.disk.Store.Edit;
import tidemark.disk.rocks.RocksStore;
import tidemark.log.Frame;
import tidemark.log.RowChange;

/**
 * Loads a year of nights for 20,000 hotels, changes them as Fernway does in ten minutes, and then
 * reads a few nights at a time, with the page cache warm and emptied. Needs Linux and {@code dd}.
 */
@EnabledIfSystemProperty(named = "measure", matches = "true")
class LayoutTimings {
  private static final int HOTELS = 20_000;
  private static final int NIGHTS = 365;
  private static final int WRITES_PER_SECOND = 3_000;
  private static final long MEMORY_BYTES = 12 << 20;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"rocks", "blocks"})
  void measure(String layout, @TempDir Path dir) throws Exception {
    Store store =
        layout.equals("rocks")
            ? new RocksStore(dir, MEMORY_BYTES)
            : new BlockFileStore(dir, 16 << 20);
    long startNanos = System.nanoTime();
    for (long hotel = 0; hotel < HOTELS; hotel++) {
      List<Edit> edits = new ArrayList<>();
      for (long night = 0; night < NIGHTS; night++) {
        edits.add(new Edit(key(hotel, night), Format.value(row(hotel, night))));
      }
      store.write(edits);
    }
    System.out.printf("%s: loaded in %.1f s%n", layout, (System.nanoTime() - startNanos) / 1e9);
    for (boolean skewed : new boolean[] {true, false}) {
      long written = io("wchar");
      long logged = change(store, skewed);
      Thread.sleep(2_000);
      System.out.printf(
          "%s, %s writes: %.1f bytes written for each logged; %d MB%n",
          layout,
          skewed ? "skewed" : "even",
          (io("wchar") - written) / (double) logged,
          store.bytes() >> 20);
    }
    read(store, layout + " warming", 50_000);
    read(store, layout + " from the page cache", 50_000);
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        new ProcessBuilder("dd", "of=" + file, "oflag=nocache", "conv=notrunc,fdatasync", "count=0")
            .start()
            .waitFor();
      }
    }
    read(store, layout + " from the device", 1_000);
    store.close();
  }

  private long change(Store store, boolean skewed) throws InterruptedException {
    long logged = 0;
    for (int second = 1; second <= 600; second++) {
      List<Edit> edits = new ArrayList<>();
      List<RowChange> changes = new ArrayList<>();
      for (int i = 0; i < WRITES_PER_SECOND; i++) {
        // Close to Zipf 0.7, over hotels in no order.
        long rank = (long) (HOTELS * Math.pow(random.nextDouble(), skewed ? 1 / 0.3 : 1));
        long hotel = rank * 7919 % HOTELS;
        long night = skewed ? soon() : random.nextInt(NIGHTS);
        byte[] key = Keys.of(hotel, night);
        byte[] row = row(hotel, night);
        changes.add(
            new RowChange(1, 0, 4, List.of(new RowChange.IndexKeys(1, key, key)), row, row));
        edits.add(new Edit(key(hotel, night), Format.value(row)));
      }
      logged += Frame.of(0, 1, changes).encoded().length;
      store.write(edits);
      if (second % 15 == 0) {
        store.flush();
        // Compaction has time to keep up in real life.
        Thread.sleep(300);
      }
    }
    return logged;
  }

  private void read(Store store, String label, int count) throws IOException {
    long[] nanos = new long[count];
    long calls = io("syscr");
    try (Store.Snapshot snapshot = store.snapshot()) {
      for (int i = 0; i < count; i++) {
        byte[] key = key(random.nextInt(HOTELS), Math.min(soon(), NIGHTS - 5));
        long startNanos = System.nanoTime();
        try (Store.Cursor cursor = snapshot.cursor()) {
          int rows = 0;
          for (boolean more = cursor.seek(key); more && rows < 4; more = cursor.next()) {
            rows += cursor.key().length + cursor.value().length > 0 ? 1 : 0;
          }
        }
        nanos[i] = System.nanoTime() - startNanos;
      }
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50 %d us, p99 %d us, %.1f file reads each%n",
        label,
        nanos[count / 2] / 1000,
        nanos[count / 100 * 99] / 1000,
        (io("syscr") - calls) / (double) count);
  }

  private long soon() {
    return Math.min(NIGHTS - 1, (long) (30 * random.nextExponential()));
  }

  private static byte[] key(long hotel, long night) {
    return Format.rowKey(1, Keys.of(hotel, night));
  }

  private byte[] row(long hotel, long night) {
    return Rows.encode(
        new Object[] {hotel, 20_000 + night, random.nextLong(5_000, 40_000), random.nextLong(20)});
  }

  private static long io(String field) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.substring(field.length() + 2)))
        .sum();
  }
}

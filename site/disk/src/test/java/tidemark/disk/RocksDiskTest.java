package tidemark.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.disk.rocks.RocksDisk;
import tidemark.origin.Slice;

/** What a process finds in real files that an earlier one left. */
class RocksDiskTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final long TS = 100;

  @TempDir Path dir;
  private final Sample sample = new Sample();
  private final List<RuntimeException> failures = new ArrayList<>();
  private RocksDisk disk;
  private DiskWriter writer;
  private Slice rows;

  @BeforeEach
  void leaveRows() {
    disk = new RocksDisk(dir, 1 << 30, 0);
    restart(HISTORY, TS);
    rows = sample.slice(0, 5_000, TS);
    writer.run(List.of(Sample.keep(rows)), false);
    writer.close();
  }

  @AfterEach
  void close() {
    writer.close();
  }

  private DiskWriter.Report restart(UUID history, long ts) {
    writer = new DiskWriter(disk, Set.of());
    writer.recover();
    return writer.attach(history, ts, sample.catalog);
  }

  private Slice read(UUID history, KeyRange range, boolean descending, int maxBytes) {
    try (DiskReader reader =
        new DiskReader(writer.retainView(history), new LongAdder(), failures::add)) {
      return reader.read(range, descending, maxBytes);
    }
  }

  @Test
  void findsItsRowsAndTheirTimestamp() {
    assertEquals(TS, restart(HISTORY, TS + 50).ts());

    assertArrayEquals(rows.entries(), read(HISTORY, rows.range(), false, 1 << 30).entries());
    assertArrayEquals(rows.entries(), read(HISTORY, rows.range(), true, 1 << 30).entries());
    Slice last = read(HISTORY, new KeyRange(sample.indexId, Keys.of(0L), Keys.of(9L)), true, 1);
    assertArrayEquals(sample.slice(8, 9, TS).entries(), last.entries());
    assertEquals(sample.slice(8, 9, TS).range(), last.range());
  }

  @Test
  void rangesReadAheadByOtherThreadsAreTheSame() {
    restart(HISTORY, TS);
    List<KeyRange> ranges =
        LongStream.range(0, 500).mapToObj(id -> sample.range(10 * id, 10 * id + 5)).toList();
    DiskReader reader = new DiskReader(writer.retainView(HISTORY), new LongAdder(), failures::add);
    try (ExecutorService helpers = Executors.newFixedThreadPool(4);
        ReadAhead ahead = new ReadAhead(reader, helpers, new ReadAhead.Pace(System::nanoTime))) {
      ahead.expect(ranges, 1 << 20);
      for (int i = 0; i < 400; i++) {
        assertArrayEquals(
            sample.slice(10L * i, 10L * i + 5, TS).entries(),
            ahead.read(ranges.get(i), false, 1 << 20).entries());
      }
    }
  }

  @Test
  void discardsAnotherHistorysRows() {
    UUID other = new UUID(2, 2);
    assertEquals(List.of(), restart(other, TS + 50).coverage().ranges());
    assertNull(read(other, rows.range(), false, 1));
    assertNull(read(HISTORY, rows.range(), false, 1));
  }

  @Test
  void discardsRowsThatAreAheadOfTheDatabase() {
    assertEquals(List.of(), restart(HISTORY, TS - 1).coverage().ranges());
  }

  @Test
  void discardsAnUnknownFormat() {
    Store store = disk.open();
    Store.Edit head = Format.head(HISTORY, TS);
    head.value()[0] = Format.VERSION + 1;
    store.write(List.of(head));
    store.close();

    assertEquals(List.of(), restart(HISTORY, TS).coverage().ranges());
  }

  @ParameterizedTest
  @CsvSource({
    ".sst, flip", ".sst, cut", ".sst, remove",
    "MANIFEST, flip", "MANIFEST, cut", "MANIFEST, remove",
    "CURRENT, flip", "CURRENT, cut", "CURRENT, remove"
  })
  void damagedFilesGiveAllTheRowsOrNone(String name, String damage) throws IOException {
    try (Stream<Path> all = Files.list(dir.resolve("cached-rows/store"))) {
      List<Path> files = all.filter(file -> file.getFileName().toString().contains(name)).toList();
      assertTrue(!files.isEmpty());
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= (byte) new SplittableRandom(1).nextInt(1, 256);
        switch (damage) {
          case "flip" -> Files.write(file, bytes);
          case "cut" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
          default -> Files.delete(file);
        }
      }
    }
    boolean claimsRows = !restart(HISTORY, TS).coverage().ranges().isEmpty();

    Slice found = read(HISTORY, rows.range(), false, 1 << 30);
    assertTrue(found == null || Arrays.equals(rows.entries(), found.entries()));
    assertEquals(claimsRows && found == null, !failures.isEmpty());
    writer.discard();
    writer.attach(HISTORY, TS, sample.catalog);
    writer.run(List.of(Sample.keep(rows)), false);
    assertArrayEquals(rows.entries(), read(HISTORY, rows.range(), false, 1 << 30).entries());
  }

  @Test
  void keepsToAPrivateFolderOfItsOwn() throws IOException {
    Path other = Files.writeString(dir.resolve("notes.txt"), "not the cache's");
    disk.erase();

    assertTrue(Files.exists(other));
    assertEquals(
        "rwx------",
        PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("cached-rows"))));
  }
}

package tidemark.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
import tidemark.core.KeyRange;
import tidemark.disk.blocks.DiskFile;
import tidemark.disk.file.FileDisk;
import tidemark.origin.Epochs;
import tidemark.origin.Slice;

/** What a process finds in real files that an earlier one left. */
class FileDiskTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final long TS = 100;

  @TempDir Path dir;
  private final Sample sample = new Sample();
  private final List<RuntimeException> failures = new ArrayList<>();
  private FileDisk disk;
  private DiskWriter writer;
  private Slice rows;

  @BeforeEach
  void leaveRows() {
    disk = new FileDisk(dir, 1 << 30);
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
    writer = Sample.writer(disk, Runnable::run, 1 << 20);
    return writer.attach(history, Epochs.startingWith(history), ts, sample.catalog);
  }

  private Slice read(UUID history, KeyRange range, boolean descending, int maxBytes) {
    return new DiskReader(writer.view(history), new LongAdder(), failures::add)
        .read(range, descending, maxBytes);
  }

  @Test
  void findsItsRowsAndTheirTimestamp() {
    assertEquals(TS, restart(HISTORY, TS + 50).ts());

    assertArrayEquals(rows.entries(), read(HISTORY, rows.range(), false, 1 << 30).entries());
    Slice last = read(HISTORY, sample.range(4, 9), true, 1);
    assertArrayEquals(sample.slice(4, 9, TS).entries(), last.entries());
    assertEquals(sample.range(4, 9), last.range());
  }

  @Test
  void rangesReadAheadByOtherThreadsAreTheSame() {
    restart(HISTORY, TS);
    List<KeyRange> ranges =
        LongStream.range(0, 500).mapToObj(id -> sample.range(10 * id, 10 * id + 5)).toList();
    DiskReader reader = Sample.reader(writer.view(HISTORY));
    try (ExecutorService helpers = Executors.newFixedThreadPool(4);
        ReadAhead ahead = new ReadAhead(reader, helpers)) {
      ahead.expect(ranges);
      for (int i = 0; i < 400; i++) {
        assertArrayEquals(
            sample.slice(10L * i, 10L * i + 5, TS).entries(),
            ahead.read(ranges.get(i), false, 1 << 20).entries());
      }
    }
  }

  @Test
  void keepsItsRowsOnlyIfTheirEpochLastedUntilTheirTimestamp() {
    UUID next = new UUID(2, 2);
    Epochs first = Epochs.startingWith(HISTORY);
    writer = Sample.writer(disk, Runnable::run, 1 << 20);
    assertEquals(TS, writer.attach(next, first.then(next, TS), TS + 50, sample.catalog).ts());
    assertArrayEquals(rows.entries(), read(next, rows.range(), false, 1 << 30).entries());

    DiskWriter.Report report =
        writer.attach(next, first.then(next, TS - 1), TS + 50, sample.catalog);
    assertEquals(List.of(), report.coverage().ranges());
  }

  @Test
  void discardsAFileWhoseHeadNamesNoBytes() throws IOException {
    try (Stream<Path> files = Files.walk(dir);
        FileChannel file =
            FileChannel.open(
                files.filter(each -> each.endsWith("rows")).findAny().orElseThrow(),
                StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(511), 1);
    }
    assertEquals(List.of(), restart(HISTORY, TS).coverage().ranges());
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
  void discardsAnUnknownFormat() throws IOException {
    byte[] bytes = Files.readAllBytes(file());
    bytes[0] = Format.VERSION + 1;
    Files.write(file(), bytes);

    assertEquals(List.of(), restart(HISTORY, TS).coverage().ranges());
  }

  @Test
  void clearsWhatAnEarlierReleaseLeft() throws IOException {
    Path store = Files.createDirectory(dir.resolve("cached-rows/store"));
    Files.writeString(store.resolve("CURRENT"), "MANIFEST-000005");

    assertEquals(List.of(), restart(HISTORY, TS).coverage().ranges());
    assertFalse(Files.exists(store));
  }

  private Path file() {
    return dir.resolve("cached-rows/rows");
  }

  /** Each of the head's first bytes, and a byte of each slot. */
  @Test
  void aDamagedByteGivesAllTheRowsOrNone() throws IOException {
    byte[] whole = Files.readAllBytes(file());
    for (int at = 0; at < whole.length; at += at < 20 ? 1 : DiskFile.SLOT_BYTES) {
      byte[] bytes = whole.clone();
      bytes[at] ^= (byte) new SplittableRandom(at).nextInt(1, 256);
      Files.write(file(), bytes);
      assertGivesAllOrNoneAndRecovers();
    }
  }

  @Test
  void aFileThatIsCutShortOrGoneGivesAllTheRowsOrNone() throws IOException {
    byte[] whole = Files.readAllBytes(file());
    for (int length = 0; length < whole.length; length += 1000) {
      Files.write(file(), Arrays.copyOf(whole, length));
      assertGivesAllOrNoneAndRecovers();
    }
    Files.delete(file());
    assertGivesAllOrNoneAndRecovers();
  }

  private void assertGivesAllOrNoneAndRecovers() {
    failures.clear();
    boolean claimsRows = !restart(HISTORY, TS).coverage().ranges().isEmpty();

    Slice found = read(HISTORY, rows.range(), false, 1 << 30);
    assertTrue(found == null || Arrays.equals(rows.entries(), found.entries()));
    assertEquals(claimsRows && found == null, !failures.isEmpty());
    writer.discard();
    writer.attach(HISTORY, Epochs.startingWith(HISTORY), TS, sample.catalog);
    writer.run(List.of(Sample.keep(rows)), false);
    assertArrayEquals(rows.entries(), read(HISTORY, rows.range(), false, 1 << 30).entries());
    writer.close();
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

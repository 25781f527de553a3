package tidemark.builtin.database.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.builtin.database.DiskCluster;
import tidemark.store.files.AppliedMark;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.LogRepair;

/** Ratis writes these logs, and reads them after the repair. */
class LogRepairTest {
  private static final int BLOCK = 4096;

  @TempDir Path root;
  private boolean hasOnlyCopy;
  private final Random random = new Random(1);
  private DataDirectory directory;
  private Path open;

  /** Where each entry of the last file written ends. */
  private final List<Integer> ends = new ArrayList<>();

  @BeforeEach
  void create() throws IOException {
    directory = new DataDirectory(root);
    open = Files.createDirectories(directory.log()).resolve("log_inprogress_0");
  }

  private byte[] write(Path file, long first, int count, int maxBytes) throws IOException {
    ends.clear();
    int end = 8;
    try (var out =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 1 << 25, BLOCK, ByteBuffer.allocateDirect(1 << 20))) {
      for (int i = 0; i < count; i++) {
        byte[] data = new byte[1 + random.nextInt(maxBytes)];
        random.nextBytes(data);
        LogEntryProto entry =
            LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(first + i)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                .build();
        out.write(entry);
        end += CodedOutputStream.computeMessageSizeNoTag(entry) + 4;
        ends.add(end);
      }
    }
    return Arrays.copyOf(Files.readAllBytes(file), end + BLOCK);
  }

  private void applied(long index) throws IOException {
    try (AppliedMark mark = new AppliedMark(directory)) {
      mark.raise(index);
    }
  }

  private int entriesAfterRepair(byte[] bytes) throws IOException {
    var range = LogSegmentPath.matchLogSegment(Files.write(open, bytes)).getStartEnd();
    LogRepair.run(directory, hasOnlyCopy);
    return LogSegment.readSegmentFile(
        open.toFile(), range, SizeInBytes.ONE_MB, CorruptionPolicy.EXCEPTION, null, null);
  }

  private void assertDamaged(Path file, byte[] bytes) throws IOException {
    Files.write(file, bytes);
    assertDamaged();
    assertArrayEquals(bytes, Files.readAllBytes(file));
  }

  private void assertDamaged() {
    String message =
        assertThrows(IOException.class, () -> LogRepair.run(directory, hasOnlyCopy)).getMessage();
    assertTrue(message.contains("the Raft log is damaged"), message);
  }

  private long intactEntries(byte[] whole, byte[] left) {
    int mismatch = Arrays.mismatch(whole, left);
    return ends.stream().filter(end -> mismatch < 0 || end <= mismatch).count();
  }

  private static byte[] zeroed(byte[] whole, int from, int to) {
    byte[] bytes = whole.clone();
    Arrays.fill(bytes, from, Math.min(to, bytes.length), (byte) 0);
    return bytes;
  }

  /** After a failed sync, another succeeds without writing anything. */
  @Test
  void theLastFileIsWrittenAgainBeforeItIsTrusted() throws IOException {
    write(open, 0, 3, 200);
    byte[] before = Files.readAllBytes(open);
    FileTime longAgo = FileTime.fromMillis(0);
    Files.setLastModifiedTime(open, longAgo);

    LogRepair.run(directory, hasOnlyCopy);

    assertNotEquals(longAgo, Files.getLastModifiedTime(open));
    assertArrayEquals(before, Files.readAllBytes(open));
  }

  @Test
  void aWriteThatStopsAtAnyByteLosesOnlyItsOwnEntry() throws IOException {
    byte[] whole = write(open, 0, 2, 200);
    for (int at = 0; at <= ends.getLast(); at++) {
      for (byte[] left : List.of(zeroed(whole, at, whole.length), Arrays.copyOf(whole, at))) {
        if (left.length > 0) {
          assertEquals(intactEntries(whole, left), entriesAfterRepair(left), "at " + at);
        }
      }
    }
  }

  @Test
  void theOnlyCopyTakesAHoleBeforeAWholeEntryForDamageWhateverItsMarkSays() throws IOException {
    byte[] whole = write(open, 0, 40, 3_000);
    applied(9);
    int sector = (ends.get(20) / 512 + 1) * 512;
    hasOnlyCopy = true;
    assertDamaged(open, zeroed(whole, sector, sector + 512));
    assertEquals(39, entriesAfterRepair(zeroed(whole, ends.get(39) - 4, whole.length)));
  }

  @Test
  void aPowerLossMayTakeAnyBlocksOfTheUnsyncedTail() throws IOException {
    applied(9);
    for (int round = 0; round < 100; round++) {
      byte[] whole = write(open, 0, 40, round % 2 == 0 ? 300 : 5 * BLOCK);
      int synced = ends.get(9 + random.nextInt(5));
      byte[] left = whole;
      for (int block = synced / BLOCK * BLOCK; block < whole.length; block += BLOCK) {
        if (random.nextInt(3) == 0) {
          left = zeroed(left, Math.max(block, synced), block + BLOCK);
        }
      }
      assertEquals(intactEntries(whole, left), entriesAfterRepair(left), "round " + round);
    }
  }

  @Test
  void aReplicaThatDropsEntriesLosesItsPass() throws IOException {
    byte[] whole = write(open, 0, 2, 200);
    Files.writeString(directory.pass(), "pass");
    assertEquals(2, entriesAfterRepair(whole));
    assertTrue(Files.exists(directory.pass()));
    assertEquals(1, entriesAfterRepair(zeroed(whole, ends.getLast() - 5, whole.length)));
    assertTrue(Files.notExists(directory.pass()));
  }

  @Test
  void whatWasAppliedIsNeverTakenForATornTail() throws IOException {
    byte[] whole = write(open, 0, 10, 3 * BLOCK);
    applied(9);
    for (int at = 0; at < ends.getLast() - 4; at += BLOCK) {
      assertDamaged(open, zeroed(whole, at, at + BLOCK));
      assertDamaged(open, zeroed(whole, at, whole.length));
      assertDamaged(open, Arrays.copyOf(whole, at));
    }
    assertDamaged(open, Arrays.copyOf(whole, ends.get(8)));
    Files.delete(open);
    assertDamaged();
  }

  @Test
  void aFlippedBitIsDamageEvenBeyondTheMark() throws IOException {
    byte[] whole = write(open, 0, 5, 300);
    applied(0);
    for (int end : ends) {
      byte[] left = whole.clone();
      left[end - 5] ^= 1;
      assertDamaged(open, left);
    }
  }

  @Test
  void aHoleBeforeMoreEntriesThanOneSyncTakesIsDamage() throws IOException {
    byte[] whole = write(open, 0, 300, 300);
    applied(0);
    assertDamaged(open, zeroed(whole, BLOCK, 2 * BLOCK));
  }

  @Test
  void withNoMarkAHoleBeforeAWholeEntryIsDamage() throws IOException {
    byte[] whole = write(open, 0, 10, 3 * BLOCK);
    assertDamaged(open, zeroed(whole, BLOCK, 2 * BLOCK));
    byte[] endless = whole.clone();
    Arrays.fill(endless, ends.get(3), ends.get(3) + 3, (byte) 0xff);
    assertDamaged(open, endless);
  }

  @Test
  void aFinishedFileMustBeWholeAndPresent() throws IOException {
    Path finished = open.resolveSibling("log_0-4");
    byte[] whole = write(finished, 0, 5, 300);
    int lastStart = ends.get(3);
    write(open.resolveSibling("log_inprogress_5"), 5, 5, 300);
    LogRepair.run(directory, hasOnlyCopy);
    assertDamaged(finished, zeroed(whole, lastStart, whole.length));
    Files.delete(finished);
    assertDamaged();
  }

  @Test
  void aCrashBetweenShorteningAFileAndRenamingItIsMended() throws IOException {
    write(open.resolveSibling("log_0-9"), 0, 5, 300);
    applied(4);
    LogRepair.run(directory, hasOnlyCopy);
    assertEquals(List.of(open), DataDirectory.list(directory.log()));
  }

  @Test
  void aReplicaStartsAfterATornWriteButNotAfterDamage() throws IOException {
    try (DiskCluster cluster = new DiskCluster(root, 1)) {
      cluster.startAll();
      cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
      IntStream.range(0, 50).forEach(id -> cluster.run("INSERT INTO t VALUES ($1)", id));
      cluster.stopAll();
      Path file =
          DataDirectory.list(new DataDirectory(cluster.directory("db-1")).log()).stream()
              .filter(path -> path.toString().contains("log_inprogress_"))
              .findAny()
              .orElseThrow();
      byte[] whole = Files.readAllBytes(file);

      Files.write(file, zeroed(whole, whole.length / 2, whole.length));
      String refusal = assertThrows(IOException.class, cluster::startAll).getMessage();
      assertTrue(refusal.contains("the Raft log is damaged"), refusal);

      byte[] torn = Arrays.copyOf(whole, whole.length + 4 * BLOCK);
      byte[] entry = write(open, 1_000, 1, 100_000);
      System.arraycopy(entry, 8, torn, whole.length, 20);
      Files.write(file, torn);
      cluster.startAll();
      long label = cluster.run("INSERT INTO t VALUES (-1)");
      assertEquals("51", cluster.select("db-1", label, "SELECT count(*) FROM t"));
    }
  }
}

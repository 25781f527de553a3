package tidemark.builtin.database.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.builtin.database.raft.LogGrowth.Follower.ABSENT;
import static tidemark.builtin.database.raft.LogGrowth.Follower.CATCHING_UP;
import static tidemark.builtin.database.raft.LogGrowth.Follower.CURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.store.files.DataDirectory;
import tidemark.store.files.Transfers;

/** What a leader keeps for a follower that is behind, and what that follower clears away. */
class CatchingUpTest {
  private static final long GB = 1 << 30;

  @TempDir Path root;

  private Path receive(String folder) throws IOException {
    Path snapshot = Files.createDirectories(new DataDirectory(root).group().resolve(folder));
    return Files.writeString(snapshot.resolve("000001.sst"), "rows");
  }

  @Test
  void theSnapshotAndTheLogAreKeptOnlyForAFollowerThatAnswers() {
    LogGrowth growth = new LogGrowth(10_000, 3 * GB, GB, GB);
    assertTrue(growth.isSnapshotDue(CURRENT, 100 * GB));
    assertTrue(growth.isSnapshotDue(ABSENT, 100 * GB));
    assertFalse(growth.isSnapshotDue(CATCHING_UP, 100 * GB));
  }

  @Test
  void theSnapshotAndTheLogAreKeptWithinBoundsOfDiskAndHeap() {
    assertTrue(new LogGrowth(10_000, 3 * GB, GB, GB).isSnapshotDue(CATCHING_UP, 3 * GB));
    assertTrue(new LogGrowth(10_000, 9 * GB, 0, GB).isSnapshotDue(CATCHING_UP, 100 * GB));
    assertFalse(new LogGrowth(10_000, 9 * GB, 0, 20 * GB).isSnapshotDue(CATCHING_UP, 100 * GB));
    assertTrue(new LogGrowth(3_000_000, GB, 0, GB).isSnapshotDue(CATCHING_UP, 100 * GB));
  }

  /** Linux reports a failed sync once, and the next succeeds without writing. */
  @Test
  void aTransferThatFailedToSyncIsNeverTakenForSynced() throws IOException {
    Transfers transfers = new Transfers(new DataDirectory(root));
    Path snapshot =
        Files.createDirectories(new DataDirectory(root).group().resolve("tmp/snapshot-a/1_50"));
    Files.createFile(snapshot.resolve("rows.md5"));
    Path unopenable = Files.createSymbolicLink(snapshot.resolve("rows"), Path.of("rows"));
    assertThrows(IOException.class, transfers::sync);

    Files.delete(unopenable);
    Files.createFile(unopenable);
    assertThrows(IOException.class, transfers::sync);

    transfers.sweep(50);
    transfers.sync();
  }

  @Test
  void aTransferIsDeletedOnceAnotherBeginsOrTheLogOvertakesIt() throws IOException {
    Transfers transfers = new Transfers(new DataDirectory(root));
    Path first = receive("tmp/snapshot-b/1_50");
    transfers.sweep(10);
    transfers.sweep(49);
    assertTrue(Files.exists(first));
    Path second = receive("tmp/snapshot-a/2_90");
    transfers.sweep(49);
    transfers.sweep(49);
    assertFalse(Files.exists(first));
    assertTrue(Files.exists(second));
    transfers.sweep(90);
    assertFalse(Files.exists(second));
  }

  @Test
  void aCrashWhileSnapshotsChangePlacesLeavesTheOldOne() throws IOException {
    DataDirectory directory = new DataDirectory(root);
    Path incoming = receive("tmp/snapshot-a/2_90");
    receive("sm.tmp20260101/1_50");
    Transfers.recover(directory);
    assertEquals(List.of(TermIndex.valueOf(1, 50)), directory.listSnapshots());
    assertFalse(Files.exists(incoming));

    Path replaced = receive("sm.tmp20260102/1_20");
    Transfers.recover(directory);
    assertEquals(List.of(TermIndex.valueOf(1, 50)), directory.listSnapshots());
    assertFalse(Files.exists(replaced));
  }
}

package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.builtin.database.Sql.step;
import static tidemark.builtin.database.Sql.whole;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.origin.History;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.files.DataDirectory;
import tidemark.testkit.KnownBug;

/** Three real replicas. */
class ReplicationTest {
  @TempDir Path root;
  private DiskCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new DiskCluster(root, 3);
    cluster.startAll();
    long label = cluster.run("CREATE TABLE t (id int PRIMARY KEY, pad text)");
    cluster.running.keySet().forEach(name -> cluster.select(name, label, "SELECT 1"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void assertNoLeaderFor(long nanos) {
    for (long end = System.nanoTime() + nanos; System.nanoTime() < end; ) {
      for (String name : cluster.running.keySet()) {
        assertThrows(SqlException.class, () -> cluster.<Long>ask(name, Database::prove));
      }
      LockSupport.parkNanos(20 * Scheduler.MILLIS);
    }
  }

  @Test
  void aNewLeaderKeepsCommitsOutcomesAndTheOrderOfTimestamps() throws IOException {
    String first = cluster.leader();
    long issuedTs = cluster.ask(first, Database::prove);
    Write insert = whole(step("INSERT INTO t VALUES (1, 'a')"));
    WriteOutcome outcome =
        cluster.ask(first, (database, reply) -> database.write(insert, issuedTs, reply));
    long closedTs = cluster.ask(first, Database::prove);
    cluster.stop(first);
    WriteOutcome repeat =
        cluster.ask(cluster.leader(), (database, reply) -> database.write(insert, issuedTs, reply));
    assertNull(repeat.error());
    assertEquals(outcome.label(), repeat.label());
    long label = cluster.run("INSERT INTO t VALUES (2, 'b')");
    assertTrue(label > closedTs);
    cluster.start(first);
    assertEquals("1;2", cluster.select(first, label, "SELECT id FROM t"));
  }

  @Test
  void aLeaderThatIsCutOffNeitherProvesNorCommits() {
    String old = cluster.leader();
    long issuedTs = cluster.ask(old, Database::prove);
    cluster.running.forEach(
        (name, replica) ->
            replica.setUnreachable(name.equals(old) ? cluster.running.keySet() : Set.of(old)));
    Write lost = whole(step("INSERT INTO t VALUES (1, 'lost')"));
    assertThrows(
        SqlException.class,
        () ->
            cluster.<WriteOutcome>ask(
                old, (database, reply) -> database.write(lost, issuedTs, reply)));
    long label = cluster.run("INSERT INTO t VALUES (2, 'kept')");
    assertThrows(SqlException.class, () -> cluster.<Long>ask(old, Database::prove));
    assertTrue(
        cluster.<Long>ask(old, (database, reply) -> reply.succeed(database.closedTs())) < label);
    cluster.running.values().forEach(replica -> replica.setUnreachable(Set.of()));
    assertEquals("kept", cluster.select(old, label, "SELECT pad FROM t"));
  }

  @Test
  void aLeaderWhoseDiskHasStalledPassesTheLeadOn() {
    String stalled = cluster.leader();
    Database other = cluster.running.get(cluster.follower()).database();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    cluster.onApply =
        name -> {
          if (name.equals(stalled)) {
            resumed.join();
          }
        };
    try {
      Database database = cluster.running.get(stalled).database();
      cluster.execute(() -> database.prove(Reply.of(_ -> {}, _ -> {})));
      eventually(() -> stalled.equals(other.leader()) ? null : other.leader());
      cluster.run("INSERT INTO t VALUES (1, 'on')");
    } finally {
      resumed.complete(null);
    }
  }

  @Test
  void followersThatApplySlowlyHoldBackOnlyBulkCommitsAndDoNotFail() throws IOException {
    String leader = cluster.leader();
    String follower = cluster.follower();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    cluster.onApply =
        name -> {
          if (!name.equals(leader)) {
            resumed.join();
          }
        };
    CompletableFuture<WriteOutcome> load;
    try {
      for (int i = 0; i < 250; i++) {
        cluster.<Long>ask(leader, Database::prove);
      }
      List<Object[]> rows = IntStream.range(0, 3_000).mapToObj(i -> new Object[] {i}).toList();
      load =
          CompletableFuture.supplyAsync(
              () -> cluster.write(whole(Sql.copy("INSERT INTO t VALUES ($1, '')", rows))),
              Thread.ofPlatform()::start);
      cluster.running.get(follower).snapshot();
      cluster.run("INSERT INTO t VALUES (-1, '')");
      assertFalse(load.isDone());
    } finally {
      resumed.complete(null);
    }
    assertEquals("3001", cluster.select(follower, load.join().label(), "SELECT count(*) FROM t"));
  }

  @Test
  void aLeaderWhoseDiskFillsHandsOverAndWritesGoOn() {
    String full = cluster.leader();
    cluster.usableBytes = name -> name.equals(full) ? 0 : 200 << 20;
    eventually(() -> cluster.leader().equals(full) ? null : true);
    assertEquals(
        "a",
        cluster.select(full, cluster.run("INSERT INTO t VALUES (1, 'a')"), "SELECT pad FROM t"));
  }

  @Test
  void aWipedReplicaCatchesUpWhileNobodyWrites() throws IOException {
    long label = cluster.run("INSERT INTO t VALUES (1, 'a')");
    String wiped = cluster.follower();
    cluster.select(wiped, label, "SELECT 1");
    cluster.stop(wiped);
    FileUtils.deleteFully(cluster.directory(wiped));
    cluster.start(wiped);
    assertEquals("a", cluster.select(wiped, label, "SELECT pad FROM t"));
  }

  @Test
  void anOldDiskAndAnEmptyOneCatchUpBySnapshotOnceTheLogIsPurged() throws IOException {
    String behind = cluster.follower();
    cluster.stop(behind);
    String pad = "x".repeat(10_000);
    cluster.write(
        whole(
            Sql.copy(
                "INSERT INTO t VALUES ($1, $2)",
                IntStream.range(0, 4_000).mapToObj(i -> new Object[] {i, pad}).toList())));
    long label = 0;
    for (int i = 1; i <= 50; i++) {
      label = cluster.run("INSERT INTO t VALUES ($1, '')", -i);
    }
    snapshotAndPurge(label);
    cluster.start(behind);
    assertEquals("4050", cluster.select(behind, label, "SELECT count(*) FROM t"));
    cluster.stop(behind);
    FileUtils.deleteFully(cluster.directory(behind));
    cluster.start(behind);
    assertEquals("4050", cluster.select(behind, label, "SELECT count(*) FROM t"));
    cluster.stopAll();
    cluster.startAll();
    assertEquals(
        "4049",
        cluster.select(
            behind, cluster.run("DELETE FROM t WHERE id = 0"), "SELECT count(*) FROM t"));
  }

  @Test
  void aCopyThatIsCutOffEndsOnceTheCutHasHealed() throws IOException {
    String lost = cluster.follower();
    long label = fillWithout(lost);
    cutOffCopyTo(lost);
    cluster.running.get(lost).setUnreachable(Set.of());
    assertEquals("4000", cluster.select(lost, label, "SELECT count(*) FROM t"));
  }

  @KnownBug(failsWith = "the copy began again")
  void aCopyThatIsCutOffGoesOnWhereItStopped() throws Exception {
    String lost = cluster.follower();
    long label = fillWithout(lost);
    Path incoming = cutOffCopyTo(lost);
    while (!new DataDirectory(cluster.directory(lost)).listSnapshots().isEmpty()) {
      // It had ended before the cut.
      cluster.stop(lost);
      incoming = cutOffCopyTo(lost);
    }
    try (WatchService transfers = incoming.getFileSystem().newWatchService()) {
      incoming.register(transfers, StandardWatchEventKinds.ENTRY_CREATE);
      cluster.running.get(lost).setUnreachable(Set.of());
      assertEquals("4000", cluster.select(lost, label, "SELECT count(*) FROM t"));
      assertNull(transfers.poll(10, TimeUnit.SECONDS), "the copy began again");
    }
  }

  /** Stops a replica, and leaves the others with rows that are no longer in their logs. */
  private long fillWithout(String lost) throws IOException {
    cluster.stop(lost);
    Random random = new Random(1);
    byte[] noise = new byte[5_000];
    long label = 0;
    for (int batch = 0; batch < 100; batch++) {
      List<Object[]> rows =
          IntStream.range(40 * batch, 40 * batch + 40)
              .mapToObj(
                  id -> {
                    random.nextBytes(noise);
                    return new Object[] {id, HexFormat.of().formatHex(noise)};
                  })
              .toList();
      cluster.write(whole(Sql.copy("INSERT INTO t VALUES ($1, $2)", rows)));
      label = cluster.run("DELETE FROM t WHERE id = -1");
    }
    snapshotAndPurge(label);
    return label;
  }

  /** Starts it empty, cuts it off for 4 s as its copy begins, and gives where that arrives. */
  private Path cutOffCopyTo(String lost) throws IOException {
    FileUtils.deleteFully(cluster.directory(lost));
    cluster.start(lost);
    Path incoming = cluster.directory(lost).resolve("raft/" + DataDirectory.GROUP + "/tmp");
    eventually(() -> Files.exists(incoming) ? true : null);
    cluster.running.get(lost).setUnreachable(cluster.running.keySet());
    LockSupport.parkNanos(4 * Scheduler.SECONDS);
    return incoming;
  }

  private void snapshotAndPurge(long label) throws IOException {
    for (String name : cluster.running.keySet()) {
      cluster.select(name, label, "SELECT 1");
      cluster.running.get(name).snapshot();
      Path log = cluster.directory(name).resolve("raft/" + DataDirectory.GROUP + "/current");
      eventually(
          () ->
              Arrays.stream(log.toFile().list()).anyMatch(file -> file.startsWith("log_0-"))
                  ? null
                  : true);
    }
  }

  @Test
  void aStaleReplicaAndAWipedOneElectNobody() throws IOException {
    String stale = cluster.follower();
    cluster.select(stale, cluster.run("INSERT INTO t VALUES (0, 'seen')"), "SELECT 1");
    cluster.stop(stale);
    long label = cluster.run("INSERT INTO t VALUES (1, 'confirmed')");
    String wiped = cluster.follower();
    String intact = cluster.leader();
    cluster.stopAll();
    FileUtils.deleteFully(cluster.directory(wiped));
    cluster.start(stale);
    cluster.start(wiped);
    assertNoLeaderFor(3 * Scheduler.SECONDS);
    cluster.start(intact);
    for (String name : cluster.running.keySet()) {
      assertEquals("seen;confirmed", cluster.select(name, label, "SELECT pad FROM t"));
    }
  }

  @Test
  void aFollowerThatMayHaveBeenResumedDoesNotVoteUntilItHasHeardFromAll() throws IOException {
    String leader = cluster.leader();
    String resumed = cluster.follower();
    long label = cluster.run("INSERT INTO t VALUES (1, 'confirmed')");
    // The leader dies with no word, just as the follower's machine wakes.
    cluster
        .running
        .values()
        .forEach(replica -> replica.setUnreachable(Set.copyOf(cluster.running.keySet())));
    cluster.stop(leader);
    cluster.clockErrorsMicros.put(resumed, 60_000_000L);
    cluster.running.values().forEach(replica -> replica.setUnreachable(Set.of()));
    assertNoLeaderFor(4 * Scheduler.SECONDS);
    cluster.start(leader);
    assertEquals("confirmed", cluster.select(resumed, label, "SELECT pad FROM t"));
    cluster.run("INSERT INTO t VALUES (2, 'later')");
  }

  @KnownBug(failsWith = "it waits for the third")
  void withOneReplicaDownAnothersClockMayBeSetForward() throws IOException {
    String down = cluster.follower();
    cluster.stop(down);
    cluster.run("INSERT INTO t VALUES (1, 'confirmed')");
    String leaper = cluster.follower();
    cluster.clockErrorsMicros.put(leaper, 60_000_000L);
    Database database = cluster.running.get(leaper).database();
    for (int look = 0; look < 3_000; look++) {
      assertFalse(
          String.valueOf(database.obstacle()).contains("no answer from " + down),
          "it waits for the third");
      LockSupport.parkNanos(20 * Scheduler.MILLIS);
    }
  }

  @Test
  void aRestoreStartsANewHistoryAndLosesTheTokensInBetween() throws IOException {

    long kept = cluster.run("INSERT INTO t VALUES (1, 'kept')");
    Path backup = root.resolve("backup");
    assertTrue(cluster.backUp(cluster.follower(), kept, backup) >= kept);
    long lost = cluster.run("INSERT INTO t VALUES (2, 'lost')");
    History before =
        cluster.ask(cluster.leader(), (database, reply) -> reply.succeed(database.history()));
    cluster.stopAll();
    assertThrows(
        IOException.class, () -> DiskDatabase.restore(backup, cluster.directory("db-1"), 0));
    long aboveTs = lost + 3_600_000_000L;
    for (String name : List.of("db-1", "db-2", "db-3")) {
      FileUtils.deleteFully(cluster.directory(name));
    }
    DiskDatabase.restore(backup, cluster.directory("db-1"), aboveTs);
    DiskDatabase.restore(backup, cluster.directory("db-2"), aboveTs);
    cluster.startAll();
    long label = cluster.run("INSERT INTO t VALUES (3, 'new')");
    assertTrue(label > aboveTs);
    for (String name : cluster.running.keySet()) {
      assertEquals("kept;new", cluster.select(name, label, "SELECT pad FROM t"));
      History after = cluster.ask(name, (database, reply) -> reply.succeed(database.history()));
      assertNotEquals(before.id(), after.id());
      assertTrue(after.hasLost(lost) && after.hasLost(aboveTs) && !after.hasLost(kept));
    }
    Write write =
        new Write(
            UUID.randomUUID(),
            0,
            lost,
            List.of(),
            List.of(step("DELETE FROM t")),
            Write.Ending.COMMIT);
    assertEquals("22023", Sql.state(cluster.write(write)));
    assertTrue(Files.exists(backup.resolve("FORMAT")));
  }
}

package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.NetUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.builtin.database.raft.StoreSettings;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.origin.TimestampRanges;
import tidemark.origin.Write;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.state.Meta;

/** Real replicas whose folders are lost, put back, swapped, or given more company. */
class ClusterIdentityTest {
  private static final List<String> ALL = List.of("db-1", "db-2", "db-3");

  /** Long enough for several elections. */
  private static final long WATCH_NANOS = 1_500 * Scheduler.MILLIS;

  @TempDir Path root;
  private DiskCluster cluster;
  private List<StoreSettings.Member> three;

  @BeforeEach
  void describe() throws IOException {
    cluster = new DiskCluster(root, 3);
    three = List.copyOf(cluster.members);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void list(int count) {
    cluster.members.clear();
    cluster.members.addAll(three.subList(0, count));
  }

  private long startWithARow() throws IOException {
    cluster.startAll();
    cluster.run("CREATE TABLE t (id int PRIMARY KEY, v text)");
    long label = cluster.run("INSERT INTO t VALUES (1, 'first')");
    assertAllHave(label, "first");
    return label;
  }

  private void assertAllHave(long label, String values) {
    for (String name : cluster.running.keySet()) {
      assertEquals(values, cluster.select(name, label, "SELECT v FROM t WHERE id < 10"));
    }
  }

  private History history(String name) {
    return cluster.ask(name, (database, reply) -> reply.succeed(database.history()));
  }

  private void assertWaiting(String reason, String... names) {
    for (String name : names) {
      Database database = cluster.running.get(name).database();
      eventually(() -> String.valueOf(database.obstacle()).contains(reason) ? 1 : null);
    }
    LockSupport.parkNanos(WATCH_NANOS);
    for (String name : names) {
      assertNull(history(name));
      assertNull(cluster.running.get(name).database().leader());
    }
  }

  private static void assertFails(String reason, Executable action) {
    String message = assertThrows(IOException.class, action).getMessage();
    assertTrue(message.contains(reason), message);
  }

  private Path setAside(String name) throws IOException {
    return Files.move(cluster.directory(name), root.resolve("aside-" + name));
  }

  private void put(Path folder, String name) throws IOException {
    FileUtils.deleteFully(cluster.directory(name));
    Files.move(folder, cluster.directory(name));
  }

  private Path copyOf(String name) throws IOException {
    Path from = cluster.directory(name);
    Path to = root.resolve("copy-" + name);
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
    return to;
  }

  private List<String> allBut(String name) {
    return ALL.stream().filter(other -> !other.equals(name)).toList();
  }

  @Test
  void twoWipedFollowersWaitUntilAFolderIsPutBack() throws IOException {
    long label = startWithARow();
    String leader = cluster.leader();
    String b = allBut(leader).getFirst();
    String c = allBut(leader).getLast();
    cluster.stop(b);
    cluster.stop(c);
    Path aside = setAside(b);
    setAside(c);
    cluster.start(b);
    cluster.start(c);
    assertWaiting("have lost their data", b, c);
    assertThrows(SqlException.class, () -> cluster.<Long>ask(leader, Database::prove));
    cluster.stop(b);
    put(aside, b);
    cluster.start(b);
    assertAllHave(label, "first");
  }

  @Test
  void anOldDiskAndALaggingReplicaWaitForTheThird() throws IOException {
    startWithARow();
    cluster.stop("db-2");
    Path copy = copyOf("db-2");
    cluster.start("db-2");
    assertAllHave(cluster.run("UPDATE t SET v = 'second'"), "second");
    cluster.stop("db-3");
    long label = cluster.run("UPDATE t SET v = 'third'");
    cluster.stopAll();
    put(copy, "db-2");
    cluster.start("db-2");
    cluster.start("db-3");
    assertWaiting("no answer from db-1", "db-2", "db-3");
    cluster.start("db-1");
    assertAllHave(label, "third");
  }

  @Test
  void aReplicaThatHasCaughtUpGoesOnWithOneOther() throws IOException {
    long label = startWithARow();
    for (String name : ALL) {
      cluster.stop(name);
      label = cluster.run("UPDATE t SET v = $1", name);
      cluster.start(name);
      assertAllHave(label, name);
    }
  }

  @Test
  void withOneReplicaDownTheOthersRestartInTurnButNotOnACopy() throws IOException {
    startWithARow();
    cluster.stop("db-1");
    cluster.stop("db-2");
    Path copy = copyOf("db-2");
    cluster.start("db-2");
    assertAllHave(cluster.run("UPDATE t SET v = 'second'"), "second");
    cluster.stop("db-3");
    cluster.start("db-3");
    assertAllHave(cluster.run("UPDATE t SET v = 'third'"), "third");
    cluster.stop("db-2");
    put(copy, "db-2");
    cluster.start("db-2");
    assertWaiting("no answer from db-1", "db-2");
  }

  @Test
  void withOneReplicaDownAnotherThatHasCrashedWaitsForIt() throws IOException {
    startWithARow();
    cluster.stop("db-1");
    cluster.stop("db-2");
    // A crash leaves no pass.
    Files.delete(cluster.directory("db-2").resolve("PASS"));
    cluster.start("db-2");
    Database database = cluster.running.get("db-2").database();
    eventually(
        () ->
            database.history() != null
                    || String.valueOf(database.obstacle()).contains("no answer from db-1")
                ? 1
                : null);
    assertTrue(database.history() == null);
  }

  @Test
  void aLoneReplicaGrowsToThreeAndKeepsItsHistory() throws IOException {
    list(1);
    startWithARow();
    List<Object[]> rows = IntStream.range(10, 5_010).mapToObj(i -> new Object[] {i}).toList();
    cluster.write(Sql.whole(Sql.copy("INSERT INTO t VALUES ($1, 'bulk')", rows)));
    cluster.running.get("db-1").snapshot();
    long label = cluster.run("UPDATE t SET v = 'alone'");
    long aloneTs = label;
    History before = history("db-1");
    cluster.stopAll();
    // As after a crash, when the tables are behind the log.
    FileUtils.deleteFully(cluster.directory("db-1").resolve("state"));
    list(3);
    cluster.start("db-2");
    cluster.start("db-3");
    assertWaiting("starts only when all of its replicas are up", "db-2", "db-3");
    cluster.start("db-1");
    assertAllHave(label, "alone");
    cluster.stop("db-1");
    label = cluster.run("DELETE FROM t WHERE id = 1");
    for (String name : allBut("db-1")) {
      assertEquals("5000", cluster.select(name, label, "SELECT count(*) FROM t WHERE v = 'alone'"));
      History after = history(name);
      List<Epochs.Epoch> epochs = after.epochs().list();
      int earlier = before.epochs().list().size();
      assertEquals(
          before.reaching(LogMark.NONE),
          new History(after.id(), after.lost(), new Epochs(epochs.subList(0, earlier))));
      assertTrue(epochs.get(earlier).afterTs() >= aloneTs);
    }
  }

  @Test
  void growingCanBeCalledOffUntilTheOthersHaveAnswered() throws IOException {
    list(1);
    long label = startWithARow();
    cluster.stopAll();
    list(3);
    cluster.start("db-1");
    cluster.stopAll();
    list(1);
    cluster.startAll();
    assertAllHave(label, "first");
  }

  @Test
  void aRebuildKeepsWhatTheSurvivorHeldAndLosesTheTokensBeyond() throws IOException {
    long kept = startWithARow();
    History before = history("db-1");
    Path survivor = cluster.directory("db-1");
    assertFails("stop it first", () -> DiskDatabase.rebuild(survivor, 0));
    cluster.stop("db-1");
    long lost = cluster.run("INSERT INTO t VALUES (2, 'lost')");
    cluster.stopAll();
    list(1);
    assertFails("belongs to a cluster of db-1, db-2, db-3", () -> cluster.start("db-1"));
    list(3);
    assertTrue(DiskDatabase.rebuild(survivor, lost) >= kept);
    setAside("db-2");
    cluster.startAll();
    assertWaiting("different databases", "db-1", "db-2", "db-3");
    cluster.stop("db-3");
    setAside("db-3");
    cluster.start("db-3");
    assertAllHave(cluster.run("INSERT INTO t VALUES (3, 'new')"), "first;new");
    for (String name : ALL) {
      assertNotEquals(before.id(), history(name).id());
      assertTrue(history(name).hasLost(lost));
      assertFalse(history(name).hasLost(kept));
    }
    List<Write.Step> steps = List.of(Sql.step("DELETE FROM t"));
    Write write = new Write(UUID.randomUUID(), 0, lost, List.of(), steps, Write.Ending.COMMIT);
    assertEquals("22023", Sql.state(cluster.write(write)));

    cluster.stopAll();
    DiskDatabase.rebuild(survivor, 0);
    list(1);
    cluster.startAll();
    assertAllHave(cluster.run("DELETE FROM t WHERE id = 1"), "new");
  }

  @Test
  void aFolderOfAnotherClusterOrFromABackupIsKeptOut() throws IOException {
    startWithARow();
    cluster.stopAll();
    Path foreign = setAside("db-3");
    setAside("db-1");
    setAside("db-2");
    startWithARow();
    Path backup = root.resolve("backup");
    cluster.backUp(cluster.leader(), 0, backup);
    cluster.stop("db-3");
    put(foreign, "db-3");
    cluster.start("db-3");
    assertWaiting("different databases", "db-3");
    cluster.stop("db-3");
    setAside("db-3");
    DiskDatabase.restore(backup, cluster.directory("db-3"), 0);
    cluster.start("db-3");
    assertWaiting("different databases", "db-3");
    cluster.stop("db-3");
    assertAllHave(cluster.run("UPDATE t SET v = 'ours'"), "ours");

    cluster.stopAll();
    FileUtils.deleteFully(cluster.directory("db-1"));
    FileUtils.deleteFully(cluster.directory("db-2"));
    cluster.startAll();
    assertAllHave(cluster.run("INSERT INTO t VALUES (2, 'restored')"), "first;restored");
  }

  private Path backUpARow() throws IOException {
    list(1);
    Path backup = root.resolve("backup");
    cluster.backUp("db-1", startWithARow(), backup);
    cluster.stopAll();
    setAside("db-1");
    list(3);
    return backup;
  }

  @Test
  void replicasThatWereEachRestoredStartAboveTheHighestBoundOfAll() throws IOException {
    Path backup = backUpARow();
    long aboveTs = 1_000 * System.currentTimeMillis();
    for (String name : ALL) {
      aboveTs += 3_600_000_000L;
      DiskDatabase.restore(backup, cluster.directory(name), aboveTs);
    }
    cluster.startAll();
    long label = cluster.run("INSERT INTO t VALUES (2, 'new')");
    assertTrue(label > aboveTs);
    assertAllHave(label, "first;new");
  }

  @Test
  void aReplicaWhoseDataIsNotTheLeadersStopsForGood() throws IOException {
    startWithARow();
    String odd = cluster.follower();
    cluster.stop(odd);
    DataDirectory directory = new DataDirectory(cluster.directory(odd));
    try (RocksStorage storage = new RocksStorage(directory.state(), Backups.CACHE_BYTES);
        Storage.Edits edits = storage.edit()) {
      Progress was = Meta.progress(storage.snapshot());
      Meta.put(
          edits,
          new Progress(Math.max(0, was.index()), 1, Long.MAX_VALUE / 2, 0, 0, 0, 0, List.of()));
      Meta.put(edits, new History(UUID.randomUUID(), List.of()));
      edits.commit();
      storage.flush();
    }
    // With a log that is behind, it cannot be the next to lead.
    cluster.run("UPDATE t SET v = 'second'");
    cluster.stopAll();
    cluster.startAll();
    eventually(() -> Files.exists(directory.root().resolve("DIVERGED")) ? 1 : null);
    cluster.stop(odd);
    cluster.start(odd);
    assertWaiting("has stopped: its data goes up to", odd);
  }

  @Test
  void aRebuildDoubtsTheTokensOfEntriesThatItDoesNotKnowToBeCommitted() throws IOException {
    long kept = startWithARow();
    cluster.stop("db-1");
    Path mark = new DataDirectory(cluster.directory("db-1")).group().resolve("applied");
    byte[] earlier = Files.readAllBytes(mark);
    cluster.start("db-1");
    long doubtful = cluster.run("INSERT INTO t VALUES (2, 'last')");
    assertAllHave(doubtful, "first;last");
    cluster.stopAll();
    // As if it had only taken the later entries into its log.
    Files.write(mark, earlier);
    FileUtils.deleteFully(cluster.directory("db-1").resolve("state"));

    assertTrue(DiskDatabase.rebuild(cluster.directory("db-1"), 0) < doubtful);
    list(1);
    cluster.startAll();
    assertAllHave(cluster.run("DELETE FROM t WHERE id = 3"), "first;last");
    assertTrue(history("db-1").hasLost(doubtful));
    assertFalse(history("db-1").hasLost(kept));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 50 * 365, 1_000 * 365})
  void aRebuildLosesTheTokensOfClocksThatWentAheadAfterTheSurvivorsLastEntry(long days)
      throws IOException {
    long keptTs = startWithARow();
    assertRebuildLoses(TimestampRanges.at(keptTs + TimeUnit.DAYS.toMicros(days), keptTs));
    assertFalse(history("db-1").hasLost(keptTs));
  }

  @Test
  void aRebuildLosesTheTokensOfAHistoryThatWasItselfRestored() throws IOException {
    DiskDatabase.restore(backUpARow(), cluster.directory("db-1"), 0);
    cluster.startAll();
    assertAllHave(cluster.run("UPDATE t SET v = v"), "first");
    cluster.stop("db-1");
    assertRebuildLoses(cluster.run("INSERT INTO t VALUES (2, 'lost')") + TimeUnit.DAYS.toMicros(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreLosesTheTokensOfClocksThatWentAheadAfterItsBackup(boolean hasFileOfTime)
      throws IOException {
    Path backup = backUpARow();
    if (hasFileOfTime) {
      // An earlier release wrote it.
      Files.writeString(backup.resolve("TIME"), Instant.now() + "\n");
    }
    long lostTs = 1_000 * System.currentTimeMillis() + TimeUnit.DAYS.toMicros(1);
    restoreAlone(backup, 0);
    assertTrue(history("db-1").hasLost(lostTs), "a lost commit's token passes");
  }

  @Test
  void aSecondRestoreOfOneBackupLosesTheTokensOfTheFirst() throws IOException {
    Path backup = backUpARow();
    long firstTs = restoreAlone(backup, 0);
    long secondTs = restoreAlone(backup, 0);
    assertTrue(history("db-1").hasLost(firstTs));
    restoreAlone(backup, secondTs);
    assertTrue(history("db-1").hasLost(secondTs + TimeUnit.DAYS.toMicros(1)));
  }

  @Test
  void timestampsFollowTheClockAfterARestoreAndARestart() throws IOException {
    long firstTs = restoreAlone(backUpARow(), 0);
    cluster.stopAll();
    long beforeMicros = 1_000 * System.currentTimeMillis();
    cluster.startAll();
    long ts = cluster.run("UPDATE t SET v = v");
    long micros = TimestampRanges.timeOf(ts);
    assertTrue(beforeMicros <= micros && micros <= 1_000 * (System.currentTimeMillis() + 1));
    assertTrue(history("db-1").hasLost(TimestampRanges.at(beforeMicros, firstTs)), "it is skipped");
  }

  /** Gives the timestamp of the new history's first write. */
  private long restoreAlone(Path backup, long aboveTs) throws IOException {
    cluster.stopAll();
    FileUtils.deleteFully(cluster.directory("db-1"));
    DiskDatabase.restore(backup, cluster.directory("db-1"), aboveTs);
    list(1);
    cluster.startAll();
    return cluster.run("INSERT INTO t VALUES (2, 'new')");
  }

  private void assertRebuildLoses(long token) throws IOException {
    cluster.stopAll();
    DiskDatabase.rebuild(cluster.directory("db-1"), 0);
    list(1);
    cluster.startAll();
    cluster.run("INSERT INTO t VALUES (3, 'new')");
    assertTrue(history("db-1").hasLost(token), "a lost commit's token passes");
  }

  @Test
  void aReplacementThatIsSentADamagedSnapshotGetsAnother() throws IOException {
    DiskDatabase.restore(backUpARow(), cluster.directory("db-1"), 0);
    cluster.startAll();
    assertAllHave(cluster.run("INSERT INTO t VALUES (2, 'new')"), "first;new");
    String lost = cluster.follower();
    cluster.stop(lost);
    FileUtils.deleteFully(cluster.directory(lost));
    for (String name : allBut(lost)) {
      DataDirectory directory = new DataDirectory(cluster.directory(name));
      for (Path file :
          DataDirectory.list(directory.snapshot(directory.listSnapshots().getLast()))) {
        if (file.toString().endsWith(".sst")) {
          // A new file, since the state shares the old one.
          byte[] bytes = Files.readAllBytes(file);
          bytes[3] ^= 1;
          Files.delete(file);
          Files.write(file, bytes);
        }
      }
    }
    cluster.start(lost);
    eventually(() -> cluster.run("UPDATE t SET v = v") > 0 ? history(lost) : null);
    assertAllHave(cluster.run("UPDATE t SET v = v"), "first;new");
  }

  @Test
  void aLeaderThatFindsItsRowsDamagedHandsOverAndSaysSo() throws IOException {
    startWithARow();
    String damaged = cluster.leader();
    cluster.backUp(damaged, 0, root.resolve("flushed"));
    for (Path file : DataDirectory.list(cluster.directory(damaged).resolve("state"))) {
      if (file.toString().endsWith(".sst")
          && Files.readString(file, StandardCharsets.ISO_8859_1).contains("first")
          && Files.readString(file, StandardCharsets.ISO_8859_1).contains("default")) {
        try (FileChannel rows = FileChannel.open(file, StandardOpenOption.WRITE)) {
          rows.write(ByteBuffer.wrap(new byte[] {-1, -1}), 3);
        }
      }
    }
    assertEquals(
        "XX000",
        assertThrows(SqlException.class, () -> cluster.select(damaged, 0, "SELECT v FROM t"))
            .state());
    Database database = cluster.running.get(damaged).database();
    assertTrue(eventually(database::obstacle).contains("are damaged"));
    eventually(() -> cluster.leader().equals(damaged) ? null : 1);
    assertEquals("first", cluster.select(cluster.leader(), 0, "SELECT v FROM t"));
  }

  @Test
  void aReplicaOfTheLastReleaseGetsNoAnswerToItsRollCall() throws IOException {
    cluster.start("db-1");
    // Any message will do, since the call is turned away by its name.
    var rollCall =
        RaftServerProtocolServiceGrpc.getRequestVoteMethod().toBuilder()
            .setFullMethodName("tidemark.Replica/standing")
            .build();
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(three.getFirst().address())
            .proxyDetector(_ -> null)
            .usePlaintext()
            .build();
    try {
      StatusRuntimeException refusal =
          assertThrows(
              StatusRuntimeException.class,
              () ->
                  ClientCalls.blockingUnaryCall(
                      channel,
                      rollCall,
                      CallOptions.DEFAULT,
                      RequestVoteRequestProto.getDefaultInstance()));
      assertEquals(Status.Code.UNIMPLEMENTED, refusal.getStatus().getCode());
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void twoDisksThatTheThirdHasSeenFurtherOnWaitUntilOneIsPutRight() throws IOException {
    startWithARow();
    cluster.stopAll();
    List<Path> copies = List.of(copyOf("db-1"), copyOf("db-2"));
    cluster.startAll();
    assertAllHave(cluster.run("UPDATE t SET v = 'second'"), "second");
    cluster.stop("db-3");
    long label = cluster.run("UPDATE t SET v = 'third'");
    cluster.stopAll();
    Path newest = setAside("db-1");
    put(copies.getFirst(), "db-1");
    put(copies.getLast(), "db-2");
    cluster.startAll();
    assertWaiting("db-1, db-2 have lost their data or gone back", "db-1", "db-2", "db-3");
    cluster.stop("db-1");
    put(newest, "db-1");
    cluster.start("db-1");
    assertAllHave(label, "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatRanOnAnOldCopyDoesNotOverwriteTheNewestFolders(boolean haveCrashed)
      throws IOException {
    startWithARow();
    cluster.stopAll();
    List<Path> copies = List.of(copyOf("db-1"), copyOf("db-2"), copyOf("db-3"));
    cluster.startAll();
    long label = cluster.run("UPDATE t SET v = 'newest'");
    assertAllHave(label, "newest");
    cluster.stopAll();
    List<Path> newest = List.of(setAside("db-1"), setAside("db-2"));
    for (int i = 0; i < 3; i++) {
      put(copies.get(i), ALL.get(i));
    }
    cluster.startAll();
    cluster.run("DELETE FROM t WHERE id = 2");
    // The next term outranks the newest folders'.
    cluster.stop(cluster.leader());
    cluster.run("DELETE FROM t WHERE id = 2");
    cluster.stopAll();
    cluster.startAll();
    assertAllHave(cluster.run("DELETE FROM t WHERE id = 2"), "first");
    cluster.stopAll();
    put(newest.getFirst(), "db-1");
    put(newest.getLast(), "db-2");
    for (String name : haveCrashed ? ALL : List.<String>of()) {
      FileUtils.deleteFully(cluster.directory(name).resolve("state"));
    }
    cluster.startAll();
    assertWaiting("hold different commits", "db-1", "db-2", "db-3");
    cluster.stop("db-3");
    setAside("db-3");
    cluster.start("db-3");
    assertAllHave(label, "newest");
  }

  @Test
  void theTokenOfACommitThatAnOldCopyLacksFailsAlsoAfterARebuild() throws IOException {
    list(1);
    long kept = startWithARow();
    cluster.stopAll();
    Path copy = copyOf("db-1");
    cluster.startAll();
    long lost = cluster.run("UPDATE t SET v = 'lost'");
    cluster.stopAll();
    put(copy, "db-1");
    for (int round = 0; round < 2; round++) {
      cluster.startAll();
      long later = cluster.run("INSERT INTO t VALUES ($1, 'later')", 10 + round);
      List<Write.Step> steps = List.of(Sql.step("DELETE FROM t"));
      Write write = new Write(UUID.randomUUID(), 0, lost, List.of(), steps, Write.Ending.COMMIT);
      assertEquals("22023", Sql.state(cluster.write(write)));
      assertFalse(history("db-1").hasLost(kept) || history("db-1").hasLost(later - 1));
      cluster.stopAll();
      DiskDatabase.rebuild(cluster.directory("db-1"), 0);
    }
  }

  @Test
  void aCommitThatNoOtherNodeSawIsLostIfBothOfItsDisksAreSetBack() throws IOException {
    startWithARow();
    cluster.stop("db-3");
    List<Path> copies = new ArrayList<>();
    for (String name : allBut("db-3")) {
      cluster.stop(name);
      copies.add(copyOf(name));
      cluster.start(name);
      assertAllHave(cluster.run("DELETE FROM t WHERE id = 2"), "first");
    }
    cluster.run("UPDATE t SET v = 'second'");
    cluster.stopAll();
    put(copies.getFirst(), "db-1");
    put(copies.getLast(), "db-2");
    cluster.startAll();
    assertAllHave(cluster.run("DELETE FROM t WHERE id = 2"), "first");
  }

  @Test
  void tablesWithoutTheirLogAreRefused() throws IOException {
    list(1);
    startWithARow();
    cluster.stopAll();
    FileUtils.deleteFully(cluster.directory("db-1").resolve("raft"));
    assertFails("no Raft log", () -> cluster.start("db-1"));
    assertFails(
        "no replica's data folder", () -> DiskDatabase.rebuild(cluster.directory("db-1"), 0));
  }

  @Test
  void raftListensWhereItIsTold() throws IOException {
    list(1);
    cluster.bind = InetAddress.getByName("127.0.0.2");
    cluster.startAll();
    InetSocketAddress listed = NetUtils.createSocketAddr(three.getFirst().address());
    new Socket(cluster.bind, listed.getPort()).close();
    assertThrows(
        IOException.class, () -> new Socket(listed.getAddress(), listed.getPort()).close());
  }
}

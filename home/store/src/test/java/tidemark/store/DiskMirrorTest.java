package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.origin.Database;
import tidemark.store.election.Election;
import tidemark.store.files.DataDirectory;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.intake.RowKey;
import tidemark.store.intake.Seal;
import tidemark.store.intake.SlotSight;
import tidemark.store.intake.Upstream;
import tidemark.testkit.FreePorts;
import tidemark.testkit.ReleasedFolders;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** Mirrors on real disks and sockets, with the test in the place of PostgreSQL. */
class DiskMirrorTest {
  private static final List<String> HOSTS = List.of("pg:5432", "standby:5432");

  @TempDir Path root;

  private final List<Peer> members = new ArrayList<>();
  private final Map<String, MirrorNode> running = new TreeMap<>();
  private final Map<String, Silent> upstreams = new TreeMap<>();
  private volatile long usableBytes = 100L << 30;

  /** A PostgreSQL whose slot is always free. */
  private static final class Silent implements RemoteUpstream {
    final IdleUpstream idle = new IdleUpstream();

    final Set<String> known = new ConcurrentSkipListSet<>();
    final String database;
    final List<String> hosts;
    volatile String server;
    volatile String refusal = "";
    volatile boolean awaitsWitness;

    Silent(String database, List<String> hosts, String server) {
      this.database = database;
      this.hosts = hosts;
      this.server = server;
    }

    @Override
    public String database() {
      return database;
    }

    @Override
    public List<String> hosts() {
      return hosts;
    }

    @Override
    public String server() {
      return server;
    }

    @Override
    public String refusal() {
      return refusal;
    }

    @Override
    public boolean awaitsWitness() {
      return awaitsWitness;
    }

    @Override
    public void onWitnessed() {
      awaitsWitness = false;
    }

    @Override
    public String failovers() {
      return String.join("", known);
    }

    @Override
    public void learn(String failovers) {
      if (!failovers.isEmpty()) {
        known.add(failovers);
      }
    }

    @Override
    public void lookAtSlot(Consumer<SlotSight> then) {
      then.accept(new SlotSight(SlotSight.Holder.NOBODY, 0));
    }

    @Override
    public Upstream.Follower follow(Intake intake) {
      return idle.follow(intake);
    }
  }

  @AfterEach
  void stopAll() {
    List.copyOf(running.keySet()).forEach(this::stop);
  }

  @Test
  void theLastNodeGoesOnAndAnOldAndAnEmptyOneCatchUpFromIt() throws IOException {
    startAll(3);
    seal("first");
    stop("db-1");
    stop("db-2");
    DataDirectory.delete(root.resolve("db-2"));
    seal("alone");
    start("db-1");
    start("db-2");
    awaitAllInStep();
    stop("db-3");
    assertEquals("alone", position());
    stop("db-1");
    assertEquals("alone", position());
  }

  @Test
  void aCrashLosesNothingButATornEntry() throws IOException {
    startAll(1);
    seal("whole");
    seal("torn");
    stop("db-1");
    DataDirectory folder = new DataDirectory(root.resolve("db-1"));
    DataDirectory.delete(folder.state());
    try (FileChannel file =
        FileChannel.open(folder.entries().resolve("0"), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 1);
    }
    start("db-1");
    assertEquals("whole", position());
  }

  @Test
  void aFullDiskStopsTheMirrorUntilThereIsRoomAndARestartThrowsItAway() throws IOException {
    startAll(1);
    seal("kept");
    usableBytes = 100 << 20;
    awaitObstacle("db-1", "disk is full");
    eventually(() -> database("db-1").leader() == null ? 1 : null);
    usableBytes = 1 << 30;
    assertEquals("kept", position());

    stop("db-1");
    Path timelines = Files.writeString(root.resolve("db-1/TIMELINES"), "pg:5432 1 2\n");
    usableBytes = 100 << 20;
    start("db-1");
    assertFalse(Files.exists(root.resolve("db-1/state")));
    assertTrue(Files.exists(timelines));
    usableBytes = 1 << 30;
    assertEquals("", position());
  }

  @Test
  void aReleasedMirrorOpensWithTheRowsThatWereOnlyInItsRaftLog() throws IOException {
    ReleasedFolders.unzip("format-4", "db-1", root);
    list(1);
    for (int run = 0; run < 2; run++) {
      start("db-1");
      Intake intake = leadersIntake();
      List<RowKey> keys = new ArrayList<>();
      try (Intake.Head head = intake.head()) {
        intake.catalog().tables().forEach(table -> head.forEachDurableKey(table, null, keys::add));
      }
      assertEquals(6, keys.size());
      assertFalse(Files.exists(root.resolve("db-1/raft")));
      stop("db-1");
    }
  }

  @Test
  void aFolderInUseIsRefused() throws IOException {
    startAll(1);
    assertThrows(IOException.class, new DataDirectory(root.resolve("db-1"))::lock);
  }

  @Test
  void ofTwoNodesWithOneNameTheLaterStandsAside() throws IOException {
    startAll(2);
    Peer self = new Peer("db-2", "home", "127.0.0.1:" + FreePorts.one());
    try (MirrorNode twin =
        MirrorNode.start(
            root.resolve("twin"),
            self,
            List.of(members.getFirst(), self),
            new Silent("shop", HOSTS, "1"),
            Metrics.NONE,
            () -> usableBytes)) {
      eventually(
          () ->
              String.valueOf(twin.store().database().obstacle()).contains("has its name")
                  ? 1
                  : null);
      awaitAllInStep();
      seal("beside a twin");
      stop("db-1");
      assertEquals("beside a twin", position());
      assertNull(twin.store().database().leader());
    }
  }

  @Test
  void aRunningMirrorHearsOfTheOthersFailovers() throws IOException {
    startAll(3);
    upstreams.get("db-1").known.add("a promotion");
    eventually(() -> upstreams.get("db-3").known.contains("a promotion") ? 1 : null);
  }

  @Test
  void mirrorsMustLeadToOneDatabaseEvenAfterAnOrderlyStop() throws IOException {
    startAll(3);
    for (Silent wrong :
        List.of(
            new Silent("test", HOSTS, "1"),
            new Silent("shop", HOSTS, "2"),
            new Silent("shop", List.of("staging:5432"), "2"))) {
      stop("db-3");
      start("db-3", wrong);
      assertKeptOut("db-3", "the same --postgres");
    }
    for (Silent right :
        List.of(
            new Silent("shop", List.of("alias:5432"), "1"),
            new Silent("shop", List.of("pg:5432"), ""))) {
      stop("db-3");
      start("db-3", right);
      awaitAllInStep();
      assertFalse(isTurnedAway("db-3"));
    }
  }

  @Test
  void aNodeThatWasTurnedAwayStaysSoUntilOneThatAgreesIsInTouch() throws IOException {
    startAll(3);
    stop("db-3");
    stop("db-2");
    eventually(() -> "db-1".equals(database("db-1").leader()) ? 1 : null);
    start("db-3", new Silent("shop", List.of("staging:5432"), "2"));
    assertKeptOut("db-3", "the same --postgres");
    assertFalse(isTurnedAway("db-1"));
    stop("db-1");
    assertKeptOut("db-3", "the same --postgres");

    start("db-2", new Silent("shop", List.of("staging:5432"), "2"));
    awaitAllInStep();
    assertFalse(isTurnedAway("db-3") || isTurnedAway("db-2"));
  }

  @Test
  void aNodeThatWasTurnedAwayLeadsOnceTheRecordRefusesTheOther() throws IOException {
    list(2);
    Silent wrong = new Silent("shop", List.of("staging:5432"), "2");
    start("db-2", wrong);
    eventually(() -> "db-2".equals(database("db-2").leader()) ? 1 : null);
    start("db-1");
    assertKeptOut("db-1", "the same --postgres");
    wrong.refusal = "the record lists other servers";
    eventually(() -> "db-1".equals(database("db-1").leader()) ? 1 : null);
    assertFalse(isTurnedAway("db-1"));
  }

  @Test
  void nodesThatTheRecordRefusesNeitherLeadNorHinderAnotherThoughTheyAreMost() throws IOException {
    list(3);
    for (String name : List.of("db-2", "db-3")) {
      Silent wrong = new Silent("shop", List.of("staging:5432"), "");
      wrong.refusal = "the record lists other servers";
      start(name, wrong);
      awaitObstacle(name, wrong.refusal);
    }
    start("db-1");
    eventually(() -> "db-1".equals(database("db-1").leader()) ? 1 : null);
    assertFalse(isTurnedAway("db-1"));
    assertNull(database("db-2").leader());
    assertNull(database("db-3").leader());
  }

  @Test
  void aNewNodeWaitsForMostOfTheOthersButOnlyUntilItHasHeldASeal() throws IOException {
    list(3);
    startWithoutRecord("db-1");
    awaitObstacle("db-1", "Its folder is new");
    assertTrue(upstreams.get("db-1").awaitsWitness);

    startWithoutRecord("db-2");
    awaitAllInStep();
    seal("first");
    String leader = Objects.requireNonNull(database("db-1").leader());
    stopAll();
    startWithoutRecord(leader);
    eventually(() -> upstreams.get(leader).awaitsWitness ? null : 1);
    awaitAllInStep();
  }

  private void startWithoutRecord(String name) throws IOException {
    Silent upstream = new Silent("shop", HOSTS, "1");
    upstream.awaitsWitness = true;
    start(name, upstream);
  }

  @Test
  void aMirrorAmongTheReplicasOfABuiltInDatabaseIsKeptOut() throws IOException {
    list(3);
    try (EventLoopScheduler thread = new EventLoopScheduler("db-1")) {
      ClusterNetwork network =
          new ClusterNetwork(thread, members.getFirst(), Credentials.insecure(), Metrics.NONE);
      Election.turnAway(network.on(thread));
      network.start(Addresses.lookUp(members.getFirst().address()), /* acceptFarSites= */ false);
      start("db-3", new Silent("shop", List.of("pg:5432"), "1"));
      assertKeptOut(
          "db-3",
          "given pg:5432/shop (the server that started at 1) to mirror, but db-1 is given no PostgreSQL");
    }
  }

  @Test
  void aLeaderThatCannotReachPostgresPassesTheLeadToOneThatCan() throws IOException {
    startAll(3);
    String connected = "db-3".equals(database("db-1").leader()) ? "db-2" : "db-3";
    upstreams.forEach((name, upstream) -> upstream.server = name.equals(connected) ? "1" : "");
    eventually(() -> connected.equals(database(connected).leader()) ? 1 : null);
  }

  private void list(int count) throws IOException {
    for (int n = 1; n <= count; n++) {
      members.add(new Peer("db-" + n, "home", "127.0.0.1:" + FreePorts.one()));
    }
  }

  private void startAll(int count) throws IOException {
    list(count);
    for (Peer member : members) {
      start(member.name());
    }
    awaitAllInStep();
  }

  private void start(String name) throws IOException {
    start(name, new Silent("shop", HOSTS, "1"));
  }

  private void start(String name, Silent upstream) throws IOException {
    Peer self = members.stream().filter(peer -> peer.name().equals(name)).findAny().orElseThrow();
    upstreams.put(name, upstream);
    running.put(
        name,
        MirrorNode.start(
            root.resolve(name), self, members, upstream, Metrics.NONE, () -> usableBytes));
  }

  private void stop(String name) {
    upstreams.remove(name);
    running.remove(name).close();
  }

  private Database database(String name) {
    return running.get(name).store().database();
  }

  private boolean isTurnedAway(String name) {
    return running.get(name).store().isTurnedAway();
  }

  private void awaitAllInStep() {
    eventually(
        () ->
            running.keySet().stream()
                    .allMatch(
                        name ->
                            database(name).leader() != null && database(name).obstacle() == null)
                ? 1
                : null);
  }

  private void awaitObstacle(String name, String words) {
    eventually(() -> String.valueOf(database(name).obstacle()).contains(words) ? 1 : null);
  }

  private void assertKeptOut(String name, String reason) {
    awaitObstacle(name, reason);
    LockSupport.parkNanos(1_500 * Scheduler.MILLIS);
    eventually(() -> isTurnedAway(name) ? 1 : null);
    assertNull(database(name).history());
    assertNull(database(name).leader());
  }

  private Intake leadersIntake() {
    return eventually(
        () ->
            upstreams.values().stream()
                .map(upstream -> upstream.idle.intake)
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null));
  }

  private void seal(String position) {
    Intake intake = leadersIntake();
    CompletableFuture<Long> applied = new CompletableFuture<>();
    Seal seal =
        new Seal(
            intake.closedTs() + 10,
            0,
            0,
            List.of(),
            null,
            null,
            List.of(),
            position.getBytes(StandardCharsets.UTF_8));
    assertDoesNotThrow(() -> intake.seal(seal, applied::complete));
    applied.orTimeout(30, TimeUnit.SECONDS).join();
  }

  private String position() {
    return new String(leadersIntake().position(), StandardCharsets.UTF_8);
  }
}

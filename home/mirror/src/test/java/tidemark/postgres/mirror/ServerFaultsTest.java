package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Database;
import tidemark.origin.History;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.Machine;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.sql.catalog.Origin;
import tidemark.testkit.Postgres;

/** PostgreSQL stops, goes back in time, waits for a standby, or loses the slot. */
class ServerFaultsTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";

  @Test
  void aStopIsNotHeldUpAndNeitherItNorACrashCostsACopy() throws Exception {
    serveSmallTable();
    int index = indexOf("t");
    app.run("UPDATE t SET n = 1");
    server.stop();
    assertNoProof();
    server.resume();
    app = connect("app");
    app.run("UPDATE t SET n = n + 1");
    assertStillMirrored(index, ALL);
    app.run("UPDATE t SET n = n + 1");
    server.crash();
    server.resume();
    app = connect("app");
    app.run("UPDATE t SET n = n + 1");
    assertStillMirrored(index, ALL);
  }

  @Test
  void aRestoredDiskIsCaughtAndTimestampsStillRise(@TempDir Path empty) throws Exception {
    discardServerAfterwards();
    makeSmallTable();
    Instant start = Instant.parse("2027-01-01T00:00:00Z");
    startHome(1, withWallClockAt(start));
    assertMirrored(ALL);
    server.stop();
    server.saveDisk();
    server.resume();
    app = connect("app");
    app.run("INSERT INTO t SELECT g, g FROM generate_series(10, 20000) g");
    assertMirrored("SELECT count(*) FROM t");
    long lostTs = home.prove();
    server.crash();
    server.restoreDisk();
    server.resume();
    app = connect("app");
    assertMirrored(ALL);
    assertTrue(home.prove() > lostTs);
    app.run("UPDATE t SET n = 0");
    long token = home.catalog().origin().token(app.position());
    assertTrue(token > lostTs && home.prove() >= token);
    assertEquals(app.select(ALL), home.selectAt(token, ALL));

    long lastTs = home.prove();
    home.close();
    // Each of the two restarts has added a leap, which is worth this long by the clock.
    Duration leap = Duration.ofMillis(4_096);
    home = closing(new Home(empty, 1, withWallClockAt(start.plus(leap.multipliedBy(2)))));
    assertMirrored(ALL);
    assertTrue(home.prove() > lastTs);
  }

  @Test
  void aRestoredDiskWhoseWalHasGrownPastTheOldPlaceIsCaught() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    server.stop();
    server.saveDisk();
    server.resume();
    connect("app").run("DELETE FROM t");
    assertEquals("", home.select(ALL));
    home.stop("db-1");
    server.crash();
    server.restoreDisk();
    server.resume();
    app = connect("app");
    app.run("INSERT INTO t SELECT g, g FROM generate_series(10, 20000) g");
    home.start("db-1");
    assertMirrored("SELECT count(*) FROM t");
    assertEquals(1, home.count("postgres_restarts"));
  }

  @Test
  void aHomeOnAnOldCopyOfItsDiskStartsANewHistory(@TempDir Path saved) throws Exception {
    serveSmallTable();
    home.stop("db-1");
    Path folder = home.folder("db-1");
    assertEquals(
        0,
        new ProcessBuilder("cp", "-a", folder.toString(), saved.resolve("old").toString())
            .start()
            .waitFor());
    home.start("db-1");
    app.run("UPDATE t SET n = 0");
    long position = app.position();
    assertMirrored(ALL);
    History before = home.history();
    String confirmed = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots";
    Wait.until("the slot to move", () -> Origin.parsePosition(app.select(confirmed)) > position);
    home.stop("db-1");
    Files.move(folder, saved.resolve("new"));
    Files.move(saved.resolve("old"), folder);
    home.start("db-1");
    home.prove();
    assertNotEquals(before, home.history());
    assertMirrored(ALL);
  }

  /** That is how PostgreSQL looks to a home that is resumed from a snapshot of its memory. */
  @Test
  void aRunningHomeWhoseSlotHasGoneOnWithoutItStartsANewHistory() throws Exception {
    serveSmallTable();
    History before = home.history();
    administer("ALTER ROLE app NOLOGIN");
    try {
      Client superuser = connect("tidemark");
      String slot = "SELECT %s::text FROM pg_replication_slots";
      superuser.run(slot.formatted("pg_terminate_backend(active_pid)"));
      Wait.until("the stream to end", () -> app.select(slot.formatted("active")).equals("false"));
      app.run("UPDATE t SET n = 0");
      app.run(slot.formatted("pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn())"));
    } finally {
      administer("ALTER ROLE app LOGIN");
    }
    assertMirrored(ALL);
    assertNotEquals(before.id(), home.history().id());
  }

  @Test
  void aSlotThatIsMadeAgainIsCaught() throws Exception {
    serveSmallTable();
    home.stop("db-1");
    String slot = app.select("SELECT slot_name FROM pg_replication_slots");
    app.run("UPDATE t SET n = 0");
    Wait.forValue("the slot", () -> app.select("SELECT pg_drop_replication_slot('" + slot + "')"));
    app.run("SELECT pg_create_logical_replication_slot('" + slot + "', 'pgoutput')");
    home.start("db-1");
    assertMirrored(ALL);
  }

  @Test
  void anAbandonedSlotGivesUpItsWalAndIsReplaced() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    home.stop("db-1");
    configure("max_slot_wal_keep_size", "1MB");
    Wait.until(
        "the slot to be lost",
        () -> {
          app.run("UPDATE t SET n = n + 1");
          administer("SELECT pg_switch_wal()", "CHECKPOINT");
          return app.select("SELECT wal_status FROM pg_replication_slots").equals("lost");
        });
    configure("max_slot_wal_keep_size", "1GB");
    home.start("db-1");
    assertMirrored(ALL);
  }

  @Test
  void statusShowsTheWalThatAnOpenWriteMakesTheSlotKeep() throws Exception {
    serveSmallTable();
    connect("app").run("BEGIN", "UPDATE t SET n = 0");
    app.run("SELECT pg_logical_emit_message(false, 'filler', repeat('x', 3000000))");
    Wait.until(
        "the WAL to be read but kept",
        () -> home.status().slot().retainedBytes() - home.status().slot().lagBytes() > 3_000_000);
    assertEquals(4L << 30, home.status().slot().limitBytes());
  }

  @Test
  void aFailoverToALaggingStandbyShowsOnlyWhatThatHas() throws Exception {
    discardServerAfterwards();
    makeSmallTable();
    Postgres standby = closing(server.startStandby());
    startHome(1, new MirrorSettings(url(standby), TableFilter.ALL, LIMITS));
    assertMirrored(ALL);
    standby.stop();
    app.run("DELETE FROM t");
    assertEquals("", home.select(ALL));
    server.crash();
    standby.resume();
    standby.promote();
    app = closing(new Client(standby.port(), database, "app"));
    app.run("UPDATE t SET n = 1");
    assertEquals("1,1;2,1;3,1", home.awaitServed(ALL));
  }

  @Test
  void anOldPrimaryThatLivesOnIsLeftForGood() throws Exception {
    discardServerAfterwards();
    makeSmallTable();
    Postgres standby = closing(server.startStandby());
    PostgresUrl url = url(standby);
    closing(new HostWatch(url));
    startHome(1, new MirrorSettings(url, TableFilter.ALL, LIMITS));
    assertMirrored(ALL);
    assertTrue(url.primaryChoice().confirm(url.hosts().getFirst()).get());
    standby.promote();
    assertFalse(url.primaryChoice().confirm(url.hosts().getFirst()).get(), "not a moment later");
    app = closing(new Client(standby.port(), database, "app"));
    app.run("UPDATE t SET n = 1");
    Wait.until("the new primary's rows", () -> "1,1;2,1;3,1".equals(home.select(ALL)));

    PostgresUrl ofNewNode = url(standby);
    closing(new HostWatch(ofNewNode));
    assertEquals(String.valueOf(standby.port()), closing(Link.open(ofNewNode)).setting("port"));
    standby.crash();
    assertThrows(SQLException.class, () -> Link.open(url));
    assertNoProof();
  }

  @Test
  void aStandbyThatInheritsTheSlotSparesTheCopy() throws Exception {
    assumeTrue(Integer.parseInt(app.select("SHOW server_version_num")) >= 17_0000);
    discardServerAfterwards();
    makeSmallTable();
    Postgres standby = closing(server.startStandby());
    administer("SELECT pg_create_physical_replication_slot('standby')");
    Client second = closing(new Client(standby.port(), "postgres", "tidemark"));
    second.run(
        "ALTER SYSTEM SET primary_conninfo = '%s dbname=postgres'"
            .formatted(second.select("SHOW primary_conninfo").replace("'", "''")),
        "ALTER SYSTEM SET primary_slot_name = standby",
        "ALTER SYSTEM SET hot_standby_feedback = on",
        "ALTER SYSTEM SET sync_replication_slots = on",
        "ALTER SYSTEM SET wal_receiver_status_interval = 1",
        "SELECT pg_reload_conf()");
    configure("synchronous_standby_names", "standby");
    configure("synchronized_standby_slots", "standby");
    startHome(1, new MirrorSettings(url(standby), TableFilter.ALL, LIMITS));
    assertMirrored(ALL);
    int index = indexOf("t");
    Wait.until(
        "the standby to have the slot",
        () -> {
          administer("SELECT pg_log_standby_snapshot()");

          return second
              .select("SELECT synced AND NOT temporary FROM pg_replication_slots")
              .equals("true");
        });
    app.run("UPDATE t SET n = 1");
    server.crash();
    standby.promote();
    app = closing(new Client(standby.port(), database, "app"));
    app.run("UPDATE t SET n = n + 1");
    assertStillMirrored(index, ALL);
  }

  @Test
  void nothingIsSealedWhileASynchronousStandbyIsSilent() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    configure("synchronous_standby_names", "absent");
    Client superuser = connect("tidemark");
    String waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    Wait.until("a heartbeat to wait", () -> !superuser.select("SELECT pid " + waiting).isEmpty());
    AtomicBoolean isOver = new AtomicBoolean();
    // A cancelled heartbeat succeeds, with a warning. And any role can send a message like ours.
    CompletableFuture<Void> forger =
        inBackground(
            () -> {
              while (!isOver.get()) {
                superuser.run(
                    "SET synchronous_commit = local",
                    "SELECT pg_cancel_backend(pid) "
                        + waiting
                        + " AND application_name = 'tidemark'",
                    "SELECT pg_logical_emit_message(true, 'tidemark', int8send(1)), pg_sleep(0.1)");
              }
              return null;
            });
    assertNoProof();
    CompletableFuture<Void> write = inBackground(connect("app"), "UPDATE t SET n = 0");
    assertNoProof();
    assertEquals("1,10;2,20;3,30", home.selectAt(0, ALL));
    configure("synchronous_standby_names", "");
    write.join();
    isOver.set(true);
    forger.join();
    assertMirrored(ALL);
  }

  @Test
  void aStreamedCommitIsNotServedUntilPostgresShowsIt() throws Exception {
    assertNothingIsSealedUntilShown("UPDATE t SET n = 0");
  }

  /** The stream obeys it at once, and so leaves out the update. */
  @Test
  void noSealPassesAnUnpublishingThatPostgresDoesNotShowYet() throws Exception {
    assertNothingIsSealedUntilShown(
        "ALTER PUBLICATION tidemark DROP TABLE t", "UPDATE t SET n = 0");
  }

  private void assertNothingIsSealedUntilShown(String commit, String... later) throws Exception {
    discardServerAfterwards();
    Postgres standby = closing(server.startStandby());
    configure("synchronous_standby_names", "standby");
    serveSmallTable();
    // Heartbeats wait only for the standby's disk, and this write waits for its paused replay.
    Client replay = closing(new Client(standby.port(), "postgres", "tidemark"));
    replay.run("SELECT pg_wal_replay_pause()");
    Wait.until(
        "the pause",
        () -> replay.select("SELECT pg_get_wal_replay_pause_state()").equals("paused"));
    CompletableFuture<Void> write =
        inBackground(connect("app"), "SET synchronous_commit = remote_apply", commit);
    Wait.until(
        "the write to wait",
        () ->
            app.select(
                    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = '%s'"
                        .formatted(commit))
                .equals("1"));
    app.run(later);
    assertNoProof();
    assertEquals("1,10;2,20;3,30", home.selectAt(0, ALL));
    replay.run("SELECT pg_wal_replay_resume()");
    write.join();
    assertMirrored(ALL);
  }

  @Test
  void standsAsideRatherThanBecomeASynchronousStandby() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    closing(server.startStandby());
    configure("synchronous_standby_names", "*");
    app.run("UPDATE t SET n = 0");
    awaitTrouble("synchronous_standby_names");
    Wait.until(
        "the slot to go", () -> app.select("SELECT slot_name FROM pg_replication_slots").isEmpty());
    assertNull(home.select(ALL));
    configure("synchronous_standby_names", "standby");
    assertMirrored(ALL);
  }

  @Test
  void sitesCanJoinWhileTheSlotWaitsForAnOpenWrite() throws Exception {
    makeSmallTable();
    Client open = connect("app");
    open.run("BEGIN", "UPDATE t SET n = 0");
    startHome();
    awaitTrouble("making the slot");
    assertNull(home.select(ALL));
    assertEquals(database, home.catalog().origin().database());
    open.run("COMMIT");
    assertMirrored(ALL);
  }

  @Test
  void aSecondClusterLeavesTheSlotAlone(@TempDir Path elsewhere) throws Exception {
    serveSmallTable();
    int index = indexOf("t");
    Home second =
        closing(new Home(elsewhere, 1, new MirrorSettings(url(), TableFilter.ALL, LIMITS)));
    Wait.until(
        "it to say why", () -> second.status().trouble().contains("only one Tidemark cluster"));
    app.run("UPDATE t SET n = 0");
    assertStillMirrored(index, ALL);
  }

  /** The wall clock stands still, so that it does not matter when and how fast the test runs. */
  private MirrorSettings withWallClockAt(Instant now) {
    PostgresUrl real = url();
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            return method.getName().equals("now") ? now : method.invoke(real.machine(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Machine machine =
        (Machine)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Machine.class}, handler);
    PostgresUrl url =
        new PostgresUrl(
            real.hosts(),
            database,
            "app",
            PASSWORD,
            real.parameters(),
            real.primaryChoice(),
            machine);
    return new MirrorSettings(url, TableFilter.ALL, LIMITS);
  }

  private void assertNoProof() {
    SqlException refusal = assertThrows(SqlException.class, () -> home.<Long>ask(Database::prove));
    assertEquals(SqlState.READ_REFUSED, refusal.state());
  }
}

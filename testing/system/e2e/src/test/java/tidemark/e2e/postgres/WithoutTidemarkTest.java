package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Installation;
import tidemark.testkit.Postgres;

/**
 * No node runs here. Each test shows on PostgreSQL alone, with a standby or behind PgBouncer what
 * docs/known-issues.md does not count among our bugs. If one fails, its entry may be ours again.
 */
class WithoutTidemarkTest {
  private static final String VALUE = "SELECT value FROM cell";

  private static Installation installation;
  private static Postgres server;
  private RawClient admin;
  private RawClient client;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    installation = Installation.copyTo(dir);
    server = Postgres.startLogical(installation.programs());
    Files.writeString(
        server.data().resolve("pg_hba.conf"), "host all,replication all 127.0.0.1/32 trust");
    try (Session first = new Session(Fronted.connect(server.port(), "postgres", "tidemark", ""))) {
      first.jdbc().createStatement().execute("CREATE ROLE app LOGIN REPLICATION");
      first.jdbc().createStatement().execute("CREATE DATABASE shop OWNER app");
    }
    server.stop();
    server.resume();
  }

  @BeforeEach
  void connect() throws IOException {
    admin = new RawClient(server.port(), "tidemark");
    client = new RawClient(server.port(), "app");
    assertEquals(
        "INSERT 0 1",
        last(
            client,
            """
            DROP TABLE IF EXISTS cell; CREATE TABLE cell (id int PRIMARY KEY, value text);
            INSERT INTO cell VALUES (1, 'first')"""));
  }

  @AfterEach
  void disconnect() throws IOException {
    admin.close();
    client.close();
  }

  @AfterAll
  static void stop() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  private static void signal(long processId, String signal) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", "-" + signal, "" + processId).start().waitFor());
    Path status = Path.of("/proc", "" + processId, "status");
    if (signal.equals("STOP")) {
      Eventually.expect("it to stop", () -> Files.readString(status).contains("State:\tT"));
    }
  }

  private void await(String what, String condition) throws Exception {
    Eventually.expect(what, () -> last(admin, "SELECT " + condition).equals("t"));
  }

  private void awaitEndOf(RawClient gone) throws Exception {
    await(
        "its process to end",
        "NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = " + gone.processId() + ")");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "DO $$ BEGIN %s; COMMIT; END $$"})
  void aWriteThatItsClientHasGivenUpReplacesALaterOne(String form) throws Exception {
    signal(client.processId(), "STOP");
    try {
      client.send(query(form.formatted("UPDATE cell SET value = 'belated'")));
      client.close();
      assertEquals("UPDATE 1", last(admin, "UPDATE cell SET value = 'next'"));
    } finally {
      signal(client.processId(), "CONT");
    }
    awaitEndOf(client);
    assertEquals("belated", last(admin, VALUE));
  }

  @Test
  void aKilledPoolersWriteCommitsAfterItsRetry(@TempDir Path dir) throws Exception {
    last(admin, "SELECT pg_advisory_lock(1)");
    try (PgBouncer pooler = PgBouncer.start(dir, server.port());
        RawClient pooled = new RawClient(pooler.port(), "app")) {
      pooled.send(query("UPDATE cell SET value = 'old' FROM pg_advisory_xact_lock(1)"));
      await("the write to wait", "EXISTS (SELECT FROM pg_locks WHERE NOT granted)");
      pooler.close();
    }
    assertEquals("UPDATE 1", last(client, "UPDATE cell SET value = 'retry'"));
    last(admin, "SELECT pg_advisory_unlock(1)");
    await("the old write to commit", "(" + VALUE + ") = 'old'");
  }

  @Test
  void locksDoNotOrderAnInsertAndALaterDeleteOfItsKey() throws Exception {
    last(client, "BEGIN; INSERT INTO cell VALUES (2, 'belated')");
    assertEquals("DELETE 0", last(admin, "DELETE FROM cell WHERE id = 2"));
    last(client, "COMMIT");
    assertEquals("belated", last(admin, VALUE + " WHERE id = 2"));
  }

  @Test
  void aStoppedProcessGivesNoAnswerDespiteItsTimeout() throws Exception {
    try (Session direct = new Session(Fronted.connect(server.port(), "shop", "app", ""))) {
      long processId = Long.parseLong(direct.read("SELECT pg_backend_pid()"));
      direct.jdbc().createStatement().execute("SET statement_timeout = 100");
      direct.jdbc().setNetworkTimeout(Runnable::run, 1_000);
      signal(processId, "STOP");
      try {
        assertEquals(
            "08006", assertThrows(SQLException.class, () -> direct.read(VALUE)).getSQLState());
      } finally {
        signal(processId, "CONT");
      }
    }
  }

  @Test
  void aPausedPoolerKeepsItsTransactionsRowsLocked(@TempDir Path dir) throws Exception {
    try (PgBouncer pooler = PgBouncer.start(dir, server.port());
        RawClient pooled = new RawClient(pooler.port(), "app")) {
      last(pooled, "BEGIN; UPDATE cell SET value = 'held'");
      signal(pooler.process().pid(), "STOP");
      pooled.send(query("COMMIT"));
      assertEquals("55P03", last(client, "SET lock_timeout = 500; UPDATE cell SET value = 'next'"));
    }
  }

  @Test
  void aPoolerLosesANameAndASeedAndSharesACompiledFunctionsState(@TempDir Path dir)
      throws Exception {
    last(admin, "CREATE EXTENSION isn");
    String seeded = last(client, "SELECT setseed(0.5); SELECT random()");
    try (PgBouncer pooler = PgBouncer.start(dir, server.port());
        RawClient one = new RawClient(pooler.port(), "app", "application_name", "till");
        RawClient other = new RawClient(pooler.port(), "app")) {
      assertEquals("till", last(one, "SHOW application_name"));
      assertEquals("", last(one, "RESET application_name; SHOW application_name"));
      last(one, "SELECT setseed(0.5)");
      assertNotEquals(seeded, last(one, "SELECT random()"));
      last(one, "SELECT isn_weak(true)");
      Eventually.expect(
          "the other to see that", () -> last(other, "SELECT isn_weak()").equals("t"));
    }
  }

  @Test
  void aPoolerLosesASessionsSettingWithNoError(@TempDir Path dir) throws Exception {
    String show = "SELECT coalesce(current_setting('shop.token', true), '')";
    try (PgBouncer pooler = PgBouncer.start(dir, server.port());
        RawClient one = new RawClient(pooler.port(), "app")) {
      assertEquals("7", last(one, "SET shop.token = 7; " + show));
      assertEquals("", last(one, show));
    }
  }

  @Test
  void anOpenConnectionKeepsACheckThatIsEditedByHand() throws Exception {
    String insert = "INSERT INTO cell VALUES (%d, 'new')";
    last(admin, "ALTER TABLE cell ADD CONSTRAINT small CHECK (id < 100)");
    last(admin, "CREATE TEMP TABLE model (id int CONSTRAINT tiny CHECK (id < 3))");
    assertEquals("INSERT 0 1", last(client, insert.formatted(2)));
    last(
        admin,
        """
        UPDATE pg_constraint SET conbin = (SELECT conbin FROM pg_constraint WHERE conname = 'tiny')
        WHERE conname = 'small'""");
    assertEquals("INSERT 0 1", last(client, insert.formatted(5)));
    try (RawClient newer = new RawClient(server.port(), "app")) {
      assertEquals("23514", last(newer, insert.formatted(6)));
    }
  }

  @Test
  void anOpenConnectionKeepsADictionaryUntilThatIsAltered() throws Exception {
    String words = "SELECT length(to_tsvector('english', 'settee'))";
    assertEquals("1", last(client, words));
    Path file = installation.shared().resolve("tsearch_data/english.stop");
    Files.writeString(file, Files.readString(file) + "settee\n");
    assertEquals("0", last(admin, words));
    assertEquals("1", last(client, words));
    last(admin, "ALTER TEXT SEARCH DICTIONARY english_stem (dummy)");
    assertEquals("0", last(client, words));
  }

  @Test
  void anOpenConnectionKeepsAZonesOldRules(@TempDir Path dir) throws Exception {
    String hour = "SELECT extract(hour FROM timestamptz '2020-01-01Z' AT TIME ZONE 'Asia/Dubai')";
    Installation own = Installation.copyTo(dir);
    try (Postgres other = Postgres.start(own.programs())) {
      other.stop();
      Path zones = useOwnZones(own, other);
      other.resume();
      try (Session older = sessionAt(other, "postgres");
          Session newer = sessionAt(other, "postgres")) {
        assertEquals("4", older.read(hour));
        Files.write(zones.resolve("Asia/Dubai"), Files.readAllBytes(zones.resolve("Asia/Tokyo")));
        assertEquals(List.of("4", "9"), List.of(older.read(hour), newer.read(hour)));
      }
    }
  }

  /** The machine's zones must stay as they are, and their path is compiled into the server. */
  private static Path useOwnZones(Installation own, Postgres stopped) throws Exception {
    String usual = "/usr/share/zoneinfo";
    Path program = own.programs().resolve("postgres");
    String bytes = Files.readString(program, StandardCharsets.ISO_8859_1);
    assumeTrue(bytes.contains(usual + "\0"), "this PostgreSQL has its zones elsewhere");
    // It starts in the folder above its data, and then moves into that.
    String relative = "zones-of-this-test.";
    Files.writeString(program, bytes.replace(usual, relative), StandardCharsets.ISO_8859_1);
    Path zones = stopped.data().resolveSibling(relative);
    assertEquals(0, new ProcessBuilder("cp", "-RL", usual, "" + zones).start().waitFor());
    Files.createSymbolicLink(stopped.data().resolve(relative), zones);
    return zones;
  }

  private static Session sessionAt(Postgres where, String database) throws SQLException {
    return new Session(Fronted.connect(where.port(), database, "tidemark", ""));
  }

  @Test
  void aStandbyOrdersTextByItsOwnMachinesLocaleWithNoWarning(@TempDir Path dir) throws Exception {
    Path swedish = Path.of("/usr/lib/locale/sv_SE.utf8");
    assumeTrue(Files.isDirectory(swedish), "locales-all is not installed");
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.createSymbolicLink(dir.resolve("en_US.utf8"), swedish);
    String order = "SELECT chr(228) < 'z' COLLATE \"en_US.utf8\"";
    try (Postgres standby = server.startStandby()) {
      standby.stop();
      standby.resume(Map.of("LOCPATH", dir.toString()));
      try (RawClient far = new RawClient(standby.port(), "app")) {
        List<String> replies = far.run(order);
        assertEquals(List.of("t", "f"), List.of(last(client, order), RawClient.valuesIn(replies)));
        assertTrue(replies.stream().noneMatch(reply -> reply.startsWith("N")), "" + replies);
      }
    }
  }

  @Test
  void aStandbyMissesAConfirmedWrite() throws Exception {
    try (Postgres standby = server.startStandby();
        RawClient far = new RawClient(standby.port(), "tidemark")) {
      last(far, "SELECT pg_wal_replay_pause()");
      Eventually.expect(
          "it to pause",
          () -> last(far, "SELECT pg_get_wal_replay_pause_state()").equals("paused"));
      assertEquals("UPDATE 1", last(client, "UPDATE cell SET value = 'next'"));
      assertEquals("first", last(far, VALUE));
    }
  }

  @Test
  void aSecondStandbyOfTheSameNameConfirmsWhatTheFirstLacks() throws Exception {
    try (Postgres meant = server.startStandby();
        Postgres _ = server.startStandby()) {
      meant.stop();
      last(admin, "ALTER SYSTEM SET synchronous_standby_names = standby");
      last(admin, "SELECT pg_reload_conf()");
      try {
        await("the other to count", "array(SELECT sync_state FROM pg_stat_replication) = '{sync}'");
        assertEquals("UPDATE 1", last(client, "UPDATE cell SET value = 'next'"));
      } finally {
        last(admin, "ALTER SYSTEM RESET synchronous_standby_names");
        last(admin, "SELECT pg_reload_conf()");
      }
      Files.delete(meant.data().resolve("standby.signal"));
      meant.resume();
      try (RawClient promoted = new RawClient(meant.port(), "app")) {
        assertEquals("first", last(promoted, VALUE));
      }
    }
  }

  @Test
  void aSlotThatNobodyMayReadKeepsItsLog() throws Exception {
    String slot = "SELECT restart_lsn FROM pg_replication_slots";
    last(client, "SELECT pg_create_logical_replication_slot('left', 'pgoutput')");
    try {
      String start = last(admin, slot);
      last(admin, "ALTER ROLE app NOREPLICATION");
      for (int i = 0; i < 3; i++) {
        last(admin, "UPDATE cell SET value = 'next'; SELECT pg_switch_wal(); CHECKPOINT");
      }
      assertEquals(start, last(admin, slot));
      await(
          "its first file to be there",
          "pg_walfile_name('%s') IN (SELECT name FROM pg_ls_waldir())".formatted(start));
    } finally {
      last(admin, "ALTER ROLE app REPLICATION");
      last(admin, "SELECT pg_drop_replication_slot('left')");
    }
  }

  @Test
  void aSlotDecodesTheRowsOfAnUnpublishedTable() throws Exception {
    last(admin, "CREATE PUBLICATION nothing");
    last(admin, "SELECT pg_create_logical_replication_slot('idle', 'pgoutput')");
    try {
      last(client, "INSERT INTO cell SELECT n, 'row' FROM generate_series(2, 10000) n");
      String changes =
          """
          SELECT count(*) FROM pg_logical_slot_get_binary_changes(
            'idle', NULL, NULL, 'proto_version', '1', 'publication_names', 'nothing')""";
      assertEquals("0", last(admin, changes));
      await("the rows to be counted", "total_bytes > 500000 FROM pg_stat_replication_slots");
    } finally {
      last(admin, "SELECT pg_drop_replication_slot('idle')");
    }
  }
}

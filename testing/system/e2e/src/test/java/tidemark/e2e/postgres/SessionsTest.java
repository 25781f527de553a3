package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Deadline;
import tidemark.testkit.KnownBug;

/** What Tidemark adds to PostgreSQL's sessions, and what it does when things fail. */
@SharesCluster
class SessionsTest {
  private static final int POOL_SIZE = 4;
  private static final String NAME = "SELECT name FROM item WHERE id = 1";
  private static final Duration PROMISED = Duration.ofSeconds(10);

  private static Fronted fronted;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            40,
            POOL_SIZE,
            """
            CREATE TABLE item (id int PRIMARY KEY, name text);
            INSERT INTO item VALUES (1, 'one'), (2, 'two');
            CREATE TABLE event (id serial PRIMARY KEY, what text);
            CREATE TABLE stall (id int PRIMARY KEY);
            CREATE TABLE parent (id int PRIMARY KEY);
            CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
            CREATE FUNCTION adopt(int) RETURNS int LANGUAGE sql
              AS 'INSERT INTO parent VALUES ($1); INSERT INTO child VALUES ($1) RETURNING id';
            CREATE UNLOGGED TABLE unlogged (id int);
            CREATE VIEW ringing AS SELECT pg_notify('a', '')::text FROM unlogged;
            CREATE FUNCTION uncounted() RETURNS bigint STABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN (SELECT count(*) FROM unlogged); END';
            CREATE VIEW names AS SELECT name FROM item WHERE random() >= 0;
            """);
  }

  @BeforeEach
  void awaitHealth() throws Exception {
    fronted.cluster().fault("heal");
    Eventually.expect(
        "a write to go through",
        () -> {
          try (Session session = fronted.far()) {
            // The last test's reads may have left the row stale for a connection that has not read
            // it.
            session.read(NAME + " FOR SHARE");
            return session.write("UPDATE item SET name = 'one' WHERE id = 1") > 0;
          }
        });
    fronted.awaitLocal(NAME);
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void whatAPublicationForbidsWorksThroughASite(String mode) throws Exception {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/shop?preferQueryMode=%s"
            .formatted(fronted.port(Fronted.FAR), mode);
    List<String> migrations =
        new ArrayList<>(
            List.of(
                "ALTER TABLE m0 ADD note text; ALTER TABLE m0 DROP CONSTRAINT m0_pkey; UPDATE m0 SET id = 2",
                "DO $$BEGIN IF true THEN ALTER TABLE m1 DROP id; END IF; DELETE FROM m1; END$$",
                "ALTER TABLE IF EXISTS ONLY public.\"m2\" SET UNLOGGED",
                "DO $$BEGIN EXECUTE format('ALTER TABLE %I DROP id', 'm5'); DELETE FROM m5; EXECUTE 'ALTER TABLE m6 SET UNLOGGED'; END$$",
                "ALTER TABLE m7 SET UNLOGGED /* " + "long ".repeat(20_000) + "*/",
                "DROP INDEX CONCURRENTLY m8_id",
                "DELETE FROM m8"));
    if (Integer.parseInt(fronted.direct("SELECT current_setting('server_version_num')"))
        >= 18_0000) {
      migrations.add(
          "ALTER TABLE m3 ADD g int GENERATED ALWAYS AS (n); ALTER TABLE m3 ALTER g SET EXPRESSION AS (-n)");
    }
    try (Connection far = DriverManager.getConnection(url, "app", "secret");
        Statement sql = far.createStatement()) {
      for (int i = 0; i < 9; i++) {
        sql.execute("CREATE TABLE m%d (id int PRIMARY KEY, n int)".formatted(i));
        sql.execute("INSERT INTO m%d VALUES (1, 1)".formatted(i));
      }
      sql.execute(
          "CREATE UNIQUE INDEX m8_id ON m8 (id); ALTER TABLE m8 REPLICA IDENTITY USING INDEX m8_id");
      String published = "SELECT count(*) FROM pg_publication_tables WHERE tablename ~ '^m[0-8]'";
      Eventually.expect("them to be published", () -> fronted.direct(published).equals("9"));
      for (String migration : migrations) {
        sql.execute(migration);
        int results = 1;
        while (sql.getMoreResults() || sql.getUpdateCount() != -1) {
          results++;
        }
        assertEquals(migration.startsWith("DO") ? 1 : migration.split(";", -1).length, results);
      }

      String entry = "SELECT oid FROM pg_publication_rel WHERE prrelid = 'm4'::regclass";
      String before = fronted.direct(entry);
      sql.execute("ALTER TABLE m4 ADD CHECK (n > 0); ALTER TABLE m4 DROP CONSTRAINT m4_n_check");
      assertEquals(before, fronted.direct(entry));
      String faulty = "ALTER TABLE m4 DROP n; SELECT 'é', absent";
      PSQLException error = assertThrows(PSQLException.class, () -> sql.execute(faulty));
      int start = mode.equals("simple") ? 0 : faulty.indexOf(';') + 1;
      assertEquals(
          faulty.indexOf("absent") + 1 - start, error.getServerErrorMessage().getPosition());
      sql.execute("DROP TABLE m0, m1, m2, m3, m4, m5, m6, m7, m8");
    }
  }

  @Test
  void whatAPublicationForbidsWorksForAnOwnerWhoDoesNotOwnThePublication() throws Exception {
    fronted.direct(
        """
        CREATE ROLE migrator LOGIN PASSWORD 'secret' ROLE app;
        CREATE TABLE theirs (id int PRIMARY KEY); CREATE TABLE scratch (id int PRIMARY KEY);
        ALTER TABLE theirs OWNER TO migrator; ALTER TABLE scratch OWNER TO migrator""");
    String ready =
        "SELECT count(*) FROM pg_publication_tables, pg_proc WHERE tablename IN ('theirs', 'scratch')"
            + " AND proname = 'tidemark_unpublish'";
    Eventually.expect("them to be published", () -> fronted.direct(ready).equals("2"));
    try (Connection far = logIn("migrator", "secret");
        Statement sql = far.createStatement()) {
      sql.execute("ALTER TABLE theirs DROP CONSTRAINT theirs_pkey; UPDATE theirs SET id = 2");
      sql.execute("ALTER TABLE scratch SET UNLOGGED");
      assertFails(
          "42501", () -> sql.execute("SELECT tidemark_migrations.tidemark_unpublish('item')"));
    }
  }

  @Test
  void anOwnerWhoMayNotUsePlpgsqlCanDropAColumn() throws Exception {
    dropColumnWithoutPlpgsql("confined", "confined", "", "");
  }

  @Test
  void aSessionThatHasTakenARoleWithoutPlpgsqlCanDropAColumn() throws Exception {
    dropColumnWithoutPlpgsql("taken", "app", "SET ROLE taken", "");
  }

  @KnownBug(failsWith = "permission denied for language plpgsql")
  void aTransactionThatHasJustTakenARoleWithoutPlpgsqlCanDropAColumn() throws Exception {
    String role = Names.fresh("seized");
    dropColumnWithoutPlpgsql(role, "app", "", "SET LOCAL ROLE %s;".formatted(role));
  }

  private static void dropColumnWithoutPlpgsql(
      String owner, String login, String earlier, String justBefore) throws Exception {
    fronted.direct(
        """
        CREATE ROLE %s LOGIN PASSWORD 'secret' ROLE app;
        CREATE TABLE confined (id int PRIMARY KEY, n int); ALTER TABLE confined OWNER TO %1$s;
        GRANT USAGE ON LANGUAGE plpgsql TO app; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC"""
            .formatted(owner));
    try (Connection far = logIn(login, "secret");
        Statement sql = far.createStatement()) {
      sql.execute(earlier);
      sql.execute(justBefore + "ALTER TABLE confined DROP n");
    } finally {
      fronted.direct("GRANT USAGE ON LANGUAGE plpgsql TO PUBLIC; DROP TABLE confined");
    }
  }

  private static void assertFails(String state, Executable action) {
    Exception thrown = assertThrows(Exception.class, action);
    Throwable cause = thrown instanceof ExecutionException ? thrown.getCause() : thrown;
    assertEquals(
        state, assertInstanceOf(SQLException.class, cause).getSQLState(), thrown::toString);
  }

  private static Connection logIn(String user, String password) throws SQLException {
    return Fronted.connect(fronted.port(Fronted.FAR), "shop", user, password);
  }

  private static double loans() throws Exception {
    return fronted.cluster().metric("db-1", "tidemark_pool_loans_total");
  }

  private static void awaitRunning(String sql) throws Exception {
    String running =
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%s%%'"
            .formatted(sql);
    Eventually.expect(sql + " to run", () -> !fronted.direct(running).equals("0"));
  }

  @Test
  void postgresDecidesWhoLogsInAndWithWhichSettings() throws Exception {
    fronted.direct(
        "CREATE ROLE reader LOGIN PASSWORD 'p''é'; ALTER ROLE reader SET work_mem = '9MB'");
    assertFails("28P01", () -> logIn("reader", "wrong"));
    assertFails("28P01", () -> logIn("nobody", "wrong"));
    assertFails("3D000", () -> Fronted.connect(fronted.port(Fronted.FAR), "none", "app", "secret"));
    try (Session reader = new Session(logIn("reader", "p'é"))) {
      assertEquals("9MB", reader.read("SHOW work_mem"));
      assertFails("42501", () -> reader.read(NAME));
    }
    try (Stream<Path> files = Files.walk(fronted.cluster().dir())) {
      List<Path> logs = files.filter(file -> file.toString().endsWith(".log")).toList();
      assertFalse(logs.isEmpty());
      for (Path log : logs) {
        assertFalse(Files.readString(log).matches("(?s).*(p'é|secret).*"), log::toString);
      }
    }
  }

  @Test
  void aChangedPasswordOrNologinActsInTime() throws Exception {
    fronted.direct("CREATE ROLE ann LOGIN PASSWORD 'old'; CREATE ROLE bob LOGIN PASSWORD 'old'");
    fronted.direct("CREATE ROLE cy LOGIN PASSWORD 'old'");
    logIn("bob", "old").close();
    logIn("cy", "old").close();
    try (Session open = new Session(logIn("ann", "old"))) {
      fronted.direct("ALTER ROLE ann PASSWORD 'new'; ALTER ROLE bob NOLOGIN");
      fronted.direct("ALTER ROLE cy CONNECTION LIMIT 0");
      logIn("ann", "new").close();
      Thread.sleep(PROMISED);
      assertFails("28P01", () -> logIn("ann", "old"));
      assertFails("28000", () -> logIn("bob", "old"));
      assertFails("53300", () -> logIn("cy", "old"));
      assertThrows(SQLException.class, () -> open.read("SELECT 1"));
    }
  }

  @Test
  void connectingAndATransactionsFirstReadsLeavePostgresAlone() throws Exception {
    double before = loans();
    try (Session session = fronted.far()) {
      session.jdbc().setAutoCommit(false);
      assertEquals("one", session.read(NAME));
      session.jdbc().commit();
      assertEquals("one", session.read(NAME));
      assertEquals(before, loans());
      session.write("UPDATE item SET name = 'mine' WHERE id = 1");
      assertEquals("mine", session.read(NAME));
      assertEquals("postgres", session.source());
      session.jdbc().rollback();
      assertEquals("one", fronted.direct(NAME));
    }
  }

  @Test
  void eachRoundTripCountsOnceForTheStatementThatNeededIt() throws Exception {
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      client.run("DELETE FROM event trip_a WHERE false");
      client.exchange(
          parse("", "BEGIN"),
          bind("", ""),
          execute("", 0),
          parse("", "SELECT id FROM item trip_b"),
          bind("", ""),
          execute("", 0),
          parse("", "DELETE FROM event trip_c WHERE false"),
          bind("", ""),
          execute("", 0),
          FramedMessage.SYNC);
      client.run("SELECT random() AS trip_d");
      client.run("END WORK");

      client.exchange(
          parse("later", "DELETE FROM event trip_f WHERE random() < 0"),
          FramedMessage.about('D', 'S', "later"),
          FramedMessage.SYNC);

      client.send(
          parse("", "DELETE FROM event trip_g WHERE random() < 0"),
          FramedMessage.FLUSH,
          bind("", ""),
          execute("", 0),
          FramedMessage.FLUSH);
      client.until("C");
      client.exchange(FramedMessage.SYNC);

      // Counts fade, so they are rounded up.
      String sql =
          """
          SELECT ceil(round_trips) || ' ' || coalesce(wait_cause, 'no wait')
          FROM tidemark.queries WHERE query LIKE
          """;
      List<String> found = new ArrayList<>();
      for (String mark :
          List.of("trip_a", "trip_b", "trip_c", "trip_d", "END WORK", "trip_f", "trip_g")) {
        found.add(RawClient.valuesIn(client.run(sql + "'%" + mark + "%'")));
      }
      assertEquals(
          List.of(
              "1 writes outside a transaction",
              "0 no wait",
              "1 writes in a transaction",
              "1 reads in a transaction that has left",
              "1 commits and rollbacks",
              "1 preparing statements",
              "2 writes outside a transaction"),
          found);

      // While the log lags, any read has that for its cause.
      AtomicInteger tries = new AtomicInteger();
      Eventually.expect(
          "a read that leaves for its own sake",
          () -> {
            String mark = "trip_" + tries.incrementAndGet();
            client.run("SELECT random() AS " + mark);
            return RawClient.valuesIn(client.run(sql + "'%" + mark + "'"))
                .equals("1 reads that a site cannot run");
          });
    }
  }

  @Test
  void theSiteSaysWhyAShapeLeavesItAndShowsNoValue() throws Exception {
    try (Session session = fronted.far()) {
      for (int id = 0; id < 3; id++) {
        session.read("SELECT name AS near FROM item WHERE id = " + id + " AND name <> 'hush'");
        session.read("SELECT name AS far FROM item WHERE random() < 2 AND name <> 'hush'");
      }
      assertFails("22007", () -> session.read("SELECT 1 FROM item WHERE 'hush'::date IS NULL"));
      assertFails("42601", () -> session.read("SELECT 1 FROM item 'hush'"));
      String of =
          "SELECT calls, from_postgres, why_not_local IS NOT NULL FROM tidemark.queries WHERE query LIKE ?";
      assertTrue(session.read(of, "%AS near%").startsWith("3|0|"));
      assertEquals("3|3|t", session.read(of, "%AS far%"));
      assertEquals(
          "0",
          session.read(
              "SELECT count(*) FROM tidemark.queries WHERE query LIKE '%hush%' OR why_not_local LIKE '%hush%'"));
      assertFails("42703", () -> session.read("SELECT nothing FROM tidemark.queries"));
    }
    assertTrue(
        fronted
                .cluster()
                .metric(
                    Fronted.FAR,
                    "tidemark_statement_seconds_count{kind=\"read\",source=\"postgres\"}")
            >= 3);
  }

  @Test
  void aRepeatableReadKeepsOneSnapshot() throws Exception {
    try (Session session = fronted.far()) {
      session.jdbc().setAutoCommit(false);
      session.jdbc().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      assertEquals("one", session.read(NAME));
      fronted.direct("UPDATE item SET name = 'later' WHERE id = 1");
      assertEquals("one", session.read("SELECT name FROM names WHERE name <> 'two'"));
    }
  }

  @Test
  void tokensCoverWritesMadeHereAndStraightToPostgres() throws Exception {
    try (Session writer = fronted.far();
        Session reader = fronted.far()) {
      for (int i = 0; i < 10; i++) {
        long token = writer.write("UPDATE item SET name = 'w" + i + "' WHERE id = 1");
        assertEquals(token, writer.snapshot());
        assertEquals("w" + i, reader.withToken(token).read(NAME));
        fronted.closeReads();
        fronted.direct("UPDATE item SET name = 'd" + i + "' WHERE id = 1");
        String position = fronted.direct("SELECT pg_current_wal_insert_lsn()");
        reader.read("SELECT tidemark.use_token(?)", position);
        assertEquals("d" + i, reader.read(NAME));
      }
      long given = reader.token();
      assertEquals("0", reader.read("SELECT tidemark.use_token('')"));
      // What the role's sessions have lately written still counts, but the direct write is later.
      assertTrue(Long.parseLong(reader.read("SHOW tidemark.token")) < given);
      Eventually.expect(
          "the shared token to lapse",
          () ->
              reader.read("SELECT tidemark.use_token('')").equals("0")
                  && reader.read("SHOW tidemark.token").equals("0"));
      fronted.direct("UPDATE item SET name = 'seen' WHERE id = 1");
      assertEquals("seen", reader.read("SELECT name FROM names WHERE name <> 'two'"));
      assertEquals(
          "postgres|",
          reader.read(
              "SELECT current_setting('tidemark.source'), current_setting('tidemark.snapshot')"));
      assertEquals("seen", reader.read(NAME));
      assertFails("22023", () -> reader.withToken((1L << 61) - 1).read(NAME));
    }
  }

  @Test
  void connectionsThatCarryNoTokenSeeEachOthersWrites() throws Exception {
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Session apart = fronted.far()) {
      for (int i = 0; i < 20; i++) {
        writer.write("UPDATE ONLY public.\"item\" SET name = 'n" + i + "' WHERE id = 1");
        assertEquals("n" + i, reader.read(NAME));
        writer.write("WITH w AS (UPDATE item SET name = 'k' WHERE id = 1) SELECT 1");
        assertEquals("k", reader.read("SELECT name COLLATE \"C\" FROM item WHERE id = 1"));
        writer.read("SELECT adopt(1)");
        assertEquals("1", reader.read("SELECT count(*) FROM child"));
        writer.write("DELETE FROM parent");
        assertEquals("0", reader.read("SELECT count(*) FROM child"));
      }
      apart.read("SELECT tidemark.use_token('')");
      fronted.gate().holdLog();
      long token = writer.write("UPDATE item SET name = 'unheard' WHERE id = 1");
      assertEquals("0", apart.read("SHOW tidemark.token"));
      reader.read("SELECT count(*) FROM child");
      assertTrue(reader.token() >= token);
      assertEquals("unheard", reader.read(NAME));
      assertTrue(reader.token() >= token);
    }
  }

  @Test
  void manyClientsShareFewConnectionsAndKeepTheirOwnSettings() throws Exception {
    List<Future<?>> clients = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      String me = "client " + i;
      clients.add(
          threads.submit(
              () -> {
                try (Session session = fronted.far();
                    PreparedStatement insert =
                        session
                            .jdbc()
                            .prepareStatement(
                                "INSERT INTO event (what) SELECT current_setting('app.me')")) {
                  session.read("SELECT set_config(?, ?, false)", "app.me", me);
                  for (int n = 0; n < 7; n++) {
                    insert.execute();
                  }
                }
                return null;
              }));
    }
    for (Future<?> client : clients) {
      client.get();
    }
    assertEquals(
        "60|7|7",
        fronted.direct(
            "SELECT count(*), min(n), max(n) FROM (SELECT count(*) AS n FROM event"
                + " WHERE what LIKE 'client %' GROUP BY what) AS counts"));
    assertTrue(
        fronted.cluster().metric("db-1", "tidemark_pool_connections{state=\"idle\"}") <= POOL_SIZE);
  }

  @Test
  void aFullPoolShedsAndATransactionThatWasShedStaysFailed() throws Exception {
    List<Session> holders = new ArrayList<>();
    try (Session late = fronted.far()) {
      for (int i = 0; i < POOL_SIZE; i++) {
        holders.add(fronted.far());
        holders.getLast().read("SELECT pg_advisory_lock(" + i + ")");
      }
      late.jdbc().setAutoCommit(false);
      assertFails("53000", () -> late.write("INSERT INTO event (what) VALUES ('shed')"));
      holders.removeLast().close();
      assertFails("25P02", () -> late.write("INSERT INTO event (what) VALUES ('shed')"));
      late.jdbc().rollback();
      assertEquals("0", late.read("SELECT count(*) FROM event WHERE md5(what) = md5('shed')"));
    } finally {
      for (Session holder : holders) {
        holder.close();
      }
    }
  }

  @Test
  @Deadline
  void theWaitForHomeCountsAgainstTheWaitForAConnection() throws Exception {
    String insert = "INSERT INTO event (what) VALUES ('late')";
    List<Session> holders = new ArrayList<>();
    try (Session first = fronted.far();
        Session late = fronted.far()) {
      for (int i = 0; i < POOL_SIZE; i++) {
        holders.add(new Session(Fronted.connect(fronted.port("db-1"), "shop", "app", "secret")));
        holders.getLast().read("SELECT pg_advisory_lock(" + i + ")");
      }
      fronted.cluster().fault("cut", "eu");
      assertThrows(SQLException.class, () -> first.write(insert));
      Future<?> waiting = threads.submit(() -> late.write(insert));
      Thread.sleep(1_600);
      fronted.cluster().fault("heal");
      assertFails("53000", waiting::get);
      // A slow healing gives the second, and a full turn in the pool neither.
      String why = waiting.exceptionNow().getMessage();
      assertTrue(why.contains("waited too long") || why.contains("home does not answer"), why);
    } finally {
      for (Session holder : holders) {
        holder.close();
      }
      awaitHealth();
    }
  }

  @Test
  void aCancelReachesPostgresAndSparesTheNextStatement() throws Exception {
    try (Session session = fronted.far();
        Statement slow = session.jdbc().createStatement()) {
      Future<?> running = threads.submit(() -> slow.execute("SELECT pg_sleep(50)"));
      awaitRunning("SELECT pg_sleep(50)");
      slow.cancel();
      assertFails("57014", running::get);
      assertEquals("1", session.read("SELECT 1 FROM pg_sleep(0.2)"));
    }
  }

  @Test
  void aConnectionsProcessIdCanNameNoBackendOfPostgres() throws Exception {
    long mostProcessIds =
        Long.parseLong(Files.readAllLines(Path.of("/proc/sys/kernel/pid_max")).getFirst());
    try (Session session = fronted.far()) {
      assertTrue(session.jdbc().unwrap(PGConnection.class).getBackendPID() > mostProcessIds);
    }
  }

  @Test
  void aSiteThatIsCutOffLosesItsLocksAndSaysWhatItKnows() throws Exception {
    try (Session idle = fronted.far();
        Session locker = fronted.far();
        Session writer = fronted.far()) {
      locker.jdbc().setAutoCommit(false);
      locker.write("UPDATE item SET name = 'locked' WHERE id = 2");
      String insert = "INSERT INTO event (what) SELECT md5(pg_sleep(50)::text)";
      Future<?> writing = threads.submit(() -> writer.write(insert));
      awaitRunning(insert);
      fronted.cluster().fault("cut", "eu");
      Future<?> freed =
          threads.submit(
              () ->
                  fronted.direct(
                      "SET lock_timeout = '10s'; UPDATE item SET name = 'two' WHERE id = 2;"
                          + " BEGIN; LOCK event; COMMIT"));
      assertFails("08007", writing::get);
      assertFails("53000", () -> idle.write("INSERT INTO event (what) VALUES ('unsent')"));
      freed.get();
      assertThrows(SQLException.class, locker.jdbc()::commit);
      awaitHealth();
      assertEquals("0", idle.read("SELECT count(*) FROM event WHERE what = 'unsent'"));
    }
  }

  @Test
  void onlyWhatMayHaveCommittedIsInDoubt() throws Exception {
    String[][] cases = {
      {"08007", "", "TABLE ringing"},
      {"08007", "BEGIN; DELETE FROM event", "TABLE unlogged; COMMIT"},
      {"08006", "BEGIN; DELETE FROM parent", "TABLE unlogged", "ROLLBACK"},
      {"08006", "", "BEGIN; DELETE FROM unlogged"},
      {"08007", "", "SELECT 1 / 0 FROM pg_class; BEGIN", "DELETE FROM unlogged"},
      {"72000", "", "SELECT uncounted(), pg_backend_pid()"},
      {"72000", "", "SET ROLE app", "TABLE unlogged"},
      // The lock may be a migration's that makes it write, and home cannot hold back this COMMIT.
      {"08007", "", "BEGIN; TABLE unlogged; COMMIT"}
    };
    for (List<String[]> some : Stream.of(cases).gather(Gatherers.windowFixed(POOL_SIZE)).toList()) {
      List<RawClient> clients = new ArrayList<>();
      try (Session locker = fronted.admin()) {
        locker.jdbc().createStatement().execute("BEGIN; LOCK unlogged");
        for (String[] each : some) {
          clients.add(new RawClient(fronted.port(Fronted.FAR), "app"));
          clients.getLast().run(each[1]);
          clients
              .getLast()
              .send(Stream.of(each).skip(2).map(RawClient::query).toArray(FramedMessage[]::new));
        }
        String waiting =
            "SELECT count(*) FROM pg_locks WHERE relation = 'unlogged'::regclass AND NOT granted";
        Eventually.expect("all to wait", () -> fronted.direct(waiting).equals("" + some.size()));
        fronted.cluster().fault("kill", "db-1");
        fronted.cluster().fault("start", "db-1");
        for (int i = 0; i < some.size(); i++) {
          String error = clients.get(i).until("E").getLast();
          error = error.contains("|C22012|") ? clients.get(i).until("E").getLast() : error;
          assertTrue(error.contains("|C" + some.get(i)[0] + "|"), some.get(i)[2] + ": " + error);
          clients.get(i).close();
        }
      }
      awaitHealth();
    }
  }

  @Test
  void aSessionThatLostItsConnectionReadsFromPostgresUntilItHasAToken() throws Exception {
    String slow = "SELECT md5(name), current_setting($$work_mem$$) FROM item, stall WHERE id = 1";
    fronted.awaitLocal("SELECT count(*) FROM stall");
    try (Session session = fronted.far();
        Session locker = fronted.admin()) {
      locker.jdbc().createStatement().execute("BEGIN; LOCK stall");
      Future<?> reading = threads.submit(() -> session.read(slow));
      awaitRunning(slow);
      fronted.cluster().fault("cut", "eu");
      assertFails("72000", reading::get);
      locker.jdbc().createStatement().execute("COMMIT");
      awaitHealth();
      session.read(NAME);
      assertEquals("postgres", session.source());
      Eventually.expect(
          "a local read", () -> session.read(NAME) != null && !session.source().equals("postgres"));
    }
  }

  @Test
  void aWriteWhoseRowsWereFetchedInPartIsInDoubtIfItsCommitIsCutOff() throws Exception {
    fronted.direct(
        """
        CREATE TABLE slow (id int); GRANT ALL ON slow TO app;
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep(50); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON slow INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION dawdle()
        """);
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      client.send(
          RawClient.parse("", "INSERT INTO slow VALUES (1), (2) RETURNING id"),
          RawClient.bind("", ""),
          RawClient.execute("", 1),
          FramedMessage.FLUSH);
      client.until("s");
      client.send(FramedMessage.SYNC);
      String sleeping = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      Eventually.expect("the commit to begin", () -> !fronted.direct(sleeping).equals("0"));
      fronted.cluster().fault("cut", "eu");
      String error = client.until("E").getLast();
      assertTrue(error.contains("|C08007|"), error);
    }
  }

  @Test
  void statementsFailWithoutHarmWhileHomeIsPaused() throws Exception {
    try (Session reader = fronted.far();
        Session writer = fronted.far()) {
      reader.read("SELECT set_config('tidemark.max_staleness', '0', false)");
      fronted.cluster().fault("pause", "db-1");
      try {
        assertFails("72000", () -> reader.read(NAME));
        assertFails("53000", () -> writer.write("INSERT INTO event (what) VALUES ('paused')"));
      } finally {
        fronted.cluster().fault("resume", "db-1");
      }
      awaitHealth();
      assertEquals("0", reader.read("SELECT count(*) FROM event WHERE what = 'paused'"));
    }
  }

  @Test
  void idleSessionsOutliveARestartOfHomeAndOfPostgres() throws Exception {
    try (Session session = fronted.far()) {
      session.write("SET work_mem = '11MB'");
      fronted.cluster().fault("kill", "db-1");
      fronted.server().stop();
      fronted.server().resume();
      fronted.cluster().fault("start", "db-1");
      awaitHealth();
      assertEquals("11MB", session.read("SELECT current_setting('work_mem')"));
    }
  }

  @Test
  void aHomeNodeThatIsStoppedLeavesNoWriteInDoubt() throws Exception {
    try (Session session = fronted.far()) {
      Future<?> stopping =
          threads.submit(
              () -> {
                fronted.cluster().fault("stop", "db-1");
                fronted.cluster().fault("start", "db-1");
                return null;
              });
      int confirmed = 0;
      while (!stopping.isDone()) {
        try {
          session.write("INSERT INTO event (what) VALUES ('draining')");
          confirmed++;
        } catch (SQLException refused) {
          assertEquals("53000", refused.getSQLState(), refused.getMessage());
        }
      }
      stopping.get();
      assertEquals(
          Integer.toString(confirmed),
          fronted.direct("SELECT count(*) FROM event WHERE what = 'draining'"));
    }
  }

  @Test
  void aRoleAtItsConnectionLimitStillLogsIn() throws Exception {
    fronted.direct("CREATE ROLE single LOGIN PASSWORD 'one' CONNECTION LIMIT 1");
    try (Session holder = new Session(logIn("single", "one"))) {
      holder.read("SELECT pg_advisory_lock(99)");
      Thread.sleep(PROMISED);
      logIn("single", "one").close();
    }
  }

  @Test
  void readsGoToPostgresWhileTheLogIsStalled() throws Exception {
    try (Session session = fronted.far()) {
      fronted.gate().holdLog();
      session.write("UPDATE item SET name = 'stalled' WHERE id = 1");
      assertEquals("stalled", session.read(NAME));
    }
  }

  @Test
  void theHttpPortAndAHomeNodeServeTheSameWay() throws Exception {
    assertEquals(401, fronted.post("app:wrong", "{\"sql\": \"SELECT 1\"}").statusCode());
    String write =
        "{\"sql\": \"UPDATE item SET name = $1 WHERE id = ANY($2) RETURNING id, name, true\","
            + " \"params\": [\"é\", [1]]}";
    assertTrue(fronted.post("app:secret", write).body().contains("\"rows\":[[1,\"é\",true]]"));
    assertTrue(
        fronted
            .post("app:secret", "{\"sql\": \"SELECT min(name) FROM names\"}")
            .body()
            .contains("\"source\":\"postgres\""));
    assertEquals(400, fronted.post("app:secret", "{\"sql\": \"BEGIN; SELECT 1\"}").statusCode());
    try (Session home =
        new Session(Fronted.connect(fronted.port("db-1"), "shop", "app", "secret"))) {
      home.write("UPDATE item SET name = 'home' WHERE id = 1");
      assertEquals("home", home.read(NAME));
    }
  }

  @Test
  void aReadWithAVeryLongArrayIsPassedThrough() throws Exception {
    String read = "{\"sql\": \"SELECT name FROM item WHERE id = ANY($1)\", \"params\": [[1%s]]}";
    String atSite = "\"source\":\"node\"";
    Eventually.expect(
        "the site to answer with a short array",
        () -> fronted.post("app:secret", read.formatted(",7".repeat(10))).body().contains(atSite));

    String answer = fronted.post("app:secret", read.formatted(",7".repeat(90_000))).body();
    assertTrue(answer.contains("\"rows\":[[\"one\"]]"), answer);
    assertTrue(answer.contains("\"source\":\"postgres\""), answer);
  }

  @Test
  void aPasswordThatPostgresIgnoredIsNotAskedOfOthers() throws Exception {
    fronted.direct("CREATE ROLE trusted LOGIN");
    Path rules = fronted.server().data().resolve("pg_hba.conf");
    Files.writeString(rules, "host shop trusted 127.0.0.1/32 trust\n" + Files.readString(rules));
    fronted.direct("SELECT pg_reload_conf(), pg_sleep(0.5)");

    assertEquals(200, fronted.post("trusted:any", "{\"sql\": \"SELECT 1\"}").statusCode());
    try (Session session = new Session(logIn("trusted", ""))) {
      assertEquals("trusted", session.read("SELECT current_user"));
    }
  }
}

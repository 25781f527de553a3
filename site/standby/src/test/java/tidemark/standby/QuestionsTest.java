package tidemark.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.SqlException;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;

/** What a site asks a real standby and its primary, with no log to tell it anything. */
class QuestionsTest {
  private static final String FLUSH = "COMMENT ON SCHEMA public IS 'A commit flushes the WAL'";

  private static Postgres primaryServer;
  private static Postgres standbyServer;
  private static Link primary;
  private static Link standby;

  @BeforeAll
  static void start() throws Exception {
    primaryServer = Postgres.start();
    primary = open(primaryServer);
    primary.execute(
        """
        CREATE TABLE public.whole (id int) PARTITION BY LIST (id);
        CREATE TABLE public.part PARTITION OF public.whole FOR VALUES IN (1);
        CREATE TABLE public.plain (id int PRIMARY KEY)
        """);
    configure(primary, "hot_standby_feedback = on");
    standbyServer = primaryServer.startStandby();
    standby = open(standbyServer);
  }

  @AfterAll
  static void stop() throws Exception {
    standby.close();
    primary.close();
    standbyServer.close();
    primaryServer.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REINDEX TABLE CONCURRENTLY public.plain",
        "ALTER TABLE public.whole DETACH PARTITION public.part CONCURRENTLY",
        "TRUNCATE public.plain",
        "VACUUM FULL public.plain",
        "GRANT SELECT (id) ON public.plain TO PUBLIC"
      })
  void theWitnessSeesAMigrationThatItsSnapshotDoesNot(String change) throws Exception {
    begin();
    try {
      replay(change);
      assertTrue(isOutdated());
    } finally {
      standby.execute("ROLLBACK");
    }
  }

  @Test
  void theWitnessSeesNoMigrationThatHasNotCommitted() throws Exception {
    begin();
    try (Link migration = open(primaryServer)) {
      for (String step : List.of("BEGIN; GRANT ALL ON public.plain TO PUBLIC", "ROLLBACK")) {
        migration.execute(step);
        replay(FLUSH);
        assertFalse(isOutdated(), step);
      }
    } finally {
      standby.execute("ROLLBACK");
    }
  }

  @Test
  void aStandbyThatIsSynchronousUnderItsDefaultNameIsUnfit() throws Exception {
    primary.execute("SELECT pg_create_physical_replication_slot('eu')");
    configure(standby, "primary_slot_name = eu");
    configure(primary, "synchronous_standby_names = 'ANY 1 (\"WalReceiver\", meant)'");
    try {
      followAs("meant", "application_name=meant");
      requireFit();
      followAs("walreceiver", "");
      String reason = assertThrows(SqlException.class, QuestionsTest::requireFit).getMessage();
      assertTrue(reason.contains("synchronous_standby_names"), reason);
      configure(standby, "primary_slot_name = ''");
      await(
          primary,
          "NOT active AND EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'quorum') FROM pg_replication_slots");
      assertThrows(SqlException.class, QuestionsTest::requireFit);
    } finally {
      configure(primary, "synchronous_standby_names = ''");
    }
  }

  @Test
  void checkWarnsOfADefaultNameBeforeAnyStandbyHasIt() throws Exception {
    try {
      for (String name : List.of("meant", "walreceiver")) {
        listAsSynchronous(name);
        List<String> notes =
            Requirements.restrictions(
                primary, CatalogReader.read(primary, TableFilter.ALL), List.of());
        assertEquals(
            name.equals("walreceiver"),
            notes.stream().anyMatch(note -> note.startsWith("synchronous_standby_names has")));
      }
    } finally {
      listAsSynchronous("");
    }
  }

  @Test
  void aStandbyThatIsUnfitForItsNameStillConfirmsCommits() throws Exception {
    connectWith("");
    listAsSynchronous("walreceiver");
    try {
      String counts = "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')";
      await(primary, counts);
      assertThrows(SqlException.class, QuestionsTest::requireFit);
      assertTrue(primary.<Boolean>one("SELECT " + counts, row -> row.getBoolean(1)));
    } finally {
      listAsSynchronous("");
    }
  }

  private static void listAsSynchronous(String name) throws Exception {
    configure(primary, "synchronous_standby_names = '%s'".formatted(name));
    await(primary, "current_setting('synchronous_standby_names') = '%s'".formatted(name));
  }

  private static void connectWith(String option) throws SQLException {
    configure(
        standby,
        "primary_conninfo = 'host=127.0.0.1 user=tidemark port=%d %s'"
            .formatted(primaryServer.port(), option));
  }

  private static void followAs(String name, String option) throws Exception {
    connectWith(option);
    await(
        primary,
        """
        EXISTS (SELECT FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid
          WHERE sync_state = 'quorum' AND application_name = '%s')
        """
            .formatted(name));
  }

  private static void requireFit() throws SQLException {
    Fitness.of(standby)
        .require(Map.of(Fitness.SYNCHRONOUS_SENDERS, Fitness.synchronousByChance(primary)));
  }

  private static void begin() throws Exception {
    await(
        primary,
        """
        EXISTS (SELECT FROM pg_stat_replication LEFT JOIN pg_replication_slots ON pid = active_pid
          WHERE coalesce(backend_xmin, xmin) IS NOT NULL)
        """);
    replay(FLUSH);
    standby.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  }

  private static boolean isOutdated() throws SQLException {
    standby.execute("SELECT FROM public.whole, public.plain");
    List<String> tables =
        standby.list("SELECT oid FROM pg_class WHERE relkind <> 'i'", row -> row.getString(1));
    return !tables.containsAll(standby.list(Witness.QUERY, row -> row.getString(1)));
  }

  private static void replay(String change) throws Exception {
    primary.execute(change);
    String position = primary.one("SELECT pg_current_wal_flush_lsn()", row -> row.getString(1));
    await(standby, "pg_last_wal_replay_lsn() >= '%s'".formatted(position));
  }

  private static void await(Link link, String condition) throws Exception {
    for (int i = 0; !link.one("SELECT " + condition, row -> row.getBoolean(1)); i++) {
      assertTrue(i < 3_000, condition);
      Thread.sleep(20);
    }
  }

  private static void configure(Link link, String setting) throws SQLException {
    link.execute("ALTER SYSTEM SET " + setting);
    link.execute("SELECT pg_reload_conf()");
  }

  private static Link open(Postgres server) throws SQLException {
    PostgresUrl url =
        PostgresUrl.parse(
            "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres", _ -> null);
    return Link.openUnguarded(url, url.hosts().getFirst());
  }
}

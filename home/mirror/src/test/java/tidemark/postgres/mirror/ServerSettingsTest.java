package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.postgres.admin.Holdups;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableTraces;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.Link;

/** What is set for the application's sake must not stop the mirror, or else must be named. */
class ServerSettingsTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";

  @Test
  void noTransactionOfOursIsTimedOut() throws Exception {
    assumeTrue(isAtLeast(17));
    setDefault("transaction_timeout = 500");
    for (Link link :
        List.of(Link.open(url()), Link.openReplication(url(), "tidemark", List.of()))) {
      assertEquals(1, closing(link).<Integer>one("SELECT 1, pg_sleep(0.7)", row -> row.getInt(1)));
    }
  }

  @Test
  void anIdleProcessOfOursFindsOutWithinTenSecondsThatItsSocketIsGone() throws Exception {
    String isSoon =
        """
        SELECT current_setting('tcp_keepalives_idle')::int
          + current_setting('tcp_keepalives_interval')::int
            * current_setting('tcp_keepalives_count')::int BETWEEN 1 AND 10""";
    assertTrue(closing(Link.open(url())).<Boolean>one(isSoon, row -> row.getBoolean(1)));
  }

  @Test
  void theMirrorFollowsUnderOddDefaults() throws Exception {
    administer("CREATE ROLE owner ROLE app");
    makeSmallTable();
    app.run("CREATE SCHEMA pgatour; CREATE TABLE pgatour.player (id int PRIMARY KEY)");
    connect("tidemark").run("REASSIGN OWNED BY app TO owner");
    setDefault(
        "role = owner",
        "exit_on_error = on",
        "standard_conforming_strings = off",
        "array_nulls = off",
        "transform_null_equals = on",
        "quote_all_identifiers = on",
        "work_mem = 64",
        "temp_file_limit = 0",
        "enable_seqscan = off",
        "enable_nestloop = off",
        "enable_hashjoin = off");
    startHome();
    assertMirrored("SELECT count(*) FROM pgatour.player");
    home.stop("db-1");
    app.run("UPDATE t SET n = 0");
    Wait.forValue(
        "the slot to move on, so that home has to drop it",
        () ->
            app.select(
                "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots"));
    home.start("db-1");
    assertMirrored(ALL);
    Link link = closing(Link.open(url()));
    assertThrows(SQLException.class, () -> link.execute("SELECT 1 / 0"));
    assertFalse(link.jdbc().isClosed());
  }

  @Test
  void aPolicyThatCameAndWentIsNoticedWhereIndexScansAreOff() throws Exception {
    makeSmallTable();
    app.run(
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "SELECT pg_create_logical_replication_slot('keeps_entries', 'pgoutput')");
    setDefault("enable_indexscan = off", "enable_indexonlyscan = off");
    CatalogReader reader = CatalogReader.withoutZones(closing(Link.open(url())), TableFilter.ALL);
    ServerCatalog before = reader.read();
    app.run("CREATE POLICY brief ON t USING (false)", "DROP POLICY brief ON t");
    assertEquals(before.tables().keySet(), TableTraces.tablesBetween(before, reader.read()));
  }

  /** The reader's process learns of the slot's move only once another transaction has ended. */
  @Test
  void aPolicyWhoseTraceTakesThePlaceOfAnOlderOneIsNoticed() throws Exception {
    makeSmallTable();
    app.run(
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "SELECT pg_create_logical_replication_slot('keeps_entries', 'pgoutput')");
    CatalogReader reader = CatalogReader.withoutZones(closing(Link.open(url())), TableFilter.ALL);
    app.run("CREATE POLICY brief ON t USING (false)", "DROP POLICY brief ON t");
    var _ = reader.read();
    for (int i = 0; i < 3; i++) {
      administer("CHECKPOINT");
      app.run("SELECT pg_replication_slot_advance('keeps_entries', pg_current_wal_lsn())");
    }
    ServerCatalog before = reader.read();
    app.run("CREATE POLICY brief ON t USING (false)", "DROP POLICY brief ON t");
    assertEquals(before.tables().keySet(), TableTraces.tablesBetween(before, reader.read()));
  }

  /** That of wraparound comes likewise, with each transaction that takes an id. */
  @Test
  void aWarningBeforeAHeartbeatsCommitDoesNotCountAgainstIt() throws Exception {
    setDefault(
        "session_preload_libraries = auto_explain",
        "auto_explain.log_min_duration = 0",
        "auto_explain.log_level = warning");
    serveSmallTable();
  }

  @Test
  void aStandbyThatHoldsTheStreamIsNamed() throws Exception {
    assumeTrue(isAtLeast(17));
    discardServerAfterwards();
    serveSmallTable();
    Link link = closing(Link.open(url()));
    assertNull(new Holdups(link).risk());
    administer("SELECT pg_create_physical_replication_slot('absent', true)");
    configure("synchronized_standby_slots", "absent");
    String cause = "the stream waits for absent in synchronized_standby_slots";
    awaitTrouble(cause);
    assertTrue(String.valueOf(new Holdups(link).lack()).contains(cause));
    home.stop("db-1");
    home.start("db-1");
    awaitTrouble(cause);
    configure("synchronized_standby_slots", "");
    assertMirrored(ALL);
    configure("synchronous_standby_names", "absent");
    awaitTrouble("commits wait for a standby in synchronous_standby_names");
    configure("synchronous_standby_names", "");
  }

  @Test
  void anUntriedReleaseIsNamedAndTrustedLess() throws Exception {
    app.run(
        "CREATE TABLE sale (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE rest PARTITION OF sale DEFAULT");
    Link link = closing(Link.open(url()));
    ServerCatalog real = CatalogReader.read(link, TableFilter.ALL);
    for (int release : List.of(18, 19)) {
      ServerCatalog server = onRelease(real, release);
      List<TableVerdict> verdicts = TableVerdict.on(server);
      assertEquals(release == 18, verdicts.getFirst() instanceof Followable);
      assertEquals(
          release == 19,
          Requirements.restrictions(link, server, verdicts)
              .toString()
              .contains("has not been tried on PostgreSQL " + release));
    }
  }

  private static ServerCatalog onRelease(ServerCatalog real, int release) {
    ServerCatalog.Database own = real.database();
    return new ServerCatalog(
        new ServerCatalog.Database(
            own.oid(),
            own.name(),
            own.owner(),
            own.encoding(),
            release * 10_000,
            own.self(),
            own.serverStart(),
            own.tracksCounts()),
        real.schemas(),
        real.relations(),
        real.indexes(),
        real.tables(),
        real.unstreamed(),
        real.views(),
        real.types(),
        real.typeNames(),
        real.collations(),
        real.roles(),
        real.labelled(),
        real.routines(),
        real.hasUserCasts(),
        real.sources(),
        real.plainTypes(),
        real.zones(),
        real.publication(),
        real.fingerprint(),
        real.ground(),
        real.snapshot(),
        real.storedQueries());
  }

  private void setDefault(String... settings) throws SQLException {
    for (String setting : settings) {
      administer("ALTER ROLE app IN DATABASE \"%s\" SET %s".formatted(database, setting));
    }
  }

  private boolean isAtLeast(int release) throws SQLException {
    return Integer.parseInt(app.select("SHOW server_version_num")) >= release * 10_000;
  }
}

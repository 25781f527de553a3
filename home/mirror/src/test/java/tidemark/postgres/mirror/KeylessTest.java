package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.Publisher;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.Link;

/** Tables whose rows are told apart only by their values, or not at all. */
class KeylessTest extends MirrorTest {
  private static final String COUNTS = "SELECT a, b, count(*) FROM t GROUP BY a, b ORDER BY a, b";

  @Test
  void equalRowsAreCountedThroughEveryKindOfChange() throws Exception {
    app.run(
        "CREATE TABLE t (a int, b numeric, body text)",
        "CREATE INDEX ON t (a)",
        "INSERT INTO t SELECT g % 3, NULL, NULL FROM generate_series(1, 100) g",
        "INSERT INTO t SELECT 7, 1.0, " + RowsTest.LARGE + " FROM generate_series(1, 3)",
        "INSERT INTO t VALUES (8, 1.0), (8, 1.00)");
    setUp("t");
    startHome();
    assertMirrored(COUNTS.replace("GROUP", "WHERE a < 8 GROUP"));
    int index = indexOf("t");
    for (String change :
        new String[] {
          "DELETE FROM t WHERE b::text = '1.0' AND a = 8",
          "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE a = 1 LIMIT 5)",
          "UPDATE t SET a = 2 WHERE ctid IN (SELECT ctid FROM t WHERE a = 0 LIMIT 9)",
          "UPDATE t SET a = a",
          "UPDATE t SET b = NULL WHERE a = 7",
          "INSERT INTO t SELECT * FROM t",
          "DELETE FROM t WHERE a = 2"
        }) {
      app.run(change);
      assertStillMirrored(index, COUNTS);
      assertStillMirrored(index, "SELECT * FROM t WHERE a = 7");
    }
    home.stop("db-1");
    app.run("UPDATE t SET a = 1");
    home.start("db-1");
    assertStillMirrored(index, COUNTS);
  }

  @Test
  void aCopyUnderWritesCountsEachChangeOnce() throws Exception {
    app.run(
        "CREATE TABLE t (a int, b int)",
        "INSERT INTO t SELECT g % 5, 0 FROM generate_series(1, 5000) g");
    setUp("t");
    startHome();
    Client writer = connect("app");
    AtomicBoolean isOver = new AtomicBoolean();
    // Unbounded, the writer outruns a starved mirror, and the table grows too large to follow.
    Semaphore rounds = new Semaphore(10_000);
    CompletableFuture<Void> moves =
        inBackground(
            () -> {
              while (!isOver.get()) {
                LockSupport.parkNanos(Scheduler.MILLIS);
                if (!rounds.tryAcquire()) {
                  continue;
                }
                writer.run(
                    "UPDATE t SET b = b + 1 WHERE ctid = (SELECT ctid FROM t LIMIT 1)",
                    "INSERT INTO t VALUES (0, 0)");
              }
              return null;
            });
    for (int copy = 0; copy < 3; copy++) {
      home.awaitServed(COUNTS);
      rounds.release(10_000);
      app.run("VACUUM FULL t");
    }
    home.awaitServed(COUNTS);
    int index = indexOf("t");
    isOver.set(true);
    moves.join();
    assertStillMirrored(index, COUNTS);
  }

  @Test
  void onlySetupWidensAnIdentityAndItIsPutBackOnceItIsNotNeeded() throws Exception {
    assumeFalse(leavesIdentitiesAlone());
    app.run(
        "CREATE TABLE t (a int, b int)",
        "CREATE TABLE later (a int)",
        "CREATE TABLE own (a int); ALTER TABLE own REPLICA IDENTITY FULL",
        "CREATE TABLE vast AS SELECT generate_series(1, 60000) a; ANALYZE vast");
    String identities =
        "SELECT string_agg(relreplident::text, '' ORDER BY relname) FROM pg_class WHERE relname IN ('later', 'own', 't', 'vast')";
    startHome();
    assertMirrored("SELECT * FROM own");
    awaitPassedThrough("t", "postgres setup");
    assertEquals("dfdd", app.select(identities));

    setUp();
    assertMirrored("SELECT * FROM t, later");
    awaitPassedThrough("vast", "50,000 rows");
    assertEquals("fffd", app.select(identities));

    app.run("INSERT INTO later VALUES (1)", "ALTER TABLE later ADD PRIMARY KEY (a)");
    Wait.until("the identity to be put back", () -> app.select(identities).equals("dffd"));
    app.run("UPDATE later SET a = 2");
    assertMirrored("SELECT * FROM later");

    home.close();
    Installation.remove(closing(Link.open(url())), _ -> {});
    assertEquals("dfdd", app.select(identities));
    assertEquals("", app.select("SELECT pubname FROM pg_publication"));
  }

  @Test
  void aSetupWhileTheKeeperIsPlanningCanStillBeUndone() throws Exception {
    app.run("CREATE TABLE t (a int)");
    Link link = closing(Link.open(url()));
    ServerCatalog before = CatalogReader.read(link, TableFilter.ALL);
    setUp();
    takeSteps(link, before);
    Installation.remove(link, _ -> {});
    assertEquals("d", app.select("SELECT relreplident FROM pg_class WHERE relname = 't'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; CREATE TABLE t (a int)",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (a int)",
        "ALTER TABLE t DROP CONSTRAINT t_pkey",
        "ALTER TABLE t REPLICA IDENTITY NOTHING"
      })
  void aTableThatLosesItsKeyWhileTheKeeperIsPlanningStillTakesUpdates(String migration)
      throws Exception {
    app.run("CREATE TABLE t (a int PRIMARY KEY)");
    Link link = closing(Link.open(url()));
    ServerCatalog before = CatalogReader.read(link, TableFilter.ALL);
    app.run(migration);
    takeSteps(link, before);
    app.run("INSERT INTO t VALUES (1)", "UPDATE t SET a = 2");
    assertEquals("2", app.select("SELECT a FROM t"));
  }

  private static void takeSteps(Link link, ServerCatalog read) throws SQLException {
    for (Publisher.Step step : Publisher.steps(link, read, TableVerdict.on(read), Set.of())) {
      try {
        link.transact(step.sql());
      } catch (SQLException _) {
        // The keeper would read the catalog again.
      }
    }
  }
}

package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.stream.StreamLimits;
import tidemark.testkit.KnownBug;

/** More small commits lie between two heartbeats than one seal can hold. */
class BacklogsTest extends MirrorTest {
  private static final String SUM = "SELECT count(*), sum(n) FROM t";
  private static final int COMMITS = 3_000;

  private final List<String> sealedValues = new CopyOnWriteArrayList<>();

  @BeforeEach
  void serveWithLittleRoom() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE INDEX ON t (n)",
        "INSERT INTO t SELECT g, 0 FROM generate_series(1, 5000) g",
        "CREATE TABLE other (id int PRIMARY KEY)",
        "SET synchronous_commit = off");
    startHome(
        1,
        new MirrorSettings(
            url(), TableFilter.ALL, new StreamLimits(5_000, 400 << 10, Long.MAX_VALUE, 4 << 10)));
    assertMirrored(SUM);
    assertMirrored("SELECT count(*) FROM other");
  }

  @Test
  void afterAnAbsenceSitesKeepTheirRowsAndNothingIsRepaired() throws Exception {
    HeldRows site = new HeldRows(home, "t");
    home.stop("db-1");
    commitMany();
    home.start("db-1");
    assertCaughtUp(site);
  }

  @KnownBug(failsWith = "its reads leave the sites")
  void noReadsLeaveTheSitesWhileANewLeaderCatchesUp() throws Exception {
    HeldRows site = new HeldRows(home, "t");
    home.stop("db-1");
    commitMany();
    home.beforeStreamCall = this::noteSealedValue;
    home.start("db-1");
    assertCaughtUp(site);
    assertFalse(sealedValues.contains("passed through"), "its reads leave the sites");
  }

  @Test
  void rowsThatMayBeOlderThanTheCatalogAreNotServed() throws Exception {
    HeldRows site = new HeldRows(home, "t");
    home.stop("db-1");
    app.run("INSERT INTO other VALUES (1)", "ALTER TABLE other ADD v int DEFAULT 7");
    commitMany();
    app.run("INSERT INTO other VALUES (2, 8)", "ALTER TABLE other ADD w int DEFAULT 9");
    home.beforeStreamCall = this::noteSealedValue;
    home.start("db-1");
    assertCaughtUp(site);
    assertEquals("1,7,9;2,8,9", home.select("SELECT * FROM other ORDER BY id"));
    assertEquals(Set.of("0", "passed through", "" + COMMITS), Set.copyOf(sealedValues));
  }

  @Test
  void aStreamThatBreaksHalfWayGoesOnFromThere() throws Exception {
    HeldRows site = new HeldRows(home, "t");
    home.stop("db-1");
    commitMany();
    AtomicBoolean hasBroken = new AtomicBoolean();
    home.beforeStreamCall =
        method -> {
          noteSealedValue(method);
          if (method.equals("poll") && sealedValues.size() > 20 && !hasBroken.getAndSet(true)) {
            throw new SQLException("the stream has broken");
          }
        };
    home.start("db-1");
    assertCaughtUp(site);
    assertTrue(hasBroken.get());
  }

  private void noteSealedValue(String method) {
    if (method.equals("takeMicros")) {
      sealedValues.add(sealedValue());
    }
  }

  private void commitMany() throws SQLException {
    app.run(
        """
        DO $$ BEGIN FOR i IN 1..%d LOOP
          UPDATE t SET n = n + 1 WHERE id IN (1, i + 1, i + 1000); COMMIT;
        END LOOP; END $$
        """
            .formatted(COMMITS));
  }

  private void assertCaughtUp(HeldRows site) throws SQLException {
    assertEquals(app.select(SUM), home.select(SUM));
    site.catchUpAndCompare();
    assertFalse(site.hasDropped());
    assertEquals(0, home.count("postgres_repaired_rows"));
    assertEquals(0, home.count("postgres_restarts"));
  }
}

package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.testkit.KnownBug;

/** Migrations that the sealer comes to late, when many later heartbeats are on their way. */
class LaggingMigrationsTest extends MirrorTest {
  @Test
  void aTypeThatCameBetweenALookAndItsReadingIsWatched() throws Exception {
    serveSmallTable();
    sealsAfterALateReading("CREATE DOMAIN early AS int", "SELECT");
    app.run("ALTER DOMAIN early RENAME TO late");
    home.prove();
    assertEquals(Set.of("late"), typeNames());
  }

  @Test
  void noSealHasTheLaterCatalogWithEarlierRows() throws Exception {
    serveSmallTable();
    List<String> seals =
        sealsAfterALateReading(
            "CREATE DOMAIN early AS int; UPDATE t SET n = -1",
            "ALTER DOMAIN early RENAME TO late; UPDATE t SET n = 10");
    assertTrue(seals.contains("10 [late]"), seals.toString());
    assertFalse(seals.contains("-1 [late]"), seals.toString());
  }

  @Test
  void theHeartbeatsSinceAMigrationAreStillSealed() throws Exception {
    serveSmallTable();
    List<String> seals = sealsAfterALateReading("UPDATE t SET n = -1", "UPDATE t SET n = 10");
    assertTrue(seals.contains("-1 []"), "the heartbeats were lost");
  }

  /** Every heartbeat waits for that, and a rewrite can write rows faster than they are decoded. */
  @KnownBug(failsWith = "its rows were decoded")
  void aRewriteCostsTheStreamNothing() throws Exception {
    assertNotDecoded("ALTER TABLE big ALTER n TYPE bigint");
  }

  /** So giving a table up does not keep the others in the sites, if it is written fast enough. */
  @KnownBug(failsWith = "its rows were decoded")
  void theRowsOfAnUnpublishedTableCostTheStreamNothing() throws Exception {
    assertNotDecoded("INSERT INTO big TABLE big");
  }

  private void assertNotDecoded(String change) throws Exception {
    app.run("CREATE TABLE big AS SELECT generate_series(1, 50000) AS n");
    serveSmallTable();
    app.run(change);
    home.prove();
    long bytes =
        Long.parseLong(
            app.select("SELECT stream_bytes + spill_bytes FROM pg_stat_replication_slots"));
    assertTrue(bytes < 50_000, "its rows were decoded");
  }

  /**
   * Migrates, and holds the sealer before it reads the catalog, through two statements and a pause
   * between them. Gives the row and the types of the seals from then on.
   */
  private List<String> sealsAfterALateReading(String first, String second) throws SQLException {
    List<String> seals = new CopyOnWriteArrayList<>();
    AtomicBoolean wasHeld = new AtomicBoolean();
    Client other = connect("app");
    home.beforeStreamCall =
        method -> {
          if (method.equals("readChangedCatalog") && !wasHeld.getAndSet(true)) {
            other.run(first);
            Thread.sleep(800);
            other.run(second);
          } else if (method.equals("nextBeat") && wasHeld.get()) {
            seals.add(sealedValue() + " " + typeNames());
          }
        };
    app.run("CREATE SEQUENCE unrelated");
    Wait.until("those seals", () -> seals.size() > 25);
    home.beforeStreamCall = _ -> {};
    return List.copyOf(seals);
  }

  private Set<String> typeNames() {
    return home.intake.catalog().origin().definitions().schemas().get("public").types();
  }
}

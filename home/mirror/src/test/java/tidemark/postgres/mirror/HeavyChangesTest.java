package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.intake.Seal;
import tidemark.store.intake.UnstorableRows;

/** What may have ended one leader is not tried again by the next. */
class HeavyChangesTest extends MirrorTest {
  @Test
  void aChangeDuringWhichALeaderStoppedCostsOnlyItsTable() throws Exception {
    app.run(
        "CREATE TABLE doc (id int PRIMARY KEY, body text)",
        "CREATE TEMP TABLE sample AS SELECT repeat('x', 1000000) AS body",
        "INSERT INTO doc SELECT g, body FROM sample, generate_series(1, 220) g");
    serveSmallTable();
    assertMirrored("SELECT id FROM doc WHERE id = 2");
    int small = indexOf("t");
    Table doc = home.catalog().requireTable("doc");

    // The sealer's own thread begins a seal of the deletion, and gets no further than its notice.
    CountDownLatch isHeavy = new CountDownLatch(1);
    home.beforeStreamCall =
        call -> {
          if (!call.equals("nextBeat")) {
            return;
          }
          home.beforeStreamCall = _ -> {};
          assertThrows(UnstorableRows.class, () -> beginDeleting(home.intake, doc));
          home.intake.confirm(_ -> isHeavy.countDown());
          Thread.sleep(Long.MAX_VALUE);
        };
    Wait.until("a heavy seal", () -> isHeavy.getCount() == 0);
    app.run("DELETE FROM doc WHERE id > 1");
    home.stop("db-1");
    home.start("db-1");

    assertStillMirrored(small, "SELECT * FROM t ORDER BY id");
    assertMirrored("SELECT id FROM doc");
    assertNotEquals(doc.primaryKey().id(), indexOf("doc"));
    assertEquals(0, home.count("postgres_restarts"));
  }

  private static void beginDeleting(Intake intake, Table table) throws InterruptedException {
    Delta rows = new Delta(table);
    for (long id = 2; id <= 220; id++) {
      rows.put(new RowKey(table.key(table.primaryKey(), new Object[] {id, null})), null);
    }
    intake.seal(
        new Seal(
            intake.closedTs() + 1, 1, 0, List.of(rows), null, null, List.of(), intake.position()),
        heavy -> {
          StoreTarget.noteHeavy(intake, heavy);
          throw new IllegalStateException("the leader stops here");
        },
        _ -> {});
  }
}

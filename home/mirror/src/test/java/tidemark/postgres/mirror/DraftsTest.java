package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A large transaction's rows are made ready before its commit, whatever happens meanwhile. */
class DraftsTest extends MirrorTest {
  private static final String SUMS =
      "SELECT count(*), sum(id), sum(n * (id % 97)), sum(kind), sum(length(body)) FROM t";

  private Client large;
  private int index;
  private HeldRows held;
  private long drafts;

  private void serveRows() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, kind int, body text)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
        """
        INSERT INTO t SELECT g, g, g % 10, repeat('x', CASE WHEN g % 500 = 7 THEN 2500 + g / 8 ELSE 60 END)
        FROM generate_series(1, 40000) g ORDER BY g / 50 % 7, g
        """,
        "CREATE INDEX ON t (kind)");
    startHome();
    assertMirrored(SUMS);
    index = indexOf("t");
    large = connect("app");
    drafts = 0;
    held = new HeldRows(home, "t");
  }

  @Test
  void draftsGiveTheRowsThatTheCommitLeaves() throws Exception {
    serveRows();
    app.run("UPDATE t SET n = -1 WHERE id % 100 = 1");
    begin("UPDATE t SET n = n + id % 3 WHERE id % 1000 > 0", "DELETE FROM t WHERE id % 40 = 2");
    app.run("UPDATE t SET n = 0 WHERE id % 1000 = 0");
    assertStillMirrored(index, SUMS);
    proceed(
        "INSERT INTO t VALUES (2, 2, 2, 'again'), (-1, 1, 1, 'new')",
        "UPDATE t SET id = -id WHERE id % 5000 = 507",
        "UPDATE t SET body = repeat('y', 5000) WHERE id % 1000 = 3",
        "UPDATE t SET body = 'short' WHERE id % 2000 = 7",
        "UPDATE t SET n = id WHERE id % 2 = 1");
    commitWhileOthersWait("UPDATE t SET n = n + 5, kind = 3 WHERE id % 300 = 7 OR id % 300 = 8");
    assertDrafted();
    assertFalse(held.hasDropped());

    begin("UPDATE t SET kind = kind + 1");
    proceed("UPDATE t SET kind = kind - id % 3", "UPDATE t SET id = id + 50000 WHERE id > 30000");
    commitWhileOthersWait("DELETE FROM t WHERE id % 70 = 4");
    assertDrafted();
    assertEquals(List.of("public.t:0"), home.verify());
    loseTheSlot().run("COMMIT");
    assertMirrored(SUMS);
    assertEquals(0, home.count("postgres_repaired_rows"));
  }

  /** An insert is in the WAL before it waits for the transaction that is deleting its key. */
  @Test
  void rowsThatOthersChangeUnderADraftEndAsItsCommitLeavesThem() throws Exception {
    serveRows();
    Client deleter = connect("app");
    deleter.run("BEGIN", "UPDATE t SET kind = 77 WHERE id = 9", "DELETE FROM t WHERE id = 9");
    begin("UPDATE t SET n = 1 WHERE id > 9");
    CompletableFuture<Void> insert = inBackground(large, "INSERT INTO t VALUES (9, 9, 9, 'nine')");
    awaitLockWait();
    home.prove();
    deleter.run("COMMIT");
    insert.join();
    proceed("UPDATE t SET n = 2 WHERE id > 30000");
    large.run("COMMIT");
    assertDrafted();
  }

  @Test
  void aDraftThatNoLongerHoldsIsLeftAside() throws Exception {
    serveRows();
    begin("UPDATE t SET n = 1, kind = 1");
    large.run("ROLLBACK");
    begin("UPDATE t SET n = 2 WHERE id < 9000", "SAVEPOINT s", "UPDATE t SET n = 3, kind = 3");
    large.run("ROLLBACK TO s", "UPDATE t SET n = 4 WHERE id > 39000", "COMMIT");
    assertStillMirrored(index, SUMS);
    held.catchUpAndCompare();
    begin("UPDATE t SET n = 5");
    large.run("ALTER TABLE t ADD extra int DEFAULT 4", "COMMIT");
    assertMirrored(SUMS.replace("count(*)", "sum(extra)"));
    begin("UPDATE t SET n = 6");
    large.run("TRUNCATE t", "INSERT INTO t VALUES (1, 1, 1, '')", "COMMIT");
    assertMirrored(SUMS);
    assertEquals(0, home.count("postgres_drafts"));
    assertEquals(List.of("public.t:0"), home.verify());
  }

  private void begin(String... statements) throws SQLException {
    large.run("BEGIN");
    proceed(statements);
  }

  /** The second seal follows the taking of all that the first has brought. */
  private void proceed(String... statements) throws SQLException {
    large.run(statements);
    home.prove();
    home.prove();
  }

  private void commitWhileOthersWait(String sql) throws SQLException {
    CompletableFuture<Void> waiter = inBackground(connect("app"), sql);
    awaitLockWait();
    large.run("COMMIT");
    waiter.join();
  }

  private void awaitLockWait() {
    Wait.until(
        "a writer to wait",
        () -> !app.select("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
  }

  private void assertDrafted() throws SQLException {
    assertStillMirrored(index, SUMS);
    held.catchUpAndCompare();
    assertTrue(home.count("postgres_drafts") > drafts, "no draft was used");
    drafts = home.count("postgres_drafts");
  }
}

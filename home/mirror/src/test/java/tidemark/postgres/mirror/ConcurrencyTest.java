package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.postgres.catalog.TableFilter;

/** Transfers between two tables, while they are copied and while leaders change. */
class ConcurrencyTest extends MirrorTest {
  private static final int ACCOUNTS = 20_000;

  private final AtomicBoolean isOver = new AtomicBoolean();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();

  @BeforeEach
  void makeAccounts() throws SQLException {
    isOver.set(false);
    writers.clear();
    app.run(
        "CREATE TABLE a (id int PRIMARY KEY, n int, body text)",
        "ALTER TABLE a ALTER body SET STORAGE EXTERNAL",
        "CREATE INDEX ON a (n)",
        "CREATE TABLE b (id int PRIMARY KEY, n int)",
        "INSERT INTO a SELECT g, 0, CASE WHEN g <= 3000 THEN g || repeat('x', 3000) END"
            + " FROM generate_series(1, "
            + ACCOUNTS
            + ") g",
        "INSERT INTO b SELECT id, 0 FROM a");
  }

  @Test
  void noCopyIsTornOrBehind() throws Exception {
    startWriters();
    startHome();
    for (int round = 0; round < 4; round++) {
      assertBalancedForAWhile();
      // The rows stay as they are, but the table must be copied again.
      app.run("ALTER PUBLICATION tidemark DROP TABLE " + (round % 3 == 1 ? "b" : "a"));
    }
    assertBalancedForAWhile();
    assertEqualAtTheEnd();
  }

  @Test
  void aNewLeaderGoesOnWithoutACopy() throws Exception {
    startHome(3, new MirrorSettings(url(), TableFilter.ALL, LIMITS));
    assertBalancedForAWhile();
    int index = indexOf("a");
    startWriters();
    for (int round = 0; round < 2; round++) {
      String leader = Wait.forValue("a leader", home::leader);
      home.stop(leader);
      assertBalancedForAWhile();
      home.start(leader);
    }
    assertEqualAtTheEnd();
    assertEquals(index, indexOf("a"));
  }

  private void startWriters() throws SQLException {
    for (int i = 0; i < 3; i++) {
      Client client = connect("app");
      SplittableRandom random = new SplittableRandom(i);
      int share = i;
      writers.add(inBackground(() -> transfer(client, random, share)));
    }
  }

  /** Each writer has rows of its own. A row's key flips its sign now and then. */
  private Void transfer(Client client, SplittableRandom random, int share) throws SQLException {
    while (!isOver.get()) {
      int id = 3 * random.nextInt(1, random.nextBoolean() ? 1000 : ACCOUNTS / 3) + share;
      String change =
          switch (random.nextInt(5)) {
            case 0 -> "UPDATE a SET id = -id, n = n + 1 WHERE id IN (%1$d, -%1$d)";
            case 1 ->
                "WITH gone AS (DELETE FROM a WHERE id IN (%1$d, -%1$d) RETURNING *)"
                    + " INSERT INTO a SELECT -id, n + 1, body FROM gone";
            default -> "UPDATE a SET n = n + 1 WHERE id IN (%1$d, -%1$d)";
          };
      client.run(
          (change + "; UPDATE b SET n = n - 1 WHERE id = %1$d; SELECT pg_sleep(0.0005)")
              .formatted(id));
    }
    return null;
  }

  private void assertBalancedForAWhile() throws SQLException {
    for (int i = 0; i < 10; i++) {
      long written = -Long.parseLong(app.select("SELECT sum(n) FROM b"));
      String[] seen =
          home.awaitServed(
                  "SELECT (SELECT sum(n) FROM a), (SELECT -sum(n) FROM b), (SELECT count(*) FROM a)")
              .split(",", -1);
      assertEquals(List.of(seen[1], seen[1], "" + ACCOUNTS), List.of(seen));
      assertTrue(Long.parseLong(seen[0]) >= written);
    }
  }

  private void assertEqualAtTheEnd() throws SQLException {
    isOver.set(true);
    writers.forEach(CompletableFuture::join);
    assertMirrored("SELECT * FROM a ORDER BY id");
    assertMirrored("SELECT id FROM a WHERE n >= 0 ORDER BY n, id");
    assertMirrored("SELECT * FROM b ORDER BY id");
  }
}

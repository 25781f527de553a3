package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.stream.StreamLimits;

/** A follower that has read the catalog in advance comes to lead, and meets a backlog. */
class TakeoverTest extends MirrorTest {
  private static final String SUM = "SELECT count(*), sum(n) FROM t";
  private static final int COMMITS = 3_000;
  private static final Set<String> BEFORE_OR_AFTER = Set.of("0", "passed through", "" + COMMITS);

  private final Set<String> sealedValues = ConcurrentHashMap.newKeySet();
  private String leader;

  @BeforeEach
  void serveOnThreeNodes() throws Exception {
    sealedValues.clear();
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int) WITH (autovacuum_enabled = off)",
        "INSERT INTO t SELECT g, 0 FROM generate_series(1, 5000) g",
        "SET synchronous_commit = off");
    startHome(
        3,
        new MirrorSettings(
            url(), TableFilter.ALL, new StreamLimits(5_000, 400 << 10, Long.MAX_VALUE, 4 << 10)));
    assertMirrored(SUM);
  }

  @Test
  void itSealsTheBacklogInPartsAndNoTableLeavesTheSites() throws Exception {
    readInAdvance();
    holdLeader();
    commitMany();
    replaceLeader();
    assertFalse(sealedValues.contains("passed through"), "its reads left the sites");
    assertTrue(sealedValues.size() > 10, sealedValues::toString);
  }

  @Test
  void aMigrationSinceItsReadingIsNotServedOverEarlierRows() throws Exception {
    readInAdvance();
    holdLeader();
    commitMany();
    app.run("GRANT SELECT ON t TO PUBLIC");
    replaceLeader();
    assertTrue(BEFORE_OR_AFTER.containsAll(sealedValues), sealedValues::toString);
  }

  @Test
  void aReadingThatFollowsTheLastSealIsNotServedOverEarlierRows() throws Exception {
    holdLeader();
    commitMany();
    app.run("GRANT SELECT ON t TO PUBLIC");
    readInAdvance();
    replaceLeader();
    assertTrue(BEFORE_OR_AFTER.containsAll(sealedValues), sealedValues::toString);
  }

  @Test
  void itConnectsAgainIfItsConnectionHasBeenEnded() throws Exception {
    holdLeader();
    commitMany();
    readInAdvance();
    app.select(
        """
        SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
        WHERE application_name = 'tidemark' AND datname = current_database()
        """);
    replaceLeader();
  }

  private void readInAdvance() {
    for (String node : List.of("db-1", "db-2", "db-3")) {
      home.rehearse(node);
      home.rehearse(node);
    }
  }

  /** It seals once more, and then stands still until it is stopped. */
  private void holdLeader() {
    home.prove();
    leader = home.leader();
    CompletableFuture<Thread> held = new CompletableFuture<>();
    home.beforeStreamCall =
        method -> {
          if (method.equals("nextBeat") && held.complete(Thread.currentThread())) {
            new CountDownLatch(1).await();
          } else if (method.equals("takeMicros")) {
            sealedValues.add(sealedValue());
          }
        };
    held.join();
  }

  private void replaceLeader() throws SQLException {
    home.stop(leader);
    assertEquals(app.select(SUM), home.awaitServed(SUM));
    assertEquals(0, home.count("postgres_repaired_rows"));
    assertEquals(0, home.count("postgres_restarts"));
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
}

package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;

/** Fills a real file system to the last byte. It needs an empty one of about 500 MB to itself. */
@EnabledIfSystemProperty(named = "smallDisk", matches = ".+")
class FullDiskTest {
  private final Path root = Path.of(System.getProperty("smallDisk"));
  private final Set<Integer> confirmed = new TreeSet<>();
  private final Set<String> refusals = new TreeSet<>();
  private int next;

  @Test
  void losesNothingAndRecoversWhenThereIsRoom() throws IOException {
    assertTrue(root.toFile().getTotalSpace() < 2L << 30, "not a small disk");
    try (DiskCluster cluster = new DiskCluster(root, 1)) {

      cluster.startAll();
      cluster.run("CREATE TABLE t (id int PRIMARY KEY, pad text)");
      for (int round = 0; round < 3; round++) {
        Path filler = root.resolve("filler");
        refusals.clear();
        // After the first round the replica is kept from seeing it coming, so that its writes fail.
        boolean isForewarned = round == 0;
        cluster.usableBytes = _ -> isForewarned ? root.toFile().getUsableSpace() : 200 << 20;
        for (int i = 0; i < 100; i++) {
          insert(cluster, 20_000);
        }
        // Whatever the replica frees is taken again at once, and large rows exhaust the log's file.
        for (long end = System.nanoTime() + 4 * Scheduler.SECONDS; System.nanoTime() < end; ) {
          fill(filler);
          insert(cluster, round * 3_000_000);
        }
        assertFalse(refusals.isEmpty());
        assertEquals(isForewarned, refusals.contains("the database's disk is full"));
        Files.delete(filler);
        int before = confirmed.size();
        eventually(
            () -> {
              insert(cluster, 1);
              return confirmed.size() > before ? true : null;
            });
      }
      cluster.stopAll();
      cluster.startAll();
      long provedTs = cluster.ask(cluster.leader(), Database::prove);
      List<String> stored =
          List.of(cluster.select("db-1", provedTs, "SELECT id FROM t").split(";", -1));
      assertTrue(stored.containsAll(confirmed.stream().map(String::valueOf).toList()));
    }
  }

  private static void fill(Path file) {
    assertThrows(
        IOException.class,
        () -> {
          try (OutputStream out =
              Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
              out.write(new byte[1 << 20]);
            }
          }
        });
  }

  private void insert(DiskCluster cluster, int bytes) {
    int id = next++;
    Write write = Sql.whole(Sql.step("INSERT INTO t VALUES ($1, $2)", id, "x".repeat(bytes)));
    try {
      SqlException refusal =
          cluster
              .<WriteOutcome>ask("db-1", (db, reply) -> db.write(write, db.closedTs(), reply))
              .error();
      if (refusal != null) {
        throw refusal;
      }
      confirmed.add(id);
    } catch (SqlException e) {
      refusals.add(e.getMessage());
      LockSupport.parkNanos(10 * Scheduler.MILLIS);
    }
  }
}

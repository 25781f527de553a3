package tidemark.builtin.database.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.builtin.database.DiskCluster;
import tidemark.store.files.DataDirectory;

/** On a full disk, Ratis puts an empty file in the place of its term and vote. */
class LostVoteTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replicasThatHaveAllLostThemGoOnInALaterTerm(int size, @TempDir Path root)
      throws IOException {
    try (DiskCluster cluster = new DiskCluster(root, size)) {
      cluster.startAll();
      cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
      cluster.stopAll();
      cluster.startAll();
      cluster.run("INSERT INTO t VALUES (1)");
      List<Path> files =
          cluster.running.keySet().stream()
              .map(name -> new DataDirectory(cluster.directory(name)).log().resolve("raft-meta"))
              .toList();
      long before = latestTerm(files);
      cluster.stopAll();
      for (Path file : files) {
        Files.writeString(file, "");
      }
      cluster.startAll();
      long label = cluster.run("INSERT INTO t VALUES (2)");
      assertEquals("1;2", cluster.select("db-1", label, "SELECT id FROM t"));
      assertTrue(latestTerm(files) > before);
    }
  }

  /** No file can be written where a folder is, as none can on a full disk. */
  @Test
  void replicasThatCouldNotRecordTheirElectionsStandAgain(@TempDir Path root) throws Exception {
    try (DiskCluster cluster = new DiskCluster(root, 3)) {
      cluster.startAll();
      cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
      cluster.stopAll();
      cluster.startAll();
      List<Path> obstacles = new ArrayList<>();
      for (String name : cluster.running.keySet()) {
        Path draft = new DataDirectory(cluster.directory(name)).log().resolve("raft-meta.tmp");
        if (draft.toFile().mkdir()) {
          obstacles.add(draft);
        }
      }
      Thread.sleep(Duration.ofSeconds(3));
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }
      long label = cluster.run("INSERT INTO t VALUES (1)");
      assertEquals("1", cluster.select("db-1", label, "SELECT id FROM t"));
    }
  }

  private static long latestTerm(List<Path> files) throws IOException {
    long latest = 0;
    for (Path file : files) {
      Properties stored = new Properties();
      stored.load(new StringReader(Files.readString(file)));
      latest = Math.max(latest, Long.parseLong(stored.getProperty("term")));
    }
    return latest;
  }
}

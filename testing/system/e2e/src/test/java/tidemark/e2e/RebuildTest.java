package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.SharedCluster.warm;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;

/** An operator's way from two lost disks back to a working cluster. */
class RebuildTest {
  private static final String READ = "SELECT id FROM note ORDER BY id";
  private static final String ADVICE = "`tidemark rebuild` on db-1";

  @TempDir private Path dir;
  @TempDir private Path aside;

  @Test
  void replicasSayWhyTheyWaitAndARebuildMakesCachesDropWhatWasLost() throws Exception {
    try (DevCluster cluster =
            DevCluster.start(dir, "--sites=", "--nodes=1", "--db-nodes=3", "--empty");
        Session home = cluster.session("home-1")) {
      home.write("CREATE TABLE note (id int PRIMARY KEY)");
      long kept = home.write("INSERT INTO note VALUES (1)");
      Eventually.expect(
          "db-1 to have the row",
          () -> cluster.metric("db-1", "tidemark_db_closed_timestamp") > (double) kept);
      cluster.fault("kill", "db-1");
      Eventually.expect(
          "a write", () -> home.write("INSERT INTO note VALUES (2) ON CONFLICT DO NOTHING") > 0);
      long lost = home.token();
      assertEquals("1;2", warm(home, READ));

      for (String name : List.of("db-2", "db-3")) {
        cluster.fault("kill", name);
        Files.move(Path.of(cluster.node(name).dataDir()), aside.resolve(name));
      }
      for (String name : List.of("db-1", "db-2", "db-3")) {
        cluster.fault("start", name);
      }
      Eventually.expect("the reason", () -> cluster.get("db-2", "/readyz").body().contains(ADVICE));
      Eventually.expect(
          "the reason at a cache",
          () ->
              assertThrows(SQLException.class, () -> home.read(READ))
                  .getMessage()
                  .contains(ADVICE));

      ProcessBuilder rebuild =
          Programs.tidemark("rebuild", "--data-dir=" + cluster.node("db-1").dataDir());
      String refusal = Programs.run(rebuild).output();
      assertTrue(refusal.contains("stop it first"), refusal);
      cluster.fault("stop", "db-1");
      Programs.run(rebuild).requireSuccess();
      cluster.fault("start", "db-1");

      Eventually.expect(
          "the cache to rejoin",
          () -> cluster.metric("home-1", "tidemark_recovered_watermark") > (double) lost);
      for (String name : List.of("db-1", "db-2", "db-3", "home-1")) {
        cluster.awaitReady(name);
        try (Session after = cluster.session(name)) {
          assertEquals("1", after.withToken(kept).read(READ));
          after.read("SELECT tidemark.use_token(?)", Long.toString(lost));
          assertEquals(
              "22023", assertThrows(SQLException.class, () -> after.read(READ)).getSQLState());
        }
      }
    }
  }
}

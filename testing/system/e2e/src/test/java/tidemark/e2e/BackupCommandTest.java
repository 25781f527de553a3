package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Programs;
import tidemark.harness.Session;

class BackupCommandTest {
  @TempDir private Path dir;
  @TempDir private Path backups;

  @Test
  void aBackupIsCurrentAndPrivateOrElseItFails() throws Exception {
    try (DevCluster cluster =
        DevCluster.start(dir, "--sites=", "--nodes=1", "--db-nodes=3", "--empty")) {
      long token;
      try (Session home = cluster.session("home-1")) {
        token = home.write("CREATE TABLE note (id int PRIMARY KEY)");
      }
      for (String replica : new String[] {"db-1", "db-2", "db-3"}) {
        String said = backUp(cluster, replica, replica).requireSuccess();
        assertTrue(Long.parseLong(said.replaceAll("(?s).*timestamp (\\d+).*", "$1")) >= token);
        assertPrivate(backups.resolve(replica));
      }

      cluster.fault("cut", "db-1");
      Programs.Outcome old = backUp(cluster, "db-1", "old");
      assertEquals(1, old.exitCode());
      assertTrue(old.output().contains("back up another"), old.output());
      assertFalse(Files.exists(backups.resolve("old")));
    }
  }

  private Programs.Outcome backUp(DevCluster cluster, String replica, String name)
      throws IOException, InterruptedException {
    String data = cluster.node(replica).dataDir();
    ProcessBuilder backup =
        Programs.tidemark("backup", "--data-dir=" + data, "--to=" + backups.resolve(name));
    // As where programs may not run from the temporary folder.
    backup.command().add(1, "-Djava.io.tmpdir=" + dir.resolve("absent"));
    return Programs.run(backup);
  }

  private static void assertPrivate(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
        assertTrue(mode.endsWith("------"), path + " is " + mode);
      }
    }
  }
}

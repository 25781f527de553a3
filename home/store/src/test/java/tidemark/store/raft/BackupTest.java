package tidemark.store.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.store.DiskCluster;
import tidemark.store.DiskDatabase;
import tidemark.store.files.DataDirectory;

class BackupTest {
  @TempDir Path root;
  private DiskCluster cluster;
  private long label;

  @BeforeEach
  void start() throws IOException {
    cluster = new DiskCluster(root, 1);
    cluster.startAll();
    label = cluster.run("CREATE TABLE t (id int PRIMARY KEY)");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void assertPrivate(String... folders) throws IOException {
    for (String folder : folders) {
      assertEquals(
          "rwx------",
          PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(folder))),
          folder);
    }
  }

  @Test
  void onlyTheOwnerCanEnterAFolderThatHoldsRows() throws IOException {
    cluster.backUp("db-1", label, root.resolve("backup"));
    DiskDatabase.restore(root.resolve("backup"), root.resolve("new"), 0);
    DiskDatabase.restore(root.resolve("backup"), Files.createDirectory(root.resolve("given")), 0);
    assertPrivate("db-1", "db-1/scratch", "backup", "backup/state", "new", "given/restored");

    cluster.stopAll();
    for (String folder : List.of("db-1/state", "db-1/raft")) {
      Files.setPosixFilePermissions(
          root.resolve(folder), PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    cluster.startAll();
    assertPrivate("db-1/state", "db-1/raft");
  }

  @Test
  void aBackupThatBreaksOffLeavesNothingOnEitherSide() throws IOException {
    ByteArrayOutputStream files = new ByteArrayOutputStream();
    try (Backup backup = cluster.running.get("db-1").backup(label)) {
      backup.writeTo(files);
    }
    assertEquals(List.of(), DataDirectory.list(root.resolve("db-1/scratch")));
    for (int length : List.of(0, 4, files.size() / 2, files.size() - 1)) {
      var part = new ByteArrayInputStream(files.toByteArray(), 0, length);
      assertThrows(EOFException.class, () -> Backup.save(part, root.resolve("backup")));
      assertFalse(Files.exists(root.resolve("backup")));
    }
  }
}

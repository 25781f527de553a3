package tidemark.builtin.database.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.builtin.database.DiskCluster;
import tidemark.builtin.database.DiskDatabase;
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
  void aNewFileSystemIsEmptyEnoughForARestore() throws IOException {
    cluster.backUp("db-1", label, root.resolve("backup"));
    cluster.stopAll();
    Files.move(root.resolve("db-1"), root.resolve("old"));
    Files.createDirectories(root.resolve("db-1/lost+found"));
    DiskDatabase.restore(root.resolve("backup"), root.resolve("db-1"), 0);
    cluster.startAll();
    assertEquals("0", cluster.select("db-1", label, "SELECT count(*) FROM t"));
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
      assertThrows(
          EOFException.class,
          () -> Backup.save(part, cluster.directory("db-1"), root.resolve("backup")));
      assertFalse(Files.exists(root.resolve("backup")));
    }
  }

  private void assertRefused(Path backup) throws IOException {
    Path target = root.resolve("new");
    String message =
        assertThrows(IOException.class, () -> DiskDatabase.restore(backup, target, 0)).getMessage();
    assertTrue(message.contains(backup + " is damaged or incomplete"), message);
    assertEquals(List.of(), DataDirectory.list(target));
  }

  private static byte[] flipped(byte[] whole) {
    byte[] bytes = whole.clone();
    bytes[3] ^= 1;
    return bytes;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatBrokeOffOrHasAChangedBitIsNotRestored(boolean hasList) throws IOException {
    Path backup = root.resolve("backup");
    cluster.backUp("db-1", cluster.run("INSERT INTO t VALUES (1)"), backup);
    if (!hasList) {
      Files.delete(backup.resolve("SHA256SUMS"));
      assertRefused(backup);
      DataDirectory.writeFormat(backup, "tidemark database 2");
    }
    List<Path> files = DataDirectory.list(backup.resolve("state"));
    for (Path file : files) {
      if (hasList ? Files.size(file) > 3 : file.toString().endsWith(".sst")) {
        byte[] whole = Files.readAllBytes(file);
        Files.write(file, flipped(whole));
        assertRefused(backup);
        Files.write(file, whole);
      }
    }
    DiskDatabase.restore(backup, root.resolve("whole"), 0);
    for (Path file : files.reversed()) {
      boolean isOptions = file.getFileName().toString().startsWith("OPTIONS");
      if (!isOptions) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
        assertRefused(backup);
      }
      Files.delete(file);
    }
    assertRefused(backup);
  }

  @Test
  void aReplicaWithAChangedBitGivesNoBackup() throws IOException {
    cluster.backUp("db-1", cluster.run("INSERT INTO t VALUES (1)"), root.resolve("first"));
    for (Path file : DataDirectory.list(root.resolve("db-1/state"))) {
      if (file.toString().endsWith(".sst")) {
        Files.write(file, flipped(Files.readAllBytes(file)), StandardOpenOption.WRITE);
      }
    }
    assertThrows(IOException.class, () -> cluster.backUp("db-1", label, root.resolve("second")));
    assertFalse(Files.exists(root.resolve("second")));
  }

  @Test
  void aBackupHasTheFormatOfTheReplicaThatGaveIt() throws IOException {
    DataDirectory.writeFormat(cluster.directory("db-1"), "tidemark database 2");
    cluster.backUp("db-1", label, root.resolve("backup"));
    assertEquals("tidemark database 2", DataDirectory.checkFormat(root.resolve("backup")));
    assertThrows(IOException.class, () -> DiskDatabase.rebuild(cluster.directory("db-1"), 0));
    assertEquals("tidemark database 2", DataDirectory.checkFormat(cluster.directory("db-1")));
  }

  @Test
  void aRestoreThatWasKilledIsNoNewDatabase() throws IOException {
    new DataDirectory(root.resolve("new")).scratch("restore");
    assertThrows(IOException.class, () -> DataDirectory.open(root.resolve("new")));
  }
}

package tidemark.store.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import tidemark.core.Metrics;
import tidemark.store.IdleUpstream;
import tidemark.store.election.DiskCopy;
import tidemark.store.election.Election;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.World;

/** A node must come to know that its files are bad, so that the others take its place. */
class DamagedFilesTest {
  @TempDir Path root;

  @Test
  void aReadThatTheDiskFailsCountsAsDamage() throws IOException {
    try (RocksStorage storage = new RocksStorage(root.resolve("state"), Backups.CACHE_BYTES)) {
      Status status = new Status(Status.Code.IOError, Status.SubCode.None, "Input/output error");
      var _ = storage.readFailure(new RocksDBException("Input/output error", status));
      assertNotNull(storage.damage());
    }
  }

  @Test
  void aMirrorWithABadBlockIsOfferedToNobodyAndThrownAway() throws IOException {
    DataDirectory directory = new DataDirectory(root);
    Path damaged = storeABadBlock(directory);
    World world = new World(1);
    Environment environment =
        Environment.on(world.start("db-1", "home"), () -> 1, world.newRandom());
    Replica replica =
        new Replica("db-1", environment, StoreLimits.DEFAULT, Metrics.NONE, new IdleUpstream());
    DiskCopy copy = new DiskCopy(directory, Backups.CACHE_BYTES, replica, () -> {});
    try {
      copy.open((_, _) -> {});
      copy.tend(Election.Need.NONE, Long.MAX_VALUE);
      assertThrows(UncheckedIOException.class, copy::checkpoint);
      IOException failure =
          assertThrows(IOException.class, () -> copy.tend(Election.Need.NONE, Long.MAX_VALUE));
      assertTrue(String.valueOf(failure.getMessage()).contains("damaged"), failure::toString);
      copy.close();
      copy.open((_, _) -> {});
      assertTrue(Files.notExists(damaged));
    } finally {
      copy.close();
    }
  }

  /** It lies amid the file, where no opening reads. */
  private static Path storeABadBlock(DataDirectory directory) throws IOException {
    Random random = new Random(1);
    try (RocksStorage storage =
        new RocksStorage(directory.state(), Backups.CACHE_BYTES, RocksStorage.Use.MIRROR)) {
      try (Storage.Edits edits = storage.edit()) {
        for (byte key = 0; key < 100; key++) {
          byte[] value = new byte[5_000];
          random.nextBytes(value);
          edits.put(Storage.Space.ROWS, new byte[] {1, key}, value);
        }
        edits.commit();
      }
      storage.flush();
    }
    List<Path> files =
        DataDirectory.list(directory.state()).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .toList();
    assertEquals(1, files.size());
    byte[] bytes = Files.readAllBytes(files.getFirst());
    bytes[bytes.length / 2] ^= 1;
    return Files.write(files.getFirst(), bytes);
  }
}

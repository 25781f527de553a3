package tidemark.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tidemark.store.rows.Storage.Space;

/** Reads every block of a checkpoint against its checksum, and changes nothing. */
public final class RocksCheck {
  /** A checkpoint lacks a file, or has one that is not as it was written. */
  public static final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    public DamageException(Path checkpoint, String flaw) {
      super("%s is damaged or incomplete: %s".formatted(checkpoint, flaw));
    }
  }

  private RocksCheck() {}

  public static void verify(Path checkpoint) throws IOException {
    verify(checkpoint, checkpoint);
  }

  /** The same for a copy, where an error should name the original. */
  public static void verify(Path checkpoint, Path blamed) throws IOException {
    // RocksDB forgives a list of files that is cut short. In the order of names, this follows it.
    try (Stream<Path> files = Files.list(checkpoint)) {
      if (files.noneMatch(file -> file.getFileName().toString().startsWith("OPTIONS-"))) {
        throw new DamageException(blamed, "it has no OPTIONS file");
      }
    }
    RocksDB.loadLibrary();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Options listing = new Options();
        DBOptions options = new DBOptions();
        ColumnFamilyOptions family = new ColumnFamilyOptions()) {
      List<ColumnFamilyDescriptor> families =
          RocksDB.listColumnFamilies(listing, checkpoint.toString()).stream()
              .map(name -> new ColumnFamilyDescriptor(name, family))
              .toList();
      if (families.size() < Space.values().length) {
        throw new DamageException(blamed, "its list of files is missing or cut short");
      }
      try (RocksDB db = RocksDB.openReadOnly(options, checkpoint.toString(), families, handles)) {
        try {
          db.verifyChecksum();
        } finally {
          handles.forEach(ColumnFamilyHandle::close);
        }
      }
    } catch (RocksDBException e) {
      throw new DamageException(blamed, String.valueOf(e.getMessage()));
    }
  }
}

package tidemark.builtin.database.raft;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.thirdparty.com.google.common.io.ByteStreams;
import org.apache.ratis.util.FileUtils;
import tidemark.core.DurableFiles;
import tidemark.store.files.Backups;
import tidemark.store.files.Contents;
import tidemark.store.files.DataDirectory;
import tidemark.store.rocks.OwnerOnly;
import tidemark.store.rocks.RocksCheck;
import tidemark.store.rocks.RocksLibrary;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.state.Meta;

/**
 * A running replica's data as of one timestamp, on its way into a backup. It travels as a stream,
 * so that the files are written by whoever asked for them, and where they expect them.
 */
public final class Backup implements Closeable {
  private final Path checkpoint;
  private final long closedTs;

  private Backup(Path checkpoint, long closedTs) {
    this.checkpoint = checkpoint;
    this.closedTs = closedTs;
  }

  public static Backup take(RaftNode node, DataDirectory directory, long neededTs)
      throws IOException {
    Path checkpoint = directory.scratch("backup-" + UUID.randomUUID());
    try {
      node.checkpoint(checkpoint);
      try (RocksStorage storage = new RocksStorage(checkpoint, Backups.CACHE_BYTES)) {
        long closedTs = Meta.progress(storage.snapshot()).closedTs();
        // RocksDB forgets its newest rows when it is opened again after a failed write.
        if (closedTs < neededTs) {
          throw new IOException("this replica is catching up: try again");
        }
        return new Backup(checkpoint, closedTs);
      }
    } catch (IOException | RuntimeException e) {
      FileUtils.deleteFully(checkpoint);
      throw e;
    }
  }

  /** It holds every commit up to this. */
  public long closedTs() {
    return closedTs;
  }

  public void writeTo(OutputStream stream) throws IOException {
    DataOutputStream out = new DataOutputStream(stream);
    List<Path> files = DataDirectory.list(checkpoint);
    out.writeInt(files.size());
    for (Path file : files) {
      out.writeUTF(file.getFileName().toString());
      out.writeLong(Files.size(file));
      Files.copy(file, out);
    }
    out.flush();
  }

  /**
   * Makes a new folder, durably, from what {@link #writeTo} wrote. A failure leaves none.
   *
   * @param source the replica's folder. It may run an earlier release, whose format the backup then
   *     has.
   */
  public static void save(InputStream stream, Path source, Path target) throws IOException {
    Path folder = Files.createDirectory(target).toRealPath();
    try {
      Path state = OwnerOnly.folder(OwnerOnly.folder(folder).resolve("state"));
      DataInputStream in = new DataInputStream(stream);
      int files = in.readInt();
      for (int left = files; left > 0; left--) {
        saveFile(in, state);
      }
      DurableFiles.sync(state);
      RocksLibrary.load(folder);
      RocksCheck.verify(state, source);
      Contents.write(folder);
      DataDirectory.writeFormat(folder, DataDirectory.checkFormat(source));
      OwnerOnly.file(folder.resolve("FORMAT"));
      DurableFiles.sync(folder.resolve(".."));
    } catch (IOException | RuntimeException | LinkageError e) {
      FileUtils.deleteFully(folder);
      throw e;
    }
  }

  private static void saveFile(DataInputStream in, Path folder) throws IOException {
    String name = in.readUTF();
    // The command may have more rights than the replica that names the files.
    if (!name.matches("\\w[\\w.-]*")) {
      throw new IOException("the replica sent a file with the name " + name);
    }
    long bytes = in.readLong();
    Path file = OwnerOnly.file(Files.createFile(folder.resolve(name)));
    try (OutputStream out = Files.newOutputStream(file)) {
      if (ByteStreams.limit(in, bytes).transferTo(out) < bytes) {
        throw new EOFException();
      }
    }
    DurableFiles.sync(file);
  }

  @Override
  public void close() throws IOException {
    FileUtils.deleteFully(checkpoint);
  }
}

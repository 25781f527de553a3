package tidemark.store.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import tidemark.core.DurableFiles;
import tidemark.origin.TimestampRanges;
import tidemark.store.rocks.OwnerOnly;
import tidemark.store.rocks.RocksCheck;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.rows.StorageKeys;
import tidemark.store.state.Meta;

/**
 * A backup is a directory with a checkpoint of the state, its {@link Contents} and, written last, a
 * FORMAT file.
 */
public final class Backups {
  public static final long CACHE_BYTES = 8 << 20;

  /**
   * The place in the Raft log at which a restored state stands. It is a snapshot there, and not the
   * start of the log, so that a replica with an empty disk is sent it.
   */
  public static final TermIndex RESTORED = TermIndex.valueOf(1, 1_000);

  private Backups() {}

  public static void restore(Path backup, Path target, long aboveTs) throws IOException {
    DataDirectory.checkFormat(backup);
    if (Files.exists(new DataDirectory(backup).raft())
        || !Files.isDirectory(backup.resolve("state"))) {
      throw new IOException(backup + " is a replica's own directory, not a backup");
    }
    requireEmpty(target);
    DataDirectory directory = new DataDirectory(target);
    try {
      sow(backup, directory, aboveTs);
    } finally {
      directory.clearScratch();
    }
    DataDirectory.writeFormat(target);
  }

  private static void sow(Path backup, DataDirectory directory, long aboveTs) throws IOException {
    Path draft = directory.scratch("restore");
    copy(backup.resolve("state"), draft);
    Contents.check(backup, draft);
    RocksCheck.verify(draft, backup);
    try (RocksStorage storage = new RocksStorage(draft, CACHE_BYTES)) {
      if (Meta.history(storage.snapshot()) == null) {
        throw new RocksCheck.DamageException(backup, "it holds no database");
      }
      beginNewHistory(storage, aboveTs);
      storage.flush();
      Path checkpoint = directory.scratch("snapshot");
      storage.checkpoint(checkpoint);
      DurableFiles.move(checkpoint, directory.restored());
    }
  }

  /**
   * Turns a copy of a replica's storage into the start of a new history, whose log goes on after
   * the index that {@code Replica.load} will give.
   *
   * @param aboveTs a timestamp of any later history that has been lost too, or 0
   */
  public static void beginNewHistory(Storage storage, long aboveTs) {
    Storage.Snapshot stored = storage.snapshot();
    Progress old = Meta.progress(stored);
    stored.release();
    try (Storage.Edits edits = storage.edit()) {
      edits.deleteRange(Space.FRAMES, new byte[1], StorageKeys.LAST);

      Meta.putRestoredAboveTs(edits, TimestampRanges.after(Math.max(old.closedTs(), aboveTs)));
      Meta.put(
          edits,
          new Progress(
              RESTORED.getIndex(),
              Progress.NO_HISTORY,
              old.closedTs(),
              old.lastCommitTs(),
              old.closedTs(),
              old.logBytes(),
              old.lastRunId(),
              old.unfoldedRuns()));
      edits.commit();
    }
  }

  private static void requireEmpty(Path directory) throws IOException {
    if (!DataDirectory.list(OwnerOnly.folderUnlessPresent(directory)).stream()
        .allMatch(entry -> entry.endsWith("lost+found"))) {
      throw new IOException(directory + " is not empty");
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    OwnerOnly.folder(to);
    for (Path file : DataDirectory.list(from)) {
      DurableFiles.sync(Files.copy(file, to.resolve(file.getFileName())));
    }
    DurableFiles.sync(to);
  }
}

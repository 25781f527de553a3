package tidemark.store.raftfiles;

import static tidemark.store.files.Backups.CACHE_BYTES;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.origin.History;
import tidemark.store.files.AppliedMark;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.rocks.RocksCheck;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StoreLimits;
import tidemark.store.state.Applier;
import tidemark.store.state.DivergedException;
import tidemark.store.state.LogEntry;
import tidemark.store.state.Meta;

/**
 * A seed is a checkpoint, with no Raft log, from which a new cluster starts. A restore makes one
 * from a backup. Rebuilding and growing make one from a stopped replica's own folder.
 */
public final class Seeds {
  private static final Logger LOG = LoggerFactory.getLogger(Seeds.class);

  /** Above any batch: a chunk that holds the largest row, a full batch, and the largest outcome. */
  public static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf("30MB");

  private Seeds() {}

  /** Readies a folder to run as one of these replicas, whose names are sorted. */
  public static ClusterIdentity prepare(DataDirectory directory, List<String> listed)
      throws IOException {
    if (directory.hasRefusedSnapshot()) {
      whileLocked(directory, directory::forgetLog);
    }
    if (!Files.exists(directory.restored())) {
      List<String> members = members(directory);
      if (members.isEmpty() || members.equals(listed)) {
        VoteFile vote = new VoteFile(directory);
        if (vote.isLost()) {
          whileLocked(directory, () -> vote.remake(listed.size() == 1));
        }
        ClusterIdentity stored = ClusterIdentity.read(directory);
        return stored != null ? stored : unnamed(directory);
      }
      if (members.size() > 1) {
        throw new IOException(
            ("%s belongs to a cluster of %s, but --db lists %s. Correct the list, or see `tidemark"
                    + " rebuild --help` to start a new cluster from this folder")
                .formatted(
                    directory.root(), String.join(", ", members), String.join(", ", listed)));
      }
      // A lone replica holds every commit, so its history goes on.
      LOG.info("The lone database in {} becomes a cluster of {}", directory.root(), listed);
      whileLocked(
          directory,
          () -> sow(directory, /* hasOnlyCopy= */ true, (storage, _) -> restartLog(storage)));
    }
    whileLocked(directory, directory::clearForSeed);
    ClusterIdentity identity = ClusterIdentity.ofSeed(read(directory, Seeds::fingerprint));
    identity.write(directory);
    return identity;
  }

  /** Gives the timestamp up to which the folder holds every commit. */
  public static long rebuild(DataDirectory directory, long aboveTs) throws IOException {
    DataDirectory.checkFormat(directory.root());

    if (Files.exists(directory.restored())) {
      throw new IOException(directory.root() + " is already restored or rebuilt: start it");
    }
    if (!Files.exists(directory.log())) {
      throw new IOException(directory.root() + " is no replica's data folder");
    }
    long[] sureTs = {0};
    ObjLongConsumer<Storage> newHistory =
        (storage, committedTs) -> {
          if (read(storage, Meta::progress).closedTs() == 0) {
            throw new IllegalStateException("this replica has no data");
          }
          sureTs[0] = committedTs;
          doubtTokensAbove(storage, committedTs);
          Backups.beginNewHistory(storage, aboveTs);
        };
    whileLocked(directory, () -> sow(directory, /* hasOnlyCopy= */ false, newHistory));
    return sureTs[0];
  }

  /** Fails if an earlier release has a mirror open, which it shows only by Raft's lock. */
  public static void requireUnused(DataDirectory directory) throws IOException {
    if (Files.exists(directory.log())) {
      whileLocked(directory, () -> {});
    }
  }

  /** Applies the Raft log that an earlier release kept for a mirror, and deletes that log. */
  public static void leaveRaft(DataDirectory directory) throws IOException {
    if (Files.exists(directory.log()) && !Files.exists(directory.restored())) {
      whileLocked(directory, () -> sow(directory, /* hasOnlyCopy= */ false, (_, _) -> {}));
    }
    if (Files.exists(directory.restored())) {
      directory.clearForSeed();
      DurableFiles.move(directory.restored(), directory.state());
    }
  }

  /** Another leader may have overruled the last entries, and given their timestamps to others. */
  private static void doubtTokensAbove(Storage storage, long committedTs) {
    long closedTs = read(storage, Meta::progress).closedTs();
    History history = read(storage, Meta::history);
    if (history != null && committedTs < closedTs) {
      try (Storage.Edits edits = storage.edit()) {
        Meta.put(edits, history.losing(new History.Span(committedTs, closedTs)));
        edits.commit();
      }
    }
  }

  private static ClusterIdentity unnamed(DataDirectory directory) throws IOException {
    boolean hasData =
        Files.exists(directory.log())
            && (!segments(directory).isEmpty() || !directory.listSnapshots().isEmpty());
    return ClusterIdentity.unsettled(hasData ? ClusterIdentity.RELEASE_0_1 : ClusterIdentity.EMPTY);
  }

  /** Empty if the folder has never been part of a cluster. */
  private static List<String> members(DataDirectory directory) throws IOException {
    ClusterIdentity identity = ClusterIdentity.read(directory);
    if (identity != null) {
      return identity.members();
    }
    Path ratisMembers = directory.log().resolve("raft-meta.conf");
    if (!Files.exists(ratisMembers)) {
      return List.of();
    }
    try (InputStream in = Files.newInputStream(ratisMembers)) {
      return LogEntryProto.parseFrom(in).getConfigurationEntry().getPeersList().stream()
          .map(peer -> peer.getId().toStringUtf8())
          .sorted()
          .toList();
    }
  }

  /**
   * Applies the whole log to a copy of the state. The folder changes only with the last step.
   *
   * @param finish is also told the timestamp up to which the entries are known to be committed
   */
  private static void sow(
      DataDirectory directory, boolean hasOnlyCopy, ObjLongConsumer<Storage> finish)
      throws IOException {
    LogRepair.run(directory, hasOnlyCopy);
    Path draft = directory.scratch("seed-draft");
    try (RocksStorage state = new RocksStorage(directory.state(), CACHE_BYTES)) {
      List<TermIndex> snapshots = directory.listSnapshots();
      if (snapshots.isEmpty()
          || snapshots.getLast().getIndex() <= read(state, Meta::progress).index()) {
        state.checkpoint(draft);
      } else {
        DataDirectory.copyCheckpoint(directory.snapshot(snapshots.getLast()), draft);
      }
    }
    Path seed = directory.scratch("seed");
    try (RocksStorage storage = new RocksStorage(draft, CACHE_BYTES)) {
      finish.accept(storage, replay(directory, storage));
      storage.flush();
      storage.checkpoint(seed);
    } catch (IllegalStateException e) {
      throw new IOException(directory.root() + ": " + e.getMessage(), e);
    } finally {
      FileUtils.deleteFully(draft);
    }
    RocksCheck.verify(seed);
    directory.raiseFormat();
    DurableFiles.move(seed, directory.restored());
  }

  /**
   * Gives the timestamp that the entries known to be committed reach. Later ones may have been
   * confirmed too, so they are kept.
   */
  private static long replay(DataDirectory directory, Storage storage) throws IOException {
    // With no folder in the background, the applier folds when it has to.
    Applier applier = new Applier(storage, _ -> {}, StoreLimits.DEFAULT);
    List<TermIndex> snapshots = directory.listSnapshots();
    long[] reached = {
      Math.max(applier.index(), snapshots.isEmpty() ? -1 : snapshots.getLast().getIndex())
    };
    long markedIndex = AppliedMark.read(directory).orElse(Long.MAX_VALUE);
    long[] committedTs = {applier.closedTs()};
    try {
      for (LogSegmentPath segment : segments(directory)) {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            MAX_ENTRY,
            CorruptionPolicy.EXCEPTION,
            null,
            entry -> {
              if (entry.getIndex() > reached[0] + 1) {
                throw new IllegalStateException("the Raft log lacks entry " + (reached[0] + 1));
              }
              if (entry.getIndex() > reached[0]) {
                reached[0]++;
                apply(applier, entry);
                committedTs[0] =
                    entry.getIndex() <= markedIndex ? applier.closedTs() : committedTs[0];
              }
            });
      }
    } catch (DivergedException e) {
      LOG.warn("Leaving out the rest of the log: {}", e.getMessage());
    }
    return committedTs[0];
  }

  private static void apply(Applier applier, LogEntryProto entry) {
    if (entry.hasStateMachineLogEntry()) {
      byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
      applier.apply(entry.getIndex(), LogEntry.decode(bytes));
    }
  }

  private static List<LogSegmentPath> segments(DataDirectory directory) throws IOException {
    return DataDirectory.list(directory.log()).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  private static void restartLog(Storage storage) {
    Progress progress = read(storage, Meta::progress);
    try (Storage.Edits edits = storage.edit()) {
      Meta.put(edits, progress.withIndex(Backups.RESTORED.getIndex()));
      edits.commit();
    }
  }

  /** The same for every folder that was restored from one backup. */
  private static String fingerprint(Storage.Snapshot stored) {
    History history = Meta.history(stored);
    Progress progress = Meta.progress(stored);
    return "%s at %d%s"
        .formatted(
            history == null ? "of no history" : history.id(),
            progress.closedTs(),
            progress.tenure() == Progress.NO_HISTORY ? "" : ", continued");
  }

  /** Reads from a copy of the seed, because opening it would add files. */
  private static <T> T read(DataDirectory directory, Function<Storage.Snapshot, T> reader)
      throws IOException {
    Path copy = directory.scratch("seed-draft");
    DataDirectory.copyCheckpoint(directory.restored(), copy);
    try (RocksStorage storage = new RocksStorage(copy, CACHE_BYTES)) {
      return read(storage, reader);
    } finally {
      FileUtils.deleteFully(copy);
    }
  }

  private static <T> T read(Storage storage, Function<Storage.Snapshot, T> reader) {
    Storage.Snapshot stored = storage.snapshot();
    try {
      return reader.apply(stored);
    } finally {
      stored.release();
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  /** Takes the lock that Ratis holds while it runs. */
  private static void whileLocked(DataDirectory directory, Work work) throws IOException {
    Path file = Files.createDirectories(directory.log()).resolveSibling("in_use.lock");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.tryLock() == null) {
        throw inUse(directory);
      }
      work.run();
    } catch (OverlappingFileLockException e) {
      throw inUse(directory);
    }
  }

  private static IOException inUse(DataDirectory directory) {
    return new IOException("a replica is running in %s: stop it first".formatted(directory.root()));
  }
}

package tidemark.builtin.database.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.core.SqlException;
import tidemark.store.files.AppliedMark;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.files.Transfers;
import tidemark.store.raftfiles.LogRepair;
import tidemark.store.replica.Replica;
import tidemark.store.rocks.OwnerOnly;
import tidemark.store.rocks.RocksCheck;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Storage;
import tidemark.store.state.DivergedException;
import tidemark.store.state.Meta;
import tidemark.store.state.Milestone;
import tidemark.store.state.ReplicatedLog;

/**
 * A replica and its RocksDB, as Ratis sees them.
 *
 * <p>A snapshot is a RocksDB checkpoint, made off the applying thread so that commits never wait
 * for the flush. It is named for the last entry applied before it began and may hold some later
 * ones, which the replica skips when they come again.
 */
final class RaftMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMachine.class);

  /** A replica this few entries behind the newest commit that it has heard of has caught up. */
  private static final int NEAR_ENTRIES = 64;

  private record Checkpoint(Path path, TermIndex last) {}

  private final DataDirectory directory;
  private final long cacheBytes;
  private final boolean hasOnlyCopy;

  private final Replica replica;
  private final ReplicatedLog log;
  private final Predicate<TermIndex> catchesUpAt;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final Transfers transfers;
  private volatile @Nullable AppliedMark mark;
  private volatile @Nullable RocksStorage storage;
  private volatile @Nullable SnapshotInfo snapshot;
  private volatile @Nullable Checkpoint prepared;
  private volatile @Nullable Throwable failure;
  private volatile LifeCycle.State state = LifeCycle.State.NEW;
  private volatile boolean hasRefusedSnapshot;
  private boolean isCaughtUp;

  RaftMachine(
      DataDirectory directory,
      StoreSettings settings,
      Replica replica,
      ReplicatedLog log,
      Predicate<TermIndex> catchesUpAt) {
    this.catchesUpAt = catchesUpAt;
    this.directory = directory;
    this.cacheBytes = settings.blockCacheBytes();
    this.hasOnlyCopy = settings.hasOnlyCopy();

    this.replica = replica;
    this.log = log;
    this.transfers = new Transfers(directory);
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage files)
      throws IOException {
    super.initialize(server, group, files);
    // Ratis now holds the folder's lock, and has not yet read its log.
    OwnerOnly.folder(directory.raft());
    LogRepair.run(directory, hasOnlyCopy);
    mark = new AppliedMark(directory);
    directory.clearScratch();
    // Only now, because Ratis empties its directories when it first uses them.
    if (Files.exists(directory.restored())) {
      DurableFiles.move(directory.restored(), directory.snapshot(Backups.RESTORED));
    }
    reinitialize();
  }

  /** Starts from the state, or from the latest snapshot if that is further on. */
  @Override
  public synchronized void reinitialize() throws IOException {
    closeStorage();
    RocksStorage opened = openState();
    storage = opened;
    List<TermIndex> snapshots = directory.listSnapshots();
    if (!snapshots.isEmpty()) {
      TermIndex last = snapshots.getLast();
      if (isBehind(opened, last)) {
        requireSound(last);
        LOG.info("Starting from the snapshot at {}", last);
        opened.close();
        directory.replaceState(last);
        opened = openState();
        storage = opened;
      }
      describe(last);
      setLastAppliedTermIndex(last);
    }
    isCaughtUp = false;
    prepared = null;
    replica.load(opened, log);
    state = LifeCycle.State.RUNNING;
  }

  private RocksStorage openState() throws IOException {
    return new RocksStorage(directory.state(), cacheBytes);
  }

  /** Nothing else checks what a leader sends. The state that it was to replace is left as it is. */
  private void requireSound(TermIndex last) throws IOException {
    try {
      RocksCheck.verify(directory.snapshot(last));
    } catch (RocksCheck.DamageException e) {
      failure = e;
      hasRefusedSnapshot = state == LifeCycle.State.PAUSED;
      if (hasRefusedSnapshot) {
        directory.markSnapshotRefused();
      }
      throw e;
    }
  }

  /** Whether it has failed on a snapshot, which it has to be sent again. */
  boolean hasRefusedSnapshot() {
    return hasRefusedSnapshot;
  }

  /** Reads all of the latest snapshot. */
  boolean isSnapshotSound() throws IOException {
    SnapshotInfo latest = snapshot;
    try {
      if (latest != null) {
        RocksCheck.verify(directory.snapshot(latest.getTermIndex()));
      }
      return true;
    } catch (RocksCheck.DamageException e) {
      LOG.warn("This replica's snapshot cannot be sent: {}", e.getMessage());
      return false;
    }
  }

  private static boolean isBehind(Storage storage, TermIndex snapshot) {
    Storage.Snapshot stored = storage.snapshot();
    try {
      return Meta.progress(stored).index() < snapshot.getIndex();
    } finally {
      stored.release();
    }
  }

  @Override
  public synchronized void pause() {
    // Ratis is about to drop the log for a snapshot that it has received and not synced.
    try {
      transfers.sync();
    } catch (IOException e) {
      failure = e;
      throw new UncheckedIOException(e);
    }
    state = LifeCycle.State.PAUSED;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return state;
  }

  /** Never throws, since Ratis would spin for ever if it was closing. {@link #failure} stops it. */
  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    if (failure == null) {
      apply(transaction.getLogEntry());
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private void apply(LogEntryProto entry) {
    byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
    try {
      AppliedMark applied = Objects.requireNonNull(mark);
      applied.raise(entry.getIndex());
      if (hasOnlyCopy) {
        applied.sync();
      }
      isCaughtUp =
          isCaughtUp || (isNearLeader(entry) && catchesUpAt.test(TermIndex.valueOf(entry)));
      replica.apply(entry.getIndex(), bytes, isCaughtUp);
      // Replicas can differ on the epochs of entries that an earlier release wrote.
      if (isCaughtUp) {
        applied.pass(replica.reached().last());
      }
      bytesSinceSnapshot.addAndGet(bytes.length);
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    } catch (DivergedException e) {
      failure = e;
      directory.markDiverged(
          e.getMessage()
              + ". Keep its data folder, since it may hold the only copy of some commits. Start it on an empty one, or see `tidemark rebuild --help` to go on from its data");
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
  }

  private boolean isNearLeader(LogEntryProto entry) {
    RaftServer.Division division;
    try {
      division = getServer().join().getDivision(getGroupId());
    } catch (IOException e) {
      return false;
    }
    long newest =
        division.getCommitInfos().stream()
            .mapToLong(CommitInfoProto::getCommitIndex)
            .max()
            .orElse(0);
    return division.getInfo().getLeaderId() != null
        && entry.getTerm() == division.getInfo().getCurrentTerm()
        && entry.getIndex() + NEAR_ENTRIES >= newest;
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    // This one is announced only once it can take entries.
    if (!leader.equals(member.getPeerId())) {
      replica.onLeader(leader.toString());
    }
  }

  @Override
  public void notifyLeaderReady() {
    replica.onLeader(getId().toString());
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    replica.onLeader(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    failure = cause;
  }

  /** Why the machine cannot go on, if it cannot. */
  @Nullable Throwable failure() {
    return failure;
  }

  /** What a read has found wrong with the state; null if none has. */
  @Nullable String damage() {
    RocksStorage current = storage;
    return current == null ? null : current.damage();
  }

  long appliedIndex() {
    return getLastAppliedTermIndex().getIndex();
  }

  Milestone milestone() {
    AppliedMark current = mark;
    return current == null ? Milestone.NONE : current.milestone();
  }

  /** Is called several times a second. */
  void tendFiles() throws IOException {
    Objects.requireNonNull(mark).syncIfDue();
    transfers.sweep(appliedIndex());
    transfers.sync();
  }

  boolean isSnapshotDue(LogGrowth.Follower follower) {
    SnapshotInfo latest = snapshot;
    long snapshotBytes = 0;
    long heldBytes = 0;
    for (FileInfo file : latest == null ? List.<FileInfo>of() : latest.getFiles()) {
      snapshotBytes += file.getFileSize();
      if (!Files.exists(directory.state().resolve(file.getPath().getFileName()))) {
        heldBytes += file.getFileSize();
      }
    }
    long entries = appliedIndex() - (latest == null ? 0 : latest.getIndex());
    return new LogGrowth(entries, bytesSinceSnapshot.get(), heldBytes, snapshotBytes)
        .isSnapshotDue(follower, directory.root().toFile().getUsableSpace());
  }

  /** Makes a checkpoint of everything applied so far, in a new directory. */
  void checkpoint(Path target) throws IOException {
    RocksStorage current = storage;
    if (current == null) {
      throw new IOException("the database is not open");
    }
    current.checkpoint(target);
  }

  boolean hasPreparedSnapshot() {
    return prepared != null;
  }

  /**
   * Does the slow part of a snapshot, for {@link #takeSnapshot} to finish. False if the state is
   * being replaced by the leader's.
   */
  boolean prepareSnapshot() throws IOException {
    TermIndex last = getLastAppliedTermIndex();
    RocksStorage current = storage;
    // After a failure, Ratis's own entries still raise the index past those that were skipped.
    if (current == null || state != LifeCycle.State.RUNNING || failure != null) {
      return false;
    }
    if (prepared == null) {
      bytesSinceSnapshot.set(0);
      Path path = directory.scratch("snapshot");
      try {
        current.checkpoint(path);
      } catch (SqlException closed) {
        return false;
      }
      prepared = new Checkpoint(path, last);
    }
    return true;
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    Checkpoint checkpoint = prepared;
    SnapshotInfo latest = snapshot;
    long latestIndex = latest == null ? -1 : latest.getIndex();
    if (checkpoint == null) {
      return latestIndex;
    }
    try {
      if (state != LifeCycle.State.RUNNING || checkpoint.last.getIndex() <= latestIndex) {
        return latestIndex;
      }
      DurableFiles.move(checkpoint.path, directory.snapshot(checkpoint.last));
      describe(checkpoint.last);
      return checkpoint.last.getIndex();
    } catch (IOException e) {
      // Ratis would only log it.
      failure = e;
      throw e;
    } finally {
      prepared = null;
    }
  }

  void deleteOldSnapshots() throws IOException {
    List<TermIndex> snapshots = directory.listSnapshots();
    for (int i = 0; i < snapshots.size() - 1; i++) {
      FileUtils.deleteFully(directory.snapshot(snapshots.get(i)));
    }
  }

  private void describe(TermIndex last) throws IOException {
    List<Path> files = DataDirectory.list(directory.snapshot(last));
    snapshot =
        new FileListSnapshotInfo(
            files.stream().map(file -> new FileInfo(file, null)).toList(), last);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return snapshot;
  }

  @Override
  public synchronized void close() throws IOException {
    state = LifeCycle.State.CLOSED;
    replica.onLeader(null);
    closeStorage();
    AppliedMark open = mark;
    if (open != null) {
      open.close();
    }
  }

  private void closeStorage() {
    RocksStorage current = storage;
    if (current != null) {
      storage = null;
      replica.unload();
      current.close();
    }
  }
}

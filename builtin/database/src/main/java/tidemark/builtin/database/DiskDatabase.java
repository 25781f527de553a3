package tidemark.builtin.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.builtin.database.raft.Backup;
import tidemark.builtin.database.raft.ClockLeap;
import tidemark.builtin.database.raft.RaftNode;
import tidemark.builtin.database.raft.StoreSettings;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.store.DiskSpace;
import tidemark.store.HomeStore;
import tidemark.store.LastingTrouble;
import tidemark.store.StoreThreads;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.Seeds;
import tidemark.store.replica.Listening;
import tidemark.store.replica.Replica;
import tidemark.store.rocks.RocksLibrary;
import tidemark.store.rows.StoreLimits;

/**
 * A replica on real threads, RocksDB and Ratis. If its disk fails it, as a full one does, it closes
 * both and opens them again, as after a crash, until they work.
 */
public final class DiskDatabase implements HomeStore {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDatabase.class);
  private static final Duration WATCH_PERIOD = Duration.ofMillis(100);
  private static final Duration REOPEN_PERIOD = Duration.ofSeconds(1);

  private static final Duration BACKUP_PATIENCE = Duration.ofSeconds(10);
  private static final String DISK_FULL = "the database's disk is full";

  private final StoreSettings settings;
  private final DataDirectory directory;
  private final DiskSpace space;
  private final Scheduler scheduler;
  private final StoreThreads threads = new StoreThreads();
  private final Executor marker = threads.pool("marker", 1);
  private final LastingTrouble warnings = new LastingTrouble();
  private final Replica replica;
  private volatile Set<String> unreachable = Set.of();
  private volatile @Nullable RaftNode node;

  /** Why it takes no part, and will not until somebody acts. */
  private volatile @Nullable String verdict;

  private boolean isFromSeed;
  private boolean isFull;
  private long failedNanos;

  private boolean isClosed;

  private DiskDatabase(
      StoreSettings settings,
      Scheduler scheduler,
      Metrics metrics,
      StoreLimits limits,
      LongSupplier usableBytes)
      throws IOException {
    this.settings = settings;
    this.directory = DataDirectory.open(settings.directory());
    directory.claimFor(/* isMirror= */ false);
    RocksLibrary.load(directory.root());
    this.scheduler = scheduler;
    this.space = new DiskSpace(directory.root(), usableBytes);
    this.replica =
        BuiltInReplica.of(settings.self(), threads.environment(scheduler), limits, metrics);
    space.publish(metrics);
  }

  /** Opens or creates the replica. It blocks, but not until there is a leader. */
  public static DiskDatabase open(StoreSettings settings, Scheduler scheduler, Metrics metrics)
      throws IOException {

    return open(
        settings,
        scheduler,
        metrics,
        StoreLimits.onDisk(DiskSpace.usableAt(settings.directory())),
        settings.directory().toFile()::getUsableSpace);
  }

  static DiskDatabase open(
      StoreSettings settings,
      Scheduler scheduler,
      Metrics metrics,
      StoreLimits limits,
      LongSupplier usableBytes)
      throws IOException {
    DiskDatabase database = new DiskDatabase(settings, scheduler, metrics, limits, usableBytes);
    try {
      database.startNode();
    } catch (IOException | RuntimeException e) {
      database.close();
      throw e;
    }
    database.threads.repeat("space", WATCH_PERIOD, database::watchSpace);
    database.threads.repeat("watcher", WATCH_PERIOD, database::watchNode);
    return database;
  }

  @Override
  public Database database() {
    return replica;
  }

  /** Whether its cluster began with a restore or a rebuild, or grew from a lone replica. */
  public boolean isFromSeed() {
    return isFromSeed;
  }

  @Override
  public void standAside(String why) {
    replica.listening().forGood();
    if (verdict == null) {
      verdict = "The database replica %s has stopped: %s".formatted(settings.self(), why);
      LOG.error(verdict);
    }
  }

  /** The same, and it will not start on this folder again, since a witness may not last. */
  public void standAsideAsSetBack(String witness) {
    if (verdict == null) {
      String why =
          "%s has seen later commits than its folder holds, so that is an earlier copy. Put the newest folders back and move every other aside, or accept the loss with `tidemark rebuild`"
              .formatted(witness);
      standAside(why);
      marker.execute(() -> directory.markDiverged(why));
    }
  }

  public Listening listening() {
    return replica.listening();
  }

  /** Injects a fault: refuses whatever these replicas send, until the next call. */
  public void setUnreachable(Set<String> replicas) {
    unreachable = Set.copyOf(replicas);
  }

  /**
   * Sets the data aside for a backup, and goes on serving. It fails if this replica does not soon
   * have every commit up to {@code neededTs}.
   */
  public Backup backup(long neededTs) throws IOException {

    try {
      long deadline = System.nanoTime() + BACKUP_PATIENCE.toNanos();
      while (closedTs() < neededTs) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException("this replica is behind the others: back up one of them");
        }
        LockSupport.parkNanos(10 * Scheduler.MILLIS);
      }
      return Backup.take(running(), directory, neededTs);
    } catch (UncheckedIOException | SqlException e) {
      throw new IOException("the backup failed: " + e.getMessage(), e);
    }
  }

  private long closedTs() {
    return CompletableFuture.supplyAsync(replica::closedTs, scheduler).join();
  }

  /**
   * Makes a replica's directory from a backup. The other replicas are restored from the same one,
   * or empty. When they start they begin a new history, in the range of timestamps after those of
   * the backup and of {@code aboveTs}.
   */
  public static void restore(Path backup, Path directory, long aboveTs) throws IOException {
    try {
      Backups.restore(backup, directory, aboveTs);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Makes a stopped replica's directory the start of a new cluster, with a new history as after a
   * restore.
   *
   * @return the timestamp up to which it holds every commit
   */
  public static long rebuild(Path directory, long aboveTs) throws IOException {
    try {
      return Seeds.rebuild(new DataDirectory(directory.toAbsolutePath()), aboveTs);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Takes a snapshot now, and so shortens the Raft log. */
  synchronized void snapshot() throws IOException {
    running().snapshot();
  }

  private void startNode() throws IOException {
    String divergence = directory.divergence();
    if (divergence != null) {
      standAside(divergence);
      return;
    }
    // A lone replica has nobody to ask.
    boolean hasPromises = settings.members().size() > 1;
    ClockLeap leap = new ClockLeap(scheduler);
    RaftNode started =
        RaftNode.start(
            settings,
            directory,
            replica,
            name -> unreachable.contains(name),
            () -> hasPromises && leap.hasHappened());
    isFromSeed = started.isFromSeed();
    node = started;
  }

  private RaftNode running() throws IOException {
    RaftNode current = node;
    if (current == null) {
      throw new IOException("the database is not open");
    }
    return current;
  }

  private void watchSpace() {
    boolean wasFull = isFull;
    try {
      isFull = space.check();
    } catch (IOException e) {
      LOG.warn("Cannot keep the ballast file: {}", e.toString());
    }
    if (isFull != wasFull) {
      LOG.warn(isFull ? "The disk is full: refusing writes" : "The disk has room: taking writes");
      replica.refuseWrites(isFull ? DISK_FULL : null);
      if (isFull) {
        handOver();
      }
    } else if (isFull && space.hasRoomForRefusals()) {
      replica.refuseWrites(DISK_FULL);
    }
  }

  private void handOver() {
    RaftNode current = node;
    if (current != null) {
      current.handOver();
    }
  }

  private synchronized void watchNode() {
    RaftNode current = node;
    try {
      if (verdict != null) {
        closeNode();
        replica.setObstacle(verdict);
        warnings.note(verdict);
      } else if (current != null) {
        current.maintain();
        replica.setObstacle(current.obstacle());
        warnings.note(current.trouble());
      } else if (!isClosed && System.nanoTime() - failedNanos > REOPEN_PERIOD.toNanos()) {
        LOG.info("Opening the database again");
        startNode();
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("The database has failed, and will be opened again", e);
      closeNode();
      failedNanos = System.nanoTime();
    }
  }

  private void closeNode() {
    RaftNode current = node;
    node = null;
    try {
      if (current != null) {
        current.close();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("The database did not close cleanly", e);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;

    handOver();
    closeNode();
    threads.close();
  }
}

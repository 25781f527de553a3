package tidemark.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.store.commit.Listening;
import tidemark.store.commit.Replica;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.raft.Backup;
import tidemark.store.raft.ClockLeap;
import tidemark.store.raft.RaftNode;
import tidemark.store.raft.Seeds;
import tidemark.store.raft.StoreSettings;
import tidemark.store.rocks.RocksLibrary;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.Workers;

/**
 * A replica on real threads, RocksDB and Ratis. If its disk fails it, as a full one does, it closes
 * both and opens them again, as after a crash, until they work.
 */
public final class DiskDatabase implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDatabase.class);
  private static final Duration WATCH_PERIOD = Duration.ofMillis(100);
  private static final Duration REOPEN_PERIOD = Duration.ofSeconds(1);
  private static final Duration WARNING_PERIOD = Duration.ofSeconds(10);
  private static final Duration BACKUP_PATIENCE = Duration.ofSeconds(10);
  private static final String DISK_FULL = "the database's disk is full";

  private final StoreSettings settings;
  private final DataDirectory directory;
  private final DiskSpace space;
  private final Scheduler scheduler;
  private final List<Runnable> poolClosers = new ArrayList<>();
  private final ScheduledExecutorService watchers =
      Executors.newScheduledThreadPool(2, threads("watcher"));
  private final Replica replica;
  private volatile Set<String> unreachable = Set.of();
  private volatile @Nullable RaftNode node;

  /** Why it takes no part, and will not until somebody acts. */
  private volatile @Nullable String verdict;

  private boolean isFromSeed;
  private boolean isFull;
  private long failedNanos;
  private long warnedNanos = System.nanoTime();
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
    directory.claimFor(settings.upstream() != null);
    RocksLibrary.load(directory.root());
    this.scheduler = scheduler;
    this.space = new DiskSpace(directory.root(), usableBytes);
    int cores = Runtime.getRuntime().availableProcessors();
    Environment environment =
        new Environment(
            scheduler,
            pool("sequencer", 1),
            pool("speculator", Math.clamp(cores / 2, 1, 4)),
            // Pools of their own, none with every core, so that no kind of work shuts out another.

            slicer("writer", Math.max(4, cores / 2), cores / 2),
            slicer("reader", Math.max(4, cores / 3), cores / 2),
            slicer("copier", Math.max(2, cores / 2), cores / 3),
            pool("folder", 1),
            () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
            System::nanoTime,
            new SecureRandom());
    this.replica = new Replica(settings.self(), environment, limits, metrics, settings.upstream());
    metrics.gauge(
        "tidemark_db_disk_free_bytes",
        "Room on the replica's disk.",
        () -> (double) usableBytes.getAsLong());
  }

  /** Opens or creates the replica. It blocks, but not until there is a leader. */
  public static DiskDatabase open(StoreSettings settings, Scheduler scheduler, Metrics metrics)
      throws IOException {
    // The folder may not exist yet.
    Path existing = settings.directory().toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    return open(
        settings,
        scheduler,
        metrics,
        StoreLimits.onDisk(existing.toFile().getUsableSpace()),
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
    for (Runnable task : List.<Runnable>of(database::watchSpace, database::watchNode)) {
      var _ =
          database.watchers.scheduleWithFixedDelay(
              task, 0, WATCH_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
    }
    return database;
  }

  public Database database() {
    return replica;
  }

  /** Whether its cluster began with a restore or a rebuild, or grew from a lone replica. */
  public boolean isFromSeed() {
    return isFromSeed;
  }

  /** Stops serving for good, and says why from then on. Any thread may call it. */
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
      watchers.execute(() -> directory.markDiverged(why));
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
    if (settings.upstream() != null) {
      throw new IOException("this is a mirror, which holds nothing of its own: back up PostgreSQL");
    }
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
   * or empty. When they start they begin a new history, above both {@code aboveTs} and the time
   * then.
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
    // A mirror gets every commit again, and a lone replica has nobody to ask.
    boolean hasPromises = settings.upstream() == null && settings.members().size() > 1;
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
      LOG.warn(newsOfSpace());
      replica.refuseWrites(isFull ? DISK_FULL : null);
      if (isFull) {
        handOver();
      }
    } else if (isFull && space.hasRoomForRefusals()) {
      replica.refuseWrites(DISK_FULL);
    }
  }

  private String newsOfSpace() {
    if (settings.upstream() == null) {
      return isFull ? "The disk is full: refusing writes" : "The disk has room: taking writes";
    }
    return isFull
        ? "The disk is nearly full, and the mirror stops when it is. Make room before you restart this node, or start home on empty folders with more tables excluded"
        : "The disk has room again";
  }

  private void handOver() {
    RaftNode current = node;
    if (current != null) {
      current.handOver();
    }
  }

  private void warnOf(@Nullable String trouble) {
    if (trouble == null) {
      warnedNanos = System.nanoTime();
    } else if (System.nanoTime() - warnedNanos > WARNING_PERIOD.toNanos()) {
      warnedNanos = System.nanoTime();
      LOG.warn(trouble);
    }
  }

  private synchronized void watchNode() {
    RaftNode current = node;
    try {
      if (verdict != null) {
        closeNode();
        replica.setObstacle(verdict);
        warnOf(verdict);
      } else if (current != null) {
        current.maintain();
        replica.setObstacle(current.obstacle());
        warnOf(current.trouble());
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
    watchers.shutdown();
    handOver();
    closeNode();
    poolClosers.forEach(Runnable::run);
  }

  /**
   * The queue is bounded by what {@link Replica} admits. Tasks that come after closing are dropped.
   */
  private Executor pool(String name, int size) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            size,
            size,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threads(name),
            new ThreadPoolExecutor.DiscardPolicy());
    poolClosers.add(pool::shutdown);
    return pool;
  }

  private Workers slicer(String name, int quickCount, int slowCount) {
    TimeSlicer slicer = new TimeSlicer(quickCount, Math.max(2, slowCount), threads(name));
    poolClosers.add(slicer::close);
    return slicer;
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform()
        .name("db-" + name + "-", 1)
        .daemon()
        .uncaughtExceptionHandler((thread, e) -> LOG.error("{} failed", thread.getName(), e))
        .factory();
  }
}

package tidemark.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.Members;
import tidemark.net.Network;
import tidemark.origin.Database;
import tidemark.store.election.DiskCopy;
import tidemark.store.election.Election;
import tidemark.store.files.DataDirectory;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.raftfiles.Seeds;
import tidemark.store.replica.Replica;
import tidemark.store.rocks.RocksLibrary;
import tidemark.store.rows.StoreLimits;

/**
 * A home node's copy of the mirror, on real threads and RocksDB. A disk that is full or fails stops
 * only the copy, which goes on when it can.
 */
public final class DiskMirror implements HomeStore {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMirror.class);
  private static final Duration WATCH_PERIOD = Duration.ofMillis(100);
  private static final Duration SLOT_PERIOD = Duration.ofSeconds(4);
  private static final Duration SYNC_PERIOD = Duration.ofMillis(20);
  private static final Duration STALLED_SYNC = Duration.ofSeconds(2);
  private static final long RECENT_BYTES = 8 << 20;
  private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(30);
  private static final String DISK_FULL =
      "Its disk is full, so its copy of the mirror has stopped. Make room, or restart it with more tables excluded, which throws that copy away";

  /** What it mirrors, and where. */
  public record Settings(Path directory, long blockCacheBytes, RemoteUpstream upstream) {}

  /** How it reaches the other home nodes, on a thread that does nothing else. */
  public record Links(Scheduler thread, Network network, Members members) {}

  private final String name;
  private final DataDirectory directory;
  private final RemoteUpstream upstream;
  private final LongSupplier usableBytes;
  private final DiskSpace space;
  private final StoreThreads threads = new StoreThreads();
  private final LastingTrouble warnings = new LastingTrouble();
  private final Replica replica;
  private final DiskCopy copy;
  private final Election election;

  private volatile @Nullable FileChannel lock;
  private volatile @Nullable String verdict;
  private volatile long syncedNanos = System.nanoTime();
  private boolean isFull;
  private boolean wasLeaderless;

  private DiskMirror(
      Settings settings,
      Links links,
      Scheduler scheduler,
      Metrics metrics,
      LongSupplier usableBytes)
      throws IOException {
    this.usableBytes = usableBytes;
    name = links.network.self().name();
    directory = new DataDirectory(settings.directory.toAbsolutePath());
    upstream = settings.upstream;
    space = new DiskSpace(directory.root(), usableBytes);
    space.publish(metrics);
    claimFolder();
    replica =
        new Replica(
            name,
            threads.environment(scheduler),
            StoreLimits.onDisk(usableBytes.getAsLong()),
            metrics,
            upstream);
    copy = new DiskCopy(directory, settings.blockCacheBytes, replica, this::prepareFolder);
    Election.Means own =
        new Election.Means(
            links.thread, threads.pool("applier", 1), threads.pool("handouts", 1), RECENT_BYTES);
    election =
        CompletableFuture.supplyAsync(
                () ->
                    new Election(
                        own,
                        links.network,
                        links.members,
                        replica,
                        copy,
                        upstream,
                        new SecureRandom()),
                links.thread)
            .join();
  }

  /** Fails if the folder is in use or is no mirror's. The copy opens in the background. */
  public static DiskMirror open(
      Settings settings, Links links, Scheduler scheduler, Metrics metrics) throws IOException {
    return open(settings, links, scheduler, metrics, () -> DiskSpace.usableAt(settings.directory));
  }

  static DiskMirror open(
      Settings settings,
      Links links,
      Scheduler scheduler,
      Metrics metrics,
      LongSupplier usableBytes)
      throws IOException {
    DiskMirror mirror = new DiskMirror(settings, links, scheduler, metrics, usableBytes);
    mirror.start();
    return mirror;
  }

  private void claimFolder() throws IOException {
    if (directory.isMirror()) {
      Seeds.requireUnused(directory);
      lock = directory.lock();
      if (!space.isAmple()) {
        LOG.warn("The disk is nearly full, so this node's copy of the mirror is thrown away");
        directory.discardMirror();
      }
    }
    isFull = space.isShort();
    if (!isFull) {
      prepareFolder();
    }
  }

  private void prepareFolder() throws IOException {
    DataDirectory.open(directory.root()).claimFor(/* isMirror= */ true);
    if (lock == null) {
      lock = directory.lock();
    }
    RocksLibrary.load(directory.root());
  }

  private void start() {
    election.setHindrance(isFull ? DISK_FULL : null);
    election.start();
    threads.repeat("syncer", SYNC_PERIOD, this::sync);
    threads.repeat("trimmer", WATCH_PERIOD, this::tend);
    threads.repeat("space", WATCH_PERIOD, this::watchSpace);
    threads.repeat("failovers", WATCH_PERIOD, () -> election.confer(upstream));
    threads.repeat("health", WATCH_PERIOD, this::watchHealth);
    threads.repeat("slot", SLOT_PERIOD, this::guardSlotIfLeaderless);
    RehearsalCue cue = new RehearsalCue();
    threads.repeat("rehearsal", RehearsalCue.PERIOD, () -> maybeRehearse(cue));
  }

  /** An election is over long before the second look. */
  private void guardSlotIfLeaderless() {
    boolean isLeaderless = replica.leader() == null;
    if (isLeaderless && wasLeaderless) {
      upstream.guardSlot();
    }
    wasLeaderless = isLeaderless;
  }

  private void maybeRehearse(RehearsalCue cue) {
    String leader = replica.leader();
    boolean isInStep =
        leader != null
            && !leader.equals(name)
            && replica.obstacle() == null
            && !upstream.server().isEmpty();
    try {
      switch (cue.next(replica.appliedCommits(), isInStep)) {
        case WAIT -> {}
        case REHEARSE -> upstream.rehearse();
        case END -> upstream.endRehearsals();
      }
    } catch (RuntimeException e) {
      LOG.warn("Cannot rehearse, so this node would be slower to take over", e);
    }
  }

  @Override
  public Database database() {
    return replica;
  }

  /** See {@link Election#isTurnedAway}. */
  public boolean isTurnedAway() {
    return election.isTurnedAway();
  }

  @Override
  public void standAside(String why) {
    if (verdict == null) {
      verdict = "This home node has stopped its mirror: " + why;
      election.setHindrance(verdict);
      LOG.error(verdict);
    }
  }

  private void sync() {
    try {
      copy.sync();
    } catch (IOException e) {
      election.onFailure(e);
    }
    syncedNanos = System.nanoTime();
  }

  private void tend() {
    try {
      copy.tend(election.need(), usableBytes.getAsLong());
    } catch (SqlException closed) {
      LOG.debug("The copy closed while its log was being shortened", closed);
    } catch (IOException | RuntimeException e) {
      election.onFailure(e);
    }
  }

  private void watchSpace() {
    boolean wasFull = isFull;
    try {
      isFull = lock == null ? space.isShort() : space.check();
    } catch (IOException e) {
      LOG.debug("Cannot keep the ballast file", e);
    }
    if (isFull != wasFull) {
      LOG.warn(isFull ? DISK_FULL : "The disk has room again");
    }
    election.setHindrance(verdict == null && isFull ? DISK_FULL : verdict);
  }

  private void watchHealth() {
    election.setWell(
        System.nanoTime() - syncedNanos < STALLED_SYNC.toNanos() && !upstream.isCutOff());
    warnings.note(replica.obstacle());
  }

  @Override
  public void close() {
    election
        .leave()
        .completeOnTimeout(false, CLOSING_PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .join();
    threads.close();
    upstream.endRehearsals();
    try {
      FileChannel held = lock;
      if (held != null) {
        held.close();
      }
    } catch (IOException e) {
      LOG.warn("Cannot unlock {}: {}", directory.root(), e.toString());
    }
  }
}

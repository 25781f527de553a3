package tidemark.node;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.cache.CacheNode;
import tidemark.cache.Handover;
import tidemark.cache.fetch.CacheSettings;
import tidemark.cache.read.Practice;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.disk.Disk;
import tidemark.disk.DiskSettings;
import tidemark.feed.FeedLimits;
import tidemark.feed.SiteFeed;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.net.SiteRelay;
import tidemark.origin.Backend;
import tidemark.origin.Testimony;
import tidemark.session.uplink.Uplink;
import tidemark.standby.SiteStandby;
import tidemark.transport.loop.EventLoopScheduler;

/** A cache and its share of the site's log. */
final class CacheRole implements Role {
  /** Workers also pack and unpack fetched rows, and one alone would set the pace of warming. */
  private static final int MIN_WORKERS = 3;

  /** They mostly wait, so there are more of them than cores. */
  private static final int MIN_DISK_READERS = 32;

  private static final long DISK_QUEUE_BYTES = 64 << 20;
  private static final long CLOSE_SECONDS = 4;
  private static final long READ_SECONDS = 1;

  /** A new cache draws no clients for so long, unless it has joined the log and seen its site. */
  private static final long JOINING_NANOS = 15 * Scheduler.SECONDS;

  private final Peer self;
  private final List<Peer> replicas;
  private final SiteFeed feed;
  private final CacheNode cache;
  private final EventLoopScheduler scheduler;
  private final int threads;
  private final long startNanos;
  private final @Nullable FaultyDisk disk;
  private final @Nullable TestimonyFile testimony;
  private volatile @Nullable Uplink uplink;
  private volatile @Nullable SiteStandby standby;

  static CacheRole open(
      Wiring wiring,
      CacheSettings settings,
      int threads,
      @Nullable Disk disk,
      @Nullable Path dataDir) {
    EventLoopScheduler scheduler = wiring.scheduler();
    if (dataDir == null) {
      return scheduler.call(() -> new CacheRole(wiring, settings, threads, disk, null));
    }
    Executor writer = scheduler.newWorkers("testimony", 1);
    TestimonyFile file = new TestimonyFile(dataDir, writer);
    // A stuck disk must not keep the cache from starting.
    Testimony earlier =
        CompletableFuture.supplyAsync(file::read, writer)
            .completeOnTimeout(Testimony.NONE, READ_SECONDS, TimeUnit.SECONDS)
            .join();
    return scheduler.call(
        () -> {
          CacheRole role = new CacheRole(wiring, settings, threads, disk, file);
          role.feed.recall(earlier);
          scheduler.repeat(Scheduler.SECONDS, () -> file.save(role.feed.testimony()));
          return role;
        });
  }

  private CacheRole(
      Wiring wiring,
      CacheSettings settings,
      int threads,
      @Nullable Disk disk,
      @Nullable TestimonyFile testimony) {
    this.testimony = testimony;
    this.threads = threads;
    this.disk = disk == null ? null : new FaultyDisk(disk);
    scheduler = wiring.scheduler();
    startNanos = scheduler.nowNanos();
    self = wiring.settings().self();
    replicas = wiring.settings().replicas();
    feed =
        new SiteFeed(
            wiring.scheduler(),
            wiring.network(),
            wiring.settings().replicas(),
            wiring.random(),
            wiring.metrics(),
            FeedLimits.forCache(settings.memoryBytes()));
    cache =
        new CacheNode(
            scheduler,
            scheduler.newWorkers("query", Math.max(MIN_WORKERS, threads)),
            wiring.network(),
            feed,
            wiring.random(),
            wiring.metrics(),
            settings,
            this.disk == null ? null : withThreads(this.disk));
  }

  private DiskSettings withThreads(Disk disk) {
    return new DiskSettings(
        disk,
        scheduler.newWorkers("disk-writer", 1),
        scheduler.newWorkers("disk-reader", Math.max(MIN_DISK_READERS, 4 * threads)),
        scheduler.newWorkers("disk-loader", Math.max(MIN_WORKERS, threads)),
        DISK_QUEUE_BYTES);
  }

  @Override
  public void fallBackOn(Uplink given) {
    uplink = given;
  }

  @Override
  public void takeEarlyChangesFrom(Network side) {
    feed.takeEarlyChangesFrom(side);
  }

  @Override
  public void reportOn(SiteStandby given) {
    standby = given;
  }

  @Override
  public @Nullable String standbyObstacle() {
    SiteStandby own = standby;
    return own == null ? null : own.obstacle();
  }

  @Override
  public long standbyDelayMillis() {
    SiteStandby own = standby;
    return own == null ? 0 : own.suggestedDelayMillis();
  }

  @Override
  public boolean canPassThrough() {
    Uplink way = uplink;
    return way != null
        && way.isReachable()
        && (mode() == Uplink.Mode.POSTGRES || scheduler.nowNanos() - startNanos > JOINING_NANOS);
  }

  @Override
  public void practiseOn(Practice.Stage stage) {
    cache.practiseOn(stage);
  }

  @Override
  public void suffer(NodeFaults faults) {
    if (disk != null) {
      disk.suffer(faults, self.name());
    }
  }

  @Override
  public void close() {
    CompletableFuture<Boolean> handedOver = new CompletableFuture<>();
    scheduler.execute(() -> cache.handOver(() -> handedOver.complete(true)));
    handedOver.completeOnTimeout(false, Handover.LONGEST_NANOS, TimeUnit.NANOSECONDS).join();
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    scheduler.execute(() -> feed.retire(() -> saveAndClose(() -> closed.complete(true))));
    // What a stuck disk has not saved by then is fetched again after the restart.
    closed.completeOnTimeout(false, CLOSE_SECONDS, TimeUnit.SECONDS).join();
  }

  private void saveAndClose(Runnable done) {
    TestimonyFile file = testimony;
    if (file == null) {
      cache.close(done);
    } else {
      file.save(feed.testimony());
      cache.close(() -> file.afterWriting(done));
    }
  }

  @Override
  public Backend backend() {
    return cache;
  }

  @Override
  public int sqlLoops() {
    return threads;
  }

  @Override
  public boolean isReplica() {
    return false;
  }

  @Override
  public boolean hasDuty() {
    return feed.isRelay();
  }

  @Override
  public List<Peer> replicas() {
    return replicas;
  }

  @Override
  public Peer leader() {
    return feed.leader();
  }

  @Override
  public List<Long> partitionLagMillis() {
    if (feed.homeMicros() == 0 || feed.watermark(0) == 0) {
      return List.of();
    }
    return IntStream.range(0, Keys.PARTITIONS)
        .mapToObj(partition -> feed.lagMicros(feed.watermark(partition)) / 1_000)
        .toList();
  }

  @Override
  public List<Peer> neighbours() {
    return feed.members().stream().filter(peer -> !peer.name().equals(self.name())).toList();
  }

  @Override
  public SiteRelay siteRelay() {
    return feed;
  }

  @Override
  public List<Invalidations> takeInvalidations() {
    return cache.takeActivity().stream()
        .map(query -> new Invalidations(query.sql(), query.invalidations(), query.invalidatedBy()))
        .toList();
  }
}

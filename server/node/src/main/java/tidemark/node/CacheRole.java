package tidemark.node;

import java.util.List;
import java.util.stream.IntStream;
import tidemark.cache.CacheNode;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Keys;
import tidemark.feed.SiteFeed;
import tidemark.net.Peer;
import tidemark.node.status.QueryLoad;
import tidemark.origin.Backend;
import tidemark.transport.loop.EventLoopScheduler;

/** A cache and its share of the site's log. Made on the scheduler thread. */
final class CacheRole implements Role {
  /** Queries spread evenly over a site, so a few of its nodes can speak for it. */
  private static final int NODES_THAT_REPORT_QUERIES = 4;

  private final Peer self;
  private final SiteFeed feed;
  private final CacheNode cache;
  private final EventLoopScheduler scheduler;
  private final int threads;

  CacheRole(Wiring wiring, CacheSettings settings, int threads) {
    this.threads = threads;
    scheduler = wiring.scheduler();
    self = wiring.settings().self();
    feed =
        new SiteFeed(
            wiring.scheduler(),
            wiring.network(),
            wiring.settings().replicas(),
            wiring.random(),
            wiring.metrics());
    cache =
        new CacheNode(
            scheduler,
            scheduler.newWorkers("query", threads),
            wiring.network(),
            feed,
            wiring.random(),
            wiring.metrics(),
            settings);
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
  public List<QueryLoad> queryTotals() {
    long rank =
        feed.members().stream().filter(peer -> peer.name().compareTo(self.name()) < 0).count();
    if (rank >= NODES_THAT_REPORT_QUERIES) {
      return List.of();
    }
    return cache.activity().stream()
        .map(
            query ->
                new QueryLoad(
                    query.sql(), query.reads(), query.invalidations(), query.invalidatedBy()))
        .toList();
  }
}

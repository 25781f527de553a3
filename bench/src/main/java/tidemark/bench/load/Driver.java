package tidemark.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.cluster.Node;
import tidemark.bench.model.Read;
import tidemark.bench.model.Write;
import tidemark.bench.pg.PoolSettings;
import tidemark.bench.pg.SitePool;
import tidemark.bench.report.Series;
import tidemark.bench.workload.Workload;

/** One thread of load at one site. Its methods may be called from any thread. */
final class Driver {
  // Operations that fall due within this of each other share a wake-up.
  private static final long MIN_SLEEP_NANOS = 50_000;
  private static final long MAX_SLEEP_NANOS = 2_000_000;
  private static final long MAINTENANCE_NANOS = 250_000_000;
  private static final int MAX_OPERATIONS_PER_TICK = 256;

  /** Operations a second. */
  record Rates(double reads, double userWrites, double homeWrites) {}

  private final String site;
  private final double shareOfSite;
  private final Shared shared;
  private final RandomGenerator random;
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final EventLoop loop = group.next();
  private final Set<SitePool> pools;
  private final SitePool readPool;
  private final Client client;
  private final List<Arrivals> streams = new ArrayList<>();
  private UnaryOperator<Read> classify = UnaryOperator.identity();
  private long handedOverNanos = System.nanoTime();
  private long maintainedNanos = System.nanoTime();
  private boolean closed;

  Driver(
      String site,
      double shareOfSite,
      Cluster cluster,
      PoolSettings settings,
      Shared shared,
      RandomGenerator random) {
    this.site = site;
    this.shareOfSite = shareOfSite;
    this.shared = shared;
    this.random = random;
    readPool = pool(cluster.entrances(site), settings);
    // A PostgreSQL standby takes no writes.
    SitePool writePool =
        shared.labelled() || site.equals(Cluster.HOME)
            ? readPool
            : pool(cluster.entrances(Cluster.HOME), settings);
    pools = new HashSet<>(List.of(readPool, writePool));
    client = new Client(site, shared, readPool, writePool);
  }

  private SitePool pool(List<Node> nodes, PoolSettings settings) {
    return new SitePool(
        nodes.stream().collect(Collectors.toMap(Node::name, Node::sqlAddress)),
        settings,
        loop,
        random);
  }

  String site() {
    return site;
  }

  /** Connects now, and begins the workload's traffic at {@code startNanos}. */
  void start(Rates rates, long startNanos) {
    loop.execute(
        () -> {
          Workload.Traffic traffic = shared.workload().traffic(random);
          var visits = new Visits(rates.reads(), shared.workload().users(), random);
          add(
              rates.reads(),
              Long.MAX_VALUE,
              startNanos,
              at -> {
                Visits.Visit visit = visits.next();
                client.read(
                    classify.apply(traffic.read(visit.user, (at - startNanos) / 1e9)),
                    Series.Role.READ,
                    visit,
                    at);
              });
          add(
              rates.userWrites(),
              Long.MAX_VALUE,
              startNanos,
              at -> {
                Visits.Visit visit = visits.next();
                client.write(
                    traffic.userWrite(
                        visit.user, shared.newIds().getAsLong(), (at - startNanos) / 1e9),
                    visit,
                    at);
              });
          add(
              rates.homeWrites(),
              Long.MAX_VALUE,
              startNanos,
              at -> client.write(traffic.homeWrite((at - startNanos) / 1e9), anonymous(), at));
          tick();
        });
  }

  /** Adds this thread's share of a stream of reads that carry no token. */
  void addReads(double perSecondAtSite, long countAtSite, Supplier<Read> reads) {
    loop.execute(
        () ->
            add(
                perSecondAtSite * shareOfSite,
                (long) Math.ceil(countAtSite * shareOfSite),
                System.nanoTime(),
                at -> client.read(reads.get(), Series.Role.READ, anonymous(), at)));
  }

  void addWrites(double perSecond, long count, Supplier<Write> writes) {
    loop.execute(
        () ->
            add(
                perSecond,
                count,
                System.nanoTime(),
                at -> client.write(writes.get(), anonymous(), at)));
  }

  void write(Write write) {
    loop.execute(() -> client.write(write, anonymous(), System.nanoTime()));
  }

  void classifyReads(UnaryOperator<Read> classify) {
    loop.execute(() -> this.classify = classify);
  }

  CompletableFuture<Map<Series, Histogram>> takeLatencies() {
    return CompletableFuture.supplyAsync(client::takeLatencies, loop);
  }

  /** Begins no more operations, and says whether all have ended. */
  boolean drain() {
    return CompletableFuture.supplyAsync(
            () -> {
              streams.clear();
              client.handOver();
              return client.inFlight() == 0;
            },
            loop)
        .join();
  }

  /** Whatever is still in flight fails. */
  void disconnect() {
    loop.execute(
        () -> {
          closed = true;
          pools.forEach(SitePool::close);
        });
  }

  void shutDown() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void add(double perSecond, long count, long startNanos, LongConsumer begin) {
    var arrivals = new Arrivals(perSecond, count, startNanos, random, begin);
    if (!arrivals.finished()) {
      streams.add(arrivals);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void tick() {
    if (closed) {
      return;
    }
    long now = System.nanoTime();
    long sleepNanos = MAX_SLEEP_NANOS;
    for (Arrivals stream : streams) {
      for (int begun = 0;
          begun < MAX_OPERATIONS_PER_TICK && !stream.finished() && now - stream.nextNanos() >= 0;
          begun++) {
        client.time(Series.Role.LATENESS, "all", Series.OK, stream.nextNanos());
        stream.beginNext();
      }
      sleepNanos = Math.min(sleepNanos, stream.nextNanos() - now);
    }
    readPool.flush();
    if (now - handedOverNanos >= MAX_SLEEP_NANOS) {
      handedOverNanos = now;
      client.handOver();
      streams.removeIf(Arrivals::finished);
    }
    if (now - maintainedNanos >= MAINTENANCE_NANOS) {
      maintainedNanos = now;
      pools.forEach(pool -> pool.maintain(now));
    }
    loop.schedule(
        this::tick,
        Math.max(MIN_SLEEP_NANOS, sleepNanos) - (System.nanoTime() - now),
        TimeUnit.NANOSECONDS);
  }

  private static Visits.Visit anonymous() {
    return new Visits.Visit(0);
  }
}

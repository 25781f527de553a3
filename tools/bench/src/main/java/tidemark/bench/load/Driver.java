package tidemark.bench.load;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleFunction;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import tidemark.bench.cluster.Node;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Read;
import tidemark.bench.model.Write;
import tidemark.bench.pg.PoolSettings;
import tidemark.bench.pg.SitePool;
import tidemark.bench.report.Series;
import tidemark.bench.team.Team;
import tidemark.bench.workload.Workload;

/** One thread of load at one site. Its methods may be called from any thread. */
final class Driver {

  private static final long MAX_SLEEP_NANOS = 2_000_000;
  private static final long MAINTENANCE_NANOS = 250_000_000;
  private static final long PLAN_AHEAD_NANOS = Team.PLAN_AHEAD.toNanos();
  private static final int MAX_OPERATIONS_PER_TICK = 256;

  /** Operations a second. */
  record Rates(double reads, double userWrites, double homeWrites) {}

  /** This thread's part of its site's load, as a stretch of the numbers from 0 to 1. */
  record Share(double from, double size) {}

  /** Where one kind of operation is sent, and how. */
  record Entrance(List<Node> nodes, PoolSettings settings) {}

  private record Planned(long dueNanos, Ledger.Entry entry, Visits.Visit visit) {}

  private final String site;
  private final Share share;
  private final Shared shared;
  private final RandomGenerator random;
  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Set<SitePool> pools;

  private final Client client;
  private final List<Arrivals> streams = new ArrayList<>();
  private final List<Arrivals> plans = new ArrayList<>();
  private final Queue<Planned> planned = new ArrayDeque<>();
  private UnaryOperator<Read> classify = UnaryOperator.identity();
  private DoubleConsumer changeReadRate = _ -> {};
  private long handedOverNanos = System.nanoTime();
  private long maintainedNanos = System.nanoTime();
  private boolean closed;

  Driver(
      String site,
      Share share,
      Entrance reads,
      Entrance writes,
      boolean spins,
      Shared shared,
      RandomGenerator random) {
    this.site = site;
    this.share = share;
    this.shared = shared;
    this.random = random;
    SelectStrategy strategy =
        spins ? (poll, _) -> poll.get() : DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
    group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory(0, () -> strategy));
    loop = group.next();
    SitePool readPool = pool(reads);
    SitePool writePool = writes.equals(reads) ? readPool : pool(writes);
    pools = new HashSet<>(List.of(readPool, writePool));
    client = new Client(site, shared, readPool, writePool);
  }

  private SitePool pool(Entrance entrance) {
    return new SitePool(
        entrance.nodes().stream().collect(Collectors.toMap(Node::name, Node::sqlAddress)),
        entrance.settings(),
        loop,
        random);
  }

  String site() {
    return site;
  }

  /** Connects now, and begins the workload's traffic at {@code startNanos}. */
  void start(Rates rates, long startNanos, int rampSeconds) {
    loop.execute(
        () -> {
          Workload.Traffic traffic = shared.workload().traffic(random);
          var visits = new Visits(rates.reads(), shared.workload().users(), random);
          LongConsumer read =
              at -> {
                Visits.Visit visit = visits.next();
                client.read(
                    classify.apply(traffic.read(visit.user, (at - startNanos) / 1e9)),
                    Series.Role.READ,
                    visit,
                    at);
              };
          DoubleFunction<Arrivals.Times> times =
              rate -> new Arrivals.Times(rate, Long.MAX_VALUE, startNanos, rampSeconds);
          var reads = new Arrivals(times.apply(rates.reads()), random, read);
          streams.add(reads);
          changeReadRate =
              rate -> {
                reads.changeRate(rate);
                visits.changeRate(rate);
              };
          double writes = rates.userWrites() + rates.homeWrites();
          plans.add(
              new Arrivals(
                  times.apply(writes),
                  random,
                  at -> {
                    double seconds = (at - startNanos) / 1e9;
                    boolean byUser = random.nextDouble(writes) < rates.userWrites();
                    Visits.Visit visit = byUser ? visits.next() : anonymous();
                    Write write =
                        shared.mix().draw(traffic, random, visit.user, shared.newIds(), seconds);
                    planned.add(new Planned(at, shared.ledger().plan(write), visit));
                  }));
          tick();
        });
  }

  void changeReadRate(double perSecondAtSite) {
    loop.execute(() -> changeReadRate.accept(perSecondAtSite * share.size()));
  }

  /** Adds this thread's share of a stream of reads that carry no token, and are numbered from 0. */
  void addReads(double perSecondAtSite, long countAtSite, LongFunction<Read> reads) {
    // Keeps the sums below in range when the stream has no end.
    long count = Math.min(countAtSite, Long.MAX_VALUE >> 16);
    long first = Math.round(count * share.from());
    long until = Math.round(count * (share.from() + share.size()));
    var next = new AtomicLong(first);
    add(
        perSecondAtSite * share.size(),
        until - first,
        at -> client.read(reads.apply(next.getAndIncrement()), Series.Role.READ, anonymous(), at));
  }

  void addWrites(double perSecond, long count, Supplier<Write> writes) {
    add(
        perSecond,
        count,
        at -> client.write(shared.ledger().plan(writes.get()), anonymous(), at, false));
  }

  void write(Write write) {
    loop.execute(
        () -> client.write(shared.ledger().plan(write), anonymous(), System.nanoTime(), false));
  }

  void setWithdrawn(String node, boolean isWithdrawn) {
    loop.execute(() -> pools.forEach(pool -> pool.setWithdrawn(node, isWithdrawn)));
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
              plans.clear();
              planned.clear();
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

  /** Lets the checker go to the end. Nothing may be in flight. */
  void finish() {
    loop.execute(client::finish);
  }

  void shutDown() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void add(double perSecond, long count, LongConsumer begin) {
    loop.execute(
        () ->
            streams.add(
                new Arrivals(
                    new Arrivals.Times(perSecond, count, System.nanoTime(), 0), random, begin)));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void tick() {
    if (closed) {
      return;
    }
    long now = System.nanoTime();
    long sleepNanos = MAX_SLEEP_NANOS;
    for (Arrivals stream : streams) {
      for (int begun = 0; begun < MAX_OPERATIONS_PER_TICK && stream.isDue(now); begun++) {
        noteLateness(stream.nextNanos());
        stream.beginNext();
      }
      if (!stream.finished()) {
        sleepNanos = Math.min(sleepNanos, stream.nextNanos() - now);
      }
    }
    sleepNanos = Math.min(sleepNanos, sendPlannedWrites(now));
    pools.forEach(SitePool::flush);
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
        Math.max(shared.tickNanos(), sleepNanos) - (System.nanoTime() - now),
        TimeUnit.NANOSECONDS);
  }

  /** Returns the time until the next one. */
  private long sendPlannedWrites(long now) {
    for (Arrivals plan : plans) {
      for (int drawn = 0;
          drawn < MAX_OPERATIONS_PER_TICK && plan.isDue(now + PLAN_AHEAD_NANOS);
          drawn++) {
        plan.beginNext();
      }
    }
    for (int begun = 0;
        begun < MAX_OPERATIONS_PER_TICK
            && !planned.isEmpty()
            && now - planned.element().dueNanos() >= 0;
        begun++) {
      Planned write = planned.remove();
      noteLateness(write.dueNanos());
      client.write(write.entry(), write.visit(), write.dueNanos(), shared.mix().isOrm());
    }
    return planned.isEmpty() ? Long.MAX_VALUE : planned.element().dueNanos() - now;
  }

  private void noteLateness(long dueNanos) {
    client.time(Series.Role.LATENESS, "all", Series.OK, dueNanos);
  }

  private static Visits.Visit anonymous() {
    return new Visits.Visit(0);
  }
}

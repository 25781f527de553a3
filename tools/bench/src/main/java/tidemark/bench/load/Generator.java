package tidemark.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.cluster.Node;
import tidemark.bench.model.Checker;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Model;
import tidemark.bench.model.Read;
import tidemark.bench.model.Verdict;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.PoolSettings;
import tidemark.bench.report.Series;
import tidemark.bench.report.Tally;
import tidemark.bench.team.Seat;
import tidemark.bench.team.Team;
import tidemark.bench.workload.DataSet;
import tidemark.bench.workload.Workload;

/** This process's part of a run: its threads of load, and its checker. */
public final class Generator implements AutoCloseable {
  private static final double OPERATIONS_PER_THREAD = 15_000;
  private static final int DIRECT_CONNECTIONS = 64;
  private static final int HASTY_CONNECTIONS = 24;
  private static final int DIRECT_PIPELINE = 16;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final Duration DRAIN_TIME = Duration.ofSeconds(10);
  private static final Duration CHECKER_CATCH_UP_TIME = Duration.ofSeconds(45);

  private final LoadSettings settings;
  private final Team team;
  private final Shared shared;
  private final Checker checker;
  private final Map<Driver, Driver.Rates> drivers = new LinkedHashMap<>();
  private volatile boolean closed;

  /** {@code model} holds the database's state before the run. */
  public Generator(
      Cluster cluster,
      DataSet data,
      Workload workload,
      Model model,
      boolean labelled,
      LoadSettings settings,
      Team team) {
    this.settings = settings;
    this.team = team;
    Seat seat = team.seat();
    var ledger = new Ledger();
    checker = new Checker(model, workload::write, ledger);
    var ids = new AtomicLong(Workload.FIRST_NEW_ID * (seat.earlierRuns() + 1) + seat.number());
    shared =
        new Shared(
            workload,
            settings.tokens(),
            settings.mix(),
            labelled,
            ledger,
            new DirectCommits(cluster.entrances(Cluster.HOME), settings.pools().login(), ledger),
            checker,
            settings.check(),
            settings.tick().toNanos(),
            () -> ids.getAndAdd(Seat.MAX_GENERATORS),
            new ConcurrentHashMap<>());
    var random =
        new SplittableRandom(Objects.hash(data.seed(), seat.earlierRuns(), 1000 * seat.number()));
    settings.shares().forEach((site, share) -> addDrivers(cluster, site, share, random));
  }

  private void addDrivers(Cluster cluster, String site, double share, SplittableRandom random) {
    boolean hasUsers = cluster.userSites().contains(site);
    double reads = hasUsers ? settings.readsPerSite() : 0;
    double userWrites =
        hasUsers ? settings.writes() * Workload.USER_WRITE_SHARE / cluster.userSites().size() : 0;
    double shareHere =
        (hasUsers ? settings.shareAtSites() / cluster.userSites().size() : 0)
            + (site.equals(Cluster.HOME) ? 1 - settings.shareAtSites() : 0);
    double homeWrites = settings.writes() * (1 - Workload.USER_WRITE_SHARE) * shareHere;
    int threads =
        hasUsers && settings.threads() > 0
            ? settings.threads()
            : (int) Math.max(1, Math.ceil((reads + homeWrites) * share / OPERATIONS_PER_THREAD));
    List<Node> entrances = Objects.requireNonNull(settings.entrances().get(site));
    var forReads = new Driver.Entrance(entrances, settings.pools().sharedBy(threads));
    double part = share / threads;
    for (int i = 0; i < threads; i++) {
      var own =
          new Driver.Share(team.seat().sharesBefore().getOrDefault(site, 0.0) + i * part, part);
      drivers.put(
          new Driver(
              site,
              own,
              forReads,
              forWrites(cluster, site, forReads, threads),
              settings.spins() && reads > 0,
              shared,
              random.split()),
          new Driver.Rates(reads * part, userWrites * part, homeWrites * part));
    }
  }

  private Driver.Entrance forWrites(
      Cluster cluster, String site, Driver.Entrance forReads, int threads) {
    PoolSettings pools = forReads.settings();
    if (!shared.labelled()) {
      // A PostgreSQL standby takes no writes.
      return new Driver.Entrance(cluster.entrances(Cluster.HOME), pools);
    }
    LoadSettings.Direct direct = settings.direct();
    if (direct == null || !site.equals(Cluster.HOME)) {
      return forReads;
    }
    return new Driver.Entrance(
        List.of(direct.postgres()),
        new PoolSettings(
                direct.login(),
                pools.statements(),
                direct.login().manner() == Login.Manner.HASTY
                    ? HASTY_CONNECTIONS
                    : DIRECT_CONNECTIONS,
                DIRECT_PIPELINE)
            .sharedBy(threads));
  }

  /** The servers are in front of PostgreSQL. Comes before {@link #start}. */
  public void expectSeals() {
    checker.expectSeals();
  }

  /** Connects, and returns the {@link System#nanoTime} at which traffic will begin. */
  public long start(Instant startAt) {
    long startNanos = System.nanoTime() + Duration.between(Instant.now(), startAt).toNanos();
    team.exchange(shared.ledger(), checker::onChapter);
    drivers.forEach((driver, rates) -> driver.start(rates, startNanos, settings.rampSeconds()));
    Thread.ofPlatform().name("checker").daemon().start(this::check);
    if (settings.direct() != null) {
      shared.directCommits().start();
    }
    return startNanos;
  }

  private void check() {
    while (!closed) {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      checker.advance();
    }
  }

  /** For the workload's reads at each site that has users. */
  public void changeReadRate(double perSecond) {
    drivers.forEach(
        (driver, rates) -> {
          if (rates.reads() > 0) {
            driver.changeReadRate(perSecond);
          }
        });
  }

  /**
   * Adds this generator's share of {@code count} reads without tokens. {@code reads} is called from
   * several threads.
   */
  public void addReads(String site, double perSecond, long count, Supplier<Read> reads) {
    addNumberedReads(site, perSecond, count, _ -> reads.get());
  }

  /** As {@link #addReads}. Each number below {@code count} falls to one generator. */
  public void addNumberedReads(
      String site, double perSecond, long count, LongFunction<Read> reads) {
    driversAt(site).forEach(driver -> driver.addReads(perSecond, count, reads));
  }

  /** Only the hub acts on this. */
  public void addWrites(double perSecond, long count, Supplier<Write> writes) {
    soleWriter().ifPresent(driver -> driver.addWrites(perSecond, count, writes));
  }

  /** Only the hub acts on this. */
  public void write(Write write) {
    soleWriter().ifPresent(driver -> driver.write(write));
  }

  /** Sends a node no more requests, or sends it its share again. */
  public void setWithdrawn(String node, boolean isWithdrawn) {
    drivers.keySet().forEach(driver -> driver.setWithdrawn(node, isWithdrawn));
  }

  public void classifyReads(UnaryOperator<Read> classify) {
    drivers.keySet().forEach(driver -> driver.classifyReads(classify));
  }

  private Optional<Driver> soleWriter() {
    return team.seat().isHub() ? driversAt(Cluster.HOME).findFirst() : Optional.empty();
  }

  private Stream<Driver> driversAt(String site) {
    return drivers.keySet().stream().filter(driver -> driver.site().equals(site));
  }

  /** What has finished since the last call. */
  public List<Tally> takeTallies() {
    Map<Series, Histogram> merged = new HashMap<>();
    for (var latencies : drivers.keySet().stream().map(Driver::takeLatencies).toList()) {
      latencies
          .join()
          .forEach(
              (series, histogram) ->
                  merged.computeIfAbsent(series, _ -> Tally.newHistogram()).add(histogram));
    }
    return merged.entrySet().stream()
        .map(entry -> Tally.of(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Stops the traffic, lets it finish, and checks the last answers. */
  public void finish() throws InterruptedException {
    BooleanSupplier drained =
        () -> drivers.keySet().stream().filter(Driver::drain).toList().size() == drivers.size();
    await(drained, DRAIN_TIME);
    drivers.keySet().forEach(Driver::disconnect);
    await(drained, DRAIN_TIME);
    await(shared.directCommits()::areAllPlaced, DRAIN_TIME);
    drivers.keySet().forEach(Driver::finish);
    shared.ledger().close();
    await(() -> checker.answersWaiting() == 0, CHECKER_CATCH_UP_TIME);
  }

  private static void await(BooleanSupplier condition, Duration limit) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    do {
      Thread.sleep(50);
    } while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0);
  }

  public Verdict verdict() {
    return checker.verdict();
  }

  public Map<String, String> errorExamples() {
    return new TreeMap<>(shared.errorExamples());
  }

  @Override
  public void close() {
    closed = true;
    shared.directCommits().close();
    drivers.keySet().forEach(Driver::shutDown);
  }
}

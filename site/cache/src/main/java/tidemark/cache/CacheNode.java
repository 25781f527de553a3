package tidemark.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.CacheSettings;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.fetch.LogWait;
import tidemark.cache.placement.Neighbours;
import tidemark.cache.placement.Placement;
import tidemark.cache.read.Activity;
import tidemark.cache.read.Demand;
import tidemark.cache.read.LoopReads;
import tidemark.cache.read.OwnWritesCheck;
import tidemark.cache.read.Practice;
import tidemark.cache.read.QueryActivity;
import tidemark.cache.read.Resolver;
import tidemark.cache.read.RunBudget;
import tidemark.core.KeyRange;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.disk.DiskSettings;
import tidemark.disk.DiskTier;
import tidemark.log.EarlyFrame;
import tidemark.log.Frame;
import tidemark.log.LogPoint;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.History;
import tidemark.origin.LogSight;
import tidemark.origin.OwnWrites;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.protocol.Feed;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRead;
import tidemark.results.Frontier;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Query;

/**
 * A cache. It follows the log, works out each read's floor where the read enters, and sends writes
 * home. That runs on the node's scheduler thread. Event loops answer most reads themselves, each
 * through a {@link #newLoopReader}.
 */
public final class CacheNode implements Backend {
  /** Each one's first range is worked out twice. */
  private static final int MISSES_WORTH_PREFETCHING = 3;

  private static final long TIME_POLL_NANOS = 25 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Feed feed;
  private final CacheParts parts;
  private final Placement placement;
  private final Neighbours neighbours;
  private final HomeClient home;
  private final LogWait logWait;

  private final EarlyWait earlyWait;
  private final EarlyPassing passing;
  private final Activity activity;
  private final Resolver resolver;
  private final Practice practice;
  private final Entrance entrance;
  private final Handover handover;
  private final WayHome wayHome;
  private final Unreadiness unreadiness;
  private volatile @Nullable Holdings holdings;

  public CacheNode(
      Scheduler scheduler,
      Executor workers,
      Network network,
      Feed feed,
      RandomGenerator random,
      Metrics metrics,
      CacheSettings settings,
      @Nullable DiskSettings diskSettings) {
    this.scheduler = scheduler;
    this.feed = feed;

    this.placement = new Placement(scheduler, network.self());
    this.neighbours =
        new Neighbours(scheduler, network, placement, feed::branch, feed::hasFreshProof, random);
    this.home = new HomeClient(scheduler, network, feed, placement::size, random);
    this.logWait = new LogWait(scheduler, feed);
    this.earlyWait = new EarlyWait(scheduler, this::reachedTs);
    this.passing = new EarlyPassing(metrics);
    this.activity = new Activity(metrics);
    DiskTier disk =
        diskSettings == null || !settings.holdRows()
            ? null
            : new DiskTier(
                scheduler, diskSettings, settings.excludedTables(), feed::fetchLog, metrics);
    this.parts =
        new CacheParts(
            scheduler, workers, feed, home, neighbours, placement, logWait, disk, settings);
    this.resolver = new Resolver(parts, activity, metrics);
    this.practice = new Practice(parts, resolver::newLoopReads);
    this.entrance = new Entrance(feed, metrics);
    this.handover = new Handover(parts, () -> holdings);
    this.wayHome = new WayHome(scheduler, home, feed::hasFreshProof);
    this.unreadiness = new Unreadiness(scheduler, home, this::isReady);
    gauge(metrics, "tidemark_results", "Results kept", held -> held.results.size());
    gauge(
        metrics, "tidemark_result_bytes", "Memory that results take", held -> held.results.bytes());
    gauge(metrics, "tidemark_held_bytes", "Memory that held rows take", held -> held.rows.bytes());
    gauge(
        metrics,
        "tidemark_early_watermark",
        "How far the early changes have come",
        held -> (double) held.early.closedTs());
    gauge(
        metrics,
        "tidemark_held_holes",
        "Held rows that wait for a lagging partition",
        Holdings::holes);
    gauge(
        metrics,
        "tidemark_warmth",
        "The part of its planned rows that this node has, from 0 to 1",
        Holdings::warmth);
    gauge(
        metrics,
        "tidemark_planned_indexes",
        "Indexes whose rows it fetches ahead of reads",
        Holdings::plannedIndexes);
    feed.start(new LogFollower());
  }

  private void gauge(Metrics metrics, String name, String help, ToDoubleFunction<Holdings> value) {
    metrics.gauge(
        name,
        help,
        () -> {
          Holdings held = holdings;
          return held == null ? 0 : value.applyAsDouble(held);
        });
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> reply) {
    admit(new ClientSink(read, scheduler.nowNanos(), waitedNanos, reply, null));
  }

  @Override
  public void readOrHandBack(
      Read read, long waitedNanos, Reply<ReadResult> reply, Runnable tryAgain) {
    admit(new ClientSink(read, scheduler.nowNanos(), waitedNanos, reply, tryAgain));
  }

  @Override
  public void expect(List<Call> calls) {
    Holdings held = holdings;
    if (held == null) {
      return;
    }
    Frontier frontier = held.log.frontier();
    List<Call> missing = held.results.prefetch(calls, frontier.point());
    if (missing.size() >= MISSES_WORTH_PREFETCHING) {
      held.rows.expect(firstRanges(missing, frontier));
    }
  }

  private static List<KeyRange> firstRanges(List<Call> calls, Frontier frontier) {
    List<KeyRange> ranges = new ArrayList<>(calls.size());
    for (Call call : calls) {
      Query query = frontier.query(call);
      KeyRange first = query == null ? null : query.firstRange(call);
      if (first != null) {
        ranges.add(first);
      }
    }
    return ranges;
  }

  private void admit(ClientSink sink) {
    Holdings held = holdings;
    Demand demand =
        entrance.admit(held, sink.lower(held), sink.arrivalNanos, sink.waitedNanos, sink);
    if (demand != null) {
      sink.request = demand.toRequest();
      resolver.resolve(demand);
    }
  }

  @Override
  public LoopReader newLoopReader() {
    return new Loop(resolver.newLoopReads());
  }

  private boolean predatesRejoin(ReadResult result) {
    Holdings held = holdings;
    return held != null && result.label() < held.recoveredTs;
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    home.write(write, waitedNanos, reply);
  }

  @Override
  public @Nullable Catalog catalogAt(long token) {
    Holdings held = holdings;
    if (held == null || held.hasLost(token)) {
      return null;
    }
    Frontier frontier = held.log.frontier();
    return token <= frontier.ts() ? frontier.catalog() : null;
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    if (holdings != null && holdings.hasLost(token)) {
      reply.fail(Floor.lostToken(token));
      return;
    }
    long nowNanos = scheduler.nowNanos();
    Floor floor = entrance.floor(holdings, token, maxStalenessNanos, nowNanos);
    Runnable answer =
        () -> {
          Catalog catalog = catalogAt(floor.ts());
          if (catalog != null
              && floor.proved()
              && holdings != null
              && holdings.isIn(floor.history())) {
            reply.succeed(catalog);
          } else {
            home.catalog(floor, nowNanos - waitedNanos + HomeClient.PATIENCE_NANOS, reply);
          }
        };
    if (!floor.proved() || catalogAt(floor.ts()) != null || !logWait.park(floor.ts(), answer)) {
      answer.run();
    }
  }

  @Override
  public void awaitLog(long token, long waitNanos, Reply<Boolean> reply) {
    Runnable answer = () -> reply.succeed(catalogAt(token) != null);
    if (catalogAt(token) != null || !logWait.parkFor(waitNanos, token, answer)) {
      answer.run();
    }
  }

  @Override
  public @Nullable LogSight sight(long token, long maxStalenessNanos) {
    Holdings held = holdings;
    if (held == null || held.hasLost(token)) {
      return null;
    }
    Floor floor = entrance.floor(held, token, maxStalenessNanos, scheduler.nowNanos());
    Frontier frontier = held.log.frontier();
    LogPoint early =
        frontier.ts() < floor.ts()
            ? held.early.pointOver(frontier.catalog().version(), frontier.ts(), floor.ts())
            : null;
    return new LogSight(
        held.history.id(),
        held.epoch(),
        frontier.point(),
        frontier.catalog(),
        floor.ts(),
        floor.proved(),
        early);
  }

  @Override
  public long standInFor(long token) {
    Holdings held = holdings;
    return held == null ? token : EarlyPassing.standInFor(held, token);
  }

  @Override
  public long reachedTs() {
    Holdings held = holdings;
    return held == null || held.log.catalog().origin() == null
        ? Long.MAX_VALUE
        : EarlyPassing.reachedTs(held);
  }

  @Override
  public void awaitBeyond(long ts, Runnable task) {
    earlyWait.awaitBeyond(ts, task);
  }

  @Override
  public boolean isAheadOfHome(long ts) {
    return feed.provedTs() < ts && feed.hasFreshProof();
  }

  @Override
  public long commitTsOf(int xid) {
    Holdings held = holdings;
    return held == null ? 0 : held.early.commitTsOf(xid);
  }

  @Override
  public void hurryLog(long ts) {
    feed.hurry(ts);
  }

  @Override
  public long nowMicros() {
    return feed.nowMicros();
  }

  @Override
  public boolean isTimeInDoubt() {
    return feed.isTimeInDoubt();
  }

  @Override
  public void awaitTime(long waitedNanos, Reply<Boolean> reply) {
    awaitTimeUntil(scheduler.nowNanos() - waitedNanos + HomeClient.PATIENCE_NANOS, reply);
  }

  private void awaitTimeUntil(long deadlineNanos, Reply<Boolean> reply) {
    if (!isTimeInDoubt()) {
      reply.succeed(true);
    } else if (scheduler.nowNanos() >= deadlineNanos) {
      reply.fail(HomeClient.refusal());
    } else {
      scheduler.schedule(TIME_POLL_NANOS, () -> awaitTimeUntil(deadlineNanos, reply));
    }
  }

  @Override
  public void explain(Call call, Reply<List<String>> reply) {
    Holdings held = holdings;
    Frontier frontier = held == null ? null : held.log.frontier();
    Query query = frontier == null ? null : frontier.query(call);
    if (held == null || frontier == null || query == null) {
      reply.succeed(List.of("Runs at home."));
      return;
    }
    KeyRange first = query.firstRange(call);
    Peer runner = first == null ? null : held.plan.runner(first);
    String owner = runner == null ? "this node" : runner.name();
    parts
        .workers()
        .execute(
            () -> {
              List<String> lines =
                  Explanation.of(query, call, held, frontier, owner, RunBudget.ofWorker(scheduler));
              scheduler.execute(() -> reply.succeed(lines));
            });
  }

  @Override
  public boolean isReady() {
    return holdings != null && feed.hasFreshProof() && !wayHome.isBroken();
  }

  @Override
  public @Nullable String obstacle() {
    return unreadiness.reason();
  }

  @Override
  public boolean isWarming() {
    Holdings held = holdings;
    return held != null && held.isWarming();
  }

  @Override
  public boolean isCold() {
    Holdings held = holdings;
    return held != null && held.isColderThanItsSite();
  }

  /** Where it practises before it takes clients from a neighbour. Any thread may say. */
  public void practiseOn(Practice.Stage stage) {
    practice.useStage(stage);
  }

  /** Call it before stopping. It says when the site no longer needs this node's rows. */
  public void handOver(Runnable done) {
    handover.begin(done);
  }

  /** Saves what the disk has been given, and closes it. Any thread may ask. */
  public void close(Runnable done) {
    if (parts.disk() == null) {
      done.run();
    } else {
      parts.disk().close(done);
    }
  }

  /** The query shapes with the most invalidations since the last call. */
  public List<QueryActivity> takeActivity() {
    return activity.take(holdings == null ? Catalog.EMPTY : holdings.log.catalog());
  }

  private final class Loop implements LoopReader {
    private final LoopReads reads;
    private final CatchUpGate gate = new CatchUpGate(feed);
    private final Arrivals arrivals = new Arrivals(scheduler::nowNanos, feed::freshnessFloor);
    private int count;

    /** Null unless the early changes have met the last read. */
    private @Nullable Read touched;

    Loop(LoopReads reads) {
      this.reads = reads;
    }

    @Override
    public void expect(List<Call> calls) {
      arrivals.expect(calls);
    }

    @Override
    public boolean tryRead(Read read, Reply<ReadResult> reply) {
      touched = null;
      Holdings held = holdings;
      if (held == null) {
        return false;
      }
      long arrivalNanos = arrivals.arrivalNanosOf(read.call());
      LabellingSink sink = new LabellingSink(read, reply);
      if (meetsOwnWrites(held, read, arrivalNanos, reply)) {
        return true;
      }
      Demand demand = entrance.admit(held, sink.lower(held), arrivalNanos, 0, sink, arrivals);
      if (demand == null || (demand.floor.proved() && reads.answer(held, demand))) {
        practice.onRead(read.call(), ++count);
        touched = sink.needsSeal() ? sink.read : null;
        return touched == null;
      }
      boolean refused = gate.refuses(demand.floor, held.log.frontier().ts(), scheduler.nowNanos());
      if (refused) {
        sink.report(CatchUpGate.refusal());
      }
      return refused;
    }

    /** A read of its own transaction's rows need not wait for the log before it is passed on. */
    private boolean meetsOwnWrites(
        Holdings held, Read read, long arrivalNanos, Reply<ReadResult> reply) {
      if (read.own().isEmpty() || held.log.frontier().ts() >= read.token()) {
        return false;
      }
      Read now = new Read(read.call(), 0, Read.MAX_STALENESS_NANOS, 0).beside(read.own());
      Demand.Sink sink = new LabellingSink(now, reply);
      Demand demand = entrance.admit(held, now, arrivalNanos, 0, sink, arrivals);
      if (demand != null && reads.meetsNow(read.own(), held, demand)) {
        sink.fail(OwnWrites.met());
        return true;
      }
      return demand == null;
    }

    @Override
    public Read remainderOf(Read read) {
      return touched == null ? read : touched;
    }

    @Override
    public boolean mayStillServe(ReadResult result) {
      return !predatesRejoin(result);
    }
  }

  /** Labels an answer for a client. */
  private class LabellingSink implements Demand.Sink {
    final Reply<ReadResult> reply;
    Read read;

    /** The timestamp at which the read runs in the place of its token, or 0. */
    private long loweredTs;

    private boolean needsSeal;

    LabellingSink(Read read, Reply<ReadResult> reply) {
      this.read = read;
      this.reply = reply;
    }

    /** The read as it is to be run. */
    Read lower(@Nullable Holdings held) {
      long ts =
          held != null && read.mayPassEarly()
              ? EarlyPassing.standInFor(held, read.token())
              : read.token();
      loweredTs = ts < read.token() ? ts : 0;
      return loweredTs == 0 ? read : read.asOf(loweredTs);
    }

    /** Whether it was run below its token in vain, and so has had no reply. */
    boolean needsSeal() {
      return needsSeal;
    }

    void onNeedingSeal() {
      needsSeal = true;
      read = read.needingSeal();
    }

    @Override
    public void deliver(HomeRead.Answer answer, Source source) {
      Holdings held = holdings;
      boolean isEarly = loweredTs != 0 && answer.fill().throughTs() < read.token();
      boolean mayMeetOwn =
          !read.own().isEmpty()
              && (held == null
                  || OwnWritesCheck.mayAffect(read.own(), read.call(), answer.fill(), held));
      // The seal brings the rows that a transaction has locked, which may yet clear its writes.
      if (isEarly && (held == null || mayMeetOwn || !passing.carries(held, read, answer))) {
        onNeedingSeal();
      } else if (mayMeetOwn) {
        report(OwnWrites.met());
      } else {
        entrance.onAnswer(source);
        ReadResult result = answer.toResult(read.pinnedTs(), source);
        reply.succeed(
            isEarly
                ? result.labelled(read.token())
                : EarlyPassing.labelledWithSeal(held, read, result));
      }
    }

    /** A query may fail on rows that a write below its token has mended. */
    @Override
    public void fail(SqlException error) {
      if (loweredTs == 0 || error.state().equals(SqlState.OVERLOADED)) {
        report(error);
      } else {
        onNeedingSeal();
      }
    }

    void report(SqlException error) {
      entrance.onError(error, holdings != null && holdings.log.catalog().origin() != null);
      reply.fail(error);
    }

    boolean isLowered() {
      return loweredTs != 0;
    }
  }

  /** For a read that may have to wait, during which the node may rejoin. */
  private final class ClientSink extends LabellingSink {
    private final long arrivalNanos;
    private final long waitedNanos;
    private final @Nullable Runnable tryAgain;
    private @Nullable HomeRead request;

    ClientSink(
        Read read,
        long arrivalNanos,
        long waitedNanos,
        Reply<ReadResult> reply,
        @Nullable Runnable tryAgain) {
      super(read, reply);
      this.tryAgain = tryAgain;
      this.arrivalNanos = arrivalNanos;
      this.waitedNanos = waitedNanos;
    }

    @Override
    public void deliver(HomeRead.Answer answer, Source source) {
      if (predatesRejoin(answer.toResult(read.pinnedTs(), source))) {
        admit(this);
      } else {
        super.deliver(answer, source);
      }
    }

    @Override
    void onNeedingSeal() {
      super.onNeedingSeal();
      admit(this);
    }

    @Override
    public void fail(SqlException error) {
      if (isLowered()) {
        super.fail(error);
      } else if (error.is(SqlState.NEEDS_PAGES) && !read.own().isEmpty()) {
        super.fail(OwnWrites.met());
      } else if (error.is(SqlState.NEEDS_PAGES)) {
        home.readInPages(
            Objects.requireNonNull(request),
            Reply.of(this::deliverFirstPage, super::fail, this::isWanted));
      } else {
        super.fail(error);
      }
    }

    private void deliverFirstPage(ReadResult result) {
      if (holdings != null && result.label() < holdings.recoveredTs) {
        // Asking again would leave this run open for as long as the new one.
        super.fail(HomeClient.refusal());
      } else {
        entrance.onAnswer(Source.HOME);
        reply.succeed(result);
      }
    }

    @Override
    public boolean isWanted() {
      return reply.isWanted();
    }

    @Override
    public boolean handBack() {
      if (tryAgain != null) {
        tryAgain.run();
      }
      return tryAgain != null;
    }
  }

  private final class LogFollower implements Feed.Listener {
    @Override
    public void onJoin(History history, long ts, Catalog catalog) {
      if (holdings != null) {
        holdings.retire();
      }
      holdings = new Holdings(parts, history, ts, catalog, practice::run);
      resolver.onJoin(holdings);
      logWait.onLog(ts);
      earlyWait.onNews();
    }

    @Override
    public void onFrame(Frame frame) {
      Objects.requireNonNull(holdings).apply(frame);
      logWait.onLog(frame.closedTs());
      earlyWait.onNews();
    }

    @Override
    public void onEarly(UUID history, EarlyFrame frame) {
      Holdings held = holdings;
      if (held != null && held.isIn(history)) {
        held.early.add(frame);
        earlyWait.onNews();
      }
    }

    @Override
    public void onRepair(Frame repair) {
      Objects.requireNonNull(holdings).repair(repair);
    }

    @Override
    public void onMembers(List<Peer> members) {
      placement.setMembers(members);
      neighbours.onMembers(members);
      if (holdings != null) {
        holdings.onMembers();
      }
    }
  }
}

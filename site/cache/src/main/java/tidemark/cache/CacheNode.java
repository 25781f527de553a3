package tidemark.cache;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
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
import tidemark.cache.read.QueryActivity;
import tidemark.cache.read.Resolver;
import tidemark.core.KeyRange;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.Frame;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.History;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.protocol.Feed;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRead;
import tidemark.results.LogView;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Query;

/**
 * A cache. It follows the log, works out each read's floor where the read enters, and sends writes
 * home. All of it runs on the node's scheduler thread.
 */
public final class CacheNode implements Backend {
  /** Each one's first range is worked out twice. */
  private static final int MISSES_WORTH_PREFETCHING = 3;

  private final Scheduler scheduler;
  private final Feed feed;
  private final CacheParts parts;
  private final Placement placement;
  private final Neighbours neighbours;
  private final HomeClient home;
  private final LogWait logWait;
  private final Activity activity;
  private final Resolver resolver;
  private final Map<Source, LongAdder> reads = new EnumMap<>(Source.class);
  private final LongAdder refused;
  private final LongAdder shed;
  private @Nullable Holdings holdings;

  public CacheNode(
      Scheduler scheduler,
      Network network,
      Feed feed,
      RandomGenerator random,
      Metrics metrics,
      CacheSettings settings) {
    this.scheduler = scheduler;
    this.feed = feed;

    this.placement = new Placement(scheduler, network.self());
    this.neighbours = new Neighbours(scheduler, network, placement, random);
    this.home = new HomeClient(scheduler, network, feed, placement::size, random);
    this.logWait = new LogWait(scheduler, feed);
    this.activity = new Activity(metrics);
    this.parts = new CacheParts(scheduler, feed, home, neighbours, placement, logWait, settings);
    this.resolver = new Resolver(parts, activity, metrics);
    for (Source source : Source.values()) {
      String label = source.name().toLowerCase(Locale.ROOT);
      reads.put(source, metrics.counter("tidemark_reads_total", "Reads answered", "source", label));
    }
    refused =
        metrics.counter(
            "tidemark_reads_refused_total", "Reads refused as not provably fresh, or shed");
    shed =
        metrics.counter("tidemark_reads_shed_total", "Refused reads that were shed under overload");
    gauge(metrics, "tidemark_results", "Results kept", held -> held.results.size());
    gauge(
        metrics, "tidemark_result_bytes", "Memory that results take", held -> held.results.bytes());
    gauge(metrics, "tidemark_held_bytes", "Memory that held rows take", held -> held.rows.bytes());
    gauge(
        metrics,
        "tidemark_held_holes",
        "Held rows that wait for a lagging partition",
        Holdings::holes);
    feed.start(new LogFollower());
  }

  private void gauge(Metrics metrics, String name, String help, ToLongFunction<Holdings> value) {
    metrics.gauge(name, help, () -> holdings == null ? 0 : (double) value.applyAsLong(holdings));
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> reply) {
    activity.onRead(read.call());
    admit(new ClientSink(read, scheduler.nowNanos(), waitedNanos, reply));
  }

  @Override
  public void expect(List<Call> calls) {
    Holdings held = holdings;
    if (held == null) {
      return;
    }
    List<Call> missing = held.results.prefetch(calls, held.log.changes());
    if (missing.size() >= MISSES_WORTH_PREFETCHING) {
      held.rows.expect(firstRanges(missing, held.log));
    }
  }

  private static List<KeyRange> firstRanges(List<Call> calls, LogView log) {
    List<KeyRange> ranges = new ArrayList<>(calls.size());
    for (Call call : calls) {
      Query query = log.query(call);
      KeyRange first = query == null ? null : query.firstRange(call);
      if (first != null) {
        ranges.add(first);
      }
    }
    return ranges;
  }

  private void admit(ClientSink sink) {
    Read read = sink.read;
    Holdings held = holdings;
    if (held != null && held.history.hasLost(read.token())) {
      sink.fail(Floor.lostToken(read.token()));
      return;
    }
    if (read.isPinnedBelow(Math.max(read.token(), held == null ? 0 : held.recoveredTs))) {
      sink.fail(Read.pinnedTooEarly());
      return;
    }
    // A pinned snapshot was fresh when the transaction's first read chose it.
    Floor floor =
        read.pinnedTs() != 0 && held != null
            ? new Floor(held.history.id(), read.pinnedTs(), read.pinnedTs(), true)
            : floor(read.token(), read.maxStalenessNanos(), sink.arrivalNanos);
    long deadlineNanos = sink.arrivalNanos - sink.waitedNanos + HomeClient.PATIENCE_NANOS;
    Demand demand = new Demand(read.call(), floor, read.pinnedTs(), deadlineNanos, sink);
    demand.mayHop = true;
    resolver.resolve(demand);
  }

  private Floor floor(long token, long maxStalenessNanos, long arrivalNanos) {
    Holdings held = holdings;
    if (held == null) {
      return new Floor(Floor.NO_HISTORY, token, token, false);
    }
    long freshTs = feed.freshnessFloor(arrivalNanos, maxStalenessNanos);
    long ts = Math.max(Math.max(token, freshTs), held.recoveredTs);
    return new Floor(held.history.id(), token, ts, freshTs != Feed.UNPROVED);
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    home.write(write, waitedNanos, reply);
  }

  @Override
  public @Nullable Catalog catalogAt(long token) {
    return holdings != null && token <= holdings.log.provenTs() && !holdings.history.hasLost(token)
        ? holdings.log.catalog()
        : null;
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    if (holdings != null && holdings.history.hasLost(token)) {
      reply.fail(Floor.lostToken(token));
      return;
    }
    long nowNanos = scheduler.nowNanos();
    Floor floor = floor(token, maxStalenessNanos, nowNanos);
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
  public long nowMicros() {
    return feed.homeMicros();
  }

  @Override
  public List<String> explain(Call call) {
    Holdings held = holdings;
    Query query = held == null ? null : held.log.query(call);
    if (held == null || query == null) {
      return List.of("Runs at home.");
    }
    return Explanation.of(query, call, held);
  }

  @Override
  public boolean isReady() {
    return holdings != null && feed.hasFreshProof();
  }

  /** The busiest query shapes that entered here, busiest first. */
  public List<QueryActivity> activity() {
    return activity.busiest(holdings == null ? Catalog.EMPTY : holdings.log.catalog());
  }

  /** Labels an answer for a client, after a last check against what the node has promised. */
  private final class ClientSink implements Demand.Sink {
    private final Read read;
    private final long arrivalNanos;
    private final long waitedNanos;
    private final Reply<ReadResult> reply;

    ClientSink(Read read, long arrivalNanos, long waitedNanos, Reply<ReadResult> reply) {
      this.read = read;
      this.arrivalNanos = arrivalNanos;
      this.waitedNanos = waitedNanos;
      this.reply = reply;
    }

    @Override
    public void deliver(HomeRead.Answer answer, Source source) {
      ReadResult result = answer.toResult(read.pinnedTs(), source);
      if (holdings != null && result.label() < holdings.recoveredTs) {
        // The node rejoined while this read was away.
        admit(this);
        return;
      }
      Objects.requireNonNull(reads.get(source)).increment();
      reply.succeed(result);
    }

    @Override
    public void fail(SqlException error) {
      if (error.state().equals(SqlState.OVERLOADED)) {
        shed.increment();
        refused.increment();
      } else if (error.state().equals(SqlState.READ_REFUSED)) {
        refused.increment();
      }
      reply.fail(error);
    }
  }

  private final class LogFollower implements Feed.Listener {
    @Override
    public void onJoin(History history, long ts, Catalog catalog) {
      if (holdings != null) {
        holdings.retire();
      }
      holdings = new Holdings(parts, history, ts, catalog);
      resolver.onJoin(holdings);
      logWait.onLog(ts);
    }

    @Override
    public void onFrame(Frame frame) {
      Objects.requireNonNull(holdings).apply(frame);
      logWait.onLog(frame.closedTs());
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

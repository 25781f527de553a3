package tidemark.cache;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.api.Fill;
import tidemark.api.Peer;
import tidemark.api.Source;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.home.HomeClient;
import tidemark.home.HomeRead;
import tidemark.home.LogView;
import tidemark.home.ResultKey;
import tidemark.log.ProvenResult;
import tidemark.log.RecentChanges;
import tidemark.sql.Call;
import tidemark.sql.Query;
import tidemark.sql.Scanned;

/**
 * Decides how each read is answered. In order of preference: from a kept result; the same after a
 * short wait for the log; from a closed result that is recent enough, while it is refilled; by the
 * owner in the site; by home. One refill of a result is in flight at a time, and each read that
 * waits for it is checked against the answer.
 */
final class Resolver {
  /** Changes worth looking at to save a result, when the alternative is a trip home. */
  private static final int MAX_CHECK_STEPS = 10_000;

  /** Sightings after which a result is also kept where it enters the site. */
  private static final int HOT = 2;

  private static final int MAX_WAITERS = 200_000;

  /** A read with less time left than this goes home, rather than to yet another owner. */
  private static final long RETRY_OWNER_NANOS = HomeClient.PATIENCE_NANOS - 700 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Forwarder forwarder;
  private final LogWait logWait;
  private final Activity activity;
  private final Popularity popularity = new Popularity();
  private final Map<ResultKey, Refill> refills = new HashMap<>();
  private @Nullable Holdings holdings;
  private int waiterCount;

  Resolver(Scheduler scheduler, Forwarder forwarder, LogWait logWait, Activity activity) {
    this.scheduler = scheduler;
    this.forwarder = forwarder;
    this.logWait = logWait;
    this.activity = activity;
    forwarder.receive(this::resolve);
  }

  void onJoin(Holdings fresh) {
    holdings = fresh;
  }

  void resolve(Demand demand) {
    Holdings held = holdings;
    if (held == null || !demand.floor.proved() || !held.isIn(demand.floor.history())) {
      forwarder.toHome(demand, demand.sink);
      return;
    }
    LogView log = held.log();
    Query query = log.query(demand.call);
    ResultKey key = query == null ? null : new ResultKey(query, demand.call);
    ProvenResult kept = key == null ? null : check(held, key, demand);
    boolean acceptable = kept != null && demand.accepts(kept.fromTs(), kept.throughTs());
    if (kept != null && acceptable && (!kept.isClosed() || demand.pinnedTs != 0)) {
      deliver(demand, log, kept);
      return;
    }
    if (demand.floor.ts() > log.provenTs() && !demand.hasWaitedForLog) {
      demand.hasWaitedForLog = true;
      if (logWait.park(demand.floor.ts(), () -> resolve(demand))) {
        return;
      }
    }
    if (query == null || key == null) {
      forwarder.toHome(demand, demand.sink);
    } else if (kept != null && acceptable) {
      if (!refills.containsKey(key)) {
        refill(held, query, key, demand.refillAfter(kept.throughTs()));
      }
      deliver(demand, log, kept);
    } else {
      refill(held, query, key, demand);
    }
  }

  /** The kept result, if any, with its interval brought up to date. */
  private @Nullable ProvenResult check(Holdings held, ResultKey key, Demand demand) {
    ProvenResult kept = held.results().get(key);
    RecentChanges changes = held.log().changes();
    if (kept != null && kept.extend(changes, demand.floor.ts(), MAX_CHECK_STEPS)) {
      RecentChanges.Match cause = changes.takeLastMatch();
      if (cause != null) {
        activity.onInvalidation(demand.call, cause);
      }
    }
    return kept;
  }

  private static void deliver(Demand demand, LogView log, ProvenResult result) {
    List<Scanned> proof = demand.wantsProof ? result.scanned() : List.of();
    demand.deliver(
        new Fill(
            result.rows(), proof, log.catalog().version(), result.fromTs(), result.throughTs()));
  }

  private void refill(Holdings held, Query query, ResultKey key, Demand demand) {
    if (scheduler.nowNanos() >= demand.deadlineNanos) {
      demand.sink.fail(HomeClient.refusal());
      return;
    }
    if (waiterCount >= MAX_WAITERS) {
      demand.sink.fail(new SqlException(SqlState.OVERLOADED, "too many reads wait for refills"));
      return;
    }
    boolean shareable = demand.pinnedTs == 0 && !query.isVolatile();
    Refill running = shareable ? refills.get(key) : null;
    // A read that a neighbour sent must not wait for that neighbour, whose view may differ.
    if (running != null && (demand.mayHop || running.owner == null)) {
      running.add(demand);
      return;
    }
    Peer owner = demand.mayHop ? forwarder.owner(placementHash(query, demand.call)) : null;
    boolean keeps = shareable && (owner == null || popularity.sight(key.hashCode()) >= HOT);
    Refill refill = new Refill(held, query, key, owner, keeps);
    refill.add(demand);
    if (shareable) {
      refills.put(key, refill);
    }
    if (owner == null) {
      forwarder.toHome(demand, refill);
    } else {
      forwarder.toOwner(owner, demand, keeps, refill);
    }
  }

  /** Queries that start from the same first column, such as one hotel's nights, meet on a node. */
  private static long placementHash(Query query, Call call) {
    KeyRange first;
    try {
      first = query.firstRange(call);
    } catch (SqlException e) {
      first = null;
    }
    if (first == null) {
      return 0;
    }
    byte[] low = first.low();
    return Keys.hash(low, 0, Keys.firstColumnLength(low, 0, low.length));
  }

  /** A request for a result, and the reads that wait for it. The first of them sent it. */
  private final class Refill implements Demand.Sink {
    final Holdings held;
    final Query query;
    final ResultKey key;
    final @Nullable Peer owner;
    final boolean keeps;
    final List<Demand> waiters = new ArrayList<>(1);

    Refill(Holdings held, Query query, ResultKey key, @Nullable Peer owner, boolean keeps) {
      this.held = held;
      this.query = query;
      this.key = key;
      this.owner = owner;
      this.keeps = keeps;
    }

    void add(Demand demand) {
      waiters.add(demand);
      waiterCount++;
    }

    @Override
    public void deliver(HomeRead.Answer answer, Source source) {
      finish();
      Fill fill = answer.fill();
      Demand sender = waiters.getFirst();
      boolean sameHistory = held.isIn(answer.history());
      if (!sameHistory) {
        held.dropEverything();
      } else if (keeps && query.equals(held.log().query(sender.call))) {
        ProvenResult result = held.log().adopt(query, sender.call, fill);
        if (result != null) {
          held.results().put(key, result);
        }
      }
      for (Demand waiter : waiters) {
        waiter.waitedFor(source);
        if (sameHistory && waiter.accepts(fill.fromTs(), fill.throughTs())) {
          waiter.deliver(fill);
        } else if (sameHistory) {
          resolve(waiter);
        } else {
          // Floors from another history mean nothing. Home proves each read afresh.
          forwarder.toHome(waiter, waiter.sink);
        }
      }
    }

    @Override
    public void fail(SqlException error) {
      finish();
      Demand sender = waiters.getFirst();
      for (Demand waiter : waiters) {
        if (error.state().equals(Neighbours.NO_ANSWER)) {
          waiter.mayHop &= waiter.deadlineNanos - scheduler.nowNanos() > RETRY_OWNER_NANOS;
          resolve(waiter);
        } else if (waiter.equals(sender) || appliesTo(waiter, sender, error)) {
          waiter.sink.fail(error);
        } else {
          resolve(waiter);
        }
      }
    }

    /** An error stands for another read only if that one could have met the same snapshot. */
    private static boolean appliesTo(Demand waiter, Demand sender, SqlException error) {
      return switch (error.state()) {
        case SqlState.OVERLOADED, SqlState.READ_REFUSED -> true;
        case SqlState.INVALID_PARAMETER_VALUE -> waiter.floor.equals(sender.floor);
        default -> waiter.floor.ts() <= sender.floor.ts();
      };
    }

    private void finish() {
      refills.remove(key, this);
      waiterCount -= waiters.size();
    }
  }
}

package tidemark.cache.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.fetch.Popularity;
import tidemark.cache.placement.Neighbours;
import tidemark.core.Interest;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.ProvenResult;
import tidemark.net.Peer;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRead;
import tidemark.results.Fill;
import tidemark.results.ResultKey;
import tidemark.results.Source;
import tidemark.rows.HeldSnapshot.Gap;
import tidemark.sql.Call;
import tidemark.sql.Scanned;
import tidemark.sql.plan.Query;

/**
 * Gets the results that this node cannot make. A read goes to its owner in the site; the owner
 * gathers the rows that it lacks from its neighbours, and failing that asks home. One refill of a
 * result is in flight at a time, and each read that waits for it is checked against the answer.
 */
final class Refills {
  /** Sightings after which a result is also kept where it enters the site. */
  private static final int HOT = 2;

  /** A join learns which rows it needs next only from those that it has. */
  private static final int MAX_GATHERS = 4;

  private static final int MAX_WAITERS = 200_000;

  /** A read with less time left than this goes home, rather than to yet another neighbour. */
  private static final long NEIGHBOUR_RETRY_NANOS =
      HomeClient.PATIENCE_NANOS - 700 * Scheduler.MILLIS;

  private final CacheParts parts;
  private final Forwarder forwarder;
  private final Consumer<Demand> resolver;
  private final MissQueues queues;
  private final Popularity popularity = new Popularity();
  private final Map<ResultKey, Refill> running = new HashMap<>();
  private int waiterCount;

  Refills(CacheParts parts, Forwarder forwarder, Consumer<Demand> resolver) {
    this.parts = parts;
    this.forwarder = forwarder;
    this.resolver = resolver;
    this.queues = new MissQueues(parts.scheduler(), parts.route()::roundTripNanos, resolver);
  }

  /** The reads that wait for a neighbour or for home. */
  int waiting() {
    return waiterCount;
  }

  boolean isRunning(ResultKey key) {
    return running.containsKey(key);
  }

  /** Whether a refill for this read would start by gathering the rows that are missing here. */
  boolean wouldGather(Holdings held, Query query, ResultKey key, Demand demand) {
    Refill refill = running.get(key);
    return demand.pinnedTs == 0
        && (refill == null || !refill.mayServe(demand))
        && (!demand.mayHop || owner(held, query, demand.call) == null);
  }

  /** The gaps are those that a run over held rows has just met. */
  void refill(Holdings held, Query query, ResultKey key, Demand demand, List<Gap> gaps) {
    if (timeLeft(demand) <= 0) {
      demand.sink.fail(parts.home().outOfTime());
      return;
    }
    if (waiterCount >= MAX_WAITERS) {
      demand.sink.fail(new SqlException(SqlState.OVERLOADED, "too many reads wait for refills"));
      return;
    }
    boolean shareable = demand.pinnedTs == 0 && !query.isVolatile();
    Refill refill = shareable ? running.get(key) : null;
    if (refill != null
        && refill.mayServe(demand)
        && refill.interest.tryJoin(demand.sink::isWanted)) {
      refill.add(demand);
      return;
    }
    Peer owner = demand.mayHop ? owner(held, query, demand.call) : null;
    boolean keeps = shareable && (owner == null || popularity.sight(key.hashCode()) >= HOT);
    refill = new Refill(held, query, key, owner, keeps, new Interest(demand.sink::isWanted));
    refill.add(demand);
    if (shareable) {
      running.put(key, refill);
    }
    if (owner != null) {
      forwarder.toOwner(owner, demand, refill);
    } else {
      refill.gatherOrGoHome(demand, gaps);
    }
  }

  /** Queries that start from the same rows, such as one hotel's nights, meet on one node. */
  private @Nullable Peer owner(Holdings held, Query query, Call call) {
    try {
      KeyRange first = query.firstRange(call);
      return first == null ? null : held.plan.runner(first);
    } catch (SqlException e) {
      return null;
    }
  }

  private long timeLeft(Demand demand) {
    return demand.deadlineNanos - parts.scheduler().nowNanos();
  }

  /** A request for a result, and the reads that wait for it. The first of them sent it. */
  private final class Refill implements Demand.Sink {
    final Holdings held;
    final Query query;
    final ResultKey key;
    final @Nullable Peer owner;
    final boolean keeps;
    final Interest interest;
    final List<Demand> waiters = new ArrayList<>(1);

    Refill(
        Holdings held,
        Query query,
        ResultKey key,
        @Nullable Peer owner,
        boolean keeps,
        Interest interest) {
      this.interest = interest;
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

    /**
     * A read that a neighbour sent must not wait for that neighbour, whose view may differ. One on
     * its second try may be older than the sender, and cannot wait as long.
     */
    boolean mayServe(Demand demand) {
      return (demand.mayHop || owner == null)
          && waiters.getFirst().deadlineNanos - demand.deadlineNanos < 300 * Scheduler.MILLIS;
    }

    void gatherOrGoHome(Demand sender, List<Gap> gaps) {
      Consumer<Boolean> onGathered =
          hadAll -> {
            if (hadAll) {
              retryAll();
            } else {
              goHome(sender);
              held.demandFetch.fetchForLater(gaps, /* wasKept= */ held.results.get(key) != null);
            }
          };
      boolean mayGather = sender.gathers < MAX_GATHERS && timeLeft(sender) > NEIGHBOUR_RETRY_NANOS;
      if (!mayGather || !held.demandFetch.gather(gaps, onGathered)) {
        onGathered.accept(false);
      }
    }

    private void goHome(Demand sender) {
      if (held.isWarming() && queues.holdsBack(sender)) {
        finish();
        waiters.stream().skip(1).filter(waiter -> !queues.keep(waiter)).forEach(resolver);
      } else {
        forwarder.toHome(sender, this);
      }
    }

    private void retryAll() {
      finish();
      for (Demand waiter : waiters) {
        waiter.gathers++;
        waiter.waitedFor(Source.SITE);
        resolver.accept(waiter);
      }
    }

    @Override
    public void deliver(HomeRead.Answer answer, Source source) {
      finish();
      Fill fill = answer.fill();
      Call call = waiters.getFirst().call;
      boolean sameHistory = held.isIn(answer.history());
      if (!sameHistory) {
        held.dropEverything();
      } else if (keeps) {
        Fill kept = source == Source.HOME && held.results.isFilling() ? fill.compact() : fill;
        ProvenResult result = held.log.frontier().adopt(query, call, kept, source);
        if (result != null) {
          held.results.put(key, result);
        }
      }
      if (sameHistory && owner == null) {
        countLaterUses(fill.scanned());
      }
      for (Demand waiter : waiters) {
        waiter.waitedFor(source);
        if (sameHistory && waiter.accepts(fill.fromTs(), fill.throughTs())) {
          waiter.deliver(fill);
        } else if (sameHistory) {
          resolver.accept(waiter);
        } else {
          // Floors from another history mean nothing. Home proves each read afresh.
          forwarder.toHome(waiter, waiter.sink);
        }
      }
      if (owner == null) {
        queues.onAnswer(call.shape());
      }
    }

    /**
     * A run here stops at the first rows that it lacks, and so never meets a join's other tables.
     */
    private void countLaterUses(List<Scanned> scanned) {
      if (scanned.size() > 1 && parts.settings().holdRows()) {
        scanned.stream()
            .mapToInt(one -> one.range().indexId())
            .distinct()
            .skip(1)
            .forEach(id -> held.rows.index(id).countUse());
      }
    }

    @Override
    public boolean isWanted() {
      return interest.isWanted();
    }

    @Override
    public void fail(SqlException error) {
      finish();
      Demand sender = waiters.getFirst();
      for (Demand waiter : waiters) {
        if (error.is(SqlState.OVERLOADED) && held.isWarming() && queues.keep(waiter)) {
          continue;
        }
        if (error.state().equals(Neighbours.NO_ANSWER)) {
          waiter.mayHop &= timeLeft(waiter) > NEIGHBOUR_RETRY_NANOS;
          resolver.accept(waiter);
        } else if (waiter.equals(sender) || appliesTo(waiter, sender, error)) {
          waiter.sink.fail(error);
        } else {
          resolver.accept(waiter);
        }
      }
    }

    /** An error stands for another read only if that one could have met the same snapshot. */
    private static boolean appliesTo(Demand waiter, Demand sender, SqlException error) {
      return switch (error.state()) {
        case SqlState.OVERLOADED, SqlState.READ_REFUSED, SqlState.NEEDS_PAGES -> true;
        case SqlState.INVALID_PARAMETER_VALUE -> waiter.floor.equals(sender.floor);
        default -> waiter.floor.ts() <= sender.floor.ts();
      };
    }

    private void finish() {
      running.remove(key, this);
      waiterCount -= waiters.size();
    }
  }
}

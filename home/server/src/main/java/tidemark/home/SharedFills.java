package tidemark.home;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.Interest;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.log.LogCheck;
import tidemark.log.ProvenResult;
import tidemark.origin.Database;
import tidemark.origin.Snapshots.Asker;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.results.LogView;
import tidemark.results.ResultKey;
import tidemark.results.ResultStore;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.plan.Query;

/**
 * Runs each query once for the whole cluster. A read takes a kept result that is still current, or
 * waits for the run that is under way, and is checked against that run's answer.
 */
final class SharedFills {
  /** This thread also sends the proofs. Beyond this, new queries are planned by their workers. */
  private static final long PLANNING_NANOS_A_SECOND = 100 * Scheduler.MILLIS;

  private record Waiter(Call call, long floorTs, Asker asker, Reply<Fill> reply) {}

  private record Run(List<Waiter> waiters, Interest interest) {}

  private final Scheduler scheduler;
  private final Database database;
  private final long budgetBytes;
  private final ResultStore results;
  private final Map<ResultKey, Run> running = new HashMap<>();
  private final Allowance planning = new Allowance();
  private @Nullable LogView log;

  SharedFills(Scheduler scheduler, Database database, long budgetBytes) {
    this.scheduler = scheduler;
    this.database = database;
    this.budgetBytes = budgetBytes;
    this.results = new ResultStore(budgetBytes / 2);
    database.follow(this::onFrame);
    database.atEachBreak(() -> log = null);
  }

  private void onFrame(Frame frame) {
    if (log == null) {
      return;
    }
    if (frame.afterTs() != log.provenTs()) {
      log = null;
    } else if (log.apply(frame, _ -> {})) {
      results.clear();
    }
  }

  /** Answers at or above a floor that the database has closed. */
  void read(Call call, long floorTs, Asker asker, Reply<Fill> reply) {
    if (log == null) {
      log =
          new LogView(
              database.closedTs(), database.catalog(), budgetBytes / 2, scheduler::nowNanos);
      results.clear();
    }
    Frontier frontier = log.frontier();
    Query query = queryOf(call, frontier);
    if (query == null || query.isVolatile()) {
      database.read(call, 0, asker, reply);
      return;
    }
    ResultKey key = new ResultKey(query, call);
    ProvenResult kept = results.get(key);
    if (kept != null) {
      kept.extend(new LogCheck(frontier.point()), Long.MAX_VALUE);
      if (!kept.isClosed() && kept.throughTs() >= floorTs) {
        reply.succeed(frontier.toFill(kept));
        return;
      }
    }
    Waiter waiter = new Waiter(call, floorTs, asker, reply);
    Run underWay = running.get(key);
    if (underWay != null && underWay.interest.tryJoin(reply::isWanted)) {
      underWay.waiters.add(waiter);
      return;
    }
    Run run = new Run(new ArrayList<>(List.of(waiter)), new Interest(reply::isWanted));
    running.put(key, run);
    long startedTs = database.closedTs();
    LogView startedIn = log;
    database.read(
        call,
        0,
        asker,
        Reply.of(
            fill -> {
              running.remove(key, run);
              if (startedIn.equals(log)) {
                keep(key, query, call, fill);
              }
              settle(run.waiters, fill.throughTs(), to -> to.succeed(fill));
            },
            error -> {
              running.remove(key, run);
              settle(run.waiters, startedTs, to -> to.fail(error));
            },
            run.interest::isWanted));
  }

  private @Nullable Query queryOf(Call call, Frontier frontier) {
    if (frontier.isPlanned(call)) {
      return frontier.query(call);
    }
    long startNanos = scheduler.nowNanos();
    Query query =
        planning.isOpen(PLANNING_NANOS_A_SECOND, startNanos) ? frontier.query(call) : null;
    planning.take((double) (scheduler.nowNanos() - startNanos));
    return query;
  }

  private void keep(ResultKey key, Query query, Call call, Fill fill) {
    ProvenResult result = log == null ? null : log.frontier().adopt(query, call, fill, Source.SITE);
    if (result != null) {
      results.put(key, result);
    }
  }

  /** Gives the outcome to those whose floor it meets. The others need a later run. */
  private void settle(List<Waiter> waiters, long outcomeTs, Consumer<Reply<Fill>> outcome) {
    for (Waiter waiter : waiters) {
      if (waiter.floorTs <= outcomeTs) {
        outcome.accept(waiter.reply);
      } else {
        read(waiter.call, waiter.floorTs, waiter.asker, waiter.reply);
      }
    }
  }
}

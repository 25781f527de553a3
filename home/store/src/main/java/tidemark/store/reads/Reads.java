package tidemark.store.reads;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.Allowance;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.PageQueue;
import tidemark.origin.RowStream;
import tidemark.origin.Snapshots;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.View;
import tidemark.store.state.Queries;

/** Takes queries on, and passes them to workers. */
public final class Reads {
  private static final int MAX_UNDER_WAY = 32_768;

  /** A query that has not started by then is refused, so that no queue outlives its cause. */
  private static final long MAX_WAIT_NANOS = 3 * Scheduler.SECONDS;

  /**
   * While copies wait, cold sites get so much of a core for their costly queries. The rest is
   * better spent on the rows that will end those. See journal/cold-start.md.
   */
  private static final double COLD_NANOS_PER_SECOND = 0.5 * Scheduler.SECONDS;

  private static final long COSTLY_NANOS = Scheduler.MILLIS;

  /** Pages that a worker may have made before they are taken. */
  private static final int PAGES_AHEAD = 1;

  private static final int PAGES_PER_ANSWER = 4;

  /**
   * The snapshots that a query reads. They are released when it ends.
   *
   * @param older the one at or before {@code pinnedTs}; the newest if that is 0
   */
  public record Views(View older, long pinnedTs, View newest) {
    Queries.Moment moment() {
      return pinnedTs == 0 ? Queries.latest(newest) : Queries.pinned(pinnedTs, older, newest);
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final long maxHeldBytes;
  private final ReadLoad load;
  private final BooleanSupplier copiesWait;
  private final Allowance coldNanos = new Allowance();
  private final Costs costs = new Costs();
  private final AtomicLong heldBytes = new AtomicLong();
  private final LongAdder runs;
  private final LongAdder refused;

  public Reads(
      Environment environment,
      long maxHeldBytes,
      BooleanSupplier copiesWait,
      LongAdder runs,
      Metrics metrics) {
    this.copiesWait = copiesWait;
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.maxHeldBytes = maxHeldBytes;
    this.load = new ReadLoad(environment.readers().count());
    this.runs = runs;
    this.refused =
        metrics.counter(
            "tidemark_db_reads_shed_total",
            "Queries refused because they would have waited too long.");
    metrics.gauge("tidemark_db_reads_under_way", "Queries that wait or run.", load::count);
    metrics.gauge("tidemark_db_query_bytes", "Memory that running queries hold.", heldBytes::get);
  }

  public void read(Call call, Views views, Snapshots.Asker asker, Reply<Fill> reply) {
    start(
        call,
        views,
        asker,
        asker.maxBytes(),
        reply,
        (run, answer) -> {
          Fill fill = views.moment().read(call, run);
          return () -> answer.succeed(fill);
        });
  }

  public void readInPages(
      Call call, Views views, Snapshots.Asker asker, Reply<Snapshots.FirstPage> reply) {
    Semaphore room = new Semaphore(PAGES_AHEAD);
    PageQueue rest = new PageQueue(room::release);
    start(
        call,
        views,
        asker,
        Long.MAX_VALUE,
        reply,
        (run, answer) -> {
          Queries.Moment moment = views.moment();
          AtomicBoolean hasBegun = new AtomicBoolean();
          Consumer<ResultRows> onPage =
              rows -> {
                if (hasBegun.compareAndSet(false, true)) {
                  Snapshots.FirstPage first =
                      new Snapshots.FirstPage(moment.fill(rows, List.of()), rest);
                  scheduler.execute(() -> answer.succeed(first));
                } else {
                  run.awaitRoom(room, views.newest);
                  scheduler.execute(() -> rest.add(new RowStream.Page(rows, false)));
                }
              };
          try {
            ResultRows last =
                moment.readInPages(call, run, asker.maxBytes() / PAGES_PER_ANSWER, onPage);
            return hasBegun.get()
                ? () -> rest.add(new RowStream.Page(last, true))
                : () -> answer.succeed(new Snapshots.FirstPage(moment.fill(last, List.of()), null));
          } catch (RuntimeException | StackOverflowError e) {
            SqlException error = SqlException.of(e);
            return hasBegun.get() ? () -> rest.fail(error) : () -> answer.fail(error);
          }
        });
  }

  /** The work runs on a worker, and gives what the scheduler is to do once it is over. */
  private <T> void start(
      Call call,
      Views views,
      Snapshots.Asker asker,
      long maxResultBytes,
      Reply<T> reply,
      BiFunction<QueryRun, Reply<T>, Runnable> work) {
    long costNanos = costs.expectedNanos(call.shape());
    long arrivalNanos = scheduler.nowNanos();
    if (load.count() >= MAX_UNDER_WAY
        || givesWayToCopies(asker, costNanos, arrivalNanos)
        || !load.admit(asker.site(), costNanos, arrivalNanos)) {
      reply.fail(refusal());
      return;
    }
    Reply<T> answer =
        Reply.of(
            value -> {
              load.leave(asker.site(), costNanos);
              reply.succeed(value);
            },
            error -> {
              load.leave(asker.site(), costNanos);
              reply.fail(error);
            });
    views.older.retain();
    views.newest.retain();
    environment
        .readers()
        .execute(
            costNanos,
            () -> {
              Runnable outcome;
              try (QueryRun run =
                  new QueryRun(
                      call,
                      environment,
                      heldBytes,
                      maxHeldBytes,
                      maxResultBytes,
                      reply::isWanted)) {
                run.requireWanted();
                if (scheduler.nowNanos() - arrivalNanos > MAX_WAIT_NANOS) {
                  throw refusal();
                }
                outcome = timed(call.shape(), costNanos, reply, () -> work.apply(run, answer));
              } catch (RuntimeException | StackOverflowError e) {
                SqlException error = SqlException.of(e);
                outcome = () -> answer.fail(error);
              } finally {
                views.older.release();
                views.newest.release();
              }
              scheduler.execute(outcome);
            });
  }

  private boolean givesWayToCopies(Snapshots.Asker asker, long costNanos, long nowNanos) {
    if (!asker.isCold() || costNanos < COSTLY_NANOS || !copiesWait.getAsBoolean()) {
      return false;
    }
    boolean hasRoom = coldNanos.isOpen(COLD_NANOS_PER_SECOND, nowNanos);
    coldNanos.take(hasRoom ? (double) costNanos : 0);
    return !hasRoom;
  }

  private Runnable timed(Shape shape, long expectedNanos, Reply<?> reply, Supplier<Runnable> work) {
    runs.increment();
    try {
      return work.get();
    } finally {
      // One that was stopped shows only that the shape takes at least so long.
      long usedNanos = environment.readers().usedNanos();
      if (usedNanos > expectedNanos || reply.isWanted()) {
        costs.record(shape, usedNanos);
      }
    }
  }

  private SqlException refusal() {
    refused.increment();
    return StoreErrors.overloaded("queries waiting");
  }
}

package tidemark.gateway.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.pgclient.effects.GraphKeeper.Look;
import tidemark.postgres.connect.Link;

/**
 * Gives each transaction that has ended a {@link Look} which began after it: a position of the WAL
 * that covers it, and the catalog by which to judge it. All that end during one look share the
 * next.
 */
public final class CatalogWatch {
  /** After this a transaction does without, which costs its session a closer inspection. */
  private static final long PATIENCE_NANOS = Scheduler.SECONDS;

  /** Looks this close together nearly always find the traces of what came and went between them. */
  private static final long PERIOD_NANOS = Scheduler.SECONDS;

  /** A migration must hold for everyone within 2 s. */
  private static final long LOOK_LASTS_NANOS = Promises.STALENESS_NANOS - 500 * Scheduler.MILLIS;

  private record Waiter(long sinceNanos, Consumer<@Nullable Look> then) {}

  private final Scheduler scheduler;
  private final Executor thread;
  private final GraphKeeper graphKeeper;
  private final long idleNanos;
  private final long restNanos;
  private final Consumer<String> complain;
  private List<Waiter> next = new ArrayList<>();

  /** Those whom the look that is under way will serve. Null while there is none. */
  private @Nullable List<Waiter> served;

  private @Nullable Runnable atNextStart;
  private CatalogGraph graph = new CatalogGraph();
  private @Nullable Look lastLook;
  private long changes;
  private long blindSpots;
  private long roleNames;
  private long xmin;
  private long askedNanos;
  private long lookedNanos;

  // When the look that is under way began, and the last that succeeded.
  private long beganNanos;
  private long seenNanos;
  private long nextRedialNanos;
  private long restsUntilNanos = Long.MIN_VALUE;

  /**
   * @param thread runs one task at a time, and may block
   * @param idleNanos for how long it keeps its connection between looks
   * @param restNanos for how long it tries no look after one has failed
   */
  CatalogWatch(
      Scheduler scheduler,
      Executor thread,
      GraphKeeper graphKeeper,
      long idleNanos,
      long restNanos,
      Consumer<String> complain) {
    this.scheduler = scheduler;
    this.thread = thread;
    this.graphKeeper = graphKeeper;
    this.complain = complain;
    this.idleNanos = idleNanos;
    this.restNanos = restNanos;
    changes = scheduler.nowNanos();
  }

  /** As of the last look. */
  public CatalogGraph graph() {
    return graph;
  }

  /** What the last of those who asked for a look was given. */
  public @Nullable Look lastLook() {
    return lastLook;
  }

  /** The {@link #graph} has the work of all transactions before this one; 0 if it is empty. */
  public long xmin() {
    return xmin;
  }

  public long blindSpots() {
    return blindSpots;
  }

  /**
   * Another number for each graph and each naming of the roles, whatever its database. While the
   * last look is too old to say which graph holds, it is a new number each time.
   *
   * @param isLateEnough whether a look at this position of the WAL has all that the asker has seen
   */
  public long changes(LongPredicate isLateEnough) {
    long nowNanos = scheduler.nowNanos();
    boolean isCurrent =
        lastLook != null
            && nowNanos - seenNanos < LOOK_LASTS_NANOS
            && isLateEnough.test(LogSequenceNumber.valueOf(lastLook.position()).asLong());
    return isCurrent ? changes : nowNanos;
  }

  /** Gives null if no look could be had in time. */
  public void look(Consumer<@Nullable Look> then) {
    if (scheduler.nowNanos() < restsUntilNanos) {
      scheduler.execute(() -> then.accept(null));
      return;
    }
    askedNanos = scheduler.nowNanos();
    enqueue(then);
  }

  private void enqueue(Consumer<@Nullable Look> then) {
    next.add(new Waiter(scheduler.nowNanos(), then));
    if (served == null && next.size() == 1) {
      // Others that have ended in this turn of the loop come along.
      scheduler.execute(this::maybeStart);
    }
  }

  /** Runs a task as the next look starts, in the place of any that was to run then. */
  public void atNextStart(Runnable task) {
    atNextStart = task;
  }

  /** The pool's connections go to another server than the looks do, as after a failover. */
  public void redial() {
    if (scheduler.nowNanos() >= nextRedialNanos) {
      nextRedialNanos = scheduler.nowNanos() + PATIENCE_NANOS;
      thread.execute(graphKeeper::close);
    }
  }

  private void maybeStart() {
    if (served == null && !next.isEmpty()) {
      served = next;
      next = new ArrayList<>();
      beganNanos = scheduler.nowNanos();
      thread.execute(this::lookOnThread);
      Runnable task = atNextStart;
      atNextStart = null;
      if (task != null) {
        task.run();
      }
    }
  }

  private void lookOnThread() {
    Look look = null;
    try {
      look = graphKeeper.look();
    } catch (SQLException e) {
      scheduler.execute(() -> complain.accept("Cannot read the catalog: " + Link.describe(e)));
    } finally {
      Look seen = look;
      scheduler.execute(() -> finish(seen));
    }
  }

  private void finish(@Nullable Look look) {
    List<Waiter> waiters = served == null ? List.of() : served;
    served = null;
    lastLook = look;
    lookedNanos = scheduler.nowNanos();
    seenNanos = look == null ? seenNanos : beganNanos;
    blindSpots = look == null ? blindSpots : look.blindSpots();
    xmin = look == null ? xmin : look.xmin();
    if (look != null && (!look.graph().equals(graph) || look.roleNames() != roleNames)) {
      roleNames = look.roleNames();
      graph = look.graph();
      changes = lookedNanos;
    }
    if (look == null) {
      rest(lookedNanos + restNanos);
    }
    maybeStart();
    waiters.forEach(waiter -> waiter.then.accept(look));
  }

  void rest(long untilNanos) {
    restsUntilNanos = untilNanos;
  }

  /** Whether it has no connection, and nobody waits for it. */
  boolean isAsleep() {
    return lookedNanos == 0 && served == null && next.isEmpty();
  }

  void close() {
    graphKeeper.close();
  }

  void tick() {
    long nowNanos = scheduler.nowNanos();
    if (served == null && lookedNanos != 0 && nowNanos - askedNanos > idleNanos) {
      lookedNanos = 0;
      thread.execute(graphKeeper::close);
    } else if (served == null
        && lookedNanos != 0
        && seenNanos == beganNanos
        && nowNanos - lookedNanos > PERIOD_NANOS) {
      enqueue(_ -> {});
    }
    for (List<Waiter> waiters : served == null ? List.of(next) : List.of(served, next)) {
      while (!waiters.isEmpty() && nowNanos - waiters.getFirst().sinceNanos > PATIENCE_NANOS) {
        lastLook = null;
        waiters.removeFirst().then.accept(null);
      }
    }
  }
}

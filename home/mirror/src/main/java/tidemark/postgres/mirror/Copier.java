package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.seal.Demands;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;

/**
 * The threads and connections that copy and compare tables. Each task is one short step, and goes
 * to the back of the queue after it, so a small table never waits for a large one.
 */
final class Copier implements AutoCloseable {
  /** So many steps of one table run at a time, and so many long steps in all. */
  static final int LANES = 4;

  /** Each may hold a connection. One is always left for the small tables. */
  private static final int THREADS = LANES + 1;

  private static final Logger LOG = LoggerFactory.getLogger(Copier.class);
  private static final long LOCKED_PAUSE_NANOS = 500 * Scheduler.MILLIS;

  private static final Duration BACKLOG_PAUSE = Duration.ofMillis(10);
  private static final int IDLE_SECONDS = 2;

  /** One step of a copy. */
  interface Step {
    void run(Link link) throws SQLException, InterruptedException;
  }

  final PostgresUrl url;

  /** For the steps whose few rows wait for their seal without a worker. */
  final Semaphore parked = new Semaphore(256);

  /** For the {@link SortedRound}s, which each take memory and disk. */
  final Semaphore sorters = new Semaphore(2);

  private final Link followed;
  private final Intake intake;
  private final Demands demands;
  private final LongAdder copiedRows;
  private final ScheduledExecutorService workers;

  private final ComparisonTurns turns;

  // Guarded by this.
  private final ArrayDeque<Link> idle = new ArrayDeque<>();
  private final Set<Link> busy = new LinkedHashSet<>();
  private final Set<Reading> copies = new HashSet<>();
  private boolean wasUsed;
  private boolean isClosed;

  /** It reads only from the server of the link that is followed. */
  Copier(PostgresUrl url, Link followed, Intake intake, Demands demands, LongAdder copiedRows) {
    this.url = url;
    this.followed = followed;
    this.intake = intake;
    this.demands = demands;
    this.copiedRows = copiedRows;
    workers = url.machine().newThreads("postgres-copier", THREADS);

    var _ =
        workers.scheduleWithFixedDelay(this::tidy, IDLE_SECONDS, IDLE_SECONDS, TimeUnit.SECONDS);
    turns = new ComparisonTurns(workers, LANES);
    var _ = workers.scheduleWithFixedDelay(this::countReads, 1, 1, TimeUnit.SECONDS);
  }

  long nowNanos() {
    return url.machine().nowNanos();
  }

  synchronized void copy(MirroredTable table) {
    copies.add(table.merge());
    new TableCopy(this, table, intake, copiedRows).start();
  }

  synchronized TableCheck check(MirroredTable table, Comparison comparison, boolean isUrgent) {
    copies.add(comparison);
    return new TableCheck(this, table, intake, comparison, isUrgent);
  }

  synchronized IndexBuild build(Table table, Index index) {
    IndexBuild build = new IndexBuild(this, intake, table, index);
    copies.add(build);
    build.start();
    return build;
  }

  synchronized Purge purge(Table table) {
    Purge purge = new Purge(this, intake, table);
    copies.add(purge);
    purge.start();
    return purge;
  }

  /** Returns once the stream has passed this moment. It does not wait long with a table locked. */
  void awaitSeal(boolean isUrgent, boolean isLocked) throws SQLException, InterruptedException {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    demands.add(
        isUrgent,
        /* isPatient= */ !isLocked,
        Reply.of(_ -> outcome.complete(true), _ -> outcome.complete(false)));
    url.machine().await(outcome, ChronoUnit.FOREVER.getDuration());
    if (!outcome.join()) {
      throw new SQLException("the stream is behind", Link.LOCKED);
    }
  }

  /** Likewise, but it holds no thread meanwhile. */
  void afterSeal(Reading reading, boolean isUrgent, Runnable next) {
    if (!reading.isAbandoned()) {
      demands.add(isUrgent, /* isPatient= */ true, Reply.of(_ -> unlessClosed(next), _ -> {}));
    }
  }

  /** A demand outlasts its stream, and the next one's first seal answers it. */
  private synchronized void unlessClosed(Runnable task) {
    if (!isClosed) {
      later(0, task);
    }
  }

  void awaitRoom() throws InterruptedException {
    while (intake.areReplicasBehind()) {
      url.machine().sleep(BACKLOG_PAUSE);
    }
    intake.awaitRoomToCopy();
  }

  void later(long delayNanos, Runnable task) {
    var _ = workers.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** A step that finds its table locked is run again. Any other failure ends the copy. */
  void schedule(Reading reading, long delayNanos, Step step) {
    later(delayNanos, () -> run(reading, step));
  }

  /**
   * Likewise, for one of many steps that each take a good part of a second. See {@link
   * ComparisonTurns}.
   */
  void scheduleLong(Reading reading, List<Long> leaves, int stepsLeft, Step step) {
    turns.add(new ComparisonTurns.LongStep(leaves, stepsLeft, () -> run(reading, step)));
  }

  boolean isContested() {
    return turns.isContested();
  }

  private void countReads() {
    if (!isContested()) {
      return;
    }
    Link link = null;
    boolean isSound = false;
    try {
      link = borrow();
      turns.countReads(link);
      isSound = true;
    } catch (SQLException e) {
      LOG.debug("Cannot count the tables' reads", e);
    } finally {
      giveBack(link, isSound);
    }
  }

  private void run(Reading reading, Step step) {
    if (reading.isAbandoned()) {
      return;
    }
    Link link = null;
    boolean isSound = false;
    try {
      link = borrow();
      step.run(link);
      isSound = true;
    } catch (SQLException e) {
      if (Link.isLocked(e)) {
        schedule(reading, LOCKED_PAUSE_NANOS, step);
      } else {
        reading.fail(new SqlException(String.valueOf(e.getSQLState()), Link.describe(e)));
      }
    } catch (SqlException e) {
      reading.fail(e);
    } catch (InterruptedException _) {
      reading.abandon();
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("A copy failed unexpectedly", e);
      reading.fail(new SqlException(SqlState.INTERNAL_ERROR, e.toString()));
    } finally {
      giveBack(link, isSound);
    }
  }

  private Link borrow() throws SQLException {
    Link link;
    synchronized (this) {
      link = idle.poll();
    }
    link = link == null ? followed.openBeside() : link;
    synchronized (this) {
      busy.add(link);
      wasUsed = true;
    }
    return link;
  }

  private synchronized void giveBack(@Nullable Link link, boolean isSound) {
    if (link != null) {
      busy.remove(link);
      if (isSound && !isClosed) {
        idle.add(link);
      } else {
        link.close();
      }
    }
  }

  private synchronized void tidy() {
    copies.removeIf(
        reading ->
            reading.isAbandoned() || (!(reading instanceof Comparison) && reading.isWhole()));
    if (!wasUsed) {
      idle.forEach(Link::close);
      idle.clear();
    }
    wasUsed = false;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Once it returns, nothing more is stored. */
  @Override
  public synchronized void close() {
    isClosed = true;
    copies.forEach(Reading::abandon);
    workers.shutdownNow();

    idle.forEach(Link::close);
    busy.forEach(Link::close);
  }
}

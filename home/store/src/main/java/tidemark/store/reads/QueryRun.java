package tidemark.store.reads;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.Call;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.View;
import tidemark.store.rows.Watcher;

/** One query on its worker. It stops the query when that is unwanted, or takes too much. */
final class QueryRun implements Watcher, AutoCloseable {
  private static final long TIME_LIMIT_NANOS = 60 * Scheduler.SECONDS;

  /** A call that is given up here has made one trip in vain, and must make another. */
  private static final long LEAST_PATIENCE_NANOS = 300 * Scheduler.MILLIS;

  private static final long POLL_MILLIS = 100;
  private static final long ROWS_PER_CHECKPOINT = 4096;

  /** A result's bytes are copied as they grow, and again on their way out. */
  private static final int COPIES_OF_RESULT = 4;

  private final Call call;
  private final Environment environment;
  private final AtomicLong allHeldBytes;
  private final long maxHeldBytes;
  private final long maxResultBytes;
  private final BooleanSupplier isWanted;
  private long deadlineNanos;
  private long rows;
  private long workingBytes;
  private long resultBytes;

  /** {@code allHeldBytes} is what all of the replica's queries hold. */
  QueryRun(
      Call call,
      Environment environment,
      AtomicLong allHeldBytes,
      long maxHeldBytes,
      long maxResultBytes,
      BooleanSupplier isWanted) {
    this.call = call;
    this.environment = environment;
    this.allHeldBytes = allHeldBytes;
    this.maxHeldBytes = maxHeldBytes;
    this.maxResultBytes = maxResultBytes;
    this.isWanted = isWanted;
    restartClock();
  }

  private void restartClock() {
    deadlineNanos = environment.nanos().getAsLong() + TIME_LIMIT_NANOS;
  }

  @Override
  public void onPulse() {
    environment.readers().giveWay(isWanted);
    requireWanted();
  }

  @Override
  public void onCheckpoint() {
    long leftNanos = deadlineNanos - environment.nanos().getAsLong();
    if (leftNanos < 0) {
      throw StoreErrors.timedOut();
    }
    rows += ROWS_PER_CHECKPOINT;
    long elapsedNanos = TIME_LIMIT_NANOS - leftNanos;
    if (elapsedNanos > LEAST_PATIENCE_NANOS && call.isOverdue(elapsedNanos, rows)) {
      throw Call.tooSlow();
    }
  }

  @Override
  public void onWorkingBytes(long bytes) {
    long change = bytes - workingBytes;
    workingBytes = bytes;
    charge(change);
  }

  @Override
  public void onResultBytes(long bytes) {
    if (bytes > maxResultBytes) {
      throw new SqlException(SqlState.NEEDS_PAGES, "the result is too large to send at once");
    }
    long change = Math.max(0, COPIES_OF_RESULT * bytes - resultBytes);
    resultBytes += change;
    charge(change);
  }

  /** A query that is alone is bound only by the limits on one statement. */
  private void charge(long change) {
    long all = allHeldBytes.addAndGet(change);
    if (change > 0 && all > maxHeldBytes && all > workingBytes + resultBytes) {
      throw StoreErrors.overloaded("rows in sorts, joins and results under way");
    }
  }

  /** Waits until there is room for another page. The time limit is on making one page. */
  void awaitRoom(Semaphore room, View view) {
    if (!room.tryAcquire()) {
      environment.readers().standAside(() -> acquire(room, view), isWanted);
    }
    requireWanted();
    restartClock();
  }

  private void acquire(Semaphore room, View view) {
    try {
      while (!room.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        requireWanted();
        view.requireOpen();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreErrors.unavailable("this home node is stopping");
    }
  }

  void requireWanted() {
    if (!isWanted.getAsBoolean()) {
      throw SqlException.cancelled();
    }
  }

  @Override
  public void close() {
    allHeldBytes.addAndGet(-workingBytes - resultBytes);
  }
}

package tidemark.postgres.mirror;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Those who wait for a seal whose heartbeat is sent after they asked. Any thread may use it. */
final class Demands {
  private static final long PATIENCE_NANOS = Scheduler.SECONDS;

  /** After a stall this long no site has a proof left, and a read is better refused at once. */
  private static final long HOPELESS_NANOS = 2 * Scheduler.SECONDS;

  private record Demand(long number, long askedNanos, Reply<Long> reply) {}

  private final ArrayDeque<Demand> waiting = new ArrayDeque<>();
  private long lastNumber;
  private boolean isHurried;
  private long sealedNanos = System.nanoTime();
  private long provedNanos = System.nanoTime();
  private @Nullable SqlException ending;

  /** One that is not urgent waits for the next seal that comes anyway. */
  void add(boolean isUrgent, Reply<Long> reply) {
    SqlException refusal;
    synchronized (this) {
      refusal = ending != null ? ending : isStalled() ? stalled() : null;
      if (refusal == null) {
        waiting.add(new Demand(++lastNumber, System.nanoTime(), reply));
        if (isUrgent) {
          isHurried = true;
          notifyAll();
        }
        return;
      }
    }
    reply.fail(refusal);
  }

  /** Whether a seal came in time. */
  boolean awaitSeal() throws InterruptedException {
    BlockingQueue<Boolean> outcome = new LinkedBlockingQueue<>();
    add(/* isUrgent= */ true, Reply.of(_ -> outcome.add(true), _ -> outcome.add(false)));
    return outcome.take();
  }

  /** Returns when somebody has asked urgently since the last {@link #take}, or the time is up. */
  synchronized void await(long nanos) throws InterruptedException {
    long untilNanos = System.nanoTime() + nanos;
    while (!isHurried && untilNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, untilNanos - System.nanoTime());
    }
  }

  /** Names all who have asked so far, for {@link #answer}. */
  synchronized long take() {
    isHurried = false;
    return lastNumber;
  }

  void answer(long taken, long closedTs) {
    restartClock();
    remove(demand -> demand.number <= taken).forEach(reply -> reply.succeed(closedTs));
  }

  /** The store has all that PostgreSQL had confirmed by then. */
  synchronized void onProved(long sentNanos) {
    provedNanos = sentNanos;
  }

  synchronized long lagNanos() {
    return System.nanoTime() - provedNanos;
  }

  synchronized void restartClock() {
    sealedNanos = System.nanoTime();
  }

  synchronized boolean isStalled() {
    return System.nanoTime() - sealedNanos > HOPELESS_NANOS;
  }

  void expire() {
    long nowNanos = System.nanoTime();
    remove(demand -> nowNanos - demand.askedNanos > PATIENCE_NANOS)
        .forEach(reply -> reply.fail(stalled()));
  }

  void end(SqlException why) {
    synchronized (this) {
      ending = why;
    }
    remove(_ -> true).forEach(reply -> reply.fail(why));
  }

  private synchronized List<Reply<Long>> remove(Predicate<Demand> isDue) {
    List<Reply<Long>> due = new ArrayList<>();
    while (!waiting.isEmpty() && isDue.test(waiting.getFirst())) {
      due.add(waiting.remove().reply);
    }
    return due;
  }

  private static SqlException stalled() {
    return new SqlException(
        SqlState.READ_REFUSED, "home cannot prove that it is up to date with PostgreSQL");
  }
}

package tidemark.postgres.seal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Those who wait for a seal whose heartbeat is sent after they asked. Any thread may use it. */
public final class Demands {
  private static final long PATIENCE_NANOS = Scheduler.SECONDS;

  /** After a stall this long no site has a proof left, and a read is better refused at once. */
  private static final long HOPELESS_NANOS = Promises.STALENESS_NANOS;

  private record Demand(
      long number, long askedNanos, boolean isUrgent, boolean isPatient, Reply<Long> reply) {}

  private final LongSupplier clock;
  private final ArrayDeque<Demand> waiting = new ArrayDeque<>();
  private long lastNumber;
  private boolean isHurried;
  private long sealedNanos;
  private long provedNanos;
  private @Nullable SqlException ending;

  public Demands(LongSupplier clock) {
    this.clock = clock;
    sealedNanos = clock.getAsLong();
    provedNanos = sealedNanos;
  }

  /** One that is not urgent waits for the next seal that comes anyway. */
  public void add(boolean isUrgent, Reply<Long> reply) {
    add(isUrgent, /* isPatient= */ false, reply);
  }

  /** One that is patient waits through any lag, and fails only when the tenure ends. */
  public void add(boolean isUrgent, boolean isPatient, Reply<Long> reply) {
    SqlException refusal;
    synchronized (this) {
      refusal = ending != null ? ending : isStalled() && !isPatient ? stalled() : null;
      if (refusal == null) {
        waiting.add(new Demand(++lastNumber, clock.getAsLong(), isUrgent, isPatient, reply));
        if (isUrgent) {
          hurry();
        }
        return;
      }
    }
    reply.fail(refusal);
  }

  /** Has a heartbeat sent at once. */
  public synchronized void hurry() {
    isHurried = true;
    notifyAll();
  }

  /** Returns when somebody has asked urgently since the last {@link #take}, or the time is up. */
  public synchronized void await(long nanos) throws InterruptedException {
    long untilNanos = clock.getAsLong() + nanos;
    while (!isHurried && untilNanos - clock.getAsLong() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, untilNanos - clock.getAsLong());
    }
  }

  public synchronized boolean isHurried() {
    return isHurried;
  }

  /** Names all who have asked so far, for {@link #answer}. */
  public synchronized long take() {
    isHurried = false;
    return lastNumber;
  }

  public void answer(long taken, long closedTs) {
    restartClock();
    remove(demand -> demand.number <= taken).forEach(reply -> reply.succeed(closedTs));
  }

  /** The store has all that PostgreSQL had confirmed by then. */
  synchronized void onProved(long sentNanos) {
    provedNanos = sentNanos;
  }

  public synchronized long lagNanos() {
    return clock.getAsLong() - provedNanos;
  }

  public synchronized void restartClock() {
    sealedNanos = clock.getAsLong();
  }

  public synchronized boolean isStalled() {
    return clock.getAsLong() - sealedNanos > HOPELESS_NANOS;
  }

  public void expire() {
    takeOverdue().forEach(reply -> reply.fail(stalled()));
  }

  /** A site's probe holds up nobody, so while seals come it waits for as long as it is of use. */
  private synchronized List<Reply<Long>> takeOverdue() {
    long nowNanos = clock.getAsLong();
    List<Reply<Long>> overdue = new ArrayList<>();
    for (Iterator<Demand> each = waiting.iterator(); each.hasNext(); ) {
      Demand demand = each.next();
      long waitedNanos = nowNanos - demand.askedNanos;
      if (waitedNanos <= PATIENCE_NANOS) {
        break;
      }
      if (!demand.isPatient && (demand.isUrgent || waitedNanos > HOPELESS_NANOS || isStalled())) {
        overdue.add(demand.reply);
        each.remove();
      }
    }
    return overdue;
  }

  public void end(SqlException why) {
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

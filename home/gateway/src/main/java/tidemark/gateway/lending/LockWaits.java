package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * Keeps statements that wait for locks from harming those that need none of them. Their connections
 * do not count against the pool's size, and once a topic has its share of them, the rest of that
 * topic is held back. See journal/lock-waits.md.
 */
final class LockWaits {
  /** Nearly as long as anyone waits for a connection. */
  private static final long HOPELESS_NANOS = WaitQueue.MAX_WAIT_NANOS - Scheduler.SECONDS / 2;

  /** A migration's lock is shorter, and a slow moment is better than errors. */
  private static final long BRIEF_NANOS = Scheduler.SECONDS / 2;

  /** For a row that a direct connection holds. */
  private static final long BRIEF_FOR_ROW_NANOS = Scheduler.SECONDS;

  /**
   * A server process that has been waiting for a while.
   *
   * @param isForTable as opposed to a row, for which others of its topic may have no need
   * @param holders the sum of their ids, which differs once the lock has changed hands
   */
  record Wait(int pid, boolean isForTable, long nanos, long holders) {}

  private record Waiter(int pid, int topic, long holders) {}

  /** What becomes of a statement that has no connection yet. */
  enum Verdict {
    WAIT,
    /** It runs, but fails rather than wait for a lock. */
    HURRY,
    REFUSE
  }

  private static final class Jam {
    int waits;
    int hopeless;
    int forTables;
    boolean isHeldBySession;
    long longestNanos;

    /** A wait that is shorter is waited out, however crowded the application is. */
    long briefNanos() {
      if (forTables > 0) {
        return BRIEF_NANOS;
      }
      // A far transaction holds its rows for many round trips, with nothing wrong.
      return isHeldBySession ? HOPELESS_NANOS : BRIEF_FOR_ROW_NANOS;
    }
  }

  /** Whether a server process is in the pool of any gateway. */
  LongPredicate isPooled = _ -> false;

  private final Consumer<Consumer<List<Wait>>> ask;
  private final IntSupplier poolSize;
  private final Map<Integer, Jam> byTopic = new HashMap<>();
  private final LongSupplier clock;

  /** Those of the last look. */
  private Set<Waiter> waiters = Set.of();

  /**
   * By topic, when one of its locks last changed hands, if that was lately. All who wait for a row
   * then start anew, so the next look may find none.
   */
  private final Map<Integer, Long> moved = new HashMap<>();

  private int count;
  private boolean isAsking;

  LockWaits(Consumer<Consumer<List<Wait>>> ask, IntSupplier poolSize, LongSupplier clock) {
    this.clock = clock;
    this.ask = ask;
    this.poolSize = poolSize;
  }

  int count() {
    return count;
  }

  /**
   * Asks PostgreSQL again, if so many connections are lent that it may matter.
   *
   * @param onWait gives the topic of that process's loan, or null if it has none
   */
  void update(int lent, IntFunction<@Nullable Integer> onWait) {
    if (isAsking || (count == 0 && lent < Math.min(WaitQueue.FEW, poolSize.getAsInt() / 2 + 1))) {
      return;
    }
    isAsking = true;
    ask.accept(
        waits -> {
          isAsking = false;
          byTopic.clear();
          count = 0;
          Set<Waiter> ended = new HashSet<>(waiters);
          waiters = new HashSet<>();
          // The first to wait for a row holds the lock for which the others wait.
          Set<Long> waiting =
              waits.stream().map(wait -> (long) wait.pid).collect(Collectors.toSet());
          for (Wait wait : waits) {
            Integer topic = onWait.apply(wait.pid);
            if (topic != null) {
              Jam jam = byTopic.computeIfAbsent(topic, _ -> new Jam());
              waiters.add(new Waiter(wait.pid, topic, wait.holders));
              count++;
              jam.waits++;
              jam.hopeless += wait.nanos > HOPELESS_NANOS ? 1 : 0;
              jam.longestNanos = Math.max(jam.longestNanos, wait.nanos);
              jam.forTables += wait.isForTable ? 1 : 0;
              jam.isHeldBySession =
                  jam.isHeldBySession
                      || (!waiting.contains(wait.holders) && isPooled.test(wait.holders));
            }
          }
          ended.removeAll(waiters);
          ended.forEach(waiter -> moved.put(waiter.topic, clock.getAsLong()));
          moved.keySet().removeIf(topic -> !moves(topic));
        });
  }

  /** Whether its locks are changing hands, so that each waiter's turn will come. */
  boolean moves(int topic) {
    return hasMovedWithin(topic, WaitQueue.MAX_WAIT_NANOS);
  }

  private boolean hasMovedWithin(int topic, long nanos) {
    Long movedNanos = moved.get(topic);
    return movedNanos != null && clock.getAsLong() - movedNanos <= nanos;
  }

  /** One topic may have three quarters of the pool, the next as much of the rest, and so on. */
  boolean holdsBack(int topic) {
    Jam jam = count == 0 ? null : byTopic.get(topic);
    return jam != null && jam.waits >= 3 * (poolSize.getAsInt() - count);
  }

  /**
   * A short lock should fail nobody, unless its waiters keep the application from its reads.
   *
   * @param isCrowded whether the application's own pool is nearly full
   */
  Verdict judge(int topic, boolean isCrowded) {
    Jam jam = count == 0 ? null : byTopic.get(topic);
    if (jam == null
        || jam.longestNanos < jam.briefNanos()
        || hasMovedWithin(topic, Math.min(jam.longestNanos, WaitQueue.MAX_WAIT_NANOS))) {
      return Verdict.WAIT;
    }
    boolean isHopeless = 2 * jam.hopeless >= jam.waits;
    if (holdsBack(topic) ? !isCrowded && !isHopeless : !isCrowded || jam.waits < WaitQueue.FEW) {
      return Verdict.WAIT;
    }
    return 2 * jam.forTables >= jam.waits ? Verdict.REFUSE : Verdict.HURRY;
  }
}

package tidemark.session.saves;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.origin.Backend;

/**
 * Resolves the reads of one event loop's sessions in the background, while the log still has what
 * they missed, and lets go of what has expired.
 */
public final class ReadSweep {
  private static final long PERIOD_NANOS = 10 * Scheduler.MILLIS;
  private static final long TIDY_NANOS = Scheduler.SECONDS;

  /** One proof resolves thousands of reads, and the loop's clients must not wait for them all. */
  private static final int READS_PER_TURN = 32;

  private record Entry(SessionReads session, SiteRead read) {}

  final Backend backend;
  final SharedReads shared;
  final LowestLabel lowestLabel = new LowestLabel();
  private final EventExecutor loop;
  private final LongSupplier clock;
  private final ArrayDeque<Entry> unresolved = new ArrayDeque<>();

  /** Those that keep reads or marks. */
  private final Set<SessionReads> holders = new LinkedHashSet<>();

  private final AtomicBoolean isHurried = new AtomicBoolean();
  private volatile @Nullable Long oldestNanos;
  private boolean isDue;

  /**
   * The reads that have come since its last turn. A busy loop answers thousands in between, so a
   * turn has to resolve more than those.
   */
  private int added;

  /** What {@link SharedReads#resolvedBeforeNanos} last gave. */
  long resolvedBeforeNanos;

  public ReadSweep(EventExecutor loop, Backend backend, LongSupplier clock, SharedReads shared) {
    this.loop = loop;
    this.backend = backend;
    this.clock = clock;
    this.shared = shared;
    shared.join(this);
  }

  long nowNanos() {
    return clock.getAsLong();
  }

  /** When its oldest unresolved read was answered; null if it has none. Any thread may ask. */
  @Nullable Long oldestNanos() {
    return oldestNanos;
  }

  void add(SessionReads session, SiteRead read) {
    if (unresolved.isEmpty()) {
      oldestNanos = read.answeredNanos();
      resolvedBeforeNanos = shared.resolvedBeforeNanos(read.answeredNanos());
    }
    lowestLabel.onAdded(read.history(), read.throughTs());
    unresolved.add(new Entry(session, read));
    added++;
    sweepIn(PERIOD_NANOS);
  }

  void hold(SessionReads session) {
    if (holders.add(session) && holders.size() == 1) {
      tidyLater();
    }
  }

  /** Any thread may ask. */
  void hurry() {
    if (isHurried.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            isHurried.set(false);
            if (!resolveSome()) {
              var _ = loop.schedule(this::hurry, 0, TimeUnit.NANOSECONDS);
            }
          });
    }
  }

  /** A timer even with no delay, so that waiting sockets are read first. */
  private void sweepIn(long delayNanos) {
    if (!isDue && !unresolved.isEmpty()) {
      isDue = true;
      Runnable sweep =
          () -> {
            isDue = false;
            sweepIn(resolveSome() ? PERIOD_NANOS : 0);
          };
      var _ = loop.schedule(sweep, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Gives false if more could be resolved. */
  private boolean resolveSome() {
    long nowNanos = nowNanos();
    int most = Math.max(READS_PER_TURN, 2 * added);
    added = 0;
    int count = 0;
    for (; count < most && !unresolved.isEmpty(); count++) {
      Entry first = unresolved.element();
      if (!first.session.resolveThrough(first.read, nowNanos)
          && nowNanos - first.read.answeredNanos() < SessionReads.STALE_NANOS) {
        break;
      }
      unresolved.remove();
      lowestLabel.onOldestRemoved();
    }
    oldestNanos = unresolved.isEmpty() ? null : unresolved.element().read.answeredNanos();
    resolvedBeforeNanos = shared.resolvedBeforeNanos(nowNanos);
    return count < most;
  }

  private void tidyLater() {
    var _ = loop.schedule(this::tidy, TIDY_NANOS, TimeUnit.NANOSECONDS);
  }

  private void tidy() {
    long nowNanos = nowNanos();
    holders.removeIf(session -> session.expire(nowNanos));
    shared.tidy(nowNanos);
    if (!holders.isEmpty()) {
      tidyLater();
    }
  }
}

package tidemark.frontend.routing.state;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.frontend.uplink.LoginShare;

/**
 * What a node has learnt of the queries whose rows each role's transactions go on to overwrite.
 * Thread-safe.
 */
public final class LoadShapes {
  private static final int MAX_SHAPES = 4_096;

  /** So many refusals, each within {@link #LEAST_NANOS} of the last, make a shape's reads wait. */
  private static final int REFUSALS = 3;

  /** They wait for twice as long each time that the refusals come back. */
  private static final long LEAST_NANOS = 60 * Scheduler.SECONDS;

  private static final long MOST_NANOS = 64 * LEAST_NANOS;

  /** Each overwrite pays for two early looks, so a shape that is mostly only read gets few. */
  private static final int LOOKS_PER_WRITE = 2;

  private static final int MAX_LOOKS = 64;

  /**
   * After a refusal so many reads wait, in or out of a transaction. Each that a write follows pays
   * for a few more, so a shape that is mostly only read soon waits no longer.
   */
  private static final int WAITS_PER_REFUSAL = 4;

  private static final int WAITS_PER_WRITE = 3;
  private static final int MAX_WAITS = 32;

  /** A shape that is written more rarely than this is seldom read stale. */
  private static final long WAITS_LAST_NANOS = 5 * Scheduler.SECONDS;

  /** A shape goes by its hash, as a collision only costs time. */
  private record Key(String role, int shape) {}

  private static final class Past {
    private int looks;
    private int waits;
    private long paidNanos;
    private int refusals;
    private long refusedNanos;

    /** For how long after the last refusal its reads wait, once there have been enough. */
    private long freshNanos;

    synchronized boolean takeLook() {
      boolean hasAny = looks > 0;
      looks -= hasAny ? 1 : 0;
      return hasAny;
    }

    synchronized void onOverwritten() {
      looks = Math.min(MAX_LOOKS, looks + LOOKS_PER_WRITE);
    }

    synchronized void addWaits(int more, long nowNanos) {
      waits = Math.min(MAX_WAITS, waits + more);
      paidNanos = nowNanos;
    }

    synchronized boolean takeWait(long nowNanos) {
      boolean hasAny = waits > 0 && nowNanos - paidNanos < WAITS_LAST_NANOS;
      waits -= hasAny ? 1 : 0;
      return hasAny;
    }

    synchronized boolean waits(long nowNanos) {
      return nowNanos - refusedNanos < freshNanos;
    }

    synchronized void onRefused(long nowNanos) {
      addWaits(WAITS_PER_REFUSAL, nowNanos);
      if (waits(nowNanos)) {
        return;
      }
      boolean goesOn = refusals > 0 && nowNanos - refusedNanos < freshNanos + LEAST_NANOS;
      refusals = goesOn ? Math.min(REFUSALS, refusals + 1) : 1;
      freshNanos = refusals < REFUSALS ? 0 : Math.clamp(2 * freshNanos, LEAST_NANOS, MOST_NANOS);
      refusedNanos = nowNanos;
    }
  }

  private final Cache<Key, Past> shapes =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPES).build();
  private final LongAdder refusals;

  public final RecentReads recent = new RecentReads();

  /** Until it is set, no read has to look for its shape. */
  private volatile boolean hasRefused;

  public LoadShapes(Metrics metrics) {
    refusals =
        metrics.counter(
            "tidemark_stale_overwrites_total",
            "Commits refused because they would have overwritten a stale read");
  }

  /** Whether a transaction's read has to be as fresh as one that is sent home. */
  public boolean mustBeFresh(LoginShare login, String shape, long nowNanos) {
    Past past = find(login, shape);
    return past != null && past.waits(nowNanos);
  }

  /** Whether one more read of any kind is to be as fresh, while writes keep following its shape. */
  public boolean takeWait(LoginShare login, String shape, long nowNanos) {
    Past past = hasRefused ? find(login, shape) : null;
    return past != null && past.takeWait(nowNanos);
  }

  public void onWorthAwaiting(LoginShare login, String shape, long nowNanos) {
    make(login, shape).addWaits(WAITS_PER_WRITE, nowNanos);
  }

  /** Whether a read is so likely to be overwritten that its second look should begin at once. */
  public boolean expectsWrite(LoginShare login, String shape) {
    Past past = find(login, shape);
    return past != null && past.takeLook();
  }

  public void onOverwritten(LoginShare login, String shape) {
    make(login, shape).onOverwritten();
  }

  /** A commit has been refused for its reads of these shapes. */
  public void onRefused(LoginShare login, Set<String> stale, long nowNanos) {
    refusals.increment();
    hasRefused = true;
    stale.forEach(shape -> make(login, shape).onRefused(nowNanos));
  }

  private @Nullable Past find(LoginShare login, String shape) {
    return shapes.getIfPresent(new Key(login.login().user(), shape.hashCode()));
  }

  private Past make(LoginShare login, String shape) {
    return shapes.get(new Key(login.login().user(), shape.hashCode()), _ -> new Past());
  }
}

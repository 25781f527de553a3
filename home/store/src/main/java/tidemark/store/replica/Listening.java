package tidemark.store.replica;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.origin.CommitLog;
import tidemark.origin.History;

/**
 * The time for which a replica that has started serves nobody, so that a cache can first show the
 * database to be on earlier copies of its folders. Only a leader can judge a cache's word. So it
 * ends when this replica has led for long enough, or follows a leader that serves.
 *
 * <p>Any thread may call it, but {@link #onTick} belongs to the scheduler's.
 */
public final class Listening {
  /** A cache that has no proof speaks to every replica several times in this. */
  private static final long LEADING_NANOS = 500 * Scheduler.MILLIS;

  private static final long PROVING_PERIOD_NANOS = 50 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final CommitLog log;
  private volatile boolean isOn;
  private boolean hasBegun;
  private boolean isForGood;
  private boolean haveCachesDialled;

  /** The epoch in which this replica last proved that it leads, and when it first did. */
  private @Nullable UUID ledEpoch;

  private long ledNanos;
  private long askedNanos;
  private boolean isAsking;

  Listening(Scheduler scheduler, CommitLog log) {
    this.scheduler = scheduler;
    this.log = log;
    askedNanos = scheduler.nowNanos();
  }

  public boolean isOn() {
    return isOn;
  }

  public synchronized void begin() {
    hasBegun = true;
    again();
  }

  /** For when the other replicas have restarted, and may outvote this one with their folders. */
  public synchronized void again() {
    isOn = hasBegun || isForGood;
    ledEpoch = null;
  }

  public synchronized void forGood() {
    isForGood = true;
    isOn = true;
  }

  /** The node has been within reach for as long as others take to dial it. */
  public synchronized void onDialled() {
    haveCachesDialled = true;
  }

  /** The leader has listened, or has followed one that had. */
  public synchronized void end() {
    isOn = isForGood;
  }

  /** Proofs come in order, so one of its own comes after every verdict on what it heard before. */
  void onTick() {
    long nowNanos = scheduler.nowNanos();
    if (isOn && !isAsking && nowNanos - askedNanos >= PROVING_PERIOD_NANOS) {
      isAsking = true;
      askedNanos = nowNanos;
      log.proveAtLeisure(Reply.of(_ -> onProved(), _ -> isAsking = false));
    }
  }

  private synchronized void onProved() {
    isAsking = false;
    History history = log.history();
    if (history == null) {
      return;
    }
    if (!history.epochs().current().equals(ledEpoch)) {
      ledEpoch = history.epochs().current();
      ledNanos = scheduler.nowNanos();
    }
    // No cache can have seen more of a history that this very tenure began.
    boolean isNew = history.id().equals(ledEpoch);
    if (haveCachesDialled && (isNew || askedNanos - ledNanos >= LEADING_NANOS)) {
      end();
    }
  }
}

package tidemark.bench.pages;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What one article's saves allow a read to show. An article has one editor at a time, so no edit
 * could be lost, or would need refusing, if every read were fresh. Its versions count from 0.
 */
final class History {
  private static final long STALENESS_BOUND_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** When each version after the first was confirmed. */
  private final List<Long> confirmedNanos = new ArrayList<>();

  private boolean hasEditor;
  private int highestSent;
  private int highestShown;

  /** Fails while the article has an editor, or the outcome of its last save is unknown. */
  synchronized boolean tryToEdit() {
    if (hasEditor || highestSent > latest()) {
      return false;
    }
    hasEditor = true;
    return true;
  }

  synchronized void endEdit() {
    hasEditor = false;
  }

  /** The highest version that has been confirmed. */
  synchronized int latest() {
    return confirmedNanos.size();
  }

  /** Gives the version to save. */
  synchronized int onSending() {
    return ++highestSent;
  }

  synchronized void onConfirmed(long nowNanos) {
    confirmedNanos.add(nowNanos);
  }

  /** Says whether the refused version has stayed unseen, as it must. */
  synchronized boolean onRefused() {
    return highestShown <= --highestSent;
  }

  /** Says whether a read that was sent at that time may show this version. */
  synchronized boolean onShown(int version, long sentNanos) {
    highestShown = Math.max(highestShown, version);
    return version >= 0
        && version <= highestSent
        && (version >= latest() || sentNanos - confirmedNanos.get(version) < STALENESS_BOUND_NANOS);
  }
}

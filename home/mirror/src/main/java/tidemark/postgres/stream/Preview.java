package tidemark.postgres.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a large transaction while it is still running. They may never commit, and some may
 * be rolled back without notice. Any thread may use it.
 */
public final class Preview {
  private final int xid;
  private final AtomicInteger readyChanges = new AtomicInteger();
  private volatile boolean isVoid;

  // Guarded by this.
  private List<Change> untaken = new ArrayList<>();
  private int taken;
  private @Nullable Change lastTaken;

  Preview(int xid) {
    this.xid = xid;
  }

  public int xid() {
    return xid;
  }

  synchronized void offer(List<Change> changes) {
    if (!isVoid) {
      untaken.addAll(changes);
    }
  }

  /** Those that have come since the last call. */
  public synchronized List<Change> take() {
    if (untaken.isEmpty()) {
      return List.of();
    }
    List<Change> changes = untaken;
    untaken = new ArrayList<>();
    taken += changes.size();
    lastTaken = changes.getLast();
    return changes;
  }

  /** How many changes have been taken, or 0 unless the commit starts with just those. */
  @SuppressWarnings("ReferenceEquality") // Changes are only ever removed, so one tells of all.
  public synchronized int takenOf(StreamedCommit commit) {
    List<Change> all = commit.changes();
    return !isVoid && taken > 0 && taken <= all.size() && all.get(taken - 1) == lastTaken
        ? taken
        : 0;
  }

  /** Counts changes that will cost the commit nothing, or with a negative number uncounts them. */
  public void addReadyChanges(int count) {
    readyChanges.addAndGet(count);
  }

  int readyChanges() {
    return isVoid ? 0 : readyChanges.get();
  }

  /** Whether it is of no more use, as when changes that it has offered have been rolled back. */
  public boolean isVoid() {
    return isVoid;
  }

  public synchronized void makeVoid() {
    isVoid = true;
    untaken = new ArrayList<>();
    lastTaken = null;
  }
}

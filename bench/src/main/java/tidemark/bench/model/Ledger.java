package tidemark.bench.model;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * This generator's writes, from sending to outcome. Thread-safe.
 *
 * <p>A write commits above every timestamp that had been seen when it was sent. So the record is
 * complete up to the timestamp noted for the oldest write in flight, and no clock is involved.
 */
public final class Ledger {
  /** A write in flight. */
  public static final class Entry {
    private final Write write;
    private final long seenBefore;

    private Entry(Write write, long seenBefore) {
      this.write = write;
      this.seenBefore = seenBefore;
    }

    public long seenBefore() {
      return seenBefore;
    }
  }

  private final LinkedHashSet<Entry> inFlight = new LinkedHashSet<>();
  private List<Commit> unreported = new ArrayList<>();
  private long highestSeen;
  private long highestConfirmed;

  public synchronized Entry sending(Write write) {
    var entry = new Entry(write, highestSeen);
    inFlight.add(entry);
    return entry;
  }

  public synchronized void committed(Entry entry, long commitTs) {
    inFlight.remove(entry);
    confirmed(commitTs);
    // A write that changed nothing is labelled with the snapshot that it looked at.
    if (commitTs > entry.seenBefore) {
      unreported.add(new Commit(commitTs, false, entry.write));
    }
  }

  public synchronized void outcomeUnknown(Entry entry) {
    inFlight.remove(entry);
    unreported.add(new Commit(entry.seenBefore + 1, true, entry.write));
  }

  public synchronized void failed(Entry entry) {
    inFlight.remove(entry);
  }

  public synchronized void saw(long ts) {
    highestSeen = Math.max(highestSeen, ts);
  }

  synchronized void confirmed(long commitTs) {
    saw(commitTs);
    highestConfirmed = Math.max(highestConfirmed, commitTs);
  }

  public synchronized long highestSeen() {
    return highestSeen;
  }

  public synchronized long highestConfirmed() {
    return highestConfirmed;
  }

  /** The outcomes since the last call. */
  synchronized Progress takeProgress() {
    var progress =
        new Progress(
            unreported,
            inFlight.isEmpty() ? highestSeen : inFlight.getFirst().seenBefore,
            highestSeen);
    unreported = new ArrayList<>();
    return progress;
  }
}

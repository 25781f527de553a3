package tidemark.bench.model;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import tidemark.bench.model.Progress.Ending;
import tidemark.bench.model.Progress.Outcome;

/**
 * This generator's writes, from plan to outcome. Thread-safe.
 *
 * <p>A write commits above every timestamp that had been seen when it was sent. So the record is
 * complete up to the timestamp noted for the oldest write in flight, and no clock is involved.
 */
public final class Ledger {
  /** A write that is planned or in flight. */
  public static final class Entry {
    private final Write write;
    private final long number;
    private long seenBefore;

    private Entry(Write write, long number) {
      this.write = write;
      this.number = number;
    }

    public Write write() {
      return write;
    }

    public long seenBefore() {
      return seenBefore;
    }
  }

  private final LinkedHashSet<Entry> inFlight = new LinkedHashSet<>();
  private List<long[]> planned = new ArrayList<>();
  private List<Ending> endings = new ArrayList<>();
  private long nextNumber;
  private long highestSeen;
  private long highestConfirmed;
  private boolean closed;
  private boolean hasSpans;

  /** Writes will be told only an upper bound of their timestamps. */
  synchronized void expectSpans() {
    hasSpans = true;
  }

  /** Made known ahead, so that the others can tell which rows to doubt if this generator dies. */
  public synchronized Entry plan(Write write) {
    planned.add(write.words());
    return new Entry(write, nextNumber++);
  }

  public synchronized Entry sending(Entry entry) {
    entry.seenBefore = highestSeen;
    inFlight.add(entry);
    return entry;
  }

  public synchronized void committed(Entry entry, long commitTs) {
    confirmed(commitTs);
    if (hasSpans && commitTs > entry.seenBefore) {
      endings.add(new Ending(entry.number, Outcome.POSSIBLE, entry.seenBefore + 1));
    }
    // A write that changed nothing is labelled with the snapshot that it looked at.
    end(entry, commitTs > entry.seenBefore ? Outcome.CONFIRMED : Outcome.NO_EFFECT, commitTs);
  }

  public synchronized void outcomeUnknown(Entry entry) {
    end(entry, Outcome.UNKNOWN, entry.seenBefore + 1);
  }

  public synchronized void failed(Entry entry) {
    end(entry, Outcome.NO_EFFECT, entry.seenBefore);
  }

  private void end(Entry entry, Outcome outcome, long ts) {
    inFlight.remove(entry);
    endings.add(new Ending(entry.number, outcome, ts));
  }

  /** No more writes will be sent. */
  public synchronized void close() {
    closed = true;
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

  /** What has happened since the last call. */
  public synchronized Progress takeProgress() {
    long whenIdle = closed ? Long.MAX_VALUE : highestSeen;
    var progress =
        new Progress(
            planned,
            endings,
            inFlight.isEmpty() ? whenIdle : inFlight.getFirst().seenBefore,
            highestSeen);
    planned = new ArrayList<>();
    endings = new ArrayList<>();
    return progress;
  }
}

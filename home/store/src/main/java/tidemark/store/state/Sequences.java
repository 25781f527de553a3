package tidemark.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.store.rows.View;
import tidemark.store.state.LogEntry.SequenceMark;

/**
 * The identity counters of one tenure. Each batch records how far they have got, and no outcome is
 * released before a later batch is durable, so a value that anyone has seen is never given again.
 */
public final class Sequences {
  private static final class Counter {
    final AtomicLong value;
    long recorded;

    Counter(long start) {
      value = new AtomicLong(start);
      recorded = start;
    }
  }

  private final Map<Integer, Counter> counters = new ConcurrentHashMap<>();

  /** Any thread may call it. */
  public long next(int sequenceId, View view) {
    return counter(sequenceId, view).incrementAndGet();
  }

  /** Any thread may call it. */
  public void set(int sequenceId, long lastValue, View view) {
    counter(sequenceId, view).set(lastValue);
  }

  private AtomicLong counter(int sequenceId, View view) {
    return counters.computeIfAbsent(sequenceId, id -> new Counter(Meta.sequence(view.stored(), id)))
        .value;
  }

  /** The counters that have moved since the last call. */
  public List<SequenceMark> takeMarks() {
    List<SequenceMark> marks = new ArrayList<>();
    counters.forEach(
        (id, counter) -> {
          long value = counter.value.get();
          if (value != counter.recorded) {
            counter.recorded = value;
            marks.add(new SequenceMark(id, value));
          }
        });
    return marks;
  }
}

package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tidemark.sql.RowSource;

/** A stable sort that keeps only the first so many rows, in a heap once it has that many. */
final class Sorter {
  private static final int COMPARISONS_PER_PULSE = 1_024;

  private record Entry(@Nullable Object[] row, long arrival) {}

  private final SortKey[] keys;
  private final long capacity;
  private final Run.Memory memory;
  private final RowSource source;
  private final Comparator<Entry> order = this::compare;
  private final List<Entry> entries = new ArrayList<>();

  /** Has the last row in the order at its head. */
  private @Nullable PriorityQueue<Entry> heap;

  private long arrivals;
  private int comparisons;

  Sorter(SortKey[] keys, long capacity, Run.Memory memory, RowSource source) {
    this.source = source;
    this.keys = keys;
    this.capacity = capacity;
    this.memory = memory;
  }

  /** Whether a row would be kept. Only its sort keys need to have been computed. */
  boolean wants(@Nullable Object[] row) {
    return heap == null || compareKeys(row, heap.element().row, keys.length) < 0;
  }

  /** Whether it is full, and a row comes after all that it has by the first keys alone. */
  boolean isBeyond(@Nullable Object[] row, int firstKeys) {
    return heap != null && compareKeys(row, heap.element().row, firstKeys) > 0;
  }

  /** Copies a row that it {@link #wants}. */
  void add(@Nullable Object[] row) {
    memory.hold(row);
    Entry entry = new Entry(row.clone(), arrivals++);
    if (heap != null) {
      memory.drop(heap.remove().row);
      heap.add(entry);
      return;
    }
    entries.add(entry);
    if (entries.size() == capacity) {
      heap = new PriorityQueue<>(entries.size(), order.reversed());
      heap.addAll(entries);
      entries.clear();
    }
  }

  void drain(Selection.RowSink sink) {
    if (heap != null) {
      entries.addAll(heap);
    }
    entries.sort(order);
    for (Entry entry : entries) {
      if (!sink.accept(entry.row)) {
        return;
      }
    }
  }

  private int compare(Entry left, Entry right) {
    if (++comparisons % COMPARISONS_PER_PULSE == 0) {
      source.pulse();
    }
    int byKeys = compareKeys(left.row, right.row, keys.length);
    return byKeys != 0 ? byKeys : Long.compare(left.arrival, right.arrival);
  }

  private int compareKeys(@Nullable Object[] left, @Nullable Object[] right, int count) {
    for (int i = 0; i < count; i++) {
      int byKey = keys[i].compare(left, right);
      if (byKey != 0) {
        return byKey;
      }
    }
    return 0;
  }
}

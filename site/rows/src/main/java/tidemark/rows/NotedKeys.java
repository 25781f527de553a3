package tidemark.rows;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import tidemark.core.KeyRange;

/**
 * Keys that any thread has found in need of the writer's attention. Beyond a bound they go unnoted.
 */
final class NotedKeys {
  private final int capacity;
  private final SequencedSet<KeyRange> keys = new LinkedHashSet<>();

  NotedKeys(int capacity) {
    this.capacity = capacity;
  }

  synchronized void add(int indexId, byte[] key) {
    if (keys.size() < capacity) {
      keys.add(KeyRange.prefix(indexId, key));
    }
  }

  /** Takes the oldest. */
  synchronized List<KeyRange> take(int most) {
    List<KeyRange> taken = new ArrayList<>();
    while (taken.size() < most && !keys.isEmpty()) {
      taken.add(keys.removeFirst());
    }
    return taken;
  }

  synchronized boolean isFull() {
    return keys.size() >= capacity;
  }
}

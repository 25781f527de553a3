package tidemark.rows;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import tidemark.core.KeyRange;

/**
 * Keys that any thread has found in need of the writer's attention. Beyond a bound they go unnoted.
 */
public final class NotedKeys {
  private final int capacity;
  private final SequencedSet<KeyRange> keys = new LinkedHashSet<>();

  public NotedKeys(int capacity) {
    this.capacity = capacity;
  }

  void add(int indexId, byte[] key) {
    add(KeyRange.prefix(indexId, key));
  }

  public synchronized void add(KeyRange range) {
    if (keys.size() < capacity) {
      keys.add(range);
    }
  }

  /** Takes the oldest. */
  public synchronized List<KeyRange> take(int most) {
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

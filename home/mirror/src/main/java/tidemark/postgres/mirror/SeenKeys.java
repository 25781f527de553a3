package tidemark.postgres.mirror;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.core.Keys;
import tidemark.store.intake.RowKey;

/**
 * Keys, by a hash of 64 bits that is salted anew each time. Once its memory is used up it takes no
 * more, so it may forget a key, which costs a look-up in PostgreSQL. Any thread may use it.
 */
final class SeenKeys {
  private static final int PART_BITS = 6;

  /** Open addressing. Parts grow one by one, and threads seldom meet in one. */
  private final class Part {
    private long[] slots = new long[4];
    private int size;

    synchronized void add(long hash) {
      if (size >= slots.length * 0.75 && !grow()) {
        return;
      }
      int at = find(hash);
      size += slots[at] == 0 ? 1 : 0;
      slots[at] = hash;
    }

    synchronized boolean contains(long hash) {
      return slots[find(hash)] != 0;
    }

    private int find(long hash) {
      int at = (int) (hash >>> 1) & (slots.length - 1);
      while (slots[at] != 0 && slots[at] != hash) {
        at = (at + 1) & (slots.length - 1);
      }
      return at;
    }

    private boolean grow() {
      if (!reserve((long) slots.length * Long.BYTES)) {
        return false;
      }
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long hash : old) {
        slots[find(hash)] = hash;
      }
      return true;
    }
  }

  private final long salt = ThreadLocalRandom.current().nextLong();
  private final Part[] parts = new Part[1 << PART_BITS];
  private final AtomicLong freeBytes;

  // Guarded by this.
  private long takenBytes;
  private boolean isReleased;

  /** The memory is shared with the other comparisons. */
  SeenKeys(AtomicLong freeBytes) {
    this.freeBytes = freeBytes;
    for (int i = 0; i < parts.length; i++) {
      parts[i] = new Part();
    }
  }

  void add(RowKey key) {
    long hash = hash(key);
    part(hash).add(hash);
  }

  boolean contains(RowKey key) {
    long hash = hash(key);
    return part(hash).contains(hash);
  }

  synchronized void release() {
    isReleased = true;
    freeBytes.addAndGet(takenBytes);
    takenBytes = 0;
  }

  private synchronized boolean reserve(long bytes) {
    if (isReleased || freeBytes.getAndUpdate(free -> free < bytes ? free : free - bytes) < bytes) {
      return false;
    }
    takenBytes += bytes;
    return true;
  }

  private Part part(long hash) {
    return parts[(int) (hash >>> (Long.SIZE - PART_BITS))];
  }

  /**
   * Never 0, which marks a free slot. Eight keys in a row share a line of the processor's cache.
   */
  private long hash(RowKey key) {
    byte[] bytes = key.bytes();
    int place = bytes[bytes.length - 1] & 7;
    long hash = salt;
    long word = 1;
    for (byte next : bytes) {
      if (word >>> 56 != 0) {
        hash = Keys.mix(hash ^ word);
        word = 1;
      }
      word = word << Byte.SIZE | (next & 0xFF);
    }
    return (Keys.mix(hash ^ (word - place)) + 2L * place) | 1;
  }
}

package tidemark.session.saves;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.sql.imprint.Targets.Target;

/**
 * What all the sessions of a cache know of each other's reads and writes, since a pool may read a
 * row on one connection and save it on another. Thread-safe.
 */
public final class SharedReads {
  /** For so long a read by key protects its row from the role's other connections. */
  static final long WINDOW_NANOS = Scheduler.SECONDS;

  /**
   * A blind write looks just like the save of a stale copy, and on a row that is both busy and
   * watched each would be refused.
   */
  private static final int MAX_REFUSALS_OF_ROW = 3;

  private static final int MAX_ROWS_OF_TABLE = 1 << 14;
  private static final int MAX_IDLE_TABLES = 1 << 12;
  private static final int MAX_POSITIONS = 1 << 14;
  private static final int SLOTS = 1 << 17;

  /** The low bits of a slot tell keys apart, and the others are a time. */
  private static final long PRINT_MASK = (1 << 20) - 1;

  private static final long ANY_KEY = 0;

  private record RoleTable(String role, String schema, String name) {}

  /** One role's reads by key of one table. That goes by its name, since a migration changes ids. */
  static final class KeyedReads {
    /** As the last of them found it, for a write that comes while a migration keeps it at home. */
    volatile Target table;

    /** Never before the last was answered, and at most a millisecond later. */
    private volatile long lastNanos;

    /** Likewise, of the last whose keys are not known. */
    private volatile long lastScanNanos;

    private final int seed;
    private final Map<ByteBuffer, Mark> marks = new ConcurrentHashMap<>();
    private final Map<ByteBuffer, Refusals> refusals = new ConcurrentHashMap<>();

    private KeyedReads(Target table, int seed, long nanos) {
      this.table = table;
      this.seed = seed;
      lastNanos = nanos;
      lastScanNanos = nanos - SessionReads.STALE_NANOS;
    }

    /** Loops rarely write, so that they do not take the line from each other's caches. */
    private void onRead(Target read, boolean isScan, long nanos) {
      if (nanos - (isScan ? lastScanNanos : lastNanos) > 0) {
        synchronized (this) {
          lastNanos = nanos - lastNanos > 0 ? nanos + Scheduler.MILLIS : lastNanos;
          lastScanNanos = isScan ? lastNanos : lastScanNanos;
          table = read;
        }
      }
    }

    void publish(byte[] key, Mark mark) {
      if (marks.size() < MAX_ROWS_OF_TABLE) {
        marks.merge(ByteBuffer.wrap(key), mark, SharedReads::newerOf);
      }
    }

    /** Those of reads from just before this time or since, of the row with a key or else of any. */
    Stream<Mark> marksOf(byte @Nullable [] key, long nanos) {
      return (key == null
              ? marks.values().stream()
              : Stream.ofNullable(marks.get(ByteBuffer.wrap(key))))
          .filter(mark -> nanos - mark.read().answeredNanos() <= WINDOW_NANOS)
          .filter(mark -> mayRefuse(mark.key(), nanos));
    }

    private boolean mayRefuse(byte @Nullable [] key, long nowNanos) {
      Refusals had = key == null ? null : refusals.get(ByteBuffer.wrap(key));
      return had == null || isOver(had, nowNanos) || had.count < MAX_REFUSALS_OF_ROW;
    }

    void onRefused(byte[] key, long nowNanos) {
      refusals.merge(
          ByteBuffer.wrap(key),
          new Refusals(1, nowNanos),
          (had, first) ->
              isOver(had, nowNanos) ? first : new Refusals(had.count + 1, had.sinceNanos));
    }
  }

  private record Refusals(int count, long sinceNanos) {}

  private final List<ReadSweep> sweeps = new CopyOnWriteArrayList<>();

  /** When a key was last read. Keys that share a slot while both are unresolved stand for any. */
  private final AtomicLongArray lastReads = new AtomicLongArray(SLOTS);

  private final Map<RoleTable, KeyedReads> tables = new ConcurrentHashMap<>();

  /** Home's positions, by when the writes were sent that asked for them. Both ascend. */
  private final ConcurrentNavigableMap<Long, Long> positions = new ConcurrentSkipListMap<>();

  void join(ReadSweep sweep) {
    sweeps.add(sweep);
  }

  /** Has every loop resolve what it can. */
  void hurrySweeps() {
    sweeps.forEach(ReadSweep::hurry);
  }

  /** All reads that were answered before the time that this gives have been resolved. */
  long resolvedBeforeNanos(long nowNanos) {
    long oldest = nowNanos + 1;
    for (ReadSweep sweep : sweeps) {
      Long own = sweep.oldestNanos();
      oldest = own != null && own - oldest < 0 ? own : oldest;
    }
    return oldest;
  }

  /** Every unresolved read has all of that history's commits up to this. */
  long lowestLabelIn(UUID history) {
    return sweeps.stream().mapToLong(it -> it.lowestLabel.in(history)).min().orElseThrow();
  }

  /** Null unless the role has read that table by key. */
  @Nullable KeyedReads find(String role, String schema, String name) {
    return tables.get(new RoleTable(role, schema, name));
  }

  KeyedReads readsOf(String role, Target table, long nanos) {
    KeyedReads reads = find(role, table.schema(), table.name());
    return reads != null
        ? reads
        : tables.computeIfAbsent(
            new RoleTable(role, table.schema(), table.name()),
            name -> new KeyedReads(table, name.hashCode(), nanos - 1));
  }

  /**
   * @param key null if it may have sought any
   * @param resolvedBeforeNanos what {@link #resolvedBeforeNanos} has once given
   */
  void onReadByKey(
      String role, Target table, byte @Nullable [] key, long nanos, long resolvedBeforeNanos) {
    KeyedReads reads = readsOf(role, table, nanos);
    reads.onRead(table, key == null, nanos);
    if (key == null) {
      return;
    }
    long hash = hashOf(reads, key);
    long print = printOf(hash);
    int slot = slotOf(hash);
    long old;
    long entry;
    do {
      old = lastReads.get(slot);
      boolean isShared = isSince(old, resolvedBeforeNanos) && (old & PRINT_MASK) != print;
      long time = isSince(old, nanos) ? old : nanos;
      entry = (time & ~PRINT_MASK) | (isShared ? ANY_KEY : print);
    } while (entry != old && !lastReads.compareAndSet(slot, old, entry));
  }

  /**
   * False only if no unresolved read can refuse a write that was sent at this time.
   *
   * @param key null for a write of any row
   */
  boolean mayAwait(KeyedReads reads, byte @Nullable [] key, long sentNanos, long nowNanos) {
    long nanos = reads.lastNanos;
    if (key != null) {
      long hash = hashOf(reads, key);
      long entry = lastReads.get(slotOf(hash));
      boolean isOfKey = (entry & PRINT_MASK) == printOf(hash) || (entry & PRINT_MASK) == ANY_KEY;
      nanos = reads.lastScanNanos;
      nanos = isOfKey && isSince(entry, nanos) ? entry | PRINT_MASK : nanos;
    }
    long resolvedNanos = resolvedBeforeNanos(nowNanos);
    return resolvedNanos - sentNanos <= 0
        && sentNanos - nanos <= WINDOW_NANOS
        && nanos - resolvedNanos >= 0
        && reads.mayRefuse(key, sentNanos);
  }

  private static boolean isSince(long entry, long nanos) {
    return entry != 0 && (entry | PRINT_MASK) - nanos >= 0;
  }

  private static long hashOf(KeyedReads reads, byte[] key) {
    return Keys.mix(Keys.hash(key, 0, key.length) + reads.seed);
  }

  private static long printOf(long hash) {
    return (hash & PRINT_MASK) | 1;
  }

  private static int slotOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (SLOTS - 1);
  }

  private static Mark newerOf(Mark one, Mark other) {
    long nanos = other.read().answeredNanos() - one.read().answeredNanos();
    Mark newer = nanos >= 0 ? other : one;
    return Math.abs(nanos) > WINDOW_NANOS ? newer : newer.after(nanos >= 0 ? one : other);
  }

  private static boolean isOver(Refusals had, long nowNanos) {
    return nowNanos - had.sinceNanos > SessionReads.STALE_NANOS;
  }

  /** Keeps, for each time, the least position that was asked for after it. */
  synchronized void onPosition(long sentNanos, long token) {
    if (positionAfter(sentNanos) <= token) {
      return;
    }
    positions.put(sentNanos, token);
    for (Map.Entry<Long, Long> earlier;
        (earlier = positions.lowerEntry(sentNanos)) != null && earlier.getValue() >= token; ) {
      positions.remove(earlier.getKey());
    }
    if (positions.size() > MAX_POSITIONS) {
      positions.pollFirstEntry();
    }
  }

  /** {@link Long#MAX_VALUE} if none has come. */
  long positionAfter(long nanos) {
    Map.Entry<Long, Long> first = positions.ceilingEntry(nanos);
    return first == null ? Long.MAX_VALUE : first.getValue();
  }

  /**
   * False if a position has shown that all the mark's commits came after its read. The log and a
   * proof can overtake the position that the first of them sent ahead.
   */
  boolean wasMissed(Mark mark) {
    return mark.missed().firstToken() <= positionAfter(mark.read().cameNanos());
  }

  /** A mark outlasts its window by as long as a write that was sent in it may take to be judged. */
  void tidy(long nowNanos) {
    for (KeyedReads reads : tables.values()) {
      reads.marks.values().removeIf(it -> nowNanos - it.read().answeredNanos() > 4 * WINDOW_NANOS);
      reads.refusals.values().removeIf(had -> isOver(had, nowNanos));
    }
    if (tables.size() > MAX_IDLE_TABLES) {
      tables.values().removeIf(reads -> nowNanos - reads.lastNanos > SessionReads.STALE_NANOS);
    }
    positions.headMap(nowNanos - SessionReads.STALE_NANOS).clear();
  }
}

package tidemark.frontend.routing.saves;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Scheduler;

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

  private static final int MAX_ROWS = 1 << 16;
  private static final int MAX_POSITIONS = 1 << 14;
  private static final int SLOTS = 1 << 17;

  /** The low bits of a slot tell keys apart, and the others are a time. */
  private static final long PRINT_MASK = (1 << 20) - 1;

  private static final long ANY_KEY = 0;

  record RoleRow(String role, Mark.Row row) {}

  private record Refusals(int count, long sinceNanos) {}

  private final List<ReadSweep> sweeps = new CopyOnWriteArrayList<>();

  /** When a key was last read. Keys that share a slot while both are unresolved stand for any. */
  private final AtomicLongArray lastReads = new AtomicLongArray(SLOTS);

  private final Map<RoleRow, Mark> marks = new ConcurrentHashMap<>();
  private final Map<RoleRow, Refusals> refusals = new ConcurrentHashMap<>();

  /** Home's positions, by when the writes were sent that asked for them. Both ascend. */
  private final ConcurrentNavigableMap<Long, Long> positions = new ConcurrentSkipListMap<>();

  private volatile @Nullable Long migratedNanos;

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

  /**
   * @param resolvedBeforeNanos what {@link #resolvedBeforeNanos} has once given
   */
  void onReadByKey(String role, int table, byte[] key, long nanos, long resolvedBeforeNanos) {
    long hash = hashOf(role, table, key);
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

  /** False only if each read of the row by key has been resolved. */
  boolean mayHaveUnresolvedRead(RoleRow row, long nowNanos) {
    long hash = hashOf(row.role, row.row.table(), row.row.key());
    long entry = lastReads.get(slotOf(hash));
    return ((entry & PRINT_MASK) == printOf(hash) || (entry & PRINT_MASK) == ANY_KEY)
        && isSince(entry, nowNanos - WINDOW_NANOS)
        && isSince(entry, resolvedBeforeNanos(nowNanos));
  }

  private static boolean isSince(long entry, long nanos) {
    return entry != 0 && (entry | PRINT_MASK) - nanos >= 0;
  }

  private static long hashOf(String role, int table, byte[] key) {
    return Keys.mix(Keys.hash(key, 0, key.length) + 31L * role.hashCode() + table);
  }

  private static long printOf(long hash) {
    return (hash & PRINT_MASK) | 1;
  }

  private static int slotOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (SLOTS - 1);
  }

  void publish(String role, Mark mark) {
    if (mark.subject() instanceof Mark.Row row && marks.size() < MAX_ROWS) {
      marks.merge(new RoleRow(role, row), mark, SharedReads::newerOf);
    }
  }

  private static Mark newerOf(Mark one, Mark other) {
    long nanos = other.read().answeredNanos() - one.read().answeredNanos();
    Mark newer = nanos >= 0 ? other : one;
    return Math.abs(nanos) > WINDOW_NANOS ? newer : newer.after(nanos >= 0 ? one : other);
  }

  /** Null unless a read of the row by key has missed a commit just before this time, or since. */
  @Nullable Mark markOf(RoleRow row, long nanos) {
    Mark mark = marks.get(row);
    return mark != null && nanos - mark.read().answeredNanos() <= WINDOW_NANOS ? mark : null;
  }

  boolean mayRefuse(RoleRow row, long nowNanos) {
    Refusals had = refusals.get(row);
    return had == null || isOver(had, nowNanos) || had.count < MAX_REFUSALS_OF_ROW;
  }

  void onRefused(RoleRow row, long nowNanos) {
    refusals.merge(
        row,
        new Refusals(1, nowNanos),
        (had, first) ->
            isOver(had, nowNanos) ? first : new Refusals(had.count + 1, had.sinceNanos));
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

  /** The log cannot place a migration within its seal, so the cache has to know its own. */
  void onMigration(long nowNanos) {
    migratedNanos = nowNanos;
  }

  boolean hasMigratedSince(long nanos) {
    Long last = migratedNanos;
    return last != null && last - nanos >= 0;
  }

  /** A mark outlasts its window by as long as a write that was sent in it may take to be judged. */
  void tidy(long nowNanos) {
    marks.values().removeIf(mark -> nowNanos - mark.read().answeredNanos() > 4 * WINDOW_NANOS);
    refusals.values().removeIf(had -> isOver(had, nowNanos));
    positions.headMap(nowNanos - SessionReads.STALE_NANOS).clear();
  }
}

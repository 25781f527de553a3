package tidemark.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.RowRewrite;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/**
 * The recent log, indexed so as to answer: has anything touched these ranges since then?
 *
 * <p>A write is stamped on the hash of its index and first key column, and chained to the write
 * stamped there before. So a write costs the same however many results it affects, and a result is
 * judged only when it is next wanted: by one look at a stamp for each of its ranges, and a short
 * walk if that is newer than the result. A range that does not fix the first column walks the chain
 * of its whole index. Stamps outlive the changes, so a result over quiet keys stays provable for
 * good. Every doubt counts as a match. One thread at a time may use it.
 */
public final class RecentChanges {
  /** The group of a range that spans several first columns. No other is negative. */
  static final int NO_GROUP = -1;

  private static final int MAX_BULKS_PER_INDEX = 128;

  /** What a check found: a write to these columns, seen in this index. */
  public record Match(int indexId, long changedColumns) {}

  /** Follows a chain from its newest change. Returns false to stop. */
  interface Walker {
    boolean visit(KeyChange change);
  }

  private static final class IndexLog {
    final long[] head = new long[2];
    final ArrayDeque<IndexBulk> bulks = new ArrayDeque<>();
    long forgottenBulkTs;
  }

  private final Map<Integer, IndexLog> indexes = new HashMap<>();
  private final ChangeArena arena;
  private final long[] groupHeads;
  private final int groupMask;
  private final Suspects suspects;

  /** Nothing is known of the time before this: the start, or the last schema change. */
  private long startTs;

  private long closedTs;
  private long lastChangeTs;
  private long lastBulkTs;
  private int stepsLeft;
  private @Nullable Match lastMatch;

  public RecentChanges(long startTs, long budgetBytes) {
    this.startTs = startTs;
    this.closedTs = startTs;
    int groups = Integer.highestOneBit(Math.clamp(budgetBytes / 128, 16, 1 << 20));
    this.groupMask = groups - 1;
    this.groupHeads = new long[2 * groups];
    this.arena = new ChangeArena(budgetBytes - 16L * groups);
    this.suspects = new Suspects(groupHeads, arena, budgetBytes / 8);
  }

  /** Adds the next record. A schema change matches everything that was read before it. */
  public void append(LogRecord record) {
    switch (record) {
      case RowChange change -> KeyChange.forEach(change, this::append);
      case BulkChange bulk -> append(bulk, null);
      case SchemaChange schema -> {
        startTs = schema.commitTs();
        close(startTs);
      }
    }
  }

  public void append(KeyChange change) {
    append(change, slotOf(change));
  }

  /** Quicker than one at a time, because the waits for their stamps overlap. */
  public void appendAll(List<KeyChange> changes) {
    int[] slots = new int[changes.size()];
    Arrays.setAll(slots, i -> slotOf(changes.get(i)));
    long newestTs = lastChangeTs;
    for (int slot : slots) {
      newestTs = Math.max(newestTs, groupHeads[slot]);
    }
    // No stamp is newer, but using the result keeps the compiler from leaving out the reads.
    lastChangeTs = newestTs;
    for (int i = 0; i < slots.length; i++) {
      append(changes.get(i), slots[i]);
    }
  }

  private int slotOf(KeyChange change) {
    byte[] key = change.key();
    return 2
        * (group(change.indexId(), key, Keys.firstColumnLength(key, 0, key.length)) & groupMask);
  }

  private void append(KeyChange change, int slot) {
    arena.append(change, groupHeads, slot, index(change.indexId()).head);
    suspects.onChange(slot / 2, change.commitTs());
    lastChangeTs = change.commitTs();
    close(lastChangeTs);
  }

  /** Adds a bulk change, which its statement's rewrite, if known, narrows. */
  public void append(BulkChange bulk, @Nullable RowRewrite rewrite) {
    for (int indexId : bulk.ranges().stream().mapToInt(KeyRange::indexId).distinct().toArray()) {
      IndexLog index = index(indexId);
      index.bulks.addLast(new IndexBulk(bulk, indexId, rewrite));
      if (index.bulks.size() > MAX_BULKS_PER_INDEX) {
        index.forgottenBulkTs = index.bulks.removeFirst().commitTs();
      }
    }
    lastBulkTs = bulk.commitTs();
    lastChangeTs = lastBulkTs;
    close(lastBulkTs);
  }

  /** Notes that every record up to the timestamp has been added. */
  public void close(long ts) {
    closedTs = Math.max(closedTs, ts);
  }

  public long closedTs() {
    return closedTs;
  }

  public long lastBulkTs() {
    return lastBulkTs;
  }

  /** Lets go of what is kept for indexes that no longer exist. */
  public void retainIndexes(Predicate<Integer> exists) {
    indexes.keySet().removeIf(exists.negate());
  }

  /**
   * The highest timestamp, from {@code afterTs} to {@link #closedTs}, through which what was read
   * at {@code afterTs} is known to be unchanged. Forgotten history gives {@code afterTs}.
   */
  public long unchangedThrough(List<Scanned> scanned, ScanFilters filters, long afterTs) {
    return unchangedThrough(scanned.size(), scanned::get, filters, afterTs, 0, Integer.MAX_VALUE);
  }

  /**
   * The same, but it gives up, with {@code afterTs}, once the answer is known to be below {@code
   * neededTs} or it has looked at {@code maxSteps} changes. It asks only for the ranges that it
   * comes to.
   */
  long unchangedThrough(
      int count,
      IntFunction<Scanned> scanned,
      ScanFilters filters,
      long afterTs,
      long neededTs,
      int maxSteps) {
    if (afterTs < startTs || afterTs >= closedTs) {
      return afterTs;
    }
    stepsLeft = maxSteps;
    long[] through = {closedTs};
    for (int i = 0; i < count; i++) {
      Scanned one = scanned.apply(i);
      List<IndexBulk> bulks = bulksAfter(one.range().indexId(), afterTs);
      if (bulks == null) {
        return afterTs;
      }
      for (IndexBulk bulk : bulks) {
        if (bulk.commitTs() <= through[0] && bulk.affects(one, filters)) {
          through[0] = bulk.commitTs() - 1;
          lastMatch = new Match(one.range().indexId(), bulk.changedColumns());
        }
      }
      Walker lowerOnMatch =
          change -> {
            if (change.commitTs() <= through[0] && change.affects(filters, one.scan())) {
              through[0] = change.commitTs() - 1;
              lastMatch = new Match(change.indexId(), change.changedColumns());
            }
            return through[0] >= neededTs;
          };
      if (through[0] < neededTs || !walk(one.range(), afterTs, lowerOnMatch)) {
        return afterTs;
      }
    }
    return through[0];
  }

  /** The write that a check last matched, once; null if it matched none. */
  public @Nullable Match takeLastMatch() {
    Match match = lastMatch;
    lastMatch = null;
    return match;
  }

  /** How far the log is known in full from a timestamp on. */
  long knownThrough(long afterTs) {
    return afterTs < startTs ? afterTs : closedTs;
  }

  /** Whether nothing at all, of any kind, has been committed since. */
  boolean isQuietSince(long ts) {
    return ts >= startTs && ts >= lastChangeTs;
  }

  /** False only if no row change after the timestamp, and no bulk change, is in the group. */
  boolean mayHaveChanged(int group, long afterTs) {
    return group == NO_GROUP || lastBulkTs > afterTs || suspects.isStampedAfter(group, afterTs);
  }

  /** The positions of the ranges that a change after the timestamp may be in. */
  int[] suspects(ReadRanges ranges, long afterTs) {
    return lastBulkTs > afterTs
        ? IntStream.range(0, ranges.size()).toArray()
        : suspects.among(ranges, afterTs, closedTs);
  }

  /** The bulk changes of an index after a timestamp, oldest first; null if some are forgotten. */
  public @Nullable List<IndexBulk> bulksAfter(int indexId, long ts) {
    IndexLog index = lastBulkTs > ts ? indexes.get(indexId) : null;
    if (index == null) {
      return List.of();
    }
    if (index.forgottenBulkTs > ts) {
      return null;
    }
    List<IndexBulk> later = new ArrayList<>();
    for (IndexBulk bulk : index.bulks.reversed()) {
      if (bulk.commitTs() <= ts) {
        break;
      }
      later.add(bulk);
    }
    return later.reversed();
  }

  /**
   * The row changes in a range after a timestamp, oldest first, without the bulk changes; null if
   * some may be forgotten.
   */
  public @Nullable List<KeyChange> changesAfter(KeyRange range, long ts) {
    List<KeyChange> changes = new ArrayList<>();
    stepsLeft = Integer.MAX_VALUE;
    return ts >= startTs && walk(range, ts, changes::add) ? changes.reversed() : null;
  }

  /**
   * What to lay over the newest rows of a range to see them as they were at a timestamp: each key
   * changed since, with its row then or {@link KeyChange#ABSENT}. Null if that is not known.
   */
  public @Nullable NavigableMap<byte[], byte[]> rowsAsOf(KeyRange range, long ts) {
    List<IndexBulk> bulks = bulksAfter(range.indexId(), ts);
    List<KeyChange> changes = changesAfter(range, ts);
    if (changes == null || bulks == null || bulks.stream().anyMatch(b -> b.mayTouch(range))) {
      return null;
    }
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (KeyChange change : changes) {
      if (rows.putIfAbsent(change.key(), change.before()) == null
          && KeyChange.isUnknown(change.before())) {
        return null;
      }
    }
    return rows;
  }

  /**
   * Visits the changes that matter to a scan, newest first, for up to so many steps along their
   * chain. Returns whether it came to the last.
   */
  boolean walkMatches(Scanned one, ScanFilters filters, long afterTs, int maxSteps, Walker walker) {
    stepsLeft = maxSteps;
    return walk(
        one.range(),
        afterTs,
        change -> {
          if (!change.affects(filters, one.scan())) {
            return true;
          }
          lastMatch = new Match(change.indexId(), change.changedColumns());
          return walker.visit(change);
        });
  }

  /** What the last walk left of its steps. */
  int stepsLeft() {
    return stepsLeft;
  }

  /** False only if no bulk change after the timestamp matters to a scan. */
  boolean bulkMayAffect(Scanned one, ScanFilters filters, long afterTs) {
    List<IndexBulk> bulks = bulksAfter(one.range().indexId(), afterTs);
    if (bulks == null) {
      return true;
    }
    for (IndexBulk bulk : bulks) {
      if (bulk.affects(one, filters)) {
        lastMatch = new Match(one.range().indexId(), bulk.changedColumns());
        return true;
      }
    }
    return false;
  }

  /** Visits the changes in a range after a timestamp. Returns whether it came to the last. */
  private boolean walk(KeyRange range, long afterTs, Walker walker) {
    int group = group(range);
    long[] heads = groupHeads;
    int slot = 2 * (group & groupMask);
    int chain = ChangeArena.GROUP_CHAIN;
    if (group == NO_GROUP) {
      IndexLog index = indexes.get(range.indexId());
      if (index == null) {
        return true;
      }
      heads = index.head;
      slot = 0;
      chain = ChangeArena.INDEX_CHAIN;
    }
    long ts = heads[slot];
    long position = heads[slot + 1];
    while (ts > afterTs) {
      if (!arena.holds(position)
          || stepsLeft-- <= 0
          || (arena.isIn(position, range) && !walker.visit(arena.read(position)))) {
        return false;
      }
      ts = arena.previousTs(position, chain);
      position = arena.previous(position, chain);
    }
    return true;
  }

  static int group(KeyRange range) {
    int length = Keys.groupLength(range);
    return length == 0 ? NO_GROUP : group(range.indexId(), range.low(), length);
  }

  private static int group(int indexId, byte[] key, int firstColumnLength) {
    long hash = Keys.hash(key, 0, firstColumnLength) + indexId * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> 33);
  }

  private IndexLog index(int indexId) {
    return indexes.computeIfAbsent(indexId, _ -> new IndexLog());
  }
}

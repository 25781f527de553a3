package tidemark.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Prefetch;
import tidemark.sql.RowRewrite;

/**
 * The recent log, indexed so as to answer: has anything touched these ranges since then?
 *
 * <p>A write is stamped on the hash of its index and first key column, and chained to the write
 * stamped there before. So a write costs the same however many results it affects, and a result is
 * judged only when it is next wanted: by one look at a stamp for each of its ranges, and a short
 * walk if that is newer than the result. A range that does not fix the first column walks the chain
 * of its whole index. Stamps outlive the changes, so a result over quiet keys stays provable for
 * good. Every doubt counts as a match.
 *
 * <p>One thread appends. Any number read at the same time, without locks, each through a {@link
 * LogPoint}.
 */
public final class RecentChanges {
  /** The group of a range that spans several first columns. No other is negative. */
  static final int NO_GROUP = -1;

  private static final int MAX_BULKS_PER_INDEX = 128;
  private static final int MAX_SCHEMA_CHANGES = 1_024;

  /** An index's bulk changes after a timestamp, oldest first. */
  record Bulks(long afterTs, List<IndexBulk> kept) {
    Bulks with(IndexBulk newest) {
      List<IndexBulk> all = new ArrayList<>(kept);
      all.add(newest);
      long knownAfterTs = all.size() > MAX_BULKS_PER_INDEX ? all.removeFirst().commitTs() : afterTs;
      return new Bulks(knownAfterTs, List.copyOf(all));
    }
  }

  static final class IndexLog {
    final ChainHeads head = new ChainHeads(1);
    volatile Bulks bulks = new Bulks(0, List.of());

    /** That of its last bulk change or {@link Touch}. */
    volatile long touchedTs;

    final ColumnStamps columns = new ColumnStamps();
    volatile @Nullable PassingStamps passing;
  }

  final ChangeArena arena;
  final ChainHeads groups;
  final Suspects suspects;

  /** It has had every change since this, though it may have forgotten what they were. */
  final long firstTs;

  private final long arenaBytes;
  private final Map<Integer, IndexLog> indexes = new ConcurrentHashMap<>();

  /** Nothing is known of the time before this: the start, or the last whole catalog. */
  private volatile long startTs;

  /** When an index last went, and its changes with it. */
  private volatile long removalTs;

  /** The timestamps of the last schema changes, each with the close before it. */
  private final NavigableMap<Long, Long> schemaChanges = new ConcurrentSkipListMap<>();

  /** Schema changes up to this have been forgotten. */
  private volatile long forgottenSchemaTs;

  private LogPoint.Indexes existing = LogPoint.Indexes.ALL;
  private long closedTs;
  private long lastChangeTs;
  private long lastBulkTs;
  private Clock clock = Clock.NONE;

  public RecentChanges(long startTs, long budgetBytes) {
    this(startTs, budgetBytes, budgetBytes / 8);
  }

  /** A result's ranges can have a {@link Watch} in one log only, so a second log keeps none. */
  static RecentChanges unwatched(long budgetBytes) {
    return new RecentChanges(0, budgetBytes, 0);
  }

  private RecentChanges(long startTs, long budgetBytes, long watchBytes) {
    this.firstTs = startTs;
    this.startTs = startTs;
    this.closedTs = startTs;
    int groupCount = Integer.highestOneBit(Math.clamp(budgetBytes / 128, 16, 1 << 20));
    this.groups = new ChainHeads(groupCount);
    this.arenaBytes = budgetBytes - 16L * groupCount;
    this.arena = new ChangeArena(arenaBytes);
    this.suspects = new Suspects(groups, arena, watchBytes);
  }

  /** Lets it reach further back, with so much beyond its budget, until this is called again. */
  public void borrow(long extraBytes) {
    arena.setBudget(arenaBytes + extraBytes);
  }

  public long borrowedBytes() {
    return Math.max(0, arena.heldBytes() - arenaBytes);
  }

  /** The log as far as it has been added. Only the appending thread may ask. */
  public LogPoint now() {
    return new LogPoint(this, closedTs, lastChangeTs, lastBulkTs, clock, existing);
  }

  /**
   * Adds the next record. A whole catalog matches everything that was read before it. A patch
   * matches nothing, so whoever keeps results must let go of those whose plans it affects.
   */
  public void append(LogRecord record) {
    switch (record) {
      case RowChange change -> KeyChange.forEach(change, this::append);
      case BulkChange bulk -> append(bulk, null);
      case Passing passing -> append(passing);
      case Clock later -> clock = later.after(clock);
      case Touch touch -> indexToWrite(touch.table()).touchedTs = touch.commitTs();
      case SchemaChange schema -> {
        startTs = schema.isPatch() ? startTs : schema.commitTs();
        noteSchemaChange(schema.commitTs());
        lastChangeTs = schema.commitTs();
        close(lastChangeTs);
      }
    }
  }

  private void noteSchemaChange(long ts) {
    schemaChanges.putIfAbsent(ts, Math.min(closedTs, ts - 1));
    if (schemaChanges.size() > MAX_SCHEMA_CHANGES) {
      forgottenSchemaTs = schemaChanges.firstKey();
      schemaChanges.remove(forgottenSchemaTs);
    }
  }

  /** Whether a schema change may lie after one timestamp and no later than another. */
  boolean mayHaveSchemaChange(long afterTs, long throughTs) {
    // It bears its seal's timestamp, and may have committed anywhere since the seal before.
    Map.Entry<Long, Long> next = schemaChanges.higherEntry(afterTs);
    return (next != null && next.getValue() < throughTs) || forgottenSchemaTs > afterTs;
  }

  private void append(Passing passing) {
    IndexLog index = indexToWrite(passing.table());
    PassingStamps stamps = Objects.requireNonNullElseGet(index.passing, PassingStamps::new);
    stamps.stamp(passing);
    index.passing = stamps;
  }

  public void append(KeyChange change) {
    append(change, group(change));
  }

  /** Quicker than one at a time, because the waits for their stamps overlap. */
  public void appendAll(List<KeyChange> changes) {
    int[] changed = new int[changes.size()];
    Arrays.setAll(changed, i -> group(changes.get(i)));
    long sum = 0;
    for (int group : changed) {
      sum += groups.stamp(group);
    }
    Prefetch.keep(sum);
    for (int i = 0; i < changed.length; i++) {
      append(changes.get(i), changed[i]);
    }
  }

  private void append(KeyChange change, int group) {
    IndexLog index = indexToWrite(change.indexId());
    arena.append(change, groups, group, index.head);
    index.columns.stamp(change.changedColumns(), change.commitTs());
    suspects.onChange(group, change.commitTs());
    lastChangeTs = change.commitTs();
    close(lastChangeTs);
  }

  /**
   * Adds a bulk change.
   *
   * @param rewrites makes a fresh copy of its statement's rewrite, if that is known
   */
  public void append(BulkChange bulk, @Nullable Supplier<RowRewrite> rewrites) {
    for (int indexId : bulk.ranges().stream().mapToInt(KeyRange::indexId).distinct().toArray()) {
      IndexLog index = indexToWrite(indexId);
      index.bulks = index.bulks.with(new IndexBulk(bulk, indexId, rewrites));
      index.touchedTs = bulk.commitTs();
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

  /** Lets go of what is kept for indexes that the last schema change removed. */
  public void retainIndexes(Predicate<Integer> exists) {
    existing = new LogPoint.Indexes(closedTs, exists);
    List<Integer> gone = indexes.keySet().stream().filter(id -> !Touch.stands(id, exists)).toList();
    if (!gone.isEmpty()) {
      removalTs = closedTs;
      gone.forEach(indexes::remove);
    }
  }

  long startTs() {
    return startTs;
  }

  long removalTs() {
    return removalTs;
  }

  /** Null if the index has had no change, or if it went no later than {@link #removalTs}. */
  @Nullable IndexLog index(int indexId) {
    return indexes.get(indexId);
  }

  private IndexLog indexToWrite(int indexId) {
    IndexLog index = indexes.get(indexId);
    return index != null ? index : indexes.computeIfAbsent(indexId, _ -> new IndexLog());
  }

  static int group(KeyRange range) {
    int length = Keys.groupLength(range);
    return length == 0 ? NO_GROUP : group(range.indexId(), range.low(), length);
  }

  private static int group(KeyChange change) {
    return group(change.indexId(), change.key());
  }

  static int group(int indexId, byte[] key) {
    return group(indexId, key, Keys.firstColumnLength(key, 0, key.length));
  }

  private static int group(int indexId, byte[] key, int firstColumnLength) {
    long hash = Keys.hash(key, 0, firstColumnLength) + indexId * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> 33);
  }
}

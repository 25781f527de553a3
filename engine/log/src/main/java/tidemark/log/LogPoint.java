package tidemark.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.footprint.TablePart;

/**
 * The recent log as it stood at one timestamp. Any thread may use it while the log grows. It is
 * complete up to that timestamp, and its chains may already show later changes.
 */
public final class LogPoint {
  /** An event loop makes that check. */
  private static final int MAX_STEPS_FOR_A_PART = 2_000;

  /** Beyond this, what a read has missed is not worth naming. */
  private static final int MAX_STEPS_FOR_A_MISS = 20_000;

  /** Which indexes there have been since a timestamp. */
  record Indexes(long sinceTs, Predicate<Integer> exists) {
    static final Indexes ALL = new Indexes(0, _ -> true);
  }

  final RecentChanges log;
  private final Indexes indexes;
  private final long closedTs;
  private final long lastChangeTs;
  private final long lastBulkTs;
  private final Clock clock;

  LogPoint(
      RecentChanges log,
      long closedTs,
      long lastChangeTs,
      long lastBulkTs,
      Clock clock,
      Indexes indexes) {
    this.indexes = indexes;
    this.clock = clock;
    this.log = log;
    this.closedTs = closedTs;
    this.lastChangeTs = lastChangeTs;
    this.lastBulkTs = lastBulkTs;
  }

  public long closedTs() {
    return closedTs;
  }

  /** The last in the log; all zeros if there has been none. */
  public Clock clock() {
    return clock;
  }

  public long lastBulkTs() {
    return lastBulkTs;
  }

  /**
   * The highest timestamp, from {@code afterTs} to {@link #closedTs}, through which what was read
   * at {@code afterTs} is known to be unchanged. Forgotten history gives {@code afterTs}.
   */
  public long unchangedThrough(List<Scanned> scanned, ScanFilters filters, long afterTs) {
    return new LogCheck(this)
        .unchangedThrough(scanned.size(), scanned::get, filters, afterTs, 0, Integer.MAX_VALUE);
  }

  /** Whether what was read at one timestamp is known to be the same at a later one. */
  boolean leavesAlone(List<Scanned> scanned, ScanFilters filters, long afterTs, long throughTs) {
    List<Scanned> suspects = suspectsAmong(scanned, afterTs);
    return suspects.isEmpty()
        || new LogCheck(this)
                .unchangedThrough(
                    suspects.size(),
                    suspects::get,
                    filters,
                    afterTs,
                    throughTs,
                    MAX_STEPS_FOR_A_PART)
            >= throughTs;
  }

  /** No earlier than the last time that anything but rows may have changed in PostgreSQL. */
  public long redefinedTs() {
    return Math.max(touchedTs(Touch.SOME_TABLES), widelyRedefinedTs());
  }

  /** Whether the catalog may have changed after one timestamp and no later than another. */
  public boolean mayHaveSchemaChange(long afterTs, long throughTs) {
    return log.mayHaveSchemaChange(afterTs, throughTs);
  }

  private long widelyRedefinedTs() {
    return Math.max(touchedTs(Touch.CATALOG), log.startTs());
  }

  /**
   * Whether neither PostgreSQL's catalog nor any row of these tables has changed since a timestamp,
   * even for a moment.
   *
   * @param tables the ids of their primary indexes. If any stands for a definition, a change to
   *     other tables' definitions does not count.
   */
  public boolean isUntouchedSince(List<Integer> tables, long ts) {
    boolean namesDefinitions = false;
    for (int table : tables) {
      if (touchedTs(table) > ts) {
        return false;
      }
      namesDefinitions |= Touch.isDefinition(table);
    }
    return (namesDefinitions ? widelyRedefinedTs() : redefinedTs()) <= ts;
  }

  /** Whether no version of any row has differed within a part of a table since a timestamp. */
  public boolean isUntouchedSince(TablePart part, long ts) {
    RecentChanges.IndexLog table = log.index(part.table());
    if (table == null || !isKnownSince(ts) || table.touchedTs > ts) {
      return table == null && isKnownSince(ts) && hasEveryIndex();
    }
    PassingStamps stamps = table.passing;
    PassingStamps passing = stamps != null && stamps.mayBeIn(part.columns(), ts) ? stamps : null;
    if (passing == null && !table.columns.isAnyAfter(part.columns(), ts)) {
      return true;
    }
    LogCheck check = new LogCheck(this, MAX_STEPS_FOR_A_PART);
    LogCheck.Walker passesBy =
        change -> !ColumnStamps.meet(change.changedColumns(), part.columns());
    Predicate<KeyRange> isUntouched =
        range ->
            (passing == null || !passing.mayBeIn(range, ts)) && check.walk(range, ts, passesBy);
    return part.covers().stream().anyMatch(cover -> cover.stream().allMatch(isUntouched));
  }

  /** False if the node has joined the log since a timestamp, and so has skipped some changes. */
  public boolean reachesBackTo(long ts) {
    return log.firstTs <= ts;
  }

  /**
   * Those of a read's ranges in which something may have changed after a timestamp that the log
   * {@linkplain #reachesBackTo reaches back to}.
   */
  public List<Scanned> suspectsAmong(List<Scanned> ranges, long afterTs) {
    if (lastChangeTs <= afterTs) {
      return List.of();
    }
    List<Scanned> suspects = new ArrayList<>(0);
    if (ranges instanceof ReadRanges packed) {
      Arrays.stream(suspects(packed, afterTs)).forEach(at -> suspects.add(packed.get(at)));
    } else {
      for (Scanned one : ranges) {
        if (mayHaveChanged(RecentChanges.group(one.range()), afterTs)) {
          suspects.add(one);
        }
      }
    }
    return suspects;
  }

  /**
   * The changes that matter to a scan, of the commits after one timestamp and up to another's
   * token. Null if the log cannot name them all.
   */
  public @Nullable List<KeyChange> missedBy(
      Scanned one, ScanFilters filters, long afterTs, long throughTs) {
    List<IndexBulk> bulks = bulksBetween(one.range().indexId(), afterTs, closedTs);
    if (bulks == null
        || bulks.stream()
            .anyMatch(bulk -> bulk.firstTs() <= throughTs && bulk.affects(one, filters))) {
      return null;
    }
    List<KeyChange> missed = new ArrayList<>(1);
    LogCheck.Walker collect =
        change ->
            change.firstTs() > throughTs
                || !change.affects(filters, one.scan())
                || missed.add(change);
    // A walk finds no chain for an index that has had no change, or that a migration has taken.
    boolean isWhole =
        log.index(one.range().indexId()) == null
            || new LogCheck(this, MAX_STEPS_FOR_A_MISS).walk(one.range(), afterTs, collect);
    return isWhole ? missed : null;
  }

  /** Null unless the key has changed after a timestamp, and that change is still known. */
  public @Nullable KeyChange lastChangeOf(int indexId, byte[] key, long afterTs) {
    List<KeyChange> last = new ArrayList<>(1);
    var _ =
        new LogCheck(this, MAX_STEPS_FOR_A_PART)
            .walk(KeyRange.prefix(indexId, key), afterTs, change -> !last.add(change));
    return last.isEmpty() ? null : last.getFirst();
  }

  private long touchedTs(int indexId) {
    RecentChanges.IndexLog index = log.index(indexId);
    if (index == null) {
      return 0;
    }
    PassingStamps passing = index.passing;
    return Math.max(
        Math.max(index.touchedTs, index.head.stamp(0)), passing == null ? 0 : passing.lastTs());
  }

  /** Whether the log is known in full from a timestamp on. */
  boolean isKnownSince(long ts) {
    return ts >= log.startTs();
  }

  /**
   * Whether the log has told of every change to some ranges since a timestamp. An index that has
   * gone gets no more changes, which must not pass for its rows being the same.
   */
  boolean hasFollowed(ReadRanges ranges, long ts) {
    return isKnownSince(ts)
        && (ts >= indexes.sinceTs
            || ranges.stream().allMatch(one -> indexes.exists.test(one.range().indexId())));
  }

  /** False if a schema change after this point may have taken an index's changes with it. */
  boolean hasEveryIndex() {
    return closedTs >= log.removalTs();
  }

  /** Whether nothing at all, of any kind, has been committed since. */
  public boolean isQuietSince(long ts) {
    return ts >= lastChangeTs && isKnownSince(ts);
  }

  /** False only if no row change after the timestamp, and no bulk change, is in the group. */
  boolean mayHaveChanged(int group, long afterTs) {
    return group == RecentChanges.NO_GROUP
        || lastBulkTs > afterTs
        || log.suspects.isStampedAfter(group, afterTs);
  }

  /** The positions of the ranges that a change after the timestamp may be in. */
  int[] suspects(ReadRanges ranges, long afterTs) {
    return lastBulkTs > afterTs
        ? IntStream.range(0, ranges.size()).toArray()
        : log.suspects.among(ranges, afterTs, closedTs);
  }

  /**
   * An index's bulk changes after one timestamp and up to another, oldest first; null if some are
   * forgotten.
   */
  public @Nullable List<IndexBulk> bulksBetween(int indexId, long afterTs, long throughTs) {
    return lastBulkTs > afterTs ? keptBulks(indexId, afterTs, throughTs) : List.of();
  }

  private @Nullable List<IndexBulk> keptBulks(int indexId, long afterTs, long throughTs) {
    RecentChanges.IndexLog index = log.index(indexId);
    if (index == null) {
      return hasEveryIndex() ? List.of() : null;
    }
    RecentChanges.Bulks bulks = index.bulks;
    if (bulks.afterTs() > afterTs) {
      return null;
    }
    int end = bulks.kept().size();
    while (end > 0 && bulks.kept().get(end - 1).commitTs() > throughTs) {
      end--;
    }
    int start = end;
    while (start > 0 && bulks.kept().get(start - 1).commitTs() > afterTs) {
      start--;
    }
    return bulks.kept().subList(start, end);
  }

  /**
   * The row changes in a range after a timestamp, oldest first, those beyond this point included
   * and bulk changes left out. Null if some may be forgotten.
   */
  public @Nullable List<KeyChange> changesAfter(KeyRange range, long ts) {
    return changesAfter(range, ts, Integer.MAX_VALUE);
  }

  /** The same, but null also if finding them takes more steps. */
  @Nullable List<KeyChange> changesAfter(KeyRange range, long ts, int maxSteps) {
    List<KeyChange> changes = new ArrayList<>();
    return new LogCheck(this).walk(range, ts, maxSteps, changes::add) && isKnownSince(ts)
        ? changes.reversed()
        : null;
  }

  /**
   * What to lay over rows that were read before this call, to see a range as it was at a timestamp:
   * each key changed since, with its row then or {@link KeyChange#ABSENT}. Null if that is not
   * known.
   */
  public @Nullable NavigableMap<byte[], byte[]> rowsAsOf(KeyRange range, long ts) {
    return rowsAsOf(range, ts, _ -> KeyChange.UNKNOWN);
  }

  /**
   * The same, also where patches must be undone.
   *
   * @param laterRow gives a key's row as it was read before this call, at {@code ts} or later
   */
  public @Nullable NavigableMap<byte[], byte[]> rowsAsOf(
      KeyRange range, long ts, UnaryOperator<byte[]> laterRow) {
    List<KeyChange> changes = onlyChangesAfter(range, ts);
    if (changes == null) {
      return null;
    }
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (KeyChange change : changes.reversed()) {
      byte[] before = change.before();
      RowPatch patch = change.patch();
      // A row that has moved away took the omitted values with it.
      if (patch != null && !KeyChange.isAbsent(before) && !KeyChange.isAbsent(change.after())) {
        before = patch.undo(rows.computeIfAbsent(change.key(), laterRow));
      }
      rows.put(change.key(), before);
    }
    return rows.values().stream().anyMatch(KeyChange::isUnknown) ? null : rows;
  }

  /** A key's newest row, given its row at a timestamp. It may be {@link KeyChange#UNKNOWN}. */
  public byte[] rowNow(int indexId, byte[] key, byte[] row, long ts) {
    List<KeyChange> changes = onlyChangesAfter(KeyRange.prefix(indexId, key), ts);
    if (changes == null) {
      return KeyChange.UNKNOWN;
    }
    byte[] now = row;
    for (KeyChange change : changes) {
      now = change.applyTo(now);
    }
    return now;
  }

  /** As {@link #changesAfter}, but null also if a bulk change may have touched the range. */
  private @Nullable List<KeyChange> onlyChangesAfter(KeyRange range, long ts) {
    List<IndexBulk> bulks = keptBulks(range.indexId(), ts, Long.MAX_VALUE);
    List<KeyChange> changes = changesAfter(range, ts);
    return bulks == null || bulks.stream().anyMatch(b -> b.mayTouch(range)) ? null : changes;
  }
}

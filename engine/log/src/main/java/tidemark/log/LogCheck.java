package tidemark.log;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/** One thread's search of the log, up to a {@link LogPoint}, for writes that matter to a result. */
public final class LogCheck {
  /** What a check found: a write to these columns, seen in this index. */
  public record Match(int indexId, long changedColumns) {}

  /** Follows a chain from its newest change. Returns false to stop. */
  interface Walker {
    boolean visit(KeyChange change);
  }

  final LogPoint point;
  private int stepsLeft;
  private @Nullable Match lastMatch;

  public LogCheck(LogPoint point) {
    this(point, Integer.MAX_VALUE);
  }

  LogCheck(LogPoint point, int maxSteps) {
    this.point = point;
    stepsLeft = maxSteps;
  }

  /** The write that it last matched, or null if it matched none. */
  public @Nullable Match lastMatch() {
    return lastMatch;
  }

  /**
   * As {@link LogPoint#unchangedThrough}, but it gives up, with {@code afterTs}, once the answer is
   * known to be below {@code neededTs} or it has looked at {@code maxSteps} changes. It asks only
   * for the ranges that it comes to.
   */
  long unchangedThrough(
      int count,
      IntFunction<Scanned> scanned,
      ScanFilters filters,
      long afterTs,
      long neededTs,
      int maxSteps) {
    if (!point.isKnownSince(afterTs) || afterTs >= point.closedTs()) {
      return afterTs;
    }
    stepsLeft = maxSteps;
    long[] through = {point.closedTs()};
    for (int i = 0; i < count; i++) {
      Scanned one = scanned.apply(i);
      List<IndexBulk> bulks = point.bulksBetween(one.range().indexId(), afterTs, through[0]);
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

  /**
   * Visits the changes that matter to a scan, newest first, for up to so many steps along their
   * chain. Returns whether it came to the last.
   */
  boolean walkMatches(Scanned one, ScanFilters filters, long afterTs, int maxSteps, Walker walker) {
    return walk(
        one.range(),
        afterTs,
        maxSteps,
        change -> {
          if (change.commitTs() > point.closedTs() || !change.affects(filters, one.scan())) {
            return true;
          }
          lastMatch = new Match(change.indexId(), change.changedColumns());
          return walker.visit(change);
        });
  }

  boolean walk(KeyRange range, long afterTs, int maxSteps, Walker walker) {
    stepsLeft = maxSteps;
    return walk(range, afterTs, walker);
  }

  /** What the last walk left of its steps. */
  int stepsLeft() {
    return stepsLeft;
  }

  /** False only if no bulk change after the timestamp matters to a scan. */
  boolean bulkMayAffect(Scanned one, ScanFilters filters, long afterTs) {
    List<IndexBulk> bulks = point.bulksBetween(one.range().indexId(), afterTs, point.closedTs());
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

  /**
   * Visits the changes in a range after a timestamp, those beyond the point too. Returns whether it
   * came to the last.
   */
  boolean walk(KeyRange range, long afterTs, Walker walker) {
    RecentChanges log = point.log;
    int group = RecentChanges.group(range);
    ChainHeads heads = log.groups;
    int chain = ChangeArena.GROUP_CHAIN;
    if (group == RecentChanges.NO_GROUP) {
      RecentChanges.IndexLog index = log.index(range.indexId());
      if (index == null) {
        return point.hasEveryIndex() && point.isKnownSince(afterTs);
      }
      heads = index.head;
      chain = ChangeArena.INDEX_CHAIN;
    }
    long ts = heads.stamp(group);
    long position = heads.position(group);
    while (ts > afterTs) {
      byte[] chunk = log.arena.chunkOf(position);
      if (chunk == null
          || stepsLeft-- <= 0
          || (ChangeArena.isIn(chunk, position, range)
              && !walker.visit(ChangeArena.read(chunk, position)))) {
        return false;
      }
      ts = ChangeArena.previousTs(chunk, position, chain);
      position = ChangeArena.previous(chunk, position, chain);
    }
    return true;
  }
}

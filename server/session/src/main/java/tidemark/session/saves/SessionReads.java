package tidemark.session.saves;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.log.KeyChange;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.imprint.Selection;
import tidemark.sql.imprint.Targets;

/** What one session has read in the site, and which of those rows it got wrong. */
public final class SessionReads {
  static final long STALE_NANOS = Promises.STALE_SAVE_NANOS;

  private static final long RETRY_NANOS = 3 * Scheduler.SECONDS;

  /**
   * Many programs do not retry, and their later reads must not all wait. Each refusal in a row
   * allows more.
   */
  private static final int FIRST_FRESH_READS = 2;

  private static final int MAX_UNRESOLVED = 1 << 17;
  private static final int MAX_MARKS = 1 << 14;
  private static final int MAX_REREADS = 128;

  private static final int BYTES_OF_ENTRY = 200;

  final ReadSweep sweep;
  final String role;
  private final LongSupplier transaction;
  private final ArrayDeque<SiteRead> unresolved = new ArrayDeque<>();
  private final List<LongSupplier> backlogs = new ArrayList<>(2);

  /** The latest reads. They are held against a mark only when a write may hit it. */
  private final ArrayDeque<Reread> rereads = new ArrayDeque<>();

  /** By the question of the read that made them. */
  private final Map<Object, Map<Mark.Subject, Mark>> marks = new LinkedHashMap<>();

  private @Nullable Targets lastTargets;
  private int markCount;
  private boolean isHeld;
  private boolean isClosed;

  /** The table of its last refusal, until it writes there; otherwise 0. */
  private int refusedTable;

  /** Why it was refused. It is null if any read of that table may be the retry. */
  private @Nullable Mark refusedFor;

  private long refusedNanos;
  private int freshReads;
  private int freshReadsLeft;

  /**
   * @param transaction gives how many the session has ended
   */
  public SessionReads(ReadSweep sweep, String role, LongSupplier transaction) {
    this.sweep = sweep;
    this.role = role;
    this.transaction = transaction;
  }

  /**
   * Names a place where the session's statements wait to be judged.
   *
   * @param oldestCameNanos gives when the first of them came, or the present if there is none
   */
  public void keepMarksFor(LongSupplier oldestCameNanos) {
    backlogs.add(oldestCameNanos);
  }

  /**
   * A write is judged by the marks that held when it came. Those that came before this time have
   * all been judged, so a mark may be forgotten only if it had ended by then.
   */
  private long judgedBeforeNanos(long nowNanos) {
    long oldest = nowNanos;
    for (LongSupplier backlog : isClosed ? List.<LongSupplier>of() : backlogs) {
      long cameNanos = backlog.getAsLong();
      oldest = cameNanos - oldest < 0 ? cameNanos : oldest;
    }
    return oldest;
  }

  public long heldBytes() {
    return (long) BYTES_OF_ENTRY * (unresolved.size() + rereads.size() + markCount);
  }

  /** Of the catalog of its last read; null if it has made none. */
  public @Nullable Targets lastTargets() {
    return lastTargets;
  }

  public void add(SiteRead read) {
    lastTargets = read.targets();
    remember(read);
    freshReadsLeft -= (freshReadsLeft > 0 && read.tables().contains(refusedTable)) ? 1 : 0;
    if (read.isFresh()) {
      return;
    }
    unresolved.add(read);
    sweep.add(this, read);
    if (unresolved.size() > MAX_UNRESOLVED) {
      SiteRead oldest = unresolved.remove();
      keep(Misses.ofAnything(oldest, oldest.throughTs() + 1));
    }
    read.forEachKey(
        (table, key) ->
            sweep.shared.onReadByKey(
                role, table, key, read.answeredNanos(), sweep.resolvedBeforeNanos));
  }

  /** PostgreSQL has answered a query with so many rows. */
  public void addPassed(Selection selection, long rows, long sentNanos) {
    remember(new PassedRead(selection, rows, sentNanos, sweep.nowNanos()));
  }

  /** PostgreSQL has answered a query with these rows. */
  public void addShown(ShownRows rows) {
    rows.answeredNanos = sweep.nowNanos();
    remember(rows);
  }

  /** PostgreSQL has answered a query that has this {@link Extent#question}. */
  public void addRepeat(Object question, long sentNanos) {
    if (marks.containsKey(question)
        || unresolved.stream().anyMatch(read -> read.extent().question().equals(question))) {
      remember(new PassedRepeat(question, sentNanos, sweep.nowNanos()));
    }
  }

  /** That of a read with this text which is unresolved, or has missed more than the log names. */
  public @Nullable Catalog catalogOfSuspect(String sql) {
    Stream<SiteRead> marked =
        marksAt(sweep.nowNanos())
            .map(mark -> mark.subject() instanceof Mark.Unnamed all ? all.within() : null)
            .filter(Objects::nonNull);
    return Stream.concat(marked, unresolved.stream())
        .filter(read -> read.extent() instanceof Extent.Run run && run.sql().equals(sql))
        .map(read -> read.targets().catalog())
        .findFirst()
        .orElse(null);
  }

  public boolean mayHaveMissed() {
    return markCount > 0 || !unresolved.isEmpty();
  }

  private void remember(Reread read) {
    rereads.add(read);
    if (rereads.size() > MAX_REREADS) {
      rereads.remove();
    }
    if (!isHeld) {
      isHeld = true;
      sweep.hold(this);
    }
  }

  /** Its unresolved reads still protect their rows from the role's other connections. */
  public void close() {
    isClosed = true;
    rereads.clear();
    marks.clear();
    markCount = 0;
  }

  /** Resolves what the log allows. Gives whether that is all. */
  public boolean resolveAll() {
    return unresolved.isEmpty() || resolveThrough(unresolved.getLast(), sweep.nowNanos());
  }

  /** Gives whether a read of its own, and all before it, have been resolved. */
  boolean resolveThrough(SiteRead last, long nowNanos) {
    while (!unresolved.isEmpty()
        && unresolved.element().answeredNanos() - last.answeredNanos() <= 0) {
      SiteRead read = unresolved.element();
      // The floor of a read that may be this stale is the first proof since the read came.
      LogSight sight = sweep.backend.sight(0, Math.max(0, nowNanos - read.cameNanos()));
      if (sight == null) {
        return false;
      }
      long throughTs =
          Math.min(
              sight.isFloorProved() ? sight.floorTs() : Long.MAX_VALUE,
              sweep.shared.positionAfter(read.cameNanos()));
      if (throughTs > sight.closedTs()) {
        return false;
      }
      unresolved.remove();
      endRepeated(read);
      keep(Misses.of(read, sight, throughTs));
    }
    return true;
  }

  /** Spares a session that keeps asking the same from piling up marks. */
  private void endRepeated(SiteRead read) {
    Map<Mark.Subject, Mark> earlier = markCount == 0 ? null : marks.get(read.extent().question());
    if (earlier != null && read.answeredNanos() - judgedBeforeNanos(sweep.nowNanos()) <= 0) {
      remove(
          earlier,
          mark ->
              mark.endsWithRepeat()
                  && !isOfOpenTransaction(mark.read().transaction())
                  && (read.throughTs() >= mark.missed().commitTs()
                      || mark.subject() instanceof Mark.Unnamed));
    }
  }

  private void keep(@Nullable Misses misses) {
    if (misses != null) {
      for (Mark mark : misses.byKey) {
        sweep
            .shared
            .readsOf(role, mark.table(), mark.read().answeredNanos())
            .publish(Objects.requireNonNull(mark.key()), mark);
      }
      if (!isClosed) {
        misses.marks.forEach(this::keep);
      }
      if (markCount > MAX_MARKS) {
        widenMarks();
      }
    }
  }

  private void keep(Mark mark) {
    Map<Mark.Subject, Mark> own =
        marks.computeIfAbsent(mark.read().question(), _ -> new LinkedHashMap<>(4));
    markCount -= own.size();
    own.merge(mark.subject(), mark, (earlier, later) -> later.after(earlier));
    markCount += own.size();
  }

  private void widenMarks() {
    List<Mark> all = marksAt(judgedBeforeNanos(sweep.nowNanos())).toList();
    marks.clear();
    markCount = 0;
    all.stream()
        .sorted(Comparator.comparingLong(mark -> mark.read().answeredNanos()))
        .forEach(mark -> keep(mark.widened(mark.missed().commitTs())));
  }

  private void remove(Map<Mark.Subject, Mark> some, Predicate<Mark> isOver) {
    markCount -= some.size();
    some.values().removeIf(isOver);
    markCount += some.size();
  }

  /** Drops what no longer matters. Gives whether nothing is left. */
  boolean expire(long nowNanos) {
    long judgedNanos = judgedBeforeNanos(nowNanos);
    marks.values().forEach(some -> remove(some, mark -> isExpired(mark, judgedNanos)));
    marks.values().removeIf(Map::isEmpty);
    while (!unresolved.isEmpty()
        && isExpired(
            unresolved.element().answeredNanos(),
            unresolved.element().transaction(),
            judgedNanos)) {
      unresolved.remove();
    }
    long keptNanos =
        markCount == 0 ? SharedReads.WINDOW_NANOS + Read.MAX_STALENESS_NANOS : STALE_NANOS;
    while (!rereads.isEmpty() && judgedNanos - rereads.element().answeredNanos() > keptNanos) {
      rereads.remove();
    }
    isHeld = markCount > 0 || !unresolved.isEmpty() || !rereads.isEmpty();
    lastTargets = isHeld ? lastTargets : null;
    return !isHeld;
  }

  private boolean isExpired(Mark mark, long nowNanos) {
    return isExpired(mark.read().answeredNanos(), mark.read().transaction(), nowNanos);
  }

  private boolean isExpired(long answeredNanos, long ownTransaction, long nowNanos) {
    return nowNanos - answeredNanos > STALE_NANOS && !isOfOpenTransaction(ownTransaction);
  }

  private boolean isOfOpenTransaction(long number) {
    return !isClosed && number == transaction.getAsLong();
  }

  Collection<SiteRead> unresolved() {
    return unresolved;
  }

  /** Those that hold for a write that was sent at this time. */
  Stream<Mark> marksAt(long nanos) {
    return marks.values().stream()
        .flatMap(some -> some.values().stream())
        .filter(mark -> !isExpired(mark, nanos));
  }

  boolean isStaleAt(Mark mark, long nanos) {
    return isOfOpenTransaction(mark.read().transaction()) || !hasReread(mark, nanos);
  }

  private @Nullable KeyChange lastChangeOf(Mark mark) {
    LogSight sight = sweep.backend.sight(0, Read.MAX_STALENESS_NANOS);
    byte[] key = mark.key();
    return sight == null || key == null
        ? null
        : sight.lastChangeOf(mark.table().id(), key, mark.missed().commitTs() - 1);
  }

  /** The marked row as the log last had it, even if it has gone; null if that is not known. */
  byte @Nullable [] loggedRowOf(Mark mark) {
    KeyChange change = lastChangeOf(mark);
    if (change == null) {
      return null;
    }
    byte[] row = KeyChange.isAbsent(change.after()) ? change.knownBefore() : change.knownAfter();
    return KeyChange.isUnknown(row) ? null : row;
  }

  boolean hasLogThrough(long ts) {
    LogSight sight = sweep.backend.sight(0, Read.MAX_STALENESS_NANOS);
    return sight != null && sight.closedTs() >= ts;
  }

  /** Whether the log has every change to a marked row since the commit that was missed. */
  Mark.Presence presenceOf(Mark mark) {
    LogSight sight = sweep.backend.sight(0, Read.MAX_STALENESS_NANOS);
    KeyChange last = lastChangeOf(mark);
    if (sight == null || last == null || !Misses.isServed(mark.table(), sight)) {
      return Mark.Presence.UNKNOWN;
    }
    List<?> bulks =
        sight.point().bulksBetween(last.indexId(), last.commitTs() - 1, sight.closedTs());
    return bulks != null && bulks.isEmpty() ? Mark.Presence.LOGGED : Mark.Presence.UNKNOWN;
  }

  /** A row that another has deleted since would otherwise seem deleted by the write. */
  Mark upToDate(Mark mark) {
    KeyChange change = mark.subject() instanceof Mark.Row ? lastChangeOf(mark) : null;
    return change == null ? mark : mark.existing(!KeyChange.isAbsent(change.after()));
  }

  /** Whether it had read the marked rows again by some time, with the commit that was missed. */
  boolean hasReread(Mark mark, long nanos) {
    byte[] row = loggedRowOf(mark);
    for (Reread read : rereads.reversed()) {
      if (read.answeredNanos() - nanos <= 0 && read.shows(mark, row)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a read must miss nothing. A home node has no log to say what it did miss. And the retry
   * after a refusal would be stale again for ever, on a row that changes in each round trip.
   */
  public boolean mustBeFresh(@Nullable List<Integer> tables) {
    return !sweep.backend.followsLog()
        || (freshReadsLeft > 0
            && (tables == null || tables.contains(refusedTable))
            && sweep.nowNanos() - refusedNanos < RETRY_NANOS);
  }

  /** Whether {@link #isNoRetry} may yet excuse a read that {@link #mustBeFresh}. */
  public boolean knowsRefusedRow() {
    return refusedFor != null;
  }

  /**
   * Whether the log shows that the refused row has not been in a read's ranges, from the commit
   * that was missed until now. Most programs do not retry, and go on to read other rows.
   */
  public boolean isNoRetry(List<Scanned> ranges) {
    Mark mark = refusedFor;
    KeyChange last = mark == null ? null : lastChangeOf(mark);
    LogSight sight = sweep.backend.sight(0, Read.MAX_STALENESS_NANOS);
    // A large result comes without its ranges.
    if (mark == null || last == null || sight == null || ranges.isEmpty()) {
      return false;
    }
    long afterTs = mark.missed().commitTs() - 1;
    long throughTs = Math.max(last.firstTs(), last.commitTs());
    ScanFilters anyChange = Extent.keepingAll(_ -> Rows.ALL_COLUMNS);
    return sight.catalog().version() <= afterTs
        && sight.suspectsAmong(ranges, afterTs).stream()
            .map(range -> sight.missedBy(range, anyChange, afterTs, throughTs))
            .allMatch(changes -> changes != null && changes.isEmpty());
  }

  /** It comes just before {@link #onRefused}. */
  void onRefusedFor(Mark mark) {
    refusedFor = mark;
  }

  public void onRefused(int table) {
    long nowNanos = sweep.nowNanos();
    boolean isAgain = table == refusedTable && nowNanos - refusedNanos < STALE_NANOS;
    freshReads = isAgain ? Math.min(4 * freshReads, MAX_REREADS) : FIRST_FRESH_READS;
    freshReadsLeft = freshReads;
    refusedFor = isAgain ? null : refusedFor;
    refusedTable = table;
    refusedNanos = nowNanos;
  }

  public void onWritten(int table) {
    if (table == refusedTable) {
      refusedTable = 0;
      freshReadsLeft = 0;
    }
  }
}

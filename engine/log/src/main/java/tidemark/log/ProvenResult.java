package tidemark.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.RowSource;
import tidemark.sql.Scanned;
import tidemark.sql.patch.Ranking;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.Plans;

/**
 * A query's result with its proof: the ranges that it read, and the interval on which it is known
 * to be right. The interval grows as the log is checked, until a write matches and closes it.
 *
 * <p>Threads share it without locks. Each end that one of them stores has been proved from an
 * earlier one, so the highest stands. Whether it is closed only steers the work.
 */
public final class ProvenResult {
  private static final int OBJECT_OVERHEAD_BYTES = 400;
  private static final int SPARE_RANGES = 8;

  private static final AtomicLongFieldUpdater<ProvenResult> THROUGH =
      AtomicLongFieldUpdater.newUpdater(ProvenResult.class, "throughTs");

  private final Query query;
  private final Call call;

  /** The call's, kept here too so that a look-up need not load the call. */
  private final byte[] arguments;

  private final ResultRows rows;
  private final long fromTs;

  private final ReadRanges ranges;
  private final @Nullable Ranking ranking;

  /** The group of its range, if it has just one. Most checks then need not load the ranges. */
  private final int onlyGroup;

  /** A patch leaves behind the ranges that it no longer reads, so their number is bounded. */
  private final int maxRanges;

  /** How many changes are worth looking at, in one check, before the result is given up. */
  private final int maxSteps;

  private volatile long throughTs;
  private volatile boolean closed;

  public ProvenResult(
      Query query,
      Call call,
      ResultRows rows,
      List<Scanned> scanned,
      long fromTs,
      long throughTs,
      int maxSteps) {
    this(query, call, rows, null, new ReadRanges(scanned), 0, fromTs, throughTs, maxSteps);
  }

  /** A result that {@link #patched} can bring up to date. */
  public ProvenResult(
      Query query,
      Call call,
      Ranking ranking,
      List<Scanned> scanned,
      long fromTs,
      long throughTs,
      int maxSteps) {
    this(
        query,
        call,
        ranking.rows(),
        ranking,
        new ReadRanges(scanned),
        SPARE_RANGES + scanned.size() * 3 / 2,
        fromTs,
        throughTs,
        maxSteps);
  }

  private ProvenResult(
      Query query,
      Call call,
      ResultRows rows,
      @Nullable Ranking ranking,
      ReadRanges ranges,
      int maxRanges,
      long fromTs,
      long throughTs,
      int maxSteps) {
    this.query = query;
    this.call = call;
    this.arguments = call.arguments();
    this.rows = rows;
    this.ranking = ranking;
    this.ranges = ranges;
    this.onlyGroup = ranges.size() == 1 ? ranges.entries()[0] : RecentChanges.NO_GROUP;
    this.maxRanges = maxRanges;
    this.fromTs = fromTs;
    this.throughTs = throughTs;
    this.maxSteps = maxSteps;
  }

  /**
   * Checks the log beyond the interval, and extends or closes it.
   *
   * @param neededTs an end below this is of no use to the caller, so it need not be found exactly
   * @return whether this call closed it
   */
  public boolean extend(LogCheck check, long neededTs) {
    LogPoint log = check.point;
    long afterTs = throughTs;
    if (closed || afterTs >= log.closedTs()) {
      return false;
    }
    long endTs = log.isQuietSince(afterTs) ? log.closedTs() : provenEnd(check, afterTs, neededTs);
    boolean closes = raise(endTs) < log.closedTs();
    if (closes) {
      closed = true;
    }
    return closes;
  }

  private long provenEnd(LogCheck check, long afterTs, long neededTs) {
    LogPoint log = check.point;
    if (!log.hasFollowed(ranges, afterTs)) {
      return afterTs;
    }
    if (!log.mayHaveChanged(onlyGroup, afterTs)) {
      return log.closedTs();
    }
    int[] suspects = log.suspects(ranges, afterTs);
    return check.unchangedThrough(
        suspects.length,
        i -> ranges.get(suspects[i]),
        query.filters(call),
        afterTs,
        Math.min(neededTs, log.closedTs()),
        maxSteps);
  }

  private long raise(long provenTs) {
    return THROUGH.accumulateAndGet(this, provenTs, Math::max);
  }

  /**
   * Checks the log beyond the interval for a patch. Gives, in ascending order, the keys of the
   * driving rows to redo, and extends the interval if there are none. Null if a patch will not do.
   */
  public @Nullable List<byte[]> touchedRows(LogCheck check) {
    if (ranking == null) {
      return null;
    }
    LogPoint log = check.point;
    long afterTs = throughTs;
    if (afterTs >= log.closedTs()) {
      return List.of();
    }
    List<byte[]> touched =
        log.isQuietSince(afterTs)
            ? List.of()
            : TouchedRows.find(
                check, ranges, query.filters(call), afterTs, ranking.maxPatchedRows(), maxSteps);
    if (touched != null && touched.isEmpty()) {
      raise(log.closedTs());
      closed = false;
    }
    return touched;
  }

  /**
   * Redoes the {@link #touchedRows}, or gives null if that is not enough.
   *
   * @param source the rows at {@code ts}, where the log stands
   * @param changedTs gives, afterwards, a time since which nothing that was read has changed
   */
  public @Nullable ProvenResult patched(
      List<byte[]> touched, RowSource source, long ts, LongSupplier changedTs) {
    List<Scanned> scanned = new ArrayList<>();
    Ranking patched =
        requireNonNull(query.ranker())
            .patch(requireNonNull(ranking), touched, call, source, scanned);
    ReadRanges all = ranges.with(scanned);
    if (patched == null || !patched.isPatchable() || all.size() > maxRanges) {
      return null;
    }
    long from = Math.max(fromTs, changedTs.getAsLong());
    return new ProvenResult(
        query, call, patched.rows(), patched, all, maxRanges, from, ts, maxSteps);
  }

  /** Reads what a hit starts with, so that the waits for it overlap others. Keep the result. */
  public int touch(LogPoint log) {
    int checked =
        onlyGroup == RecentChanges.NO_GROUP
            ? ranges.touch()
            : log.mayHaveChanged(onlyGroup, throughTs) ? 1 : 0;
    return arguments.length
        + rows.touch()
        + checked
        + (ranking == null ? 0 : ranking.maxPatchedRows());
  }

  public List<Scanned> scanned() {
    return ranges;
  }

  public boolean isOf(Query otherQuery, byte[] otherArguments) {
    return query.equals(otherQuery) && Arrays.equals(arguments, otherArguments);
  }

  /** What replacing it costs, in changes looked at or rows read. */
  public int cost() {
    return maxSteps;
  }

  public Query query() {
    return query;
  }

  public Call call() {
    return call;
  }

  /** About what its plan takes in memory. All results of one plan share that. */
  public int planWeight() {
    return Plans.bytesOf(call.shape(), query);
  }

  public String timeZone() {
    return call.timeZone();
  }

  public ResultRows rows() {
    return rows;
  }

  public long fromTs() {
    return fromTs;
  }

  public long throughTs() {
    return throughTs;
  }

  /** Whether a write has ended the interval, or may have. */
  public boolean isClosed() {
    return closed;
  }

  /** About what it takes in memory, once its rows have been rendered for a client too. */
  public int weight() {
    return OBJECT_OVERHEAD_BYTES
        + arguments.length
        + rows.weight()
        + ranges.weight()
        + (ranking == null ? 0 : ranking.weight());
  }
}

package tidemark.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.Call;
import tidemark.sql.Query;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;

/**
 * A query's result with its proof: the ranges that it read, and the interval on which it is known
 * to be right. The interval grows as the log is checked, until a write matches and closes it.
 */
public final class ProvenResult {
  private static final int OBJECT_OVERHEAD_BYTES = 400;

  private final Query query;
  private final Call call;

  /** The call's, kept here too so that a look-up need not load the call. */
  private final byte[] arguments;

  private final ResultRows rows;
  private final long fromTs;

  /** The scanned ranges, encoded: a search has hundreds, and few are ever looked at again. */
  private final byte[] ranges;

  /** For each range, its group and then its offset in {@link #ranges}. */
  private final int[] directory;

  /** How many changes are worth looking at, in one check, before the result is given up. */
  private final int maxSteps;

  private long throughTs;
  private boolean closed;

  public ProvenResult(
      Query query,
      Call call,
      ResultRows rows,
      List<Scanned> scanned,
      long fromTs,
      long throughTs,
      int maxSteps) {
    this.maxSteps = maxSteps;
    this.query = query;
    this.call = call;
    this.arguments = call.arguments();
    this.rows = rows;
    this.fromTs = fromTs;
    this.throughTs = throughTs;
    this.directory = new int[2 * scanned.size()];
    ByteWriter out = new ByteWriter(24 * scanned.size());
    for (int i = 0; i < scanned.size(); i++) {
      directory[2 * i] = RecentChanges.group(scanned.get(i).range());
      directory[2 * i + 1] = out.size();
      scanned.get(i).writeTo(out);
    }
    this.ranges = out.toBytes();
  }

  /**
   * Checks the log beyond the interval, and extends or closes it.
   *
   * @param neededTs an end below this is of no use to the caller, so it need not be found exactly
   * @return whether this call closed it
   */
  public boolean extend(RecentChanges changes, long neededTs) {
    if (closed || throughTs >= changes.closedTs()) {
      return false;
    }
    if (changes.isQuietSince(throughTs)) {
      throughTs = changes.closedTs();
      return false;
    }
    int[] suspects = new int[directory.length / 2];
    int count = 0;
    for (int i = 0; i < directory.length; i += 2) {
      if (changes.mayHaveChanged(directory[i], throughTs)) {
        suspects[count++] = i;
      }
    }
    long needed = Math.min(neededTs, changes.closedTs());
    throughTs =
        count == 0
            ? changes.knownThrough(throughTs)
            : changes.unchangedThrough(
                count, i -> range(suspects[i]), query.filters(call), throughTs, needed, maxSteps);
    closed = throughTs < changes.closedTs();
    return closed;
  }

  public List<Scanned> scanned() {
    List<Scanned> scanned = new ArrayList<>();
    for (int i = 0; i < directory.length; i += 2) {
      scanned.add(range(i));
    }
    return scanned;
  }

  private Scanned range(int entry) {
    int offset = directory[entry + 1];
    return Scanned.readFrom(new ByteReader(ranges, offset, ranges.length - offset));
  }

  public boolean isOf(Query otherQuery, byte[] otherArguments) {
    return query.equals(otherQuery) && Arrays.equals(arguments, otherArguments);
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
        + 4 * rows.bytes().length
        + ranges.length
        + Integer.BYTES * directory.length;
  }
}

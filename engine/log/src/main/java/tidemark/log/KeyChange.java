package tidemark.log;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.ScanFilters;

/**
 * What one commit did at one key of one index. A row that moves within an index leaves one key and
 * arrives at another.
 *
 * @param firstTs as in a {@link RowChange}
 * @param before the row, {@link #ABSENT} or {@link #UNKNOWN}
 * @param after likewise
 * @param patch what is known of the row where that is {@link #UNKNOWN}, if anything
 */
public record KeyChange(
    long commitTs,
    long firstTs,
    int indexId,
    byte[] key,
    long changedColumns,
    byte[] before,
    byte[] after,
    @Nullable RowPatch patch) {

  /** The bit that column 63 shares with all later ones. */
  private static final long LATE_COLUMNS = Long.MIN_VALUE;

  /** No row has the key. */
  public static final byte[] ABSENT = new byte[0];

  /** A row has the key, but only a summary or a patch of the change has arrived. */
  public static final byte[] UNKNOWN = new byte[0];

  public KeyChange(
      long commitTs, int indexId, byte[] key, long changedColumns, byte[] before, byte[] after) {
    this(commitTs, commitTs, indexId, key, changedColumns, before, after, null);
  }

  @SuppressWarnings("ReferenceEquality")
  public static boolean isAbsent(byte[] row) {
    return row == ABSENT;
  }

  @SuppressWarnings("ReferenceEquality")
  public static boolean isUnknown(byte[] row) {
    return row == UNKNOWN;
  }

  /** Gives each key that a row change touched. */
  public static void forEach(RowChange change, Consumer<KeyChange> action) {
    long ts = change.commitTs();
    long firstTs = change.firstTs();
    long columns = change.changedColumns();
    byte[] before = Objects.requireNonNullElse(change.oldRow(), UNKNOWN);
    byte[] after = Objects.requireNonNullElse(change.newRow(), UNKNOWN);
    RowPatch patch = change.patch();
    for (IndexKeys keys : change.keys()) {
      byte[] oldKey = keys.oldKey();
      byte[] newKey = keys.newKey();
      if (oldKey != null && Arrays.equals(oldKey, newKey)) {
        action.accept(
            new KeyChange(ts, firstTs, keys.indexId(), oldKey, columns, before, after, patch));
        continue;
      }
      if (oldKey != null) {
        action.accept(
            new KeyChange(ts, firstTs, keys.indexId(), oldKey, columns, before, ABSENT, patch));
      }
      if (newKey != null) {
        action.accept(
            new KeyChange(ts, firstTs, keys.indexId(), newKey, columns, ABSENT, after, patch));
      }
    }
  }

  /** What the key holds afterwards, given what it held before. It may still be unknown. */
  public byte[] applyTo(byte[] row) {
    return patch == null || isAbsent(after) ? after : patch.apply(row);
  }

  /** Whether a scan over a range that holds this key could give something else because of it. */
  boolean affects(ScanFilters filters, int scan) {
    boolean inPlace = !isAbsent(before) && !isAbsent(after);
    long shared = changedColumns & filters.columns(scan);
    if (inPlace && (shared == 0 || (shared == LATE_COLUMNS && !mayTellApart(filters, scan)))) {
      return false;
    }
    return mayKeepBefore(filters, scan) || mayKeepAfter(filters, scan);
  }

  /** False only if a scan has discarded what the key held before. */
  public boolean mayKeepBefore(ScanFilters filters, int scan) {
    return mayKeep(isShownByPatch(filters, scan) ? knownBefore() : before, filters, scan);
  }

  public boolean mayKeepAfter(ScanFilters filters, int scan) {
    return mayKeep(isShownByPatch(filters, scan) ? knownAfter() : after, filters, scan);
  }

  private boolean isShownByPatch(ScanFilters filters, int scan) {
    return patch != null && (patch.omitted() & filters.columns(scan)) == 0;
  }

  /** As {@link #before}, but with a patch's image for a row that is unknown. */
  public byte[] knownBefore() {
    return patch != null && isUnknown(before) ? patch.oldImage() : before;
  }

  public byte[] knownAfter() {
    return patch != null && isUnknown(after) ? patch.newImage() : after;
  }

  /** What a patch leaves out is unchanged. A row that is unknown has no columns to compare. */
  private boolean mayTellApart(ScanFilters filters, int scan) {
    return changedColumns == Rows.ALL_COLUMNS
        || (patch == null
            ? filters.mayTellApart(scan, before, after)
            : filters.mayTellApart(scan, patch.oldImage(), patch.newImage()));
  }

  private static boolean mayKeep(byte[] row, ScanFilters filters, int scan) {
    return isUnknown(row) || (!isAbsent(row) && filters.mayKeep(scan, row, 0, row.length));
  }
}

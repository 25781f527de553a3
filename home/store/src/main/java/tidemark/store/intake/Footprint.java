package tidemark.store.intake;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.log.RowChange;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.catalog.Table;

/**
 * The heap that a changed row takes until its batch has been sent. That is far more than the stream
 * brought: a deletion comes as a key, but its old row is read, and every index has entries to sort.
 * It errs high. See journal/memory-of-a-seal.md.
 */
public final class Footprint {
  /** For one piece of work that can be done in pieces. */
  public static final long PIECE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 32, 128 << 20);

  private static final int ROW_BYTES = 300;
  private static final int KEY_BYTES = 120;

  /** In its delta, as it is stored, in a run, and twice on the way to its edit. */
  private static final int NEW_ROW_COPIES = 5;

  /** In its change, as it is stored, and in a run. */
  private static final int KEY_COPIES = 3;

  private static final int GUESSED_KEY_LENGTH = 32;

  private Footprint() {}

  static long of(RowChange change) {
    long bytes = ofRows(length(change.oldRow()), length(change.newRow()), change.keys().size());
    for (IndexKeys keys : change.keys()) {
      bytes += ofKey(length(keys.oldKey())) + ofKey(length(keys.newKey()));
    }
    return bytes;
  }

  /** For a row whose keys have not been worked out. A length of 0 stands for no row. */
  public static long guess(Table table, int oldLength, int newLength) {
    int indexes = table.indexes().size();
    int keys = indexes * (Integer.signum(oldLength) + Integer.signum(newLength));
    return ofRows(oldLength, newLength, indexes) + keys * ofKey(GUESSED_KEY_LENGTH);
  }

  /** What it would take in the log. */
  static long listed(RowChange change) {
    long bytes = (long) length(change.oldRow()) + length(change.newRow());
    for (IndexKeys keys : change.keys()) {
      boolean hasMoved = !Arrays.equals(keys.oldKey(), keys.newKey());
      bytes += 6 + length(keys.newKey()) + (hasMoved ? length(keys.oldKey()) : 0);
    }
    return bytes + 24;
  }

  private static long ofRows(long oldLength, long newLength, int indexes) {
    int inIndexes = newLength < Indexing.WIDE_BYTES ? indexes - 1 : 0;
    return ROW_BYTES + oldLength + (NEW_ROW_COPIES + inIndexes) * newLength;
  }

  private static long ofKey(long length) {
    return length == 0 ? 0 : KEY_BYTES + KEY_COPIES * length;
  }

  private static int length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}

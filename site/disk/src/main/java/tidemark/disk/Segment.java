package tidemark.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.Store.Cursor;
import tidemark.rows.Entries;

/** The changes that a cursor passes on its way to the next run of an index, and that run. */
final class Segment {
  /** A change, under its key in the index. */
  record Change(byte[] key, byte[] value) {}

  final List<Change> changes = new ArrayList<>();

  /** The key of the run's last row. Null if the index ends with no further run. */
  byte @Nullable [] lastKey;

  private byte[] run = Format.EMPTY_RUN;

  /**
   * Leaves the cursor at the run. Changes beyond the range are left out.
   *
   * @param isAtKey what the cursor's last move gave
   */
  Segment(Cursor at, boolean isAtKey, KeyRange range) {
    for (boolean more = isAtKey; more; more = at.next()) {
      byte[] storeKey = at.key();
      if (!Format.isOfIndex(storeKey, range.indexId())) {
        return;
      }
      byte[] value = at.value();
      if (Format.isRun(value)) {
        lastKey = Format.lastKeyOfRun(storeKey);
        run = value;
        return;
      }
      byte[] key = Format.indexKey(storeKey);
      if (range.contains(key)) {
        changes.add(new Change(key, value));
      }
    }
  }

  /** Whether later segments have nothing below a key. */
  boolean reaches(byte[] key) {
    return lastKey == null || Arrays.compareUnsigned(lastKey, key) >= 0;
  }

  boolean hasDeletions() {
    return changes.stream().anyMatch(change -> Format.isDeletion(change.value));
  }

  int runBytes() {
    return run.length - 1;
  }

  /** The run's rows, with no change applied. */
  Entries runRows() {
    return Entries.of(run, 1, run.length);
  }

  /**
   * Writes its current rows in a range, as a slice has them. Gives the key of the first one that it
   * left out for want of room, or null.
   */
  byte @Nullable [] copy(KeyRange range, int maxBytes, ByteWriter out) {
    Entries rows = runRows();
    boolean more = rows.next();
    while (more && rows.compareKeyTo(range.low()) < 0) {
      more = rows.next();
    }
    for (int next = 0; ; next++) {
      Change change = next < changes.size() ? changes.get(next) : null;
      byte[] limit = change == null ? range.high() : change.key;
      for (; more && rows.compareKeyTo(limit) < 0; more = rows.next()) {
        if (out.size() >= maxBytes) {
          return rows.key();
        }
        rows.copyTo(out);
      }
      if (change == null) {
        return null;
      }
      if (more && rows.compareKeyTo(change.key) == 0) {
        more = rows.next();
      }
      if (!Format.isDeletion(change.value)) {
        if (out.size() >= maxBytes) {
          return change.key;
        }
        int length = Format.rowLength(change.value);
        out.bytes(change.key).varLong(length).raw(change.value, 1, length);
      }
    }
  }
}

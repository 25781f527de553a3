package tidemark.disk;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.disk.Segment.Change;
import tidemark.disk.Store.Cursor;
import tidemark.disk.Store.Edit;
import tidemark.rows.Entries;

/**
 * Reads and rewrites an index's rows in a store.
 *
 * <p>Rows are packed in runs, so filling a disk or loading from it costs one key for dozens of
 * rows. The log's changes are written under their rows' own keys, so they need no read. A run is
 * stored just after its last row's key, and runs do not overlap. One seek and a short walk thus
 * find the changes to a stretch of rows and then the run that they override. Folding changes into
 * their run keeps that walk short.
 */
final class Runs {
  private static final int RUN_BYTES = 2048;

  /** Fewer changes cost a reader less than rewriting their run costs the disk. */
  private static final int WORTH_FOLDING = 8;

  private static final int MAX_LOOKS_BACK = 64;

  private Runs() {}

  /** Writes rows from the start of a range to an empty buffer, and gives the part that it read. */
  static KeyRange readUp(Cursor at, KeyRange range, int maxBytes, ByteWriter out) {
    for (boolean more = at.seek(Format.rowKey(range.indexId(), range.low())); ; more = at.next()) {
      Segment segment = new Segment(at, more, range);
      byte[] cut = segment.copy(range, maxBytes, out);
      if (cut != null) {
        return new KeyRange(range.indexId(), range.low(), cut);
      }
      if (segment.reaches(range.high())) {
        return range;
      }
    }
  }

  /** Likewise from its end. The rows are in ascending order all the same. */
  static KeyRange readDown(Cursor at, KeyRange range, int maxBytes, ByteWriter out) {
    int indexId = range.indexId();
    byte[] low = Spans.max(range.low(), endOfRunBefore(at, range, maxBytes));
    ByteWriter all = new ByteWriter(2 * RUN_BYTES);
    readUp(at, new KeyRange(indexId, low, range.high()), Integer.MAX_VALUE, all);
    int from = 0;
    Entries rows = Entries.of(all.array(), 0, all.size());
    while (rows.next() && all.size() - rows.position() >= Math.max(1, maxBytes)) {
      from = rows.position();
    }
    out.raw(all.array(), from, all.size() - from);
    return new KeyRange(indexId, from == 0 ? low : rows.key(), range.high());
  }

  /** The last key of a run that ends at least so many bytes before a range does, or its start. */
  private static byte[] endOfRunBefore(Cursor at, KeyRange range, int bytes) {
    byte[] start = Format.rowKey(range.indexId(), range.low());
    long passed = 0;
    for (boolean more = at.seekBelow(Format.rowKey(range.indexId(), range.high()));
        more && Arrays.compareUnsigned(at.key(), start) >= 0;
        more = at.previous()) {
      byte[] value = at.value();
      if (passed >= bytes && Format.isRun(value)) {
        return Format.lastKeyOfRun(at.key());
      }
      passed += value.length;
    }
    return range.low();
  }

  /** Gives the edits after which a range has these rows and no others. */
  static void replace(Cursor at, KeyRange range, byte[] entries, Consumer<Edit> edits) {
    int indexId = range.indexId();
    ByteWriter below = new ByteWriter();
    ByteWriter above = new ByteWriter();
    for (boolean more = at.seek(Format.rowKey(indexId, range.low())); ; more = at.next()) {
      Segment segment = new Segment(at, more, range);
      segment.changes.forEach(change -> edits.accept(Format.noChange(indexId, change.key())));
      Entries rows = segment.runRows();
      if (segment.lastKey != null && rows.next() && rows.compareKeyTo(range.high()) < 0) {
        edits.accept(Format.noRun(indexId, segment.lastKey));
        do {
          if (rows.compareKeyTo(range.low()) < 0) {
            rows.copyTo(below);
          } else if (rows.compareKeyTo(range.high()) >= 0) {
            rows.copyTo(above);
          }
        } while (rows.next());
      }
      if (segment.reaches(range.high())) {
        break;
      }
    }
    pack(indexId, below.toBytes(), edits);
    pack(indexId, entries, edits);
    pack(indexId, above.toBytes(), edits);
  }

  /**
   * Gives edits that fold the changes around a key into their run, if they are worth it. No row
   * differs for that. Returns the last key that it looked at, or null if that was the index's end.
   */
  static byte @Nullable [] fold(Cursor at, int indexId, byte[] key, Consumer<Edit> edits) {
    byte[] previous = endOfPreviousRun(at, indexId, key);
    Segment found = segmentAfter(at, indexId, previous);
    maybeFold(found, indexId, edits);
    // A queue deletes in order, and no later change would lead to the runs that it has emptied.
    boolean looksBack = found.hasDeletions();
    for (int i = 0; i < MAX_LOOKS_BACK && looksBack && previous.length > 0; i++) {
      previous = endOfPreviousRun(at, indexId, previous);
      looksBack = maybeFold(segmentAfter(at, indexId, previous), indexId, edits);
    }
    return found.lastKey;
  }

  private static byte[] endOfPreviousRun(Cursor at, int indexId, byte[] key) {
    return endOfRunBefore(at, new KeyRange(indexId, new byte[0], key), 0);
  }

  private static Segment segmentAfter(Cursor at, int indexId, byte[] endOfRun) {
    return new Segment(at, at.seek(Format.afterRun(indexId, endOfRun)), KeyRange.all(indexId));
  }

  private static boolean maybeFold(Segment segment, int indexId, Consumer<Edit> edits) {
    // A hole stays a change, since a run has no place for the timestamp that its repair must match.
    List<Change> folded =
        segment.changes.stream().filter(change -> !Format.isHole(change.value())).toList();
    ByteWriter rows = new ByteWriter(2 * RUN_BYTES);
    segment.copy(KeyRange.all(indexId), Integer.MAX_VALUE, rows);
    long changeBytes = folded.stream().mapToLong(change -> change.value().length).sum();
    boolean isMostlyWaste = segment.runBytes() + changeBytes > 3L * rows.size() / 2;
    if (folded.isEmpty() || (folded.size() < WORTH_FOLDING && !isMostlyWaste)) {
      return false;
    }
    folded.forEach(change -> edits.accept(Format.noChange(indexId, change.key())));
    if (segment.lastKey != null) {
      edits.accept(Format.noRun(indexId, segment.lastKey));
    }
    pack(indexId, rows.toBytes(), edits);
    return true;
  }

  /** Cuts rows into runs of about equal size. */
  private static void pack(int indexId, byte[] entries, Consumer<Edit> edits) {
    int size = entries.length / Math.max(1, Math.round((float) entries.length / RUN_BYTES));
    int from = 0;
    for (Entries rows = Entries.of(entries, 0, entries.length); rows.next(); ) {
      int end = rows.position();
      if (end - from >= size || end == entries.length) {
        edits.accept(Format.run(indexId, rows.key(), entries, from, end));
        from = end;
      }
    }
  }
}

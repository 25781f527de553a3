package tidemark.node;

import java.util.ArrayDeque;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.log.BulkChange;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.passthrough.wire.SavedRows;

/**
 * When a home node's log last changed each row. It errs late: rows share slots, and whatever is no
 * change to a single row counts as one to all. Frames are decoded only once somebody asks.
 */
final class RowStamps {
  static final int MAX_UNREAD_BYTES = 1 << 20;

  /** A round trip at 30,000 changes a second fills one in thirty. */
  private static final int SLOTS = 1 << 18;

  private static final int BYTES_OF_FRAME = 64;

  private final long[] stamps = new long[SLOTS];
  private final ArrayDeque<Frame> unread = new ArrayDeque<>();
  private long unreadBytes;
  private @Nullable UUID epoch;
  private long closedTs;

  /** Any row may have changed up to this. */
  private long knownAfterTs;

  long closedTs() {
    return closedTs;
  }

  void onFrame(Frame frame, UUID itsEpoch) {
    if (frame.afterTs() != closedTs || !itsEpoch.equals(epoch)) {
      knownAfterTs = Math.max(knownAfterTs, frame.closedTs());
    }
    epoch = itsEpoch;
    closedTs = frame.closedTs();
    unread.add(frame);
    unreadBytes += bytesOf(frame);
    while (unreadBytes > MAX_UNREAD_BYTES) {
      knownAfterTs = Math.max(knownAfterTs, takeOldest().closedTs());
    }
  }

  /** Later frames may be of another log. */
  void onBreak() {
    epoch = null;
  }

  /** False only if the frames so far have changed none of the rows since their timestamp. */
  boolean mayHaveChanged(SavedRows rows) {
    while (!unread.isEmpty()) {
      Frame frame = takeOldest();
      frame.records().forEach(record -> stamp(record, frame.closedTs()));
    }
    return !rows.epoch().equals(epoch)
        || knownAfterTs > rows.afterTs()
        || rows.keys().stream().anyMatch(key -> stamps[slotOf(rows.table(), key)] > rows.afterTs());
  }

  /** A record stands for all the commits of a seal, so it counts from the end of its frame. */
  private void stamp(LogRecord record, long ts) {
    switch (record) {
      case RowChange change -> {
        stamp(change.table(), change.keys().getFirst().oldKey(), ts);
        stamp(change.table(), change.keys().getFirst().newKey(), ts);
      }
      case BulkChange _, SchemaChange _, Touch _ -> knownAfterTs = Math.max(knownAfterTs, ts);
      // A site finds no stale rows in these either.
      case Passing _, Clock _ -> {}
    }
  }

  private void stamp(int table, byte @Nullable [] key, long ts) {
    if (key != null) {
      int slot = slotOf(table, key);
      stamps[slot] = Math.max(stamps[slot], ts);
    }
  }

  private Frame takeOldest() {
    unreadBytes -= bytesOf(unread.element());
    return unread.remove();
  }

  private static int bytesOf(Frame frame) {
    return BYTES_OF_FRAME + frame.encoded().length;
  }

  private static int slotOf(int table, byte[] key) {
    return (int) Keys.mix(Keys.hash(key, 0, key.length) + table) & (SLOTS - 1);
  }
}

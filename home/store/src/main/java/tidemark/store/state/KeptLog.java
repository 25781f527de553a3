package tidemark.store.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.log.Frame;
import tidemark.origin.LogMark;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;

/** The frames and outcomes of recent batches, stored under their closed timestamps. */
public final class KeptLog {
  private static final long MARK_MICROS = 1_000_000;

  /** A second, or in a mirror a megabyte of WAL. */
  private static final long RECOVERED_MARK_SPACING = 1_000_000;

  /** A frame's end, its time, and the size of the log up to there. */
  private record Mark(long closedTs, long micros, long logBytes) {}

  private final Storage storage;
  private final StoreLimits limits;

  /** The places at which the log may be cut: about one a second. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  KeptLog(Storage storage, StoreLimits limits) {
    this.storage = storage;
    this.limits = limits;
  }

  void recover(Storage.Snapshot stored, Progress progress) {
    for (long ts = progress.logStartTs();
        ;
        ts = marks.getLast().closedTs + RECOVERED_MARK_SPACING) {
      try (Cursor cursor = after(stored, Space.FRAMES, ts)) {
        if (!cursor.next()) {
          return;
        }
        ByteReader in = new ByteReader(cursor.value());
        long logBytes = in.int64();
        long closedTs = Frame.readFrom(in).closedTs();
        marks.add(new Mark(closedTs, in.remaining() == 0 ? closedTs : in.int64(), logBytes));
      }
    }
  }

  /** Stores a batch's frame and outcomes, and gives the timestamp after which frames are kept. */
  long append(Storage.Edits edits, LogEntry.Batch batch, LogMark end, long logBytes, long startTs) {
    Frame frame = batch.frame();
    if (frame.closedTs() == frame.afterTs()) {
      return startTs;
    }
    byte[] key = StorageKeys.ofNumber(frame.closedTs());
    ByteWriter value = new ByteWriter(frame.encoded().length + 64).int64(logBytes);
    frame.writeTo(value);
    value.int64(batch.micros());
    if (!end.isNone()) {
      value.int64(end.checksum());
    }
    edits.put(Space.FRAMES, key, value.toBytes());
    if (batch.outcomes().length > 0) {
      edits.put(Space.OUTCOMES, key, batch.outcomes());
    }
    if (marks.isEmpty() || Math.abs(batch.micros() - marks.getLast().micros) >= MARK_MICROS) {
      marks.add(new Mark(frame.closedTs(), batch.micros(), logBytes));
      storage.trim(Space.FRAMES, StorageKeys.ofNumber(startTs));
      storage.trim(Space.OUTCOMES, StorageKeys.ofNumber(oldestOutcomeTs(frame.afterTs())));
    }
    long newStartTs = startTs;
    while (marks.size() > 1
        && (marks.getFirst().micros < batch.micros() - limits.keptLogMicros()
            || marks.getFirst().logBytes < logBytes - limits.keptLogBytes())) {
      newStartTs = marks.removeFirst().closedTs;
    }
    return newStartTs;
  }

  /** The frames after a timestamp, the first cut to start there; none if they are gone. */
  public static List<Frame> frames(View view, long afterTs, long throughTs, int maxBytes) {
    List<Frame> frames = new ArrayList<>();
    long position = afterTs;
    long bytes = 0;
    try (Cursor cursor = after(view.stored(), Space.FRAMES, afterTs)) {
      while (position < throughTs && (frames.isEmpty() || bytes < maxBytes) && cursor.next()) {
        ByteReader in = new ByteReader(cursor.value());
        in.int64();
        Frame frame = Frame.readFrom(in);
        if (frame.afterTs() > position) {
          break;
        }
        frames.add(frame.after(position));
        position = frame.closedTs();
        bytes += frame.encoded().length;
      }
    }
    return frames;
  }

  /** Whether the log is kept at a mark's timestamp, and has no batch that ends so. */
  public static boolean lacks(View view, LogMark mark) {
    // The start of an epoch is no batch's end, and has its random id to show for it.
    if (mark.checksum() == 0 || mark.ts() < view.progress().logStartTs()) {
      return false;
    }
    byte[] stored = view.stored().get(Space.FRAMES, StorageKeys.ofNumber(mark.ts()));
    if (stored == null) {
      return mark.ts() > view.progress().logStartTs();
    }
    ByteReader in = new ByteReader(stored);
    in.int64();
    Frame.readFrom(in);
    if (in.remaining() < 2 * Long.BYTES) {
      return false;
    }
    in.int64();
    return in.int64() != mark.checksum();
  }

  /** The outcomes of every write that has not expired, and some more. */
  public static Outcomes outcomes(View view) {
    Outcomes outcomes = new Outcomes();
    try (Cursor cursor = after(view.stored(), Space.OUTCOMES, oldestOutcomeTs(view.closedTs()))) {
      while (cursor.next()) {
        outcomes.addAll(cursor.value(), number(cursor.key()));
      }
    }
    return outcomes;
  }

  private static long oldestOutcomeTs(long closedTs) {
    return Math.max(0, closedTs - Outcomes.NEEDED_MICROS);
  }

  private static Cursor after(Storage.Snapshot stored, Space space, long ts) {
    return stored.scan(space, StorageKeys.ofNumber(ts + 1), StorageKeys.LAST, false);
  }

  private static long number(byte[] bytes) {
    return new ByteReader(bytes).int64();
  }
}

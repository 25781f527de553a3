package tidemark.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.log.Frame;

/** The newest unbroken stretch of the log that fits a budget. */
final class RecentFrames {
  private static final long FRAME_OVERHEAD_BYTES = 128;

  private static final Frame FORGOTTEN = new Frame(0, 0, 0, new byte[0]);

  private final long budgetBytes;

  /** In order. Those before {@link #first} are forgotten, and wait to be removed together. */
  private final List<Frame> kept = new ArrayList<>();

  private int first;
  private long bytes;
  private long closedTs;

  RecentFrames(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** A frame that does not follow the last one starts a new stretch. */
  void append(Frame frame) {
    if (frame.afterTs() != closedTs) {
      clear();
    }
    closedTs = frame.closedTs();
    kept.add(frame);
    bytes += cost(frame);
    while (bytes > budgetBytes) {
      bytes -= cost(kept.set(first++, FORGOTTEN));
    }
    if (first > kept.size() / 2) {
      kept.subList(0, first).clear();
      first = 0;
    }
  }

  void clear() {
    kept.clear();
    first = 0;
    bytes = 0;
  }

  /**
   * Whole frames from {@code afterTs} until they reach {@code throughTs} or about {@code maxBytes};
   * null if the first is not here. All withhold the same partitions, or the reader would want
   * repairs that nobody else in its site is getting.
   */
  @Nullable Frame read(long afterTs, long throughTs, int maxBytes) {
    List<Frame> frames = new ArrayList<>();
    long total = 0;
    int found =
        Collections.binarySearch(
            kept,
            new Frame(afterTs, afterTs, 0, FORGOTTEN.encoded()),
            Comparator.comparingLong(Frame::closedTs));
    for (Frame frame :
        kept.subList(Math.max(first, found >= 0 ? found + 1 : -found - 1), kept.size())) {
      total += frame.encoded().length;
      boolean enough =
          frames.isEmpty()
              ? frame.afterTs() > afterTs
              : frame.afterTs() >= throughTs
                  || total > maxBytes
                  || frame.withheld() != frames.getFirst().withheld();
      if (enough) {
        break;
      }
      frames.add(frame);
    }
    return frames.isEmpty() ? null : Frame.join(frames);
  }

  private static long cost(Frame frame) {
    return FRAME_OVERHEAD_BYTES + frame.encoded().length;
  }
}

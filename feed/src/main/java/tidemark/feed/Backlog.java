package tidemark.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.log.Frame;

/** The newest unbroken stretch of the log that fits a budget. */
final class Backlog {
  private static final long FRAME_OVERHEAD_BYTES = 128;

  private final long budgetBytes;
  private final TreeMap<Long, Frame> byClosedTs = new TreeMap<>();
  private long bytes;
  private long closedTs;

  Backlog(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** A frame that does not follow the last one starts a new stretch. */
  void append(Frame frame) {
    if (frame.afterTs() != closedTs) {
      clear();
    }
    closedTs = frame.closedTs();
    byClosedTs.put(closedTs, frame);
    bytes += cost(frame);
    while (bytes > budgetBytes) {
      bytes -= cost(byClosedTs.pollFirstEntry().getValue());
    }
  }

  void clear() {
    byClosedTs.clear();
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
    for (Frame frame : byClosedTs.tailMap(afterTs, false).values()) {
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

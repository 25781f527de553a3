package tidemark.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.log.Frame;

/** Puts frames that come late, twice or overlapping into one unbroken line. */
final class Reassembly {
  /** Set high, so that the budget also bounds the time that it takes to look for gaps. */
  private static final long FRAME_OVERHEAD_BYTES = 1024;

  /** The timestamps above {@code afterTs} and up to {@code throughTs}. */
  record Gap(long afterTs, long throughTs) {
    long length() {
      return throughTs - afterTs;
    }
  }

  private final long budgetBytes;
  private final TreeMap<Long, Frame> early = new TreeMap<>();
  private long earlyBytes;
  private long positionTs;

  Reassembly(long positionTs, long budgetBytes) {
    this.positionTs = positionTs;
    this.budgetBytes = budgetBytes;
  }

  /** The end of the last frame taken. */
  long positionTs() {
    return positionTs;
  }

  void add(Frame frame) {
    Frame rival = early.get(frame.afterTs());
    if (frame.closedTs() <= positionTs || (rival != null && rival.closedTs() >= frame.closedTs())) {
      return;
    }
    early.put(frame.afterTs(), frame);
    earlyBytes += cost(frame) - (rival == null ? 0 : cost(rival));
    while (earlyBytes > budgetBytes && early.lastKey() > positionTs) {
      earlyBytes -= cost(early.pollLastEntry().getValue());
    }
  }

  /** Takes the frame that starts at the position, if it is here and ends by {@code limitTs}. */
  @Nullable Frame poll(long limitTs) {
    while (!early.isEmpty()) {
      Frame first = early.firstEntry().getValue();
      if (first.afterTs() > positionTs || first.closedTs() > limitTs) {
        return null;
      }
      early.pollFirstEntry();
      earlyBytes -= cost(first);
      if (first.closedTs() > positionTs) {
        Frame next = first.after(positionTs);
        positionTs = next.closedTs();
        return next;
      }
    }
    return null;
  }

  /** What is missing up to a timestamp, in order. */
  List<Gap> gaps(long throughTs) {
    List<Gap> gaps = new ArrayList<>();
    long coveredTs = positionTs;
    for (Frame frame : early.headMap(throughTs, false).values()) {
      if (frame.afterTs() > coveredTs) {
        gaps.add(new Gap(coveredTs, frame.afterTs()));
      }
      coveredTs = Math.max(coveredTs, frame.closedTs());
    }
    if (coveredTs < throughTs) {
      gaps.add(new Gap(coveredTs, throughTs));
    }
    return gaps;
  }

  private static long cost(Frame frame) {
    return FRAME_OVERHEAD_BYTES + frame.encoded().length;
  }
}

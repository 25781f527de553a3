package tidemark.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.Frame;

/**
 * Fetches the log that a disk has missed, a few stretches at a time and no faster than the disk
 * takes them. The node meanwhile follows the live log, and so holds up none of its neighbours.
 */
final class CatchUp {
  private static final int MAX_STRETCHES = 8;
  private static final long PAUSE_NANOS = 200 * Scheduler.MILLIS;

  /** Stretches grow until they bring this much. */
  private static final int AMPLE_BYTES = 768 << 10;

  private static final long FIRST_LENGTH = 1_000_000;

  private static final class Stretch {
    final long afterTs;
    final long throughTs;
    boolean asked;
    @Nullable Frame frame;

    Stretch(long afterTs, long throughTs) {
      this.afterTs = afterTs;
      this.throughTs = throughTs;
    }
  }

  private final Scheduler scheduler;
  private final PastLog log;
  private final TreeMap<Long, Stretch> stretches = new TreeMap<>();
  private long plannedTs;
  private long length = FIRST_LENGTH;
  private long quietUntilNanos;
  private boolean lost;

  CatchUp(Scheduler scheduler, PastLog log, long afterTs) {
    this.scheduler = scheduler;
    this.log = log;
    this.plannedTs = afterTs;
  }

  /** Whether home no longer keeps a part that is needed. */
  boolean isLost() {
    return lost;
  }

  /** Takes the frames that follow without a gap on those taken before. */
  List<Frame> take() {
    List<Frame> frames = new ArrayList<>();
    for (Map.Entry<Long, Stretch> first = stretches.firstEntry();
        first != null && first.getValue().frame != null;
        first = stretches.firstEntry()) {
      frames.add(first.getValue().frame);
      stretches.pollFirstEntry();
    }
    return frames;
  }

  void askUpTo(long goalTs) {
    if (scheduler.nowNanos() < quietUntilNanos) {
      return;
    }
    while (stretches.size() < MAX_STRETCHES && plannedTs < goalTs) {
      plannedTs = plan(plannedTs, goalTs);
    }
    // The first ones only, since one that came back cut short leaves more to ask for.
    stretches.values().stream()
        .limit(MAX_STRETCHES)
        .filter(one -> !one.asked)
        .toList()
        .forEach(this::ask);
  }

  private long plan(long afterTs, long limitTs) {
    long throughTs = afterTs + Math.min(length, limitTs - afterTs);
    stretches.put(afterTs, new Stretch(afterTs, throughTs));
    return throughTs;
  }

  private void ask(Stretch stretch) {
    stretch.asked = true;
    log.fetch(
        stretch.afterTs,
        stretch.throughTs,
        Reply.of(frame -> onFrame(stretch, frame), error -> onError(stretch, error)));
  }

  private void onFrame(Stretch stretch, Frame frame) {
    if (!stretch.equals(stretches.get(stretch.afterTs))) {
      return;
    }
    stretch.frame = frame;
    // One large frame may span many stretches, and home sends it only once.
    if (frame.closedTs() > stretch.throughTs) {
      skipThrough(stretch, frame.closedTs());
    }
    long brought = frame.closedTs() - stretch.afterTs;
    if (frame.closedTs() < stretch.throughTs) {
      length = Math.max(brought, (stretch.throughTs - stretch.afterTs) / MAX_STRETCHES + 1);
      for (long rest = frame.closedTs(); rest < stretch.throughTs; ) {
        rest = plan(rest, stretch.throughTs);
      }
    } else if (frame.encoded().length < AMPLE_BYTES) {
      length = Math.max(length, 2 * brought);
    }
  }

  private void skipThrough(Stretch brought, long ts) {
    for (Stretch later :
        List.copyOf(stretches.subMap(brought.afterTs, false, ts, false).values())) {
      if (later.frame == null && later.throughTs <= ts) {
        stretches.remove(later.afterTs);
      }
    }
    plannedTs = Math.max(plannedTs, ts);
  }

  private void onError(Stretch stretch, SqlException error) {
    stretch.asked = false;
    lost |= error.state().equals(SqlState.READ_REFUSED);
    quietUntilNanos = scheduler.nowNanos() + PAUSE_NANOS;
  }
}

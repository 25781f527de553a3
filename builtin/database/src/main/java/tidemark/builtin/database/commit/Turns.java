package tidemark.builtin.database.commit;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.BulkRewrite;
import tidemark.builtin.database.txn.Request;

/**
 * Makes bulk rewrites of the same rows run one after another, in the order of their arrival. Side
 * by side, all but one would do the whole work, lose, and do it again.
 */
public final class Turns {
  public static final int MAX_WAITING = 64;

  private static final class Place {
    final BulkRewrite rewrite;

    /** Null once the turn has come. */
    @Nullable Runnable start;

    Place(BulkRewrite rewrite, @Nullable Runnable start) {
      this.rewrite = rewrite;
      this.start = start;
    }
  }

  private final Executor sequencer;
  private final Map<Request, Place> line = new LinkedHashMap<>();

  Turns(Executor sequencer) {
    this.sequencer = sequencer;
  }

  /** Gives a part its turn now, unless one that came before it may read the same rows. */
  boolean tryTake(Request request, BulkRewrite rewrite) {
    Place place = new Place(rewrite, null);
    boolean isFree = isFirst(place);
    if (isFree) {
      line.put(request, place);
    }
    return isFree;
  }

  /** Runs the task when the part's turn has come. False if too many are waiting. */
  boolean await(Request request, BulkRewrite rewrite, Runnable start) {
    if (line.values().stream().filter(place -> place.start != null).count() >= MAX_WAITING) {
      return false;
    }
    line.put(request, new Place(rewrite, start));
    advance();
    return true;
  }

  void leave(Request request) {
    if (line.remove(request) != null) {
      advance();
    }
  }

  private void advance() {
    for (Place place : line.values()) {
      if (place.start != null && isFirst(place)) {
        sequencer.execute(place.start);
        place.start = null;
      }
    }
  }

  private boolean isFirst(Place place) {
    return line.values().stream()
        .takeWhile(other -> !other.equals(place))
        .noneMatch(earlier -> earlier.rewrite.mayOverlap(place.rewrite));
  }
}

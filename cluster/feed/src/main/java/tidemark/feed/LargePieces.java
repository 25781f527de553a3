package tidemark.feed;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.log.Frame;
import tidemark.net.Departures;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * The large pieces of the log that are on their way to caches. A cache cannot know where frames
 * end, so it asks for one large frame in many slices, and again when a thin link keeps it waiting.
 * One copy answers them all.
 */
final class LargePieces {
  private static final int LEAST_BYTES = 128 << 10;

  /** Until a piece has arrived, its cache may send more requests for it. */
  private static final long CROSSING_NANOS = Scheduler.SECONDS;

  private static final class Leaving {
    final Peer to;
    final long afterTs;
    final long closedTs;
    final boolean isOversized;
    long queuedNanos;

    Leaving(Peer to, Frame frame, boolean isOversized, long nowNanos) {
      this.to = to;
      afterTs = frame.afterTs();
      closedTs = frame.closedTs();
      this.isOversized = isOversized;
      queuedNanos = nowNanos;
    }
  }

  private final Scheduler scheduler;
  private final int pieceBytes;
  private final Departures<Leaving> departures;
  private final List<Leaving> leaving = new ArrayList<>();

  LargePieces(Scheduler scheduler, Network network, int pieceBytes) {
    this.scheduler = scheduler;
    this.pieceBytes = pieceBytes;
    departures =
        new Departures<>(
            scheduler,
            network,
            CROSSING_NANOS / 10,
            piece -> piece.queuedNanos = scheduler.nowNanos());
  }

  void add(Peer to, Frame frame, byte[] message) {
    if (message.length >= LEAST_BYTES) {
      Leaving piece =
          new Leaving(to, frame, frame.encoded().length > pieceBytes, scheduler.nowNanos());
      leaving.add(piece);
      departures.add(piece, message);
    }
  }

  /** Whether they have all that is asked for, or it reaches a frame too large to send twice. */
  boolean answer(Peer to, Fetch fetch) {
    leaving.removeIf(piece -> scheduler.nowNanos() - piece.queuedNanos > CROSSING_NANOS);
    long coveredTs = fetch.afterTs();
    for (Leaving piece : leaving) {
      if (piece.to.equals(to) && piece.afterTs <= coveredTs && coveredTs < piece.closedTs) {
        coveredTs = piece.closedTs;
        if (piece.isOversized || fetch.throughTs() <= coveredTs) {
          return true;
        }
      }
    }
    return false;
  }

  /** Those to a site have been taken back. */
  void forget(String site) {
    leaving.removeIf(piece -> piece.to.site().equals(site));
  }
}

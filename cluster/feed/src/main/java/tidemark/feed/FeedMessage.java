package tidemark.feed;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.log.EarlyFrame;
import tidemark.log.Frame;
import tidemark.net.Peer;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.origin.Testimony;
import tidemark.protocol.Chain;

/** What the two ends of the log, and the caches of a site, say to each other. */
sealed interface FeedMessage {
  /** In place of a partition: the log itself, rather than one partition's withheld rows. */
  int WHOLE_LOG = Frame.PARTITIONS;

  /** In place of a request id: nobody asked for this piece. */
  long PUSHED = 0;

  /** A cache asks home who its relay is, other than one that did not answer. */
  record Discover(String suspect) implements FeedMessage {}

  /** Home names a relay, which may be the cache that asked. */
  record Appointment(Peer relay) implements FeedMessage {}

  /**
   * A relay asks for proof of freshness, and renews its lease on the live stream.
   *
   * @param history home's id for the one that the relay has joined
   * @param marks home answers only if its log lacks none of them
   */
  record Probe(
      long term,
      long sequence,
      int followers,
      UUID history,
      UUID epoch,
      long positionTs,
      List<LogMark> marks)
      implements FeedMessage {}

  /**
   * The leader committed {@code closedTs} after the probe arrived, which was at {@code
   * homeWallMicros} by its wall clock. Rivals relay the same site.
   */
  record Answer(
      long term,
      long sequence,
      Epochs epochs,
      long closedTs,
      long keptAfterTs,
      long homeWallMicros,
      List<Peer> rivals)
      implements FeedMessage {}

  /** A cache that has no proof, and may be no relay, tells home what it has seen. */
  record Seen(Testimony testimony) implements FeedMessage {}

  /** A cache that joins drops what it has seen, so home hears of that first. */
  record JoinRequest(Testimony testimony) implements FeedMessage {}

  record Joined(long ts, byte[] catalog, History history) implements FeedMessage {}

  record Fetch(UUID epoch, int partition, long requestId, long afterTs, long throughTs)
      implements FeedMessage {}

  /**
   * A stretch of the log, or of one partition's rows. It may be more or less than was asked.
   *
   * @param isToSoleRelay whether home vouches that any proof below the frame's end which is still
   *     good in the site has come through the relay that it sent this to
   */
  record Piece(
      Epochs epochs,
      int partition,
      long requestId,
      Frame frame,
      List<Chain.Link> links,
      boolean isToSoleRelay)
      implements FeedMessage {
    Piece(Epochs epochs, int partition, long requestId, Frame frame, List<Chain.Link> links) {
      this(epochs, partition, requestId, frame, links, false);
    }
  }

  /** It travels down the site's tree as pieces do, but nobody keeps it or asks for it. */
  record Early(UUID epoch, EarlyFrame frame) implements FeedMessage {}

  record NoPiece(UUID epoch, int partition, long requestId, Reason reason) implements FeedMessage {}

  /** Why a fetch brought nothing. */
  enum Reason {
    TRY_LATER,
    /** The relay does not have it. */
    ASK_HOME,
    /** Home no longer has it, or the relay itself had to skip it. */
    LOST
  }

  /** A member is alive. This is also its probe: the relay echoes the first two fields. */
  record Heartbeat(
      long incarnation, long sentNanos, long viewTerm, long viewVersion, List<LogMark> marks)
      implements FeedMessage {}

  /** The relay is alive, and has got this far. */
  record Status(Progress progress, @Nullable Proof proof) implements FeedMessage {}

  /** The members of a site: the relay, then the others in the order in which they came. */
  record View(long term, long version, List<Peer> members) implements FeedMessage {}

  /** A member no longer follows this relay. */
  record Leave() implements FeedMessage {}

  /** A relay has given way to another. */
  record Redirect(Peer relay) implements FeedMessage {}

  /** Two relays compare their claims. Only a reply shows that messages pass both ways. */
  record Contest(boolean hearsHome, int followers, boolean isReply) implements FeedMessage {}

  /** Home's answer to a probe that the relay sent after it had received the heartbeat. */
  record Proof(
      long incarnation,
      long sentNanos,
      Epochs epochs,
      long closedTs,
      long keptAfterTs,
      long homeWallMicros,
      String leader,
      long roundTripNanos) {}

  /** How much of the log a node has. */
  record Progress(UUID epoch, long positionTs, List<Behind> behind) {
    long watermark(int partition) {
      for (Behind each : behind) {
        if (each.partition() == partition) {
          return each.watermark();
        }
      }
      return positionTs;
    }
  }

  record Behind(int partition, long watermark) {}
}

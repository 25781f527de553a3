package tidemark.protocol;

import java.util.List;
import java.util.UUID;
import tidemark.core.Reply;
import tidemark.log.EarlyFrame;
import tidemark.log.Frame;
import tidemark.net.Peer;
import tidemark.origin.History;
import tidemark.sql.catalog.Catalog;

/** A cache's share of its site's link to home: the log, proof of freshness, and its neighbours. */
public interface Feed extends HomeRoute {
  /** What {@link #freshnessFloor} gives when it has no proof. */
  long UNPROVED = -1;

  /** Takes the log. */
  interface Listener {
    /**
     * The log starts, or starts afresh, just after {@code ts}. Nothing from before is of use. The
     * history has the name of the {@link Branch} as its id.
     */
    void onJoin(History history, long ts, Catalog catalog);

    /** The next frame, which starts exactly where the last one, or the join, ended. */
    void onFrame(Frame frame);

    /**
     * It may overlap earlier ones and the frames, or leave a gap. It may come on another thread,
     * and so be of a history that the listener has just left.
     */
    default void onEarly(UUID history, EarlyFrame frame) {}

    /** Rows that frames already given had withheld, in the form of {@link Frame#only}. */
    void onRepair(Frame repair);

    /** The site's live members have changed. */
    void onMembers(List<Peer> members);
  }

  void start(Listener listener);

  /**
   * The lowest timestamp known to cover every write that was confirmed {@code maxStalenessNanos}
   * before {@code arrivalNanos}, in a history; or {@link #UNPROVED}. Any thread may ask this, the
   * time at home, and whether there is a fresh proof.
   */
  long freshnessFloor(UUID history, long arrivalNanos, long maxStalenessNanos);

  /**
   * Fetches some of the joined history's log after a timestamp, and maybe more or less than up to
   * the other. Fails with 72000 if that part is no longer kept, and otherwise may be asked again.
   */
  void fetchLog(long afterTs, long throughTs, Reply<Frame> reply);

  /** Asks home itself for the log up to a timestamp, since the site's relay may have stalled. */
  void hurry(long ts);

  /** The highest timestamp up to which this node has had a partition's records in full. */
  long watermark(int partition);

  /** The site's live caches, this one included. Only a hint. */
  List<Peer> members();

  /** The timestamp of the newest proof, or 0. Any thread may ask. */
  long provedTs();

  /** What {@code now()} gives in the built-in database, or 0. A far site adds the way to home. */
  default long nowMicros() {
    return homeMicros();
  }

  /** See {@link tidemark.origin.Backend#isTimeInDoubt}. The next proof or two settle it. */
  boolean isTimeInDoubt();
}

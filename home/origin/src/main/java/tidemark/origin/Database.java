package tidemark.origin;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Reply;
import tidemark.log.Frame;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;

/**
 * One replica of the database, as the rest of its node sees it. All calls and replies are on the
 * node's scheduler thread, and none blocks. It shows nothing that is not durable on a majority.
 */
public interface Database {
  /** The SQLSTATE of a request that this replica cannot take now. Another one may. */
  String UNAVAILABLE = "57P03";

  /** How long after its {@code issuedTs} a write may still be run. Outcomes are kept for longer. */
  long WRITE_LIFETIME_MICROS = 10_000_000;

  /** Follows the log as this replica applies it. */
  interface LogListener {
    /** The next frame. It leaves a gap only when the replica has jumped ahead by a snapshot. */
    void onFrame(Frame frame);
  }

  /** Null until the replica has recovered far enough to answer. */
  @Nullable History history();

  /** Why this replica waits and takes no part, in words for an operator; null if it does not. */
  default @Nullable String obstacle() {
    return null;
  }

  /** The name of the replica that is believed to lead, if any. */
  @Nullable String leader();

  /** The end of the last frame given to listeners. Every later request sees at least this. */
  long closedTs();

  /** The catalog at {@link #closedTs}. */
  Catalog catalog();

  void follow(LogListener listener);

  /**
   * Commits a batch that starts after this call, which proves that this replica still leads, and
   * gives its closed timestamp once listeners have had it. Calls share batches.
   */
  void prove(Reply<Long> reply);

  /**
   * Runs a write at most once, however often and at whichever replica it is asked for. A repeat
   * gets the first one's outcome, be that an error. Fails with {@link #UNAVAILABLE} or 53000 when
   * this attempt has no outcome to give, and with 08007 when the write is too old to tell.
   *
   * @param issuedTs the time at home when the write was first sent, the same in every attempt
   */
  void write(Write write, long issuedTs, Reply<WriteOutcome> reply);

  /**
   * Runs a query at the newest snapshot, or at {@code pinnedTs} if that is not 0. A pinned snapshot
   * must be closed, and fails with 40001 once it is forgotten.
   */
  void read(Call call, long pinnedTs, Reply<Fill> reply);

  /**
   * Copies ranges at the newest snapshot, one slice each. A slice that reaches {@code maxBytes}
   * ends early, after at least one row. A range of an index that does not exist gets no slice.
   *
   * @param encode turns the slices into the reply, off the scheduler thread
   */
  void fetch(
      List<KeyRange> ranges,
      int maxBytes,
      Function<List<Slice>, byte[]> encode,
      Reply<byte[]> reply);

  void layout(int indexId, Reply<Layout> reply);

  /**
   * The log from a timestamp below {@link #closedTs}: at least one batch, and about {@code
   * maxBytes} at most. Fails with 72000 if that part is no longer kept.
   */
  void readLog(long afterTs, int maxBytes, Reply<Frame> reply);
}

package tidemark.origin;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;

/**
 * What a client's session needs from its node, be that a cache or a database replica. Calls that
 * take a reply, and the replies, are on the node's scheduler thread; the others may come from any.
 * A reply may come before the call returns. Every request is answered within five seconds, unless a
 * live home is still running it. Those seconds include {@code waitedNanos}, which its statement has
 * already spent on other requests.
 */
public interface Backend {
  /** The node's newest catalog, or null if it may be behind the token. */
  @Nullable Catalog catalogAt(long token);

  /** A catalog that is as fresh as a read with this token and staleness would be. */
  void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply);

  /**
   * Succeeds as the node's log reaches a token, or soon after the wait if it does not. The value
   * says which.
   */
  default void awaitLog(long token, long waitNanos, Reply<Boolean> reply) {
    catalog(
        token,
        Read.MAX_STALENESS_NANOS,
        0,
        Reply.of(_ -> reply.succeed(catalogAt(token) != null), _ -> reply.succeed(false)));
  }

  /** The log as a read with this token and staleness finds it; null if the node follows none. */
  default @Nullable LogSight sight(long token, long maxStalenessNanos) {
    return null;
  }

  /** False for a home node, which never has a {@link #sight}. */
  default boolean followsLog() {
    return true;
  }

  /**
   * The last seal, if the early changes are whole from there up to a later token, and so show that
   * the catalog is the same. Otherwise the token. Any thread may ask.
   */
  default long standInFor(long token) {
    return token;
  }

  /**
   * How far the log or the early changes have come; {@code Long.MAX_VALUE} if the node gets none of
   * those. Any thread may ask.
   */
  default long reachedTs() {
    return Long.MAX_VALUE;
  }

  /**
   * Runs a task once {@link #reachedTs} is beyond a timestamp, or after some milliseconds if it is
   * not. Any thread may ask, and any may run the task.
   */
  default void awaitBeyond(long ts, Runnable task) {
    task.run();
  }

  /** Whether home, which is in touch, has yet to seal a timestamp. Any thread may ask. */
  default boolean isAheadOfHome(long ts) {
    return false;
  }

  /** See {@link tidemark.log.EarlyLog#commitTsOf}. Any thread may ask. */
  default long commitTsOf(int xid) {
    return 0;
  }

  /** Has the node fetch its log up to a timestamp straight from home, unless it has that. */
  default void hurryLog(long ts) {}

  /** The time at home, in microseconds since 1970; 0 until home has been heard from. */
  long nowMicros();

  /**
   * Whether the node's wall clock has leapt since it last had that time. Its machine may then have
   * been frozen, along with the clock by which it counts.
   */
  default boolean isTimeInDoubt() {
    return false;
  }

  /** Succeeds once the node has had home's time again. */
  default void awaitTime(long waitedNanos, Reply<Boolean> reply) {
    reply.succeed(true);
  }

  void read(Read read, long waitedNanos, Reply<ReadResult> reply);

  /**
   * The same for a token that may turn out to be needlessly high.
   *
   * @param enoughTs gives, on the caller's thread, a timestamp that will do in its place
   */
  default void read(Read read, LongSupplier enoughTs, Reply<ReadResult> reply) {
    read(read, 0, reply);
  }

  /** The same for a caller that takes only a reply that comes before this returns. */
  default void readAtOnce(Read read, Reply<ReadResult> reply) {
    read(read, 0, reply);
  }

  /**
   * The same for a {@link LoopReader}'s loop. If the read has only had to wait for the log, {@code
   * tryAgain} may be called instead of the reply, which spares this thread the query.
   */
  default void readOrHandBack(
      Read read, long waitedNanos, Reply<ReadResult> reply, Runnable tryAgain) {
    read(read, waitedNanos, reply);
  }

  /** A hint that these are about to be read, so that their waits for memory can overlap. */
  default void expect(List<Call> reads) {}

  /** Answers those reads of one other thread that need not wait for anything. */
  interface LoopReader {
    /** Says that these have arrived, and are about to be read with the very same arrays. */
    default void expect(List<Call> reads) {}

    /** Returns false, having sent no reply, if the read must be passed to {@link Backend#read}. */
    boolean tryRead(Read read, Reply<ReadResult> reply);

    /** What to pass on in the place of the read that it has just failed to answer. */
    default Read remainderOf(Read read) {
      return read;
    }

    /** Whether an answer that has just crossed to this thread may still be given to a client. */
    default boolean mayStillServe(ReadResult result) {
      return true;
    }
  }

  default LoopReader newLoopReader() {
    return (_, _) -> false;
  }

  /**
   * Fails only with 53000 or 08007, or with 57014 if it ceased to be wanted before it was sent. A
   * statement's own error is part of the outcome, and so is 57014 if home stopped it in time.
   */
  void write(Write write, long waitedNanos, Reply<WriteOutcome> reply);

  /** Lines that say how this node would answer a read: its ranges, partitions and what is held. */
  void explain(Call call, Reply<List<String>> reply);

  /** Whether the node can answer reads now. */
  boolean isReady();

  /** Whether rows that it plans to hold are still on their way. Any thread may ask. */
  default boolean isWarming() {
    return false;
  }

  /** Whether it can answer, but still lacks rows that a neighbour has. */
  default boolean isCold() {
    return false;
  }

  /** What keeps the node from being ready, if that is known and an operator may have to act. */
  default @Nullable String obstacle() {
    return null;
  }
}

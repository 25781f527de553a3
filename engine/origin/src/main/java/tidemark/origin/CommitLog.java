package tidemark.origin;

import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.log.Frame;
import tidemark.sql.catalog.Catalog;

/** A replica's log, and what it knows of who leads. It is all that a site's feed needs. */
public interface CommitLog {
  /** Follows the log as this replica applies it. */
  interface LogListener {
    /** The next frame. It leaves a gap only when the replica has jumped ahead by a snapshot. */
    void onFrame(Frame frame);

    /** Later frames may be of another log, in which the same timestamps mean other rows. */
    default void onBreak() {}
  }

  /** Runs a task at each {@link LogListener#onBreak}. */
  default void atEachBreak(Runnable task) {
    follow(
        new LogListener() {
          @Override
          public void onFrame(Frame frame) {}

          @Override
          public void onBreak() {
            task.run();
          }
        });
  }

  /** Null until the replica has recovered far enough to answer. */
  @Nullable History history();

  /** Why this replica waits and takes no part, in words for an operator; null if it does not. */
  default @Nullable String obstacle() {
    return null;
  }

  /**
   * While it is, its proofs are only for judging what caches have seen, and no read may use one.
   */
  default boolean isListening() {
    return false;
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

  /** The same for a caller that can wait some tens of milliseconds, if that makes it cheaper. */
  default void proveAtLeisure(Reply<Long> reply) {
    prove(reply);
  }

  /** The log after this timestamp is kept, and its marks with it. */
  long keptAfterTs();

  /**
   * Whether a mark that is not older than the kept log is none of its own. It may read the disk.
   */
  boolean lacks(LogMark mark);

  /**
   * Has the leader soon start an epoch that follows no other, so that all caches drop what they
   * hold. It is for when two logs have had the same one.
   */
  default void forgetEpochs() {}

  /**
   * The log from a timestamp below {@link #closedTs}: at least one batch, and about {@code
   * maxBytes} at most. Fails with 72000 if that part is no longer kept.
   */
  void readLog(long afterTs, int maxBytes, Reply<Frame> reply);
}

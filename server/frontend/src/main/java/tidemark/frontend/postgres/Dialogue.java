package tidemark.frontend.postgres;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.session.Turn;

/**
 * A logged-in client's session as its {@link Connection} drives it, whichever kind of database is
 * behind it. It writes to its port's output, which the connection sends before any other's turn.
 */
interface Dialogue {
  /** How a dialogue asks for another turn, which never begins before the call has returned. */
  interface Waker {
    void wake();

    /** Even with no delay, the loop polls its sockets first. */
    void wakeAfter(long delayNanos);

    void closeAfter(Throwable bug);
  }

  /** Ends the start-up. */
  void greet(int processId, int secretKey);

  /** Queues what the client has sent. */
  void take(byte[] bytes);

  /** Gives false if the turn has been put off. */
  boolean beginTurn();

  /** Takes one step, unless it has to wait for the client, the backend or home. */
  boolean step(Turn turn);

  void endTurn();

  /** Whether what has been written can leave with an answer that is still to come. */
  default boolean canHoldOutput() {
    return false;
  }

  default void onFlushed() {}

  boolean wantsInput(boolean isClientReading);

  /** Whether what the client sent before it left is still run, as PostgreSQL does. */
  boolean outlastsClient();

  boolean isBusy();

  /** Whether the last word was ReadyForQuery, outside a transaction. */
  boolean isIdle();

  boolean isOver();

  /** The message with which it is over, if it has one. */
  byte @Nullable [] lastWord();

  /**
   * The error with which to close it now, which must not pass off a commit as failed. Null if it is
   * in the middle of a message.
   */
  @Nullable SqlException explain(SqlException reason);

  long heldBytes();

  void cancel();

  /** Rolls back whatever is open. */
  void close();
}

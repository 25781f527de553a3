package tidemark.session.passage;

import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** What a client is told when its way to PostgreSQL has failed. */
enum Loss {
  UNSENT_READ(SqlState.READ_REFUSED),
  UNSENT_WRITE(SqlState.OVERLOADED),
  LOST_READ(SqlState.READ_REFUSED),
  /** A transaction that began in what was sent is gone, and no commit was sent. */
  LOST_WRITE("08006"),
  /** It may still be running, so its session ends before it can send a write that would pass it. */
  IN_DOUBT(SqlState.OUTCOME_UNKNOWN),
  /** The session has lost what PostgreSQL held for it, and nothing has committed. */
  LOST_SESSION("08006");

  /** What may have become of all that PostgreSQL has not confirmed. */
  enum Stake {
    /** It is proved to change nothing. */
    READS,
    /** It may write, but no commit has been sent. */
    WRITES,
    COMMIT
  }

  private final String state;

  Loss(String state) {
    this.state = state;
  }

  /**
   * @param wasOpen false if nothing has left the node
   */
  static Loss of(boolean wasOpen, Hold hold, Stake stake) {
    if (!wasOpen) {
      return stake == Stake.READS ? UNSENT_READ : UNSENT_WRITE;
    }
    return switch (hold) {
      case CLOSED, LOAN ->
          switch (stake) {
            case READS -> LOST_READ;
            case WRITES -> LOST_WRITE;
            case COMMIT -> IN_DOUBT;
          };
      case TRANSACTION, PIN, PIN_AND_TRANSACTION -> stake == Stake.COMMIT ? IN_DOUBT : LOST_SESSION;
    };
  }

  boolean endsSession() {
    return this == LOST_SESSION || this == IN_DOUBT;
  }

  SqlException error() {
    String cause = "the connection to PostgreSQL was lost";
    return switch (this) {
      case UNSENT_READ, UNSENT_WRITE ->
          new SqlException(state, "the statement was not run: home does not answer");
      case LOST_READ, LOST_WRITE, LOST_SESSION -> new SqlException(state, cause);
      case IN_DOUBT -> inDoubt(cause);
    };
  }

  static SqlException inDoubt(String cause) {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN, "the transaction may have committed: " + cause);
  }
}

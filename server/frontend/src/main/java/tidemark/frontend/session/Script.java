package tidemark.frontend.session;

import tidemark.core.SqlException;

/**
 * The statements that a client has already sent, after the one that is running. Looking at them
 * changes nothing that the client can see.
 */
public interface Script {
  /** Nothing more is known. */
  Script UNKNOWN = () -> scope -> Gap.UNKNOWN;

  Cursor lookAhead();

  /** Walks the script. */
  interface Cursor {
    /**
     * What comes next, prepared in the given scope. It vouches that nothing before it will fail,
     * and throws {@code SqlException} if something will.
     */
    Next next(StatementContext scope);

    /**
     * Has the statement at which {@link #next} threw fail so in its turn, whatever the schema is by
     * then.
     */
    default void keepFailure(SqlException error) {}
  }

  /** An {@link Execution} or a {@link Gap}. */
  sealed interface Next permits Execution, Gap {}

  /** What a script has besides statements. */
  enum Gap implements Next {
    /** The end of a pipeline or of a message, where an implicit transaction commits. */
    END_OF_GROUP,
    /** The end of what can be foreseen. */
    UNKNOWN
  }
}

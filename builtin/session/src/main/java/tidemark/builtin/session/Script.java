package tidemark.builtin.session;

import tidemark.core.SqlException;

/**
 * The statements that a client has already sent, after the one that is running. Looking at them
 * changes nothing that the client can see.
 */
interface Script {
  /** Nothing more is known. */
  Script UNKNOWN = _ -> () -> Gap.UNKNOWN;

  /** The statements are prepared in the fork. */
  Cursor lookAhead(StatementContext fork);

  /** Walks the script. */
  interface Cursor {
    /**
     * What comes next. It vouches that nothing before it will fail, and throws {@code SqlException}
     * if something will.
     */
    Next next();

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

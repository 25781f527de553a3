package tidemark.pgclient.effects;

/** Something that SQL may do, besides reading tables and writing to those that it names. */
public enum Effect {
  WRITES_ANYTHING,

  /** A trigger, rule, cascade or routine has a say in which rows change, or how. */
  WRITES_INDIRECTLY,

  /** A rule may give it rows, which PostgreSQL sends only in answer to a simple query. */
  FIRES_RULE,

  /** It may leave a trigger of the user's to run at the commit. */
  DEFERS_TRIGGER,

  /** That trigger's own writes may defer a check or a trigger in turn. */
  DEFERS_AGAIN,

  /** It changes one of PostgreSQL's own settings beyond its transaction. */
  CHANGES_SETTINGS,

  /**
   * For a while at least, it changes the role, or a setting on which the meaning of a statement can
   * depend.
   */
  CHANGES_MEANINGS,

  /** For a while at least, it may change how PostgreSQL finds the end of a string or a name. */
  CHANGES_SYNTAX,

  /** It may give a custom setting its default again. */
  RESETS,

  /** It changes any setting, the role included, until its transaction ends. */
  SETS_LOCALLY,
  /** A routine or a block sets {@code tidemark.max_staleness}, which the site cannot see. */
  SETS_STALENESS,

  /**
   * A routine sets what is the site's to keep for its client: the transaction's mode, when its
   * constraints are checked, or one of Tidemark's own settings.
   */
  SETS_FOR_CALLER,

  /** It takes a lock that a mere read does not, until its transaction ends. */
  LOCKS,
  /**
   * Others can see what it does besides changing rows, as with a notification or a large object.
   */
  ACTS,
  /** It leaves a lock, a cursor, a temporary object, a prepared statement or a listener. */
  HOLDS,

  /** It gives up one of those. */
  RELEASES,

  /** A routine opens a cursor, which lasts until its transaction ends. */
  OPENS_CURSOR,

  /** It leaves something that PostgreSQL has no way to show, such as a seed for random numbers. */
  HIDES_STATE,

  /** It runs code that cannot be read: another language's, or SQL that it computes. */
  RUNS_UNREAD_CODE,

  /** Nothing proves that this code leaves no state that PostgreSQL has no way to show. */
  KEEPS_UNREAD_STATE,

  /**
   * It may make the name of a custom setting known to its connection, and home cannot tell which.
   */
  ADDS_UNREAD_NAMES,

  /** A routine runs its arguments as they are, and so does whatever those do. */
  RUNS_ARGUMENT,

  /** It may use any relation, as by computing a name. */
  NAMES_ANY_RELATION,

  /** It has SQL's {@code EXECUTE}, and so does whatever the session has prepared. */
  RUNS_PREPARED,

  /** It calls a routine of the user's, whose plans stay on the connection. */
  RUNS_ROUTINES,

  /** It has an operator beyond those of arithmetic, comparison and concatenation. */
  USES_RARE_OPERATOR,

  /** It calls a routine that may catch an error, or that may read or set a timeout. */
  NOTICES_TIMEOUT,

  /** It calls a routine whose variables keep, on the connection, the user's types as they were. */
  FIXES_TYPES,

  /** Another search path or role would have found other types for those variables. */
  FIXES_TYPES_BY_PATH,

  /** Its value depends on a table, a setting, the role or the clock. */
  READS_STATE,

  /** It may read a setting whose name it computes, or state inside a library. */
  READS_UNREAD_STATE,

  /** It could tell that it shares its transaction with others, or that this is rolled back. */
  NEEDS_OWN_TRANSACTION,

  /** A procedure or a block commits or rolls back, which it may not inside a transaction. */
  ENDS_TRANSACTION,

  /** It asks when its statement began. */
  TIMES_STATEMENT,

  /** It calls a routine that reads state but is marked immutable, so that plans keep its value. */
  FOLDS_STATE,

  /** It reads {@code pg_prepared_statements}. */
  LISTS_PREPARED,

  ADVANCES_SEQUENCES,

  /** It asks what a sequence last gave the session. */
  RECALLS_SEQUENCES
}

package tidemark.core;

/** The SQLSTATE codes that have a meaning of their own in Tidemark. */
public final class SqlState {
  /** Freshness cannot be proved, and home cannot be reached in time. */
  public static final String READ_REFUSED = "72000";

  /** Shed under overload, or never sent. Nothing was done. */
  public static final String OVERLOADED = "53000";

  public static final String OUTCOME_UNKNOWN = "08007";
  public static final String SERIALIZATION_FAILURE = "40001";
  public static final String INVALID_PARAMETER_VALUE = "22023";
  public static final String FEATURE_NOT_SUPPORTED = "0A000";
  public static final String PROGRAM_LIMIT_EXCEEDED = "54000";
  public static final String PROTOCOL_VIOLATION = "08P01";
  public static final String INTERNAL_ERROR = "XX000";
  public static final String CANCELLED = "57014";

  /** A result is too large for one message, and is to be asked for in pages. No client sees it. */
  public static final String NEEDS_PAGES = "54T01";

  /** Passes between nodes only: the query has run out of patience, and is left to PostgreSQL. */
  public static final String TOO_SLOW = "54T02";

  /** Stays within a node: only PostgreSQL has the rows that the read's transaction has written. */
  public static final String MEETS_OWN_WRITE = "55T09";

  private SqlState() {}
}

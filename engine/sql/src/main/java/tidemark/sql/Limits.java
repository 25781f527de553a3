package tidemark.sql;

import tidemark.core.Rows;

/** The bounds on one statement. Beyond them it fails with class 54, and nothing is done. */
public final class Limits {
  public static final int STATEMENT_CHARS = 16 << 20;
  public static final int STATEMENT_TOKENS = 500_000;
  public static final int STATEMENTS_PER_MESSAGE = 100_000;

  /** Of parentheses, and of {@code CASE} and prefix operators. */
  public static final int NESTING = 64;

  public static final int SUBQUERY_DEPTH = 16;

  /** Of an expression's tree, which a chain such as {@code a + b + c} also deepens. */
  public static final int EXPRESSION_DEPTH = 256;

  public static final int PARAMETERS = 65_535;
  public static final int COLUMNS = 1_600;
  public static final int INDEX_COLUMNS = 32;
  public static final int INDEXES_PER_TABLE = 64;
  public static final int KEY_BYTES = 2_700;
  public static final int RELATIONS_PER_SELECT = 32;

  /** Of a query with all that enclose it, since each relation deepens the executor's stack. */
  public static final int NESTED_RELATIONS = 96;

  public static final int NAME_BYTES = 63;
  public static final int RESULT_BYTES = 64 << 20;
  public static final int ARRAY_ELEMENTS = 100_000;
  public static final int ROW_BYTES = Rows.MAX_BYTES;
  public static final int TEXT_CHARS = 16 << 20;

  /** For all of a statement's sorts, groups and hash tables, as estimated. */
  public static final long WORKING_BYTES = 256 << 20;

  /** The old and new rows of one mutation. */
  public static final int CHANGED_BYTES = 512 << 20;

  public static final long ROWS_VISITED = 1_000_000_000;

  /** Past this many, a scan's further ranges are recorded as one that covers them all. */
  public static final int RANGES_PER_SCAN = 10_000;

  /** Likewise once the keys of a statement's ranges come to so much. */
  public static final int RANGE_BYTES = 2 << 20;

  private Limits() {}
}

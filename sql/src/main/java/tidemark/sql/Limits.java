package tidemark.sql;

import tidemark.core.Rows;

/** The bounds on one statement. Beyond them it fails with class 54, and nothing is done. */
final class Limits {
  static final int STATEMENT_CHARS = 16 << 20;
  static final int STATEMENT_TOKENS = 500_000;
  static final int STATEMENTS_PER_MESSAGE = 100_000;

  /** Of parentheses, and of {@code CASE} and prefix operators. */
  static final int NESTING = 64;

  static final int SUBQUERY_DEPTH = 16;

  /** Of an expression's tree, which a chain such as {@code a + b + c} also deepens. */
  static final int EXPRESSION_DEPTH = 256;

  static final int PARAMETERS = 65_535;
  static final int COLUMNS = 1_600;
  static final int INDEX_COLUMNS = 32;
  static final int INDEXES_PER_TABLE = 64;
  static final int KEY_BYTES = 2_700;
  static final int RELATIONS_PER_SELECT = 32;

  /** Of a query with all that enclose it, since each relation deepens the executor's stack. */
  static final int NESTED_RELATIONS = 96;

  static final int NAME_BYTES = 63;
  static final int RESULT_BYTES = 64 << 20;
  static final int ROW_BYTES = Rows.MAX_BYTES;
  static final int TEXT_CHARS = 16 << 20;

  /** For all of a statement's sorts, groups and hash tables, as estimated. */
  static final long WORKING_BYTES = 256 << 20;

  /** The old and new rows of one mutation. */
  static final int CHANGED_BYTES = 512 << 20;

  static final long ROWS_VISITED = 1_000_000_000;

  /** Past this many, a scan's further ranges are recorded as one that covers them all. */
  static final int RANGES_PER_SCAN = 10_000;

  private Limits() {}
}

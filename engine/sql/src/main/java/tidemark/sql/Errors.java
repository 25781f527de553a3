package tidemark.sql;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** The errors that several parts of the SQL layer raise. */
public final class Errors {
  private static final int MAX_QUOTED_CHARS = 100;

  private Errors() {}

  public static SqlException unsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  /** For text that the grammar does not know, and that PostgreSQL may or may not take. */
  public static SqlException unsupportedNear(String text) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the syntax at or near \"" + shorten(text) + "\" is not supported, or is wrong");
  }

  public static SqlException syntax(String message) {
    return new SqlException("42601", message);
  }

  public static SqlException syntaxNear(String problem, String text) {
    return syntax(problem + " at or near \"" + shorten(text) + "\"");
  }

  public static SqlException limit(String message) {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
  }

  public static SqlException tooDeep() {
    return new SqlException("54001", "statement is nested too deeply");
  }

  @FormatMethod
  public static SqlException of(String state, @FormatString String format, Object... arguments) {
    return new SqlException(state, format.formatted(arguments));
  }

  /** Bounds a query's columns, sort keys, group keys or aggregates. */
  public static void checkListLength(int length) {
    if (length > Limits.COLUMNS) {
      throw of("54011", "a query's lists can have at most %d entries", Limits.COLUMNS);
    }
  }

  public static void checkArrayLength(long elements) {
    if (elements > Limits.ARRAY_ELEMENTS) {
      throw limit("an array may have " + Limits.ARRAY_ELEMENTS + " elements at most");
    }
  }

  public static void checkTextLength(long chars) {
    if (chars > Limits.TEXT_CHARS) {
      throw limit("text is longer than " + Limits.TEXT_CHARS + " characters");
    }
  }

  public static SqlException noColumn(String table, String column) {
    return of("42703", "column \"%s\" of relation \"%s\" does not exist", column, table);
  }

  public static SqlException noParameter(String name) {
    return of("42P02", "there is no parameter %s", name);
  }

  public static SqlException repeatedColumn(String column) {
    return of("42701", "column \"%s\" specified more than once", column);
  }

  private static String shorten(String text) {
    return text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS));
  }
}

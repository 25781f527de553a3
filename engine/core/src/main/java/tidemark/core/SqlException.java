package tidemark.core;

import java.util.Objects;
import java.util.OptionalInt;

/**
 * An error that reaches the client. It is an answer rather than a bug, so it has no stack trace.
 */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final int NO_ROW = -1;

  private final String state;
  private final int argumentRow;

  public SqlException(String state, String message) {
    this(state, message, NO_ROW);
  }

  private SqlException(String state, String message, int argumentRow) {
    super(message, null, false, false);
    this.state = state;
    this.argumentRow = argumentRow;
  }

  /** The outcome of work that was stopped because nobody wanted it any more. */
  public static SqlException cancelled() {
    return new SqlException(
        SqlState.CANCELLED, "canceling statement: nobody waits for it any more");
  }

  public boolean is(String otherState) {
    return state.equals(otherState);
  }

  /** The same error, as raised while a statement ran with this of its rows of arguments, from 0. */
  public SqlException inArgumentRow(int row) {
    return new SqlException(state, getMessage(), row);
  }

  public OptionalInt argumentRow() {
    return argumentRow == NO_ROW ? OptionalInt.empty() : OptionalInt.of(argumentRow);
  }

  /** The five-character SQLSTATE. */
  public String state() {
    return state;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  public void writeTo(ByteWriter out) {
    out.string(state).string(getMessage()).varLong(argumentRow + 1L);
  }

  public static SqlException readFrom(ByteReader in) {
    return new SqlException(in.string(), in.string(), in.varInt() - 1);
  }
}

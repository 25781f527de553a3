package tidemark.core;

import java.util.Objects;

/**
 * An error that reaches the client. It is an answer rather than a bug, so it has no stack trace.
 */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String state;

  public SqlException(String state, String message) {
    super(message, null, false, false);
    this.state = state;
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
    out.string(state).string(getMessage());
  }

  public static SqlException readFrom(ByteReader in) {
    return new SqlException(in.string(), in.string());
  }
}

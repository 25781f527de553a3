package tidemark.core;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.slf4j.LoggerFactory;

/**
 * An error that reaches the client. It is an answer rather than a bug, so it has no stack trace.
 */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final int NO_ROW = -1;

  /** What a client is told besides the message. Ordinals are stored, so a new one goes last. */
  public enum Field {
    DETAIL('D'),
    SCHEMA('s'),
    TABLE('t'),
    COLUMN('c'),
    CONSTRAINT('n');

    private final char code;

    Field(char code) {
      this.code = code;
    }

    /** Its letter in PostgreSQL's protocol. */
    public char code() {
      return code;
    }
  }

  private final String state;
  private final int argumentRow;
  private final EnumMap<Field, String> fields;

  /** What to tell the client. A bug costs one request its answer, and nobody else. */
  public static SqlException of(Throwable failure) {
    if (failure instanceof SqlException answer) {
      return answer;
    }
    LoggerFactory.getLogger(SqlException.class).error("A request failed unexpectedly", failure);
    return new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
  }

  public SqlException(String state, String message) {
    this(state, message, NO_ROW, new EnumMap<>(Field.class));
  }

  private SqlException(
      String state, String message, int argumentRow, EnumMap<Field, String> fields) {
    super(message, null, false, false);
    this.state = state;
    this.argumentRow = argumentRow;
    this.fields = fields;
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
    return new SqlException(state, getMessage(), row, fields);
  }

  public SqlException with(Field field, String value) {
    EnumMap<Field, String> more = new EnumMap<>(fields);
    more.put(field, value);
    return new SqlException(state, getMessage(), argumentRow, more);
  }

  public Map<Field, String> fields() {
    return Collections.unmodifiableMap(fields);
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

  /**
   * Each field comes first, after an empty string. No state is empty, so what release 0.1.0 stored
   * reads as an error with no fields.
   */
  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter out) {
    fields.forEach((field, value) -> out.string("").varLong(field.ordinal()).string(value));
    out.string(state).string(getMessage()).varLong(argumentRow + 1L);
  }

  @SuppressWarnings("EnumOrdinal")
  public static SqlException readFrom(ByteReader in) {
    EnumMap<Field, String> fields = new EnumMap<>(Field.class);
    String state = in.string();
    for (; state.isEmpty(); state = in.string()) {
      int ordinal = in.varInt();
      if (ordinal >= Field.values().length) {
        throw ByteReader.malformed();
      }
      fields.put(Field.values()[ordinal], in.string());
    }
    return new SqlException(state, in.string(), in.varInt() - 1, fields);
  }
}

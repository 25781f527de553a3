package tidemark.sql;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * A statement with everything that its result depends on, besides the tables.
 *
 * @param arguments the parameter values, encoded as one row
 * @param nowMicros what {@code now()} gives, in microseconds since 1970
 * @param patienceNanos how long a node may work on it, if PostgreSQL could answer instead; else 0
 */
public record Call(
    Shape shape, byte[] arguments, String timeZone, long nowMicros, long patienceNanos) {
  /** A query that has read fewer rows has been held up, and is not slow itself. */
  private static final long LEAST_SLOW_ROWS = 20_000;

  public Call(Shape shape, byte[] arguments, String timeZone, long nowMicros) {
    this(shape, arguments, timeZone, nowMicros, 0);
  }

  /** Whether a run that has taken so long over so many rows should end with {@link #tooSlow}. */
  public boolean isOverdue(long elapsedNanos, long rows) {
    return patienceNanos > 0 && elapsedNanos > patienceNanos && rows >= LEAST_SLOW_ROWS;
  }

  public static SqlException tooSlow() {
    return new SqlException(
        SqlState.TOO_SLOW,
        "it takes a site longer than a trip to PostgreSQL does, or too much memory");
  }

  /** The call without its signature, which is of no more use once it has run. */
  public Call unsigned() {
    return new Call(shape.unsigned(), arguments, timeZone, nowMicros);
  }

  public void writeTo(ByteWriter out) {
    shape.viewpoint().writeTo(out.int64(shape.signature()).varLong(patienceNanos));
    writeUnsigned(out);
  }

  public static Call readFrom(ByteReader in) {
    return readFrom(in, in.int64(), in.varLong(), Viewpoint.readFrom(in));
  }

  private static Call readFrom(
      ByteReader in, long signature, long patienceNanos, Viewpoint viewpoint) {
    return new Call(
        Shape.readFrom(in, signature, viewpoint),
        in.bytes(),
        in.string(),
        in.varLong(),
        patienceNanos);
  }

  /** The form that the log stores. */
  public void writeUnsigned(ByteWriter out) {
    shape.writeUnsigned(out);
    out.bytes(arguments).string(timeZone).varLong(nowMicros);
  }

  public static Call readUnsigned(ByteReader in) {
    return readFrom(in, Shape.UNSIGNED, 0, Viewpoint.PUBLIC);
  }
}

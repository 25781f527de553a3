package tidemark.sql;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A statement with everything that its result depends on, besides the tables.
 *
 * @param arguments the parameter values, encoded as one row
 * @param nowMicros what {@code now()} gives, in microseconds since 1970
 */
public record Call(Shape shape, byte[] arguments, String timeZone, long nowMicros) {
  public void writeTo(ByteWriter out) {
    shape.writeTo(out);
    out.bytes(arguments).string(timeZone).varLong(nowMicros);
  }

  public static Call readFrom(ByteReader in) {
    return new Call(Shape.readFrom(in), in.bytes(), in.string(), in.varLong());
  }
}

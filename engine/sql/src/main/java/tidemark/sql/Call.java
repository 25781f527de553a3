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
  /** The call without its signature, which is of no more use once it has run. */
  public Call unsigned() {
    return new Call(shape.unsigned(), arguments, timeZone, nowMicros);
  }

  public void writeTo(ByteWriter out) {
    shape.viewpoint().writeTo(out.int64(shape.signature()));
    writeUnsigned(out);
  }

  public static Call readFrom(ByteReader in) {
    return readFrom(in, in.int64(), Viewpoint.readFrom(in));
  }

  private static Call readFrom(ByteReader in, long signature, Viewpoint viewpoint) {
    return new Call(
        Shape.readFrom(in, signature, viewpoint), in.bytes(), in.string(), in.varLong());
  }

  /** The form that the log stores. */
  public void writeUnsigned(ByteWriter out) {
    shape.writeUnsigned(out);
    out.bytes(arguments).string(timeZone).varLong(nowMicros);
  }

  public static Call readUnsigned(ByteReader in) {
    return readFrom(in, Shape.UNSIGNED, Viewpoint.PUBLIC);
  }
}

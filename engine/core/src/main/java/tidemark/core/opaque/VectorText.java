package tidemark.core.opaque;

import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.function.Supplier;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/** Prints pgvector's types from their binary forms, each of which has an unused field. */
record VectorText(ByteBuffer in) {
  String dense() {
    return bracketed(() -> number(in.getFloat()));
  }

  String halved() {
    return bracketed(() -> number(Float.float16ToFloat(in.getShort())));
  }

  /** The positions come before all the values, and count from 0. */
  String sparse() {
    int dimensions = in.getInt();
    int count = in.getInt();
    in.getInt();
    ByteBuffer positions = in.slice();
    in.position(in.position() + count * Integer.BYTES);
    String elements =
        OpaqueText.joined(",", count, () -> (positions.getInt() + 1) + ":" + number(in.getFloat()));
    return "{" + elements + "}/" + dimensions;
  }

  private String bracketed(Supplier<String> element) {
    int dimensions = in.getChar();
    in.getChar();
    return "[" + OpaqueText.joined(",", dimensions, element) + "]";
  }

  private static String number(double value) {
    return TextFormat.format(SqlType.REAL, value, ZoneOffset.UTC);
  }
}

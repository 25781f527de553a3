package tidemark.core.opaque;

import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/** Prints the geometric types from their binary forms. */
record ShapeText(ByteBuffer in) {
  String point() {
    return "(" + number() + "," + number() + ")";
  }

  String line() {
    return "{" + OpaqueText.joined(",", 3, this::number) + "}";
  }

  String segment() {
    return "[" + points(2) + "]";
  }

  String box() {
    return points(2);
  }

  String path() {
    boolean isClosed = in.get() != 0;
    return isClosed ? polygon() : "[" + points(in.getInt()) + "]";
  }

  String polygon() {
    return "(" + points(in.getInt()) + ")";
  }

  String circle() {
    return "<" + point() + "," + number() + ">";
  }

  private String points(int count) {
    return OpaqueText.joined(",", count, this::point);
  }

  private String number() {
    return TextFormat.format(SqlType.DOUBLE, in.getDouble(), ZoneOffset.UTC);
  }
}

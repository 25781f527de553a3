package tidemark.core;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** A {@code bytea} is held as its text in hexadecimal, which sorts as its bytes do. */
final class ByteaText {
  private static final String PREFIX = "\\x";

  private ByteaText() {}

  static String of(byte[] bytes, int offset, int length) {
    return PREFIX + HexFormat.of().formatHex(bytes, offset, offset + length);
  }

  static byte[] bytes(String value) {
    return HexFormat.of().parseHex(value, PREFIX.length(), value.length());
  }

  static String parse(String text) {
    boolean isHex =
        text.startsWith(PREFIX)
            && text.length() % 2 == 0
            && text.chars().skip(PREFIX.length()).allMatch(HexFormat::isHexDigit);
    if (!isHex && text.contains("\\")) {
      throw ValueErrors.unsupported("a bytea written with escapes or spaces");
    }
    byte[] bytes = isHex ? bytes(text) : text.getBytes(StandardCharsets.UTF_8);
    return of(bytes, 0, bytes.length);
  }
}

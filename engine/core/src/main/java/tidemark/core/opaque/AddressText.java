package tidemark.core.opaque;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The text of an {@code inet} or a {@code cidr}. */
final class AddressText {
  private static final int WORDS = 8;

  private AddressText() {}

  /** The binary form is a family, the mask's bits, a flag for cidr, a length and the address. */
  static String format(byte[] binary) {
    int bits = binary[1] & 0xFF;
    byte[] address = Arrays.copyOfRange(binary, 4, binary.length);
    String host = address.length == 4 ? dotted(address) : version6(address);
    return binary[2] != 0 || bits != Byte.SIZE * address.length ? host + "/" + bits : host;
  }

  /** The last four bytes. */
  private static String dotted(byte[] address) {
    return IntStream.range(address.length - 4, address.length)
        .mapToObj(i -> Integer.toString(address[i] & 0xFF))
        .collect(Collectors.joining("."));
  }

  private static String version6(byte[] address) {
    char[] words = new char[WORDS];
    ByteBuffer.wrap(address).asCharBuffer().get(words);
    int gapEnd = 0;
    int gapLength = 0;
    for (int i = 0, zeros = 0; i < WORDS; i++) {
      zeros = words[i] == 0 ? zeros + 1 : 0;
      if (zeros > gapLength) {
        gapEnd = i + 1;
        gapLength = zeros;
      }
    }
    if (gapLength < 2) {
      return hex(words, 0, WORDS);
    }
    if (gapEnd == gapLength && (gapLength == 6 || (gapLength == 5 && words[5] == 0xFFFF))) {
      return (gapLength == 6 ? "::" : "::ffff:") + dotted(address);
    }
    return hex(words, 0, gapEnd - gapLength) + "::" + hex(words, gapEnd, WORDS);
  }

  private static String hex(char[] words, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> Integer.toHexString(words[i]))
        .collect(Collectors.joining(":"));
  }
}

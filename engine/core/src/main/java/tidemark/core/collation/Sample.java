package tidemark.core.collation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tidemark.core.Keys;

/**
 * Text that a server and a node both sort, since equal versions do not rule out a patched library.
 * It has every character of the living alphabets and some of the rest, every pair of ASCII letters,
 * and every short word of the characters on which locales differ most.
 */
public final class Sample {
  public static final List<String> TEXTS = texts();

  private Sample() {}

  public static long hash(List<String> sorted) {
    byte[] bytes = String.join("\0", sorted).getBytes(StandardCharsets.UTF_8);
    return Keys.hash(bytes, 0, bytes.length);
  }

  static long hashIn(Comparator<byte[]> order) {
    return hash(
        TEXTS.stream()
            .map(text -> text.getBytes(StandardCharsets.UTF_8))
            .sorted(order)
            .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
            .toList());
  }

  private static List<String> texts() {
    List<String> texts = new ArrayList<>();
    for (int c = 1; c <= Character.MAX_CODE_POINT; c += stepAfter(c)) {
      if (Character.getType(c) != Character.SURROGATE) {
        texts.add(Character.toString(c));
      }
    }
    List<String> pieces =
        List.of("a", "A", "c", "h", "s", "ä", "ß", "\u0301", "1", "2", " ", "-", "_", "я");
    for (String first : pieces) {
      for (String second : pieces) {
        texts.add(first + second);
        pieces.forEach(third -> texts.add(first + second + third));
      }
    }
    for (char first = 'A'; first <= 'z'; first++) {
      for (char second = 'a'; second <= 'z'; second++) {
        texts.add("" + first + second);
      }
    }
    return List.copyOf(texts);
  }

  /** Ideographs, Korean syllables and the higher planes are too many to take whole. */
  private static int stepAfter(int c) {
    boolean isAlphabetic =
        c < 0x3400 || (c >= 0xA000 && c < 0xAC00) || (c >= 0xF900 && c < 0x10000);
    return isAlphabetic ? 1 : c < 0x20000 ? 61 : 4099;
  }
}

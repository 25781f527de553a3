package tidemark.core.collation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tidemark.core.Keys;

/**
 * Text that a server and a node both sort, since equal versions do not rule out a patched library.
 * It has characters from all over Unicode, and every short word of those on which locales differ.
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
    for (int c = 1; c <= Character.MAX_CODE_POINT; c += c < 0x530 ? 1 : c < 0x20000 ? 61 : 4099) {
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
    return List.copyOf(texts);
  }
}

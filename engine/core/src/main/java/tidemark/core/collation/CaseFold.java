package tidemark.core.collation;

import java.util.Locale;

/**
 * Text without its case, for the key of an index. It is coarser than any collation's {@code lower}
 * and {@code upper}, so one index serves them all and outlives a change of the locale. It works a
 * character at a time, so a prefix stays a prefix.
 */
public final class CaseFold {
  /**
   * The ends of the ranges that are kept: Latin, Greek, Cyrillic and scripts without case. Others
   * still gain capitals in new versions of Unicode, and a stored key must not depend on the JDK.
   */
  private static final char[] KEPT = {
    0, 0x17F, 0x3AC, 0x3CE, 0x430, 0x52F, 0x590, 0x109F, 0x1E00, 0x1EFF, 0x3040, 0x9FFF, 0xAC00,
    0xD7A3
  };

  private CaseFold() {}

  /** It stops once it has so many characters. */
  public static String of(String text, int maxLength) {
    StringBuilder folded = new StringBuilder(Math.min(text.length(), maxLength));
    for (int i = 0; i < text.length() && folded.length() < maxLength; i++) {
      char character = text.charAt(i);
      if (character < 0x80) {
        folded.append(Character.toLowerCase(character));
      } else {
        String lower = String.valueOf(character).toLowerCase(Locale.ROOT);
        String same = lower.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
        same.chars().filter(CaseFold::isKept).forEach(folded::appendCodePoint);
      }
    }
    return folded.substring(0, Math.min(folded.length(), maxLength));
  }

  private static boolean isKept(int character) {
    for (int i = 0; i < KEPT.length; i += 2) {
      if (character <= KEPT[i + 1]) {
        return character >= KEPT[i];
      }
    }
    return false;
  }
}

package tidemark.node.status;

import java.util.List;
import java.util.Locale;

/** Figures and lists as they are written in a sentence. */
public final class Words {
  private static final int MAX_NAMED = 6;

  private Words() {}

  public static String duration(long millis) {
    long seconds = millis / 1_000;
    if (seconds < 2) {
      return millis + " ms";
    } else if (seconds < 120) {
      return seconds + " s";
    } else if (seconds < 2 * 3_600) {
      return seconds / 60 + " min";
    }
    return seconds < 2 * 86_400 ? seconds / 3_600 + " h" : seconds / 86_400 + " days";
  }

  public static String size(long bytes) {
    if (bytes < 1 << 20) {
      return (bytes >> 10) + " kB";
    }
    return bytes < 1 << 30
        ? (bytes >> 20) + " MB"
        : String.format(Locale.ROOT, "%.1f GB", bytes / (double) (1 << 30));
  }

  /** As in "a, b and c". A long list ends in a count. */
  static String list(List<?> items) {
    List<String> names = items.stream().map(Object::toString).toList();
    if (names.size() == 1) {
      return names.getFirst();
    }
    int before = Math.min(names.size(), MAX_NAMED) - 1;
    return String.join(", ", names.subList(0, before))
        + " and "
        + (names.size() > MAX_NAMED ? names.size() - before + " more" : names.getLast());
  }

  /** The word that agrees with so many. */
  static String agreeing(List<?> items, String one, String several) {
    return items.size() == 1 ? one : several;
  }
}

package tidemark.frontend.routing.overwrite;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.SqlType;

/**
 * Short marks of values, by which a write is seen to put back what was read. A collision only costs
 * a needless refusal.
 */
final class Prints {
  /** Among a write's, for a value whose meaning the site cannot tell. */
  static final int UNREAD = 0x7F4A7C15;

  static final int OF_NULL = 0x9E3779B9;
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}\\p{N}.-]+");

  private Prints() {}

  /**
   * One for how a value is written, and one for what it means if the site can tell.
   *
   * @param given its text as a string, its binary form as bytes, or null
   */
  static Set<Integer> of(@Nullable Object given, @Nullable SqlType type, Operands operands) {
    if (given == null) {
      return Set.of(OF_NULL);
    }
    Object value = type == null || type.standsForMany() ? null : operands.read(given, type);
    int loose = hasManySpellings(type) ? ofWords(given) : hash(given);
    return Set.copyOf(List.of(hash(given), hash(value == null ? given : value), loose));
  }

  /** Drivers write arrays and documents with their own spaces, quotes and order. */
  static boolean hasManySpellings(@Nullable SqlType type) {
    return type != null && !Operands.canRead(type);
  }

  /** That of a whole is the sum of those of its parts. */
  static int ofWords(Object given) {
    String text =
        given instanceof byte[] bytes
            ? new String(bytes, StandardCharsets.UTF_8)
            : given.toString();
    return BETWEEN_WORDS
        .splitAsStream(text)
        .mapToInt(word -> word.isEmpty() ? 0 : (int) Keys.mix(word.hashCode()))
        .sum();
  }

  static int hash(Object value) {
    return switch (value) {
      case byte[] bytes -> Arrays.hashCode(bytes);
      case BigDecimal number -> number.stripTrailingZeros().hashCode();
      case List<?> elements ->
          elements.stream().map(each -> each == null ? OF_NULL : hash(each)).toList().hashCode();
      // A short text's hash is a small number too.
      case Long number -> Long.hashCode(Keys.mix(number + 1));
      default -> value.hashCode();
    };
  }
}

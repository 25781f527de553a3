package tidemark.frontend.routing.overwrite;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.SqlType;

/**
 * Short marks of values, by which a write is seen to put back what was read. A collision only costs
 * a needless refusal.
 */
final class Prints {
  private static final int OF_NULL = 0x9E3779B9;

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
    return Set.copyOf(List.of(hash(given), hash(value == null ? given : value)));
  }

  private static int hash(Object value) {
    return switch (value) {
      case byte[] bytes -> Arrays.hashCode(bytes);
      case BigDecimal number -> number.stripTrailingZeros().hashCode();
      // A short text's hash is a small number too.
      case Long number -> Long.hashCode(Keys.mix(number + 1));
      default -> value.hashCode();
    };
  }
}

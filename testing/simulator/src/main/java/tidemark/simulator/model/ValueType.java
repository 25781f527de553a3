package tidemark.simulator.model;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A column's type. The model holds only small numbers, which a type maps to values in order. */
enum ValueType {
  INTEGER,
  BIGINT,
  TEXT,
  /** Long enough that a few rows fill one of a cache's pages. */
  LONG_TEXT,
  UNIQUE_ID,
  DATE,
  NUMERIC;

  String sql() {
    return switch (this) {
      case UNIQUE_ID -> "uuid";
      case LONG_TEXT -> "text";
      default -> name().toLowerCase(Locale.ROOT);
    };
  }

  @Nullable Object value(@Nullable Long number) {
    if (number == null) {
      return null;
    }
    return switch (this) {
      case INTEGER -> number;
      case BIGINT -> (number - 3) * 10_000_000_000L;
      case TEXT -> "key-" + (1000 + number);
      case LONG_TEXT -> "long-" + (1000 + number) + ".".repeat(40 * (int) (number & 7));
      case UNIQUE_ID -> new UUID(number << 48, 7);
      case DATE -> 9000 + number;
      case NUMERIC -> BigDecimal.valueOf(3 * number + 1, 1);
    };
  }
}

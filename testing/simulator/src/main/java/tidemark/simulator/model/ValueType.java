package tidemark.simulator.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A column's type. The model holds only small numbers, which a type maps to values in order.
 *
 * <p>The types of one {@link #family} accept the same literals but read them differently, so a
 * statement that is understood under an old schema gives a wrong answer and not just an error.
 */
enum ValueType {
  INTEGER("integer", 23),
  BIGINT("bigint", 20),
  TEXT("text", 25),
  /** Long enough that a few rows fill one of a cache's pages. */
  LONG_TEXT("text", 25),
  UNIQUE_ID("uuid", 2950),
  DATE("date", 1082),
  NUMERIC("numeric", 1700),
  /** These three are written like {@code '007'}. */
  DIGITS_INTEGER("integer", 23),
  DIGITS_BIGINT("bigint", 20),
  DIGITS_TEXT("text", 25),
  /** These two are written as midnights and noons. A day forgets the noon. */
  DAY("date", 1082),
  MOMENT("timestamp without time zone", 1114);

  /** Added to the number of a text that was cast from an integer, and so has no leading zeros. */
  private static final long UNPADDED = 100;

  private static final LocalDate EPOCH = LocalDate.of(2000, 1, 1);
  private static final long FIRST_DAY = 9000;
  private static final long HALF_DAY_MICROS = 43_200_000_000L;

  final String sql;
  final int oid;

  ValueType(String sql, int oid) {
    this.sql = sql;
    this.oid = oid;
  }

  List<ValueType> family() {
    return switch (this) {
      case DIGITS_INTEGER, DIGITS_BIGINT, DIGITS_TEXT ->
          List.of(DIGITS_INTEGER, DIGITS_BIGINT, DIGITS_TEXT);
      case DAY, MOMENT -> List.of(DAY, MOMENT);
      default -> List.of(this);
    };
  }

  /** As a client writes it. */
  String literal(long number) {
    return switch (this) {
      case DIGITS_INTEGER, DIGITS_BIGINT -> DIGITS_TEXT.text(number);
      case DAY -> MOMENT.text(number);
      default -> text(number);
    };
  }

  /** The number that this type makes of a literal. */
  long read(long number) {
    return this == DAY ? number & ~1 : number;
  }

  boolean comparesWith(ValueType other) {
    return (this == DIGITS_TEXT) == (other == DIGITS_TEXT);
  }

  boolean isAssignableFrom(ValueType other) {
    return this == DIGITS_TEXT || other != DIGITS_TEXT;
  }

  long castFrom(ValueType other, long number) {
    return comparesWith(other) ? read(number) : number + UNPADDED;
  }

  /** As the server writes it. */
  String text(long number) {
    return switch (this) {
      case INTEGER -> Long.toString(number);
      case BIGINT -> Long.toString((number - 3) * 10_000_000_000L);
      case TEXT -> "key-" + (1000 + number);
      case LONG_TEXT -> "long-" + (1000 + number) + ".".repeat(40 * (int) (number & 7));
      case UNIQUE_ID -> new UUID(number << 48, 7).toString();
      case DATE -> EPOCH.plusDays(FIRST_DAY + number).toString();
      case NUMERIC -> BigDecimal.valueOf(3 * number + 1, 1).toString();
      case DIGITS_INTEGER, DIGITS_BIGINT -> Long.toString(number + 1);
      case DIGITS_TEXT ->
          number >= UNPADDED
              ? DIGITS_INTEGER.text(number - UNPADDED)
              : Long.toString(1001 + number).substring(1);
      case DAY -> DATE.text(number / 2);
      case MOMENT -> DAY.text(number) + (number % 2 == 0 ? " 00:00:00" : " 12:00:00");
    };
  }

  /** Null for a type that clients here send only as text. */
  byte @Nullable [] binary(long number) {
    return switch (this) {
      case INTEGER, DIGITS_INTEGER -> int32(Long.parseLong(text(number)));
      case BIGINT, DIGITS_BIGINT -> int64(Long.parseLong(text(number)));
      case TEXT, LONG_TEXT, DIGITS_TEXT -> text(number).getBytes(UTF_8);
      case UNIQUE_ID -> ByteBuffer.allocate(16).putLong(number << 48).putLong(7).array();
      case DATE -> int32(FIRST_DAY + number);
      case DAY -> DATE.binary(number / 2);
      case MOMENT -> int64((2 * FIRST_DAY + number) * HALF_DAY_MICROS);
      case NUMERIC -> null;
    };
  }

  private static byte[] int32(long value) {
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) value).array();
  }

  private static byte[] int64(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}

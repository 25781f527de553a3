package tidemark.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;

/** Values of every type, rich in the ones at which encodings change. */
final class Samples {
  record Typed(SqlType type, List<Object> values) {}

  private Samples() {}

  /** Some values of one type that can be in a key. */
  static Arbitrary<Typed> ofOneType(int count) {
    return Arbitraries.of(SqlType.class)
        .filter(type -> type != SqlType.UNKNOWN && type.isIndexable() && !type.isParameterText())
        .filter(type -> !type.standsForMany())
        .flatMap(type -> of(type).list().ofSize(count).map(values -> new Typed(type, values)));
  }

  static Arbitrary<Object> of(SqlType type) {
    return switch (type) {
      case BOOLEAN -> Arbitraries.of(true, false);
      case SMALLINT -> longs(Short.MIN_VALUE, Short.MAX_VALUE);
      case INTEGER -> longs(Integer.MIN_VALUE, Integer.MAX_VALUE);
      case BIGINT ->
          Combinators.combine(
                  Arbitraries.longs(),
                  Arbitraries.integers().between(0, 63),
                  Arbitraries.integers().between(-1, 1))
              .as((bits, shift, nudge) -> (bits << shift) + nudge);
      case DOUBLE ->
          Arbitraries.oneOf(
              Arbitraries.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MAX_VALUE),
              Arbitraries.doubles().asGeneric(),
              Arbitraries.randomValue(random -> Double.longBitsToDouble(random.nextLong())));
      case NUMERIC ->
          Combinators.combine(
                  Arbitraries.bigIntegers()
                      .between(BigInteger.TEN.pow(30).negate(), BigInteger.TEN.pow(30)),
                  Arbitraries.integers().between(0, 200))
              .as(BigDecimal::new);
      case REAL ->
          Arbitraries.randomValue(random -> (double) Float.intBitsToFloat(random.nextInt()));
      case BYTEA ->
          Arbitraries.bytes()
              .array(byte[].class)
              .ofMaxSize(70)
              .map(bytes -> ByteaText.of(bytes, 0, bytes.length));
      case TIME -> longs(0, DateTimes.MICROS_PER_DAY - 1);
      case DATE -> longs(-2_451_545, 2_145_031_948);
      case TIMESTAMP, TIMESTAMPTZ -> longs(-211_000_000_000_000_000L, 9_000_000_000_000_000_000L);
      case UUID -> Combinators.combine(Arbitraries.longs(), Arbitraries.longs()).as(UUID::new);
      default ->
          Arbitraries.of("a", "b", "\u0001", " ", "\"", "\\", ",", "é", "\uFFFD", "😀", "null")
              .list()
              .ofMaxSize(70)
              .map(parts -> String.join("", parts));
    };
  }

  private static Arbitrary<Object> longs(long low, long high) {
    return Arbitraries.longs().between(low, high).asGeneric();
  }
}

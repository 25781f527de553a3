package tidemark.simulator.model;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A table as it is created. All have the same columns, so that any two can be joined; their types,
 * keys and sizes vary.
 *
 * @param keyCount how many values {@code k} and {@code ref} take
 * @param compositeKey whether the primary key is {@code (k, n)} rather than {@code k}
 * @param unique whether {@code u} is unique
 */
record TableShape(
    String name,
    ValueType keyType,
    ValueType textType,
    int keyCount,
    boolean compositeKey,
    boolean unique) {
  static final int K = 0;
  static final int N = 1;
  static final int REF = 2;
  static final int A = 3;
  static final int B = 4;
  static final int S = 5;
  static final int U = 6;
  static final List<String> COLUMNS = List.of("k", "n", "ref", "a", "b", "s", "u");
  static final int WIDTH = COLUMNS.size();

  /** How many values the other columns take. */
  static final int SPREAD = 8;

  String createSql() {
    return ("CREATE TABLE IF NOT EXISTS %s (k %s, n integer NOT NULL, ref %s, a integer,"
            + " b integer NOT NULL, s text, u integer%s, PRIMARY KEY (%s))")
        .formatted(name, keyType.sql(), keyType.sql(), unique ? " UNIQUE" : "", keySql());
  }

  String keySql() {
    return compositeKey ? "k, n" : "k";
  }

  List<Integer> keyColumns() {
    return compositeKey ? List.of(K, N) : List.of(K);
  }

  ValueType type(int column) {
    return switch (column) {
      case K, REF -> keyType;
      case S -> textType;
      default -> ValueType.INTEGER;
    };
  }

  long key(@Nullable Long[] row) {
    long first = Objects.requireNonNull(row[K]) * SPREAD;
    return compositeKey ? first + Objects.requireNonNull(row[N]) : first;
  }

  long someValue(int column, RandomGenerator random) {
    return random.nextInt(
        switch (column) {
          case K, REF -> keyCount;
          case U -> keyCount * SPREAD;
          default -> SPREAD;
        });
  }

  /** Like {@link #someValue}, but sometimes null where the column allows it. */
  @Nullable Long someCell(int column, RandomGenerator random) {
    boolean isNull =
        switch (column) {
          case REF, A, S -> random.nextInt(8) == 0;
          case U -> random.nextInt(8) != 0;
          default -> false;
        };
    return isNull ? null : someValue(column, random);
  }
}

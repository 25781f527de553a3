package tidemark.simulator.model;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What stays the same when a table is dropped and made again. All have the same columns, so that
 * any two can be joined; their types, keys and sizes vary.
 *
 * @param keyCount how many values {@code k} and {@code ref} take
 * @param compositeKey whether the primary key is {@code (k, n)} rather than {@code k}
 * @param unique whether {@code u} is unique
 */
record TableShape(
    String name,
    ValueType keyType,
    ValueType familyOfS,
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

  String createSql(Layout layout) {
    StringBuilder sql = new StringBuilder("CREATE TABLE IF NOT EXISTS " + name + " (");
    for (int column : layout.order()) {
      sql.append(COLUMNS.get(column)).append(' ').append(type(column, layout).sql);
      sql.append(column == N || column == B ? " NOT NULL" : "");
      sql.append(column == U && unique ? " UNIQUE, " : ", ");
    }
    return sql + "PRIMARY KEY (" + keySql() + "))";
  }

  String keySql() {
    return compositeKey ? "k, n" : "k";
  }

  List<Integer> keyColumns() {
    return compositeKey ? List.of(K, N) : List.of(K);
  }

  ValueType type(int column, Layout layout) {
    return column == S ? layout.typeOfS() : spelling(column);
  }

  /** A type whose literals the column takes, whatever its layout. */
  ValueType spelling(int column) {
    return switch (column) {
      case K, REF -> keyType;
      case S -> familyOfS;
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

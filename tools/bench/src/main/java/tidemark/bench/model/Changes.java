package tidemark.bench.model;

import java.util.function.LongUnaryOperator;

/** What a write does to a {@link Model}. A write makes the same calls whatever the model holds. */
public interface Changes {
  /**
   * Any condition belongs inside {@code change}, so that a doubtful write marks every cell that it
   * might alter.
   */
  void update(int cell, long initial, LongUnaryOperator change);

  /** The row's first value is a {@code Long} that no other row of the owner has. */
  void insert(long owner, Object... row);
}

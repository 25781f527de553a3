package tidemark.core;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Receives the outcome of a request. Exactly one of its two kinds is given, once. */
public interface Reply<T> {
  void succeed(T value);

  void fail(SqlException error);

  /**
   * False once nobody waits for the outcome. Whoever does lengthy work asks now and then, and stops
   * with {@link SqlException#cancelled}. Any thread may ask, and it never turns true again.
   */
  default boolean isWanted() {
    return true;
  }

  /** For a step on the way to this reply: it fails this one, and is wanted as long as this is. */
  default <S> Reply<S> after(Consumer<S> onSuccess) {
    return of(onSuccess, this::fail, this::isWanted);
  }

  static <T> Reply<T> of(Consumer<T> onSuccess, Consumer<SqlException> onFailure) {
    return of(onSuccess, onFailure, () -> true);
  }

  static <T> Reply<T> of(
      Consumer<T> onSuccess, Consumer<SqlException> onFailure, BooleanSupplier isWanted) {
    return new Reply<>() {
      @Override
      public void succeed(T value) {
        onSuccess.accept(value);
      }

      @Override
      public void fail(SqlException error) {
        onFailure.accept(error);
      }

      @Override
      public boolean isWanted() {
        return isWanted.getAsBoolean();
      }
    };
  }
}

package tidemark.core;

import java.util.function.Consumer;

/** Receives the outcome of a request. Exactly one method is called, once. */
public interface Reply<T> {
  void succeed(T value);

  void fail(SqlException error);

  static <T> Reply<T> of(Consumer<T> onSuccess, Consumer<SqlException> onFailure) {
    return new Reply<>() {
      @Override
      public void succeed(T value) {
        onSuccess.accept(value);
      }

      @Override
      public void fail(SqlException error) {
        onFailure.accept(error);
      }
    };
  }
}

package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertFalse;

import tidemark.core.Reply;
import tidemark.core.SqlException;

/** A reply that a test can look at. */
final class Answer<T> implements Reply<T> {
  T value;
  SqlException error;

  boolean isDone() {
    return value != null || error != null;
  }

  @Override
  public void succeed(T result) {
    assertFalse(isDone(), "answered twice");
    value = result;
  }

  @Override
  public void fail(SqlException failure) {
    assertFalse(isDone(), "answered twice");
    error = failure;
  }
}

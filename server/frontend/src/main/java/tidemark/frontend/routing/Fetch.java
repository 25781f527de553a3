package tidemark.frontend.routing;

import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;

/**
 * A request to the backend, kept on the message that needs it. It may have been made ahead of that
 * message's turn, but never before the message arrived.
 */
final class Fetch<T> implements Reply<T> {
  /** What it was made under, which its user checks. */
  final Object basis;

  final long token;
  final long maxStalenessNanos;
  @Nullable T value;
  @Nullable SqlException error;
  volatile boolean isWanted = true;
  private @Nullable Runnable waiter;

  Fetch(Object basis, long token, long maxStalenessNanos) {
    this.basis = basis;
    this.token = token;
    this.maxStalenessNanos = maxStalenessNanos;
  }

  @Override
  public void succeed(T result) {
    value = result;
    wake();
  }

  @Override
  public void fail(SqlException failure) {
    error = failure;
    wake();
  }

  @Override
  public boolean isWanted() {
    return isWanted;
  }

  /** Whether the outcome is in. If it is not, {@code wake} runs when it comes. */
  boolean isDoneOr(Runnable wake) {
    waiter = wake;
    return value != null || error != null;
  }

  private void wake() {
    if (waiter != null) {
      waiter.run();
    }
  }
}

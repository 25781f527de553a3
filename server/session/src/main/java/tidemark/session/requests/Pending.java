package tidemark.session.requests;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;

/** A request to the backend, whose outcome a session asks for again each time it is woken. */
public class Pending<T> implements Reply<T> {
  /** A larger result that comes ahead of its turn is dropped, and asked for again then. */
  protected static final int MAX_EARLY_BYTES = 256 << 10;

  private @Nullable T value;
  private @Nullable SqlException error;
  private @Nullable Runnable waiter;
  private volatile boolean isAbandoned;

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
    return !isAbandoned;
  }

  /** Asks for the work to stop. An outcome still comes. */
  public final void abandon() {
    isAbandoned = true;
  }

  public final boolean isDone() {
    return value != null || error != null;
  }

  /** Whether the outcome is in. If it is not, {@code wake} runs when it comes. */
  public final boolean isDoneOr(Runnable wake) {
    if (isDone()) {
      return true;
    }
    waiter = wake;
    return false;
  }

  /** The value, or null if the request failed or has no outcome yet. */
  public final @Nullable T peek() {
    return value;
  }

  public final @Nullable SqlException error() {
    return error;
  }

  /** The value of a request that is done. Throws its error. */
  public final T get() {
    if (error != null) {
      throw error;
    }
    return Objects.requireNonNull(value);
  }

  private void wake() {
    if (waiter != null) {
      waiter.run();
    }
  }
}

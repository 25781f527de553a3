package tidemark.frontend.routing.state;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.origin.PendingWrites;
import tidemark.origin.ReadResult;
import tidemark.sql.Call;

/**
 * A request to the backend, kept on the message that needs it. It may have been made ahead of that
 * message's turn, but never before the message arrived.
 */
public final class Fetch<T> implements Reply<T> {
  private static final int MAX_EARLY_BYTES = 256 << 10;

  /** What it was made under, which its user checks. */
  public final Object basis;

  public final long token;
  public final long maxStalenessNanos;
  public @Nullable T value;
  public @Nullable SqlException error;
  public volatile boolean isWanted = true;

  /** Whether its message's turn has yet to come. A large result is then dropped. */
  public boolean isEarly;

  public boolean wasDropped;

  /** The one snapshot that it was to reflect, or 0. */
  public long pinnedTs;

  /** Null unless it is a read. */
  public @Nullable Call call;

  /** The writes of its role's other sessions that a read has to reflect besides its token. */
  public @Nullable PendingWrites others;

  private LongConsumer account = _ -> {};
  private long chargedBytes;
  private @Nullable Runnable waiter;

  public Fetch(Object basis, long token, long maxStalenessNanos) {
    this.basis = basis;
    this.token = token;
    this.maxStalenessNanos = maxStalenessNanos;
  }

  /** Has the bytes of its rows added to an account, until it is released. */
  public void chargeTo(LongConsumer bytes) {
    account = bytes;
  }

  void release() {
    account.accept(-chargedBytes);
    account = _ -> {};
    chargedBytes = 0;
  }

  @Override
  public void succeed(T result) {
    int bytes = result instanceof ReadResult read ? read.rows().bytes().length : 0;
    if (isEarly && bytes > MAX_EARLY_BYTES) {
      wasDropped = true;
      isWanted = false;
      return;
    }
    chargedBytes = bytes;
    account.accept(bytes);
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
  public boolean isDoneOr(Runnable wake) {
    waiter = wake;
    return value != null || error != null;
  }

  private void wake() {
    if (waiter != null) {
      waiter.run();
    }
  }
}

package tidemark.session.requests;

import java.util.Arrays;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.origin.ReadResult;
import tidemark.sql.Call;

/**
 * A request to the backend, kept on the message that needs it. It may have been made ahead of that
 * message's turn, but never before the message arrived.
 */
public final class Fetch<T> extends Pending<T> {

  /** The one snapshot that a read must reflect. */
  public record Pin(UUID history, long ts) {}

  /** What it was made under, which its user checks. */
  public final Object basis;

  public final long token;
  public final long maxStalenessNanos;

  /** Whether its message's turn has yet to come. A large result is then dropped. */
  public boolean isEarly;

  public boolean wasDropped;

  /** Null unless it is a read. */
  public @Nullable Call call;

  /** The shared token that a read has to reflect besides its own; -1 if it has none. */
  public long sharedTs = -1;

  public @Nullable Pin pin;

  private LongConsumer account = _ -> {};
  private long chargedBytes;

  public Fetch(Object basis, long token, long maxStalenessNanos) {
    this.basis = basis;
    this.token = token;
    this.maxStalenessNanos = maxStalenessNanos;
  }

  /** Policies' settings are among them, and may have been rolled back since it was made. */
  public boolean hasArguments(byte[] arguments) {
    return call != null && Arrays.equals(call.arguments(), arguments);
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
      abandon();
      return;
    }
    chargedBytes = bytes;
    account.accept(bytes);
    super.succeed(result);
  }
}

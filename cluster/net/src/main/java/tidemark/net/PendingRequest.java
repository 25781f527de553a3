package tidemark.net;

import java.util.function.Function;
import tidemark.core.ByteReader;
import tidemark.core.Reply;

/** A request that waits in {@link PendingRequests}. Senders extend it with what they track. */
public class PendingRequest<T> {
  private final Function<ByteReader, T> decoder;
  final Reply<T> reply;
  long id;
  long bytes;
  long deadlineNanos;

  public PendingRequest(Function<ByteReader, T> decoder, Reply<T> reply) {
    this.decoder = decoder;
    this.reply = reply;
  }

  /** What the reply will quote. Known once the request has been added. */
  public final long id() {
    return id;
  }

  public final boolean isWanted() {
    return reply.isWanted();
  }

  /** Waits at least until then. */
  public final void extendTo(long laterNanos) {
    deadlineNanos = Math.max(deadlineNanos, laterNanos);
  }

  final Runnable completion(ByteReader in) {
    T value = decoder.apply(in);
    return () -> reply.succeed(value);
  }
}

package tidemark.store.replica;

import java.util.concurrent.Executor;
import tidemark.core.Reply;
import tidemark.origin.Write;
import tidemark.store.rows.StoreErrors;

/** Bounds the requests of one kind that are under way. It belongs to the scheduler's thread. */
final class Admission {
  private final String what;
  private final int maxCount;
  private final long maxBytes;
  private int count;
  private long bytes;

  Admission(String what, int maxCount, long maxBytes) {
    this.what = what;
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  int count() {
    return count;
  }

  /** Counts a request in, or fails it with 53000. */
  boolean admit(long size, Reply<?> reply) {
    long roomBytes = size > Write.SMALL_BYTES ? maxBytes * 3 / 4 : maxBytes;
    if (count >= maxCount || bytes + size > roomBytes) {
      reply.fail(StoreErrors.overloaded(what));
      return false;
    }
    count++;
    bytes += size;
    return true;
  }

  /** A reply that another thread gives. It counts the request out on the scheduler's. */
  <T> Reply<T> leaving(long size, Executor scheduler, Reply<T> reply) {
    return Reply.of(
        value -> scheduler.execute(() -> leave(size, reply).succeed(value)),
        error -> scheduler.execute(() -> leave(size, reply).fail(error)),
        reply::isWanted);
  }

  private <T> Reply<T> leave(long size, Reply<T> reply) {
    count--;
    bytes -= size;
    return reply;
  }
}

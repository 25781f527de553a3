package tidemark.net;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.Sweeper;

/**
 * The requests that a node has sent and that wait for a reply. It numbers them, and ends each one
 * exactly once: with its answer, with an error, or at its deadline.
 */
public final class PendingRequests<R extends PendingRequest<?>> {
  /** How often deadlines are looked at. */
  public static final long SWEEP_NANOS = 20 * Scheduler.MILLIS;

  private final Map<Long, R> byId = new LinkedHashMap<>();
  private final Sweeper sweeper;
  private long nextId;
  private long bytes;

  /**
   * Makes an empty table.
   *
   * @param timeout the error of a request whose deadline has passed
   * @param afterSweep runs after each look at the deadlines, for senders that repeat requests
   */
  public PendingRequests(
      Scheduler scheduler,
      RandomGenerator random,
      Function<R, SqlException> timeout,
      Runnable afterSweep) {
    // A restarted node must not take a reply that was meant for its former self.
    nextId = random.nextLong();
    Runnable sweep =
        () -> {
          long nowNanos = scheduler.nowNanos();
          failAll(request -> request.deadlineNanos <= nowNanos, timeout);
          afterSweep.run();
        };
    sweeper = new Sweeper(scheduler, SWEEP_NANOS, sweep, byId::isEmpty);
  }

  /** Gives the request its id. */
  public void add(R request, long deadlineNanos) {
    request.id = nextId++;
    request.deadlineNanos = deadlineNanos;
    byId.put(request.id, request);
    sweeper.wake();
  }

  /** Counts memory that a waiting request keeps, until it ends. */
  public void charge(R request, long keptBytes) {
    request.bytes += keptBytes;
    bytes += keptBytes;
  }

  /** Null if it has ended. */
  public @Nullable R get(long id) {
    return byId.get(id);
  }

  /** The oldest first. None may be added or ended while this is walked. */
  public Collection<R> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public int size() {
    return byId.size();
  }

  public long bytes() {
    return bytes;
  }

  /** Decodes first, so that a malformed answer leaves the request waiting. */
  public void succeed(R request, ByteReader answer) {
    Runnable completion = request.completion(answer);
    if (remove(request)) {
      completion.run();
    }
  }

  /** Does nothing if the request has ended. */
  public void fail(R request, SqlException error) {
    if (remove(request)) {
      request.reply.fail(error);
    }
  }

  public void failAll(Predicate<R> isLost, Function<R, SqlException> error) {
    List<R> lost = byId.values().stream().filter(isLost).toList();
    lost.forEach(request -> fail(request, error.apply(request)));
  }

  private boolean remove(R request) {
    boolean waited = byId.remove(request.id, request);
    if (waited) {
      bytes -= request.bytes;
    }
    return waited;
  }
}

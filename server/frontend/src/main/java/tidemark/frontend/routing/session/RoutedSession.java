package tidemark.frontend.routing.session;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.uplink.LoginShare;
import tidemark.frontend.wire.Inbox;
import tidemark.passthrough.wire.FramedMessage;

/** A client's session, as both its runs in the site and its passage to PostgreSQL see it. */
public abstract class RoutedSession extends ClientSession<WaitingMessage> {
  /** A longer group is passed through as it comes. */
  private static final Inbox.Limits LIMITS = new Inbox.Limits(4_096, 1 << 20, 1 << 30);

  private static final long POLL_NANOS = 2 * Scheduler.MILLIS;

  private static final long RETRY_NANOS = 3 * Scheduler.SECONDS;

  public final Routing routing;
  public final LoginShare admission;

  /** When the turn came of the group that is being tried in the site. */
  public long triedNanos;

  /** Whether home has ever named a table as written. A query that it cannot read does not count. */
  public boolean hasWrittenTable;

  private final long loginNanos;
  private Set<String> refusedShapes = Set.of();
  private long refusedNanos;
  private long readsOfRetry;
  private final Set<String> awaitedShapes = new HashSet<>(0);
  private boolean willWake;
  private long fetchedBytes;
  public final LongConsumer onFetchedBytes = bytes -> fetchedBytes += bytes;

  protected RoutedSession(Routing routing, LoginShare admission, State initial, Runnable wake) {
    super(initial, LIMITS, wake);
    this.routing = routing;
    this.admission = admission;
    loginNanos = routing.nowNanos();
  }

  /** A little short, since home's clock may run at another pace. */
  public final long ageNanos() {
    long nanos = routing.nowNanos() - loginNanos;
    return nanos - nanos / 1_000;
  }

  @Override
  protected final WaitingMessage read(FramedMessage message) {
    return new WaitingMessage(message, routing.texts);
  }

  /** Of the results that queued requests have fetched. */
  protected final long fetchedBytes() {
    return fetchedBytes;
  }

  /** A commit has been refused for stale reads of these shapes. So many of them will wait. */
  public final void expectRetryOf(Set<String> shapes, long reads) {
    readsOfRetry = reads;
    refusedShapes = shapes;
    refusedNanos = routing.nowNanos();
  }

  /** Whether a read is likely to be the retry's, which on a busy row would be stale again. */
  public final boolean retries(String shape) {
    return readsOfRetry > 0
        && routing.nowNanos() - refusedNanos < RETRY_NANOS
        && refusedShapes.contains(shape);
  }

  /** Whether its next read of a shape waits to be fresh, since writes keep following such reads. */
  public final boolean awaits(String shape) {
    return awaitedShapes.contains(shape)
        || (routing.loadShapes.takeWait(admission, shape, routing.nowNanos())
            && awaitedShapes.add(shape));
  }

  /** Gives whether the read has waited for the sake of a write. */
  public final boolean onFreshRead(String shape) {
    boolean isOfRetry = retries(shape);
    if (isOfRetry) {
      readsOfRetry--;
      refusedNanos = routing.nowNanos();
    }
    return awaitedShapes.remove(shape) || isOfRetry;
  }

  /** For a wait on the log, which tells nobody when it has moved. */
  public final void wakeSoon() {
    if (!willWake) {
      willWake = true;
      Runnable look =
          () -> {
            willWake = false;
            wake.run();
          };
      var _ = routing.loop.schedule(look, POLL_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** A group has failed for want of home. */
  public abstract void onGivingUp();

  /** PostgreSQL has begun to count the session as idle. */
  public abstract void onPostgresReady();
}

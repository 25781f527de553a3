package tidemark.frontend.routing.state;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.gateway.LoginShare;
import tidemark.passthrough.wire.FramedMessage;

/** A client's session, as both its runs in the site and its passage to PostgreSQL see it. */
public abstract class RoutedSession {
  public final Routing routing;
  public final LoginShare admission;
  public final State initial;
  public final Runnable wake;
  public final RoutedNamespace namespace = new RoutedNamespace();
  public final ParameterReporter reporter = new ParameterReporter();
  public State state;

  /** When the turn came of the group that is being tried in the site. */
  public long triedNanos;

  private long fetchedBytes;
  public final LongConsumer onFetchedBytes = bytes -> fetchedBytes += bytes;

  protected RoutedSession(Routing routing, LoginShare admission, State initial, Runnable wake) {
    this.routing = routing;
    this.admission = admission;
    this.initial = initial;
    this.wake = wake;
    state = initial.copy();
  }

  /** Of the results that queued requests have fetched. */
  protected final long fetchedBytes() {
    return fetchedBytes;
  }

  /** Rolls back whatever is open, and leaves the error as the session's last word. */
  public abstract void end(@Nullable FramedMessage error);

  /** A group has failed for want of home. */
  public abstract void onGivingUp();

  /** PostgreSQL has begun to count the session as idle. */
  public abstract void onPostgresReady();
}

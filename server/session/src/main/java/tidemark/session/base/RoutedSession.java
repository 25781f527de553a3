package tidemark.session.base;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.saves.SessionReads;
import tidemark.session.saves.SiteRead;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.uplink.LoginShare;
import tidemark.session.wire.Inbox;

/** A client's session, as both its runs in the site and its passage to PostgreSQL see it. */
public abstract class RoutedSession extends ClientSession<WaitingMessage> {
  /** A longer group is passed through as it comes. */
  private static final Inbox.Limits LIMITS = new Inbox.Limits(4_096, 1 << 20, 1 << 30);

  private static final long POLL_NANOS = 2 * Scheduler.MILLIS;

  /** Query, Execute and FunctionCall. */
  private static final String RUNNING_TYPES = "QEF";

  public final Routing routing;
  public final LoginShare admission;
  public final SessionReads reads;

  private long triedNanos;

  private final long loginNanos;
  private boolean willWake;

  /** When its uncut bytes came, if that was with reads whose answers they cannot rest on. */
  private @Nullable Long leftOverNanos;

  private long fetchedBytes;
  public final LongConsumer onFetchedBytes = bytes -> fetchedBytes += bytes;

  protected RoutedSession(Routing routing, LoginShare admission, State initial, Runnable wake) {
    super(initial, LIMITS, wake);
    this.routing = routing;
    this.admission = admission;
    loginNanos = routing.nowNanos();
    reads =
        new SessionReads(routing.sweep, admission.login().user(), () -> state.transactionsEnded);
    reads.keepMarksFor(this::oldestQueuedNanos);
  }

  /** When the first statement came that has yet to be answered here or sent home. */
  private long oldestQueuedNanos() {
    for (WaitingMessage request : inbox.requests()) {
      if (RUNNING_TYPES.indexOf(request.type) >= 0) {
        return request.cameNanos;
      }
    }
    return uncutCameNanos();
  }

  private long uncutCameNanos() {
    return leftOverNanos != null ? leftOverNanos : routing.nowNanos();
  }

  protected final void beginTry(long nowNanos) {
    triedNanos = nowNanos;
  }

  /** When the turn came of the group that is being tried in the site. */
  public final long triedNanos() {
    return triedNanos;
  }

  /** A little short, since home's clock may run at another pace. */
  public final long ageNanos() {
    long nanos = routing.nowNanos() - loginNanos;
    return nanos - nanos / 1_000;
  }

  @Override
  protected final WaitingMessage read(FramedMessage message) {
    Text known = routing.precedents.textOf(message, () -> state.settings.view(routing.verdicts));
    WaitingMessage waiting =
        known != null
            ? WaitingMessage.ofQuery(message, known)
            : new WaitingMessage(message, routing.texts);
    if (RUNNING_TYPES.indexOf(waiting.type) >= 0) {
      waiting.cameNanos = uncutCameNanos();
    }
    return waiting;
  }

  /** The bytes that it is about to be offered came with reads that were answered at this time. */
  final void onLeftOver(long answeredNanos) {
    leftOverNanos = answeredNanos - 1;
  }

  /** Queues the requests that have come. */
  protected final void fillInbox() {
    inbox.fill();
    leftOverNanos = inbox.hasUncutBytes() ? leftOverNanos : null;
  }

  /** Of the results that queued requests have fetched. */
  protected final long fetchedBytes() {
    return fetchedBytes;
  }

  /** The site has answered a query of tables. */
  public final void onAnswered(SiteRead read) {
    if (routing.checksReads) {
      reads.add(read);
    }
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

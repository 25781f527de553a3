package tidemark.feed;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.NoPiece;
import tidemark.feed.FeedMessage.Piece;
import tidemark.feed.FeedMessage.Reason;
import tidemark.log.Frame;
import tidemark.net.Peer;
import tidemark.protocol.Branch;
import tidemark.protocol.HomeRoute;

/** Fetches stretches of the log that the node has already passed, or that came before it joined. */
final class PastFetches {
  private static final long TIMEOUT_NANOS = 3 * Scheduler.SECONDS;

  private record Request(Branch branch, Fetch fetch, boolean wentHome, Reply<Frame> reply) {}

  private final Scheduler scheduler;
  private final Outbox outbox;
  private final HomeRoute route;
  private final LongSupplier requestIds;
  private final Map<Long, Request> requests = new HashMap<>();

  PastFetches(Scheduler scheduler, Outbox outbox, HomeRoute route, LongSupplier requestIds) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.route = route;
    this.requestIds = requestIds;
  }

  /** Asks the relay, if one is given, and then home. */
  void fetch(
      Branch branch, long afterTs, long throughTs, @Nullable Peer relay, Reply<Frame> reply) {
    long id = requestIds.getAsLong();
    Fetch fetch =
        new Fetch(branch.epochs().current(), FeedMessage.WHOLE_LOG, id, afterTs, throughTs);
    requests.put(id, new Request(branch, fetch, relay == null, reply));
    outbox.sendReliably(relay == null ? route.leader() : relay, fetch);
    scheduler.schedule(TIMEOUT_NANOS, () -> refuse(id, Reason.TRY_LATER));
  }

  /** Returns whether the message was a reply to one of these. */
  boolean receive(FeedMessage message) {
    if (message instanceof NoPiece refusal) {
      return refuse(refusal.requestId(), refusal.reason());
    }
    if (!(message instanceof Piece piece)) {
      return false;
    }
    // The id alone may be that of a request by an earlier process of this name.
    Request request = requests.get(piece.requestId());
    if (request == null || !answers(piece, request)) {
      return false;
    }
    requests.remove(piece.requestId());
    request.reply.succeed(piece.frame());
    return true;
  }

  private static boolean answers(Piece piece, Request request) {
    Fetch fetch = request.fetch;
    return request.branch.admits(piece.epochs(), piece.frame().closedTs(), piece.links())
        && piece.partition() == fetch.partition()
        && piece.frame().afterTs() <= fetch.afterTs()
        && piece.frame().closedTs() > fetch.afterTs();
  }

  private boolean refuse(long id, Reason reason) {
    Request request = requests.remove(id);
    if (request == null) {
      return false;
    }
    Fetch fetch = request.fetch;
    if (request.wentHome) {
      String state = reason == Reason.LOST ? SqlState.READ_REFUSED : SqlState.OVERLOADED;
      request.reply.fail(
          new SqlException(state, "home did not send the log after " + fetch.afterTs()));
    } else {
      fetch(request.branch, fetch.afterTs(), fetch.throughTs(), null, request.reply);
    }
    return true;
  }
}

package tidemark.session;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.wire.Output;

/**
 * The last step of a login whose trigger may leave what no other connection could be given. Before
 * its client hears anything, the session takes a new connection, which then pins it.
 */
final class Arrival {
  private static final long PATIENCE_NANOS = Promises.LAST_WAIT_NANOS;

  /** It does nothing, but home answers it with a token and the connection's state. */
  private static final FramedMessage QUERY = FramedMessage.query("SELECT");

  private final Output unseen = new Output(256);
  private final Reply<Router> reply;
  private final Runnable wakeClient;
  private final Router router;
  private boolean isOver;

  /**
   * @param session makes one that is woken by a given task
   */
  Arrival(Function<Runnable, Router> session, Runnable wakeClient, Reply<Router> reply) {
    this.wakeClient = wakeClient;
    this.reply = reply;
    router = session.apply(this::wake);
  }

  void start() {
    router.reporter.skipGreeting(router.state.settings.profile);
    router.passage.arrive(new WaitingMessage(QUERY, null), PATIENCE_NANOS);
  }

  private void wake() {
    if (isOver) {
      wakeClient.run();
    } else {
      router.routing.loop.execute(this::proceed);
    }
  }

  private void proceed() {
    if (isOver) {
      wakeClient.run();
      return;
    }
    while (router.step(unseen)) {}
    if (router.isOver() || !router.isBusy()) {
      isOver = true;
      finish();
    }
  }

  private void finish() {
    SqlException failure = failure();
    if (failure != null) {
      router.close();
      // No statement of the client's has run, whatever the error says of ours.
      String state = failure.state().matches("(08|72)...|57P01") ? "57P03" : failure.state();
      reply.fail(
          new SqlException(
              state,
              "a login trigger needs a connection for each session: " + failure.getMessage()));
      return;
    }
    router.state.snapshot = router.initial.snapshot;
    router.state.source = router.initial.source;
    router.reporter.startOver();
    reply.succeed(router);
  }

  private @Nullable SqlException failure() {
    Splitter replies = new Splitter("", Integer.MAX_VALUE);
    replies.add(unseen.since(0));
    for (FramedMessage next; (next = replies.next()) != null; ) {
      if (next.type() == 'E') {
        return next.asError();
      }
    }
    FramedMessage lastWord = router.lastWord();
    if (lastWord != null) {
      return lastWord.asError();
    }
    return router.isOver() ? new SqlException("57P03", "the connection was lost") : null;
  }
}

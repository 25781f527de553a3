package tidemark.gateway.protocol;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.verdict.PresumedReads;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.SessionSql;

/**
 * Proves what a site has presumed of a transaction before it commits: that its reads only read, and
 * that its token was issued. The proof of a read takes a look after it has run. If there is none,
 * the commit waits until the site has heard so.
 */
final class CommitChecks {
  private static final String IDLE_TIMEOUT = "idle_in_transaction_session_timeout";
  private static final Pattern NAMES_IDLE_TIMEOUT =
      Pattern.compile(IDLE_TIMEOUT, Pattern.CASE_INSENSITIVE);
  private static final Pattern NONE_OR_SECONDS =
      Pattern.compile("0|[1-9]\\d{3,}(ms)?|[1-9]\\d*(s|min|h|d)");

  private final Pool pool;
  private final ServerConnection connection;
  private final Exchange exchange;
  private final Clearances clearances;
  final PresumedReads presumed = new PresumedReads();

  CommitChecks(Pool pool, ServerConnection connection, Exchange exchange, Clearances clearances) {
    this.pool = pool;
    this.connection = connection;
    this.exchange = exchange;
    this.clearances = clearances;
  }

  private Transcript transcript() {
    return exchange.transaction.transcript();
  }

  void onHeard() {
    presumed.forgetRuns();
    presumed.dropNext();
    exchange.tasks.end(InternalTasks.Kind.OBJECTION);
  }

  /** Whether the next Query is presumed to read, and would commit by itself. */
  boolean presumesLoneQuery() {
    return presumed.nextThatEnds() != null && !exchange.predicted.isInBlock();
  }

  /**
   * Gives whether a presumed Query has to wait, since its commit is not going to be held.
   *
   * @param script null if it cannot be
   */
  boolean objectsToLoneQuery(@Nullable Script script, boolean mayTellProtocols) {
    String sql = presumed.nextThatEnds();
    if (sql == null || exchange.predicted.isInBlock()) {
      return false;
    }
    // A block of ours is idle for a moment, which must not cost a mere reader its session.
    boolean objects =
        script == null
            || (!script.suitsExtendedQuery(mayTellProtocols)
                && (NAMES_IDLE_TIMEOUT.matcher(sql).find()
                    || !NONE_OR_SECONDS.matcher(idleTimeout()).matches()));
    if (objects) {
      object(new Note.Objection(sql, false));
    }
    return objects;
  }

  /** Takes a {@link Note.Prove}, and gives false if that has to wait. */
  boolean offerProof() {
    if (exchange.skips() || presumed.isEmpty()) {
      return true;
    }
    if (exchange.isRunning()) {
      exchange.group.holdSync();
      exchange.drain();
      return false;
    }
    proveReads();
    return true;
  }

  void proveReads() {
    if (presumed.isEmpty()) {
      return;
    }
    if (exchange.predicted.isInBlock() && !"0".equals(idleTimeout())) {
      // Any message stops that clock, which must not run while the wait is home's own.
      connection.sendNow(FramedMessage.FLUSH);
    }
    exchange.look(
        look ->
            presumed
                .review(look, transcript(), exchange.transaction.blindSpotsAtStart)
                .ifPresent(this::object));
  }

  private String idleTimeout() {
    String timeout = connection.residue().valueOf(IDLE_TIMEOUT);
    return timeout == null ? "0" : timeout;
  }

  /** What it does outside the transaction could not be held back, so one that may write waits. */
  void weigh(Note.Presume presume) {
    presumed.expect(presume);
    String sql = presume.sql();
    if (!transcript().wouldOnlyRead(sql, pool.watchOf(connection).graph())) {
      exchange.look(
          look -> {
            if (look == null || !transcript().wouldOnlyRead(sql, look.graph())) {
              object(new Note.Objection(sql, look != null));
            }
          });
    }
  }

  void guard(Note.Guard guard) {
    if (guard.token() == 0) {
      clearances.runUnseen(guard.sql());
    } else if (pool.tokens.doubts(guard.token())) {
      exchange.look(
          look -> {
            if (look == null) {
              return;
            }
            long position = SessionSql.position(look.position());
            if (pool.tokens.isAhead(guard.token(), look.server(), position)) {
              clearances.runUnseen(guard.sql());
            } else if (pool.tokens.isUnforeseen(guard.token(), look.server(), position)) {
              exchange.owner.lose();
            }
          });
    }
  }

  private void object(Note.Objection objection) {
    exchange.tasks.begin(InternalTasks.Kind.OBJECTION);
    exchange.owner.tell(objection.message());
  }
}

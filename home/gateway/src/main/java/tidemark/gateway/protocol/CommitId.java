package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.session.HeldStatements;

/**
 * Learns the id of a transaction in the same packet as its commit, so that the site can find that
 * commit in the log. All that the transaction has seen or waited for has committed before it.
 *
 * <p>It errs towards 0, for unknown. It forgets the id at any later reply but the commit's own,
 * since that may tell of a failure or of a later state.
 */
final class CommitId {
  private static final String NAME = "tidemark xid";
  private static final String SQL = "SELECT pg_catalog.pg_current_xact_id_if_assigned()";
  private static final String DENIED = "42501";
  private static final HeldStatements.Key KEY =
      new HeldStatements.Key(ByteBuffer.allocate(0), 0, Map.of(), 0);

  private static final FramedMessage CLOSE_STATEMENT = FramedMessage.about('C', 'S', NAME);
  private static final FramedMessage PARSE = FramedMessage.parse(NAME, SQL, List.of());
  private static final FramedMessage BIND = FramedMessage.bind(NAME, NAME, List.of());
  private static final FramedMessage EXECUTE = FramedMessage.execute(NAME);
  private static final FramedMessage CLOSE_PORTAL = FramedMessage.about('C', 'P', NAME);

  /** These commands have taken the transaction's snapshot, so our query waits for none. */
  private static final List<String> QUERY_TAGS =
      List.of("UPDATE", "INSERT", "DELETE", "SELECT", "MERGE", "COPY", "CALL", "DO");

  private static final List<String> ENDING_TAGS = List.of("COMMIT", "ROLLBACK", "PREPARE ");

  /** Notices, reports of settings and notifications, and the answer to a Close. */
  private static final String TELL_OF_NO_STATE = "NSA3";

  private final Pool pool;
  private final ServerConnection connection;
  private final Exchange exchange;
  private boolean hasRunQuery;
  private int xid;

  CommitId(Pool pool, ServerConnection connection, Exchange exchange) {
    this.pool = pool;
    this.connection = connection;
    this.exchange = exchange;
  }

  /** The next message is an Execute or a Sync that commits. */
  void askBeforeCommit() {
    ask(() -> {});
  }

  /** The next message is the group's last, a Query that only commits. */
  void askBeforeLastQuery() {
    ask(
        () -> {
          // PostgreSQL skips the Query after an error, so this ends it as a failed commit would.
          exchange.group.rollsBackFailure = true;
          exchange.sendOwn(FramedMessage.SYNC, _ -> false);
        });
  }

  private void ask(Runnable onError) {
    if (!isWorthAsking()) {
      return;
    }
    hasRunQuery = false;
    HeldStatements held = connection.statements;
    Predicate<FramedMessage> takes =
        reply -> {
          switch (reply.type()) {
            case '1' -> held.addShared(NAME, KEY);
            case 'D' ->
                xid =
                    (int)
                        Long.parseLong(Objects.requireNonNullElse(reply.values().getFirst(), "0"));
            case 'E' -> {
              pool.hidesXids |= reply.field('C').equals(DENIED);
              held.doubt(NAME);
              onError.run();
            }
            default -> {}
          }
          return "EAS".indexOf(reply.type()) < 0;
        };
    if (!held.useShared(NAME, KEY)) {
      exchange.sendOwn(CLOSE_STATEMENT, takes);
      exchange.sendOwn(PARSE, takes);
    }
    exchange.sendOwn(BIND, takes);
    exchange.sendOwn(EXECUTE, takes);
    exchange.sendOwn(CLOSE_PORTAL, takes);
  }

  private boolean isWorthAsking() {
    PredictedStatus.Standing standing = exchange.predicted.standing();
    if (!hasRunQuery
        || (standing != PredictedStatus.Standing.IMPLICIT
            && standing != PredictedStatus.Standing.BLOCK)
        || exchange.hasFailed()
        || pool.hidesXids
        || !pool.isMirrored(connection.login)
        || !exchange.transaction.mayHaveWritten()) {
      return false;
    }
    // Such code may have dropped the statement unseen.
    Transcript transcript = exchange.transaction.transcript();
    return !transcript.foresees(Effect.RELEASES) && !transcript.foresees(Effect.RUNS_UNREAD_CODE);
  }

  /** Takes each reply that the client gets, but for ReadyForQuery. */
  void onReply(FramedMessage reply) {
    String tag = reply.type() == 'C' ? FramedMessage.string(reply.body()) : "";
    if (!tag.equals("COMMIT") && TELL_OF_NO_STATE.indexOf(reply.type()) < 0) {
      xid = 0;
    }
    if (!tag.isEmpty()) {
      hasRunQuery =
          startsWithAny(tag, QUERY_TAGS) || (hasRunQuery && !startsWithAny(tag, ENDING_TAGS));
    }
  }

  private static boolean startsWithAny(String tag, List<String> commands) {
    for (String command : commands) {
      if (tag.startsWith(command)) {
        return true;
      }
    }
    return false;
  }

  /** Gives the id as the log has it, or 0, and starts again. */
  int take() {
    int taken = xid;
    xid = 0;
    hasRunQuery = false;
    return taken;
  }
}

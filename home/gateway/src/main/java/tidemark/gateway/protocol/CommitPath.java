package tidemark.gateway.protocol;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.Statement;

/**
 * Says which of a session's messages have to wait, so that a write runs, is probed and has been
 * answered before its commit leaves. A simple query that has to is left to a {@link HeldQuery}.
 */
final class CommitPath {
  /** In these, the second byte of a character can look like a backslash. */
  private static final Pattern HIDES_BACKSLASH =
      Pattern.compile("SJIS|SHIFT_JIS_2004|BIG5|GBK|UHC|GB18030|JOHAB");

  private final ServerConnection connection;
  private final Exchange exchange;
  private final PredictedStatus predicted;
  private final Probe probe;

  CommitPath(ServerConnection connection, Exchange exchange) {
    this.connection = connection;
    this.exchange = exchange;
    predicted = exchange.predicted;
    probe = exchange.probe;
  }

  /** Whether a Query or a FunctionCall may have something to be probed or to be held. */
  boolean wantsHold(FramedMessage request) {
    return !request.isLast()
        || probe.expectsTables()
        || probe.owesTriggers()
        || exchange.checks.presumesLoneQuery()
        || exchange.transaction.transcript().mayWrite(request);
  }

  /** Null if there is no telling where its statements or its transactions end. */
  @Nullable Script scriptOf(FramedMessage request) {
    // PostgreSQL's versions differ on whether it commits what has been executed before it.
    if (!request.isLast()
        || (exchange.group.portals() == Group.Portals.CLIENTS && !predicted.isInBlock())) {
      return null;
    }
    if (request.type() == 'F') {
      return Script.of("SELECT");
    }
    String sql = FramedMessage.string(request.body());
    if (Statement.readsAlikeAlways(sql)) {
      return Script.of(sql);
    }
    boolean isReadAlike =
        sql.indexOf('\\') < 0
            || ("on".equals(connection.reported.get("standard_conforming_strings"))
                && !HIDES_BACKSLASH
                    .matcher(connection.reported.getOrDefault("client_encoding", ""))
                    .matches());
    Script script = isReadAlike ? Script.of(sql) : null;
    // PostgreSQL reads all of a text under the settings with which it began.
    return script == null
            || (!Script.arePlainAfterFirst(script.pieces())
                && exchange.transaction.transcript().consequencesOf(sql).has(Effect.CHANGES_SYNTAX))
        ? null
        : script;
  }

  /** Whether it has, now that its statements are known. */
  boolean mustHold(Script script) {
    List<Script.Piece> pieces = script.pieces();
    if (pieces.isEmpty()) {
      return false;
    }
    Script.Piece first = pieces.getFirst();
    boolean commits = pieces.size() > 1 || !first.leavesBlock(predicted.isInBlock());
    return probe.isExpecting()
        || (probe.owesTriggers() && pieces.stream().anyMatch(piece -> piece.first().commits()))
        || (commits && pieces.stream().anyMatch(Script.Piece::mayWrite));
  }

  /** Whether a message of an extended query has to wait for a probe, or is a commit that has to. */
  boolean holdsBack(FramedMessage message) {
    if (exchange.skips()) {
      return false;
    }
    char type = message.type();
    if (type == 'S' ? !predicted.isInBlock() : type == 'E' && predicted.verbOf(message).commits()) {
      return holdsBackCommit(message);
    }
    if ((type != 'B' && type != 'E') || Group.isOurs(FramedMessage.string(message.body()))) {
      return false;
    }
    Verb verb = predicted.verbOf(message);
    if (type == 'E') {
      return !probe.isReady(predicted.approachTo(verb))
          || (verb == Verb.PROCEDURE && !predicted.isInBlock() && probe.weighsProcedure());
    }
    // No transaction of ours could come between the Bind and the Execute.
    Note.Suspects ahead =
        predicted.standing() == PredictedStatus.Standing.NONE
                && predicted.approachTo(verb) == Probe.Approach.APART
            ? suspectsAhead()
            : null;
    return ahead != null && probe.measuresAhead(ahead);
  }

  private Note.@Nullable Suspects suspectsAhead() {
    for (FramedMessage message : exchange.owner.ahead()) {
      if (Exchange.noteIn(message) instanceof Note.Suspects suspects) {
        return suspects;
      } else if ("EQFS".indexOf(message.type()) >= 0) {
        break;
      }
    }
    return null;
  }

  private boolean holdsBackCommit(FramedMessage commit) {
    boolean awaitsWrite = exchange.awaitsExecute() && exchange.transaction.mayHaveWritten();
    if (commit.type() == 'S' && (awaitsWrite || probe.owesTriggers())) {
      exchange.group.holdSync();
    }
    if (awaitsWrite || probe.owesTriggers()) {
      if (!exchange.isDrained()) {
        return true;
      }
      if (commit.type() != 'S') {
        exchange.releaseCompletion();
      }
    }
    if (probe.holdsBackCommit()) {
      return true;
    }
    exchange.group.rollsBackFailure = false;
    return false;
  }
}

package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.ServerConnection;

/**
 * Runs a Query or a FunctionCall so that each commit in it is a message of its own, which leaves
 * only once PostgreSQL has answered the writes. A write that arrives after it was given up then has
 * no commit behind it, and a commit that arrives late holds its rows' locks. That needs no clock.
 *
 * <p>A single statement goes as an extended query, whose Sync is its commit. Several are cut into
 * {@link Script.Piece}s. A piece that would commit by itself gets a {@code BEGIN} at its end, which
 * turns PostgreSQL's implicit transaction into a block after the statements have run in it as
 * usual.
 */
final class HeldQuery {
  private static final String OPENING = "\n;BEGIN";
  private static final FramedMessage CLOSE_UNNAMED = FramedMessage.about('C', 'S', "");
  private static final String SAVEPOINT = "SAVEPOINT \"tidemark syntax\"";

  /** Each piece goes through the last four. */
  private enum Phase {
    /** A syntax error anywhere in a Query must keep all of it from running. */
    CHECK,
    /** Its deferred triggers and its presumed reads come before a commit. */
    HOLD,
    COMMIT,
    RUN,
    /** The {@link Probe} has the turn until it has done. */
    PROBE,
    DONE
  }

  private final Exchange exchange;
  private final Probe probe;
  private final Clearances clearances;
  private final FramedMessage request;
  private final Script script;
  private final ArrayDeque<Script.Piece> pieces;
  private final boolean hasSuspects;
  private final boolean isExtended;

  /** A setting that lasts only until the commit is not reported. */
  private final Map<String, FramedMessage> reports = new LinkedHashMap<>(0);

  private Map<String, String> reportedBefore = Map.of();
  private Phase phase = Phase.RUN;
  private @Nullable FramedMessage description;
  private boolean isBlockOurs;
  private boolean isMalformed;
  private boolean hasFailed;
  private boolean hasProvedReads;

  /** The piece's own, whose tags come before that of ours. */
  private long beginsLeft;

  /** A FunctionCall has the script of any query. */
  HeldQuery(
      ServerConnection connection,
      Exchange exchange,
      Clearances clearances,
      FramedMessage request,
      Script script,
      boolean isExtended) {
    this.isExtended = isExtended;
    this.exchange = exchange;
    this.clearances = clearances;
    this.request = request;
    this.script = script;
    probe = exchange.probe;
    hasSuspects = probe.isExpecting();
    List<Script.Piece> all = script.pieces();
    pieces = new ArrayDeque<>(all);
    if (!Script.arePlainAfterFirst(all)) {
      phase = Phase.CHECK;
    } else if (all.getFirst().first().commits()) {
      phase = Phase.HOLD;
    }
    if (!isExtended) {
      reportedBefore = Map.copyOf(connection.reported);
    }
  }

  boolean isExtended() {
    return isExtended;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Whether some of its statements have yet to be sent. */
  boolean hasMoreToRun() {
    return phase != Phase.DONE && !pieces.isEmpty();
  }

  /** Whether nothing but its end follows, in a block of the client's. */
  boolean endsInBlock() {
    return pieces.isEmpty() && !isBlockOurs && exchange.predicted.isInBlock();
  }

  /** Takes the next step once all has been answered, and gives whether there was one. */
  boolean advance() {
    if (phase == Phase.DONE) {
      return false;
    }
    if (isMalformed) {
      // Nothing of it can run, and PostgreSQL has the right words for that.
      probe.drop();
      clearances.onCut("");
      finish(request);
    } else if (hasFailed || exchange.skips()) {
      exchange.group.rollsBackFailure |= isBlockOurs;
      finish(FramedMessage.SYNC);
    } else if (phase == Phase.CHECK) {
      checkSyntax();
    } else if (phase == Phase.RUN) {
      run(pieces.getFirst());
    } else if (phase == Phase.COMMIT) {
      commit();
    } else {
      hold();
    }
    return true;
  }

  /**
   * PostgreSQL parses all of a text before it refuses to prepare several statements. Only its
   * syntax errors have a position.
   */
  private void checkSyntax() {
    phase = Phase.HOLD;
    boolean isInBlock = exchange.predicted.standing() == PredictedStatus.Standing.BLOCK;
    Predicate<FramedMessage> takes =
        reply -> {
          isMalformed |= isSyntaxErrorAfter(reply, 0);
          return !reply.isFatal() && "AS".indexOf(reply.type()) < 0;
        };
    if (isInBlock) {
      exchange.sendOwn(FramedMessage.query(SAVEPOINT), takes);
    }
    exchange.sendOwn(FramedMessage.parse("", script.sql, List.of()), takes);
    exchange.sendOwn(FramedMessage.SYNC, takes);
    if (isInBlock) {
      exchange.sendOwn(
          FramedMessage.query("ROLLBACK TO %1$s; RELEASE %1$s".formatted(SAVEPOINT)), takes);
    }
  }

  private static boolean isSyntaxErrorAfter(FramedMessage reply, int characters) {
    return reply.type() == 'E'
        && reply.field('C').equals(Script.SYNTAX_ERROR)
        && !reply.field('P').isEmpty()
        && Integer.parseInt(reply.field('P')) > characters;
  }

  private void hold() {
    phase = Phase.HOLD;
    Script.Piece next = pieces.peek();
    if (next == null) {
      exchange.group.close();
    } else {
      exchange.releaseCompletion();
    }
    if (next == null ? !endsInBlock() : next.first().commits()) {
      if (probe.holdsBackCommit()) {
        return;
      }
      if (!hasProvedReads) {
        hasProvedReads = true;
        exchange.checks.proveReads();
      }
    }
    phase = Phase.COMMIT;
  }

  /** A boundary that finds no block of the client's then gets PostgreSQL's warning or error. */
  private void commit() {
    Script.Piece next = pieces.peek();
    exchange.group.rollsBackFailure = isBlockOurs;
    if (next == null) {
      if (isBlockOurs) {
        exchange.commitId.askBeforeLastQuery();
      } else if (!exchange.predicted.isInBlock()) {
        exchange.commitId.askBeforeCommit();
      }
      finish(isBlockOurs ? FramedMessage.query("COMMIT") : FramedMessage.SYNC);
      return;
    }
    if (isBlockOurs && next.first() != Verb.PREPARE_TRANSACTION) {
      sendQuery(
          next.first() == Verb.COMMIT ? "COMMIT" : "ROLLBACK", reply -> reply.type() == 'C', true);
    }
    isBlockOurs = false;
    phase = Phase.RUN;
    if (hasSuspects && next.mayChangeRows() && !probe.isExpecting()) {
      probe.expectMore();
    }
  }

  private void run(Script.Piece piece) {
    PredictedStatus predicted = exchange.predicted;
    if (exchange.stumblesIfCancelled() || !probe.isReady(approachTo(piece))) {
      return;
    }
    if (isExtended) {
      if (piece.first() == Verb.PROCEDURE && !predicted.isInBlock() && probe.weighsProcedure()) {
        return;
      }
      runExtended(piece.first());
    } else if (!exchange.isDrained()) {
      // After an error in what went before it, PostgreSQL would skip it.
      return;
    } else if (request.type() == 'Q') {
      runPiece(piece);
    } else if (predicted.isInBlock()) {
      sendStep(request, _ -> false, true);
    } else {
      isBlockOurs = true;
      sendQuery("BEGIN", reply -> reply.type() == 'C', true);
      return;
    }
    pieces.remove();
    hasProvedReads = false;
    if (phase != Phase.DONE) {
      phase = Phase.PROBE;
      probe.onSent(
          script.sql.substring(
              piece.start(), Math.min(piece.end(), piece.start() + PredictedStatus.SHOWN_CHARS)),
          piece.mayChangeRows(),
          piece.hasOnlyWritesFromFirst(),
          isExtended && piece.first() != Verb.COPY);
      if (isExtended) {
        exchange.drain();
      }
    }
  }

  private Probe.Approach approachTo(Script.Piece piece) {
    if (request.type() == 'F' || isExtended) {
      return exchange.predicted.approachTo(piece.first());
    }
    boolean mayNeedFirstPlace =
        (piece.has(Verb.BEGIN) || piece.has(Verb.PRELUDE)) && !piece.first().endsTransaction();
    return exchange.predicted.isAtStart() || mayNeedFirstPlace || !piece.mayChangeRows()
        ? Probe.Approach.APART
        : exchange.predicted.approachTo(Verb.WRITE);
  }

  /** The unnamed statement is gone afterwards, as it is after a Query. */
  private void runExtended(Verb verb) {
    Predicate<FramedMessage> takes = reply -> "123n".indexOf(reply.type()) >= 0;
    exchange.sendOwn(FramedMessage.parse("", script.sql, List.of()), takes);
    exchange.sendOwn(FramedMessage.bind("", "", List.of()), takes);
    exchange.sendOwn(CLOSE_UNNAMED, takes);
    exchange.sendOwn(
        FramedMessage.DESCRIBE,
        reply -> {
          description = reply.type() == 'T' && !script.describesFirst() ? reply : null;
          return description != null || takes.test(reply);
        });
    exchange.sendOwn(
        FramedMessage.EXECUTE,
        reply -> {
          if (description != null && "DC".indexOf(reply.type()) >= 0) {
            exchange.owner.tell(description);
            description = null;
          }
          return false;
        });
    exchange.onRun(verb);
  }

  private void runPiece(Script.Piece piece) {
    String sql = script.sql.substring(piece.start(), piece.end());
    boolean isLast = pieces.size() == 1;
    boolean opensBlock = !piece.leavesBlock(exchange.predicted.isInBlock());
    exchange.group.rollsBackFailure = false;
    clearances.onCut(script.sql.substring(0, piece.start()));
    piece.statements().stream()
        .filter(it -> it.verb().endsTransaction())
        .forEach(_ -> probe.onTransactionEnd());
    if (isLast && !piece.mayWrite()) {
      if (piece.onlyCommits()) {
        exchange.commitId.askBeforeLastQuery();
      }
      finish(FramedMessage.query(sql));
      return;
    }
    beginsLeft =
        piece.statements().stream().filter(it -> it.words().getFirst().equals("begin")).count();
    sendQuery(
        opensBlock ? sql + OPENING : sql,
        reply -> opensBlock && isOfOpening(reply, sql),
        !piece.has(Verb.COPY));
  }

  private boolean isOfOpening(FramedMessage reply, String sql) {
    if (reply.type() == 'C' && FramedMessage.string(reply.body()).equals("BEGIN")) {
      isBlockOurs = beginsLeft-- == 0;
      return isBlockOurs;
    }
    isMalformed |= reply.type() == 'E' && isSyntaxErrorAfter(reply, clearances.lengthOf(sql));
    return isMalformed && reply.type() == 'E';
  }

  private void sendQuery(String sql, Predicate<FramedMessage> takes, boolean takesMore) {
    sendStep(FramedMessage.query(sql), takes, takesMore);
  }

  /**
   * The messages behind it stop PostgreSQL's clock for an idle transaction. If a timeout ran out as
   * the step ended, PostgreSQL raises it at the first of them, which is why that has an answer.
   */
  private void sendStep(FramedMessage step, Predicate<FramedMessage> takes, boolean takesMore) {
    exchange.group.mayCommit = true;
    exchange.sendOwn(
        step,
        reply -> {
          hasFailed |= reply.type() == 'E';
          return reply.type() == 'Z' || takes.test(reply);
        });
    if (takesMore) {
      exchange.sendOwn(
          CLOSE_UNNAMED,
          reply -> {
            if (reply.type() == 'E') {
              exchange.dropCompletion();
            }
            return reply.type() == '3';
          });
      exchange.drain();
    }
  }

  /** Its ReadyForQuery is the client's. */
  private void finish(FramedMessage last) {
    phase = Phase.DONE;
    exchange.group.mayCommit = true;
    boolean isOurCommit = isBlockOurs && last.type() == 'Q' && !isMalformed;
    if (isExtended && exchange.skips()) {
      // The error may have skipped the closing of the unnamed statement.
      exchange.sendOwn(last, reply -> reply.type() == 'Z');
      exchange.sendOwn(CLOSE_UNNAMED, reply -> reply.type() == '3');
    }
    exchange.sendOwn(last, reply -> isOurCommit && reply.type() == 'C');
  }

  /** Gives false if the report is to be passed on now. */
  boolean keeps(FramedMessage report) {
    if (isExtended) {
      return false;
    }
    ByteBuffer body = report.body();
    String name = FramedMessage.string(body);
    if (Objects.equals(FramedMessage.string(body), reportedBefore.get(name))) {
      reports.remove(name);
    } else {
      reports.put(name, report);
    }
    return true;
  }

  /** Those of the settings that differ at its end. */
  List<FramedMessage> reports() {
    return List.copyOf(reports.values());
  }
}

package tidemark.session.passage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.Routing;
import tidemark.session.kept.Dependencies;
import tidemark.session.kept.Footprints;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.kept.KeptAnswers.Part;
import tidemark.session.kept.KeptAnswers.Question;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.RoutedNamespace;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.RoutedStatement.Basis;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.footprint.Footprint;
import tidemark.sql.syntax.Statement;

/**
 * Watches what one session passes through, and keeps the replies that others may be given. It
 * starts whenever PostgreSQL has nothing of the session's under way, and stops at the first
 * statement that is not known to leave the data and the settings alone.
 */
public final class Recorder {
  private static final int MAX_CAPTURES = 256;

  private record Start(PostgresSettings settings, LogSight sight, Basis basis) {}

  private record Portal(RoutedStatement statement, WaitingMessage bind) {}

  private static final class Capture {
    final Question question;
    final Dependencies dependencies;
    final @Nullable RoutedStatement statement;
    final Basis basis;
    final long sinceTs;
    final ByteWriter messages = new ByteWriter();
    int rows;

    Capture(
        Question question,
        Dependencies dependencies,
        @Nullable RoutedStatement statement,
        Start start) {
      this.question = question;
      this.statement = statement;
      this.dependencies = dependencies;
      basis = start.basis;
      sinceTs = start.sight.closedTs();
    }
  }

  public static Dependencies dependenciesOf(
      Part part,
      Footprint footprint,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind) {
    if (!part.hasRows()) {
      return Dependencies.ofDescription(footprint);
    }
    try {
      if (statement != null && bind != null) {
        return Dependencies.ofRows(
            footprint, SentWrites.typesOf(statement.types()), BindValues.given(bind));
      }
    } catch (SqlException malformed) {
      // PostgreSQL will say so.
    }
    return Dependencies.ofRows(footprint, List.of(), List.of());
  }

  private record Remark(@Nullable Capture capture) {
    static final Remark NONE = new Remark(null);
  }

  private final Routing routing;
  private final RoutedNamespace namespace;
  private final Awaited<Remark> awaited = new Awaited<>(_ -> {});
  private final Map<String, Portal> portals = new HashMap<>();

  /** Those whose replies have come, and that wait for a token. */
  private final List<Capture> answered = new ArrayList<>();

  /** Null once it has stopped. */
  private @Nullable Start start;

  private int captures;
  private long token;
  private long bytes;

  Recorder(Routing routing, RoutedNamespace namespace) {
    this.routing = routing;
    this.namespace = namespace;
  }

  long heldBytes() {
    return bytes;
  }

  /** Before a session with no transaction in PostgreSQL sends its next group. */
  void begin(State state, boolean isWanted) {
    if (answered.isEmpty()) {
      drop();
    }
    stop();
    LogSight sight =
        isWanted && state.status != 'E' ? routing.backend.sight(0, state.stalenessNanos()) : null;
    if (sight != null) {
      Basis basis =
          new Basis(state.settings.bearingOnAnswers(), sight.history(), sight.redefinedTs());
      start = new Start(state.settings, sight, basis);
    }
  }

  /** Takes a message, and sends it by the given means. */
  void send(WaitingMessage request, Runnable send) {
    RoutedStatement named = namespace.get(request.statement);
    Start current = start;
    if (current != null
        && ((named != null
                && request.type != 'P'
                && named.isReadOtherwise(current.settings.literals()))
            || !follows(request, named, current))) {
      stop();
    }
    Basis basis = start == null ? null : start.basis;
    if (named != null && (request.type == 'B' || (request.type == 'D' && !request.isOfPortal))) {
      if (basis != null && !basis.equals(named.basis)) {
        namespace.renew(named);
      }
      named.basis = basis;
    }
    send.run();
    if (request.type == 'P' && basis != null) {
      RoutedStatement parsed = namespace.get(request.statement);
      if (parsed != null) {
        parsed.basis = basis;
      }
    } else if (request.type == 'Q' || request.type == 'P') {
      // EXECUTE may prepare them again, under settings that the site does not know.
      for (String name : request.text().traits().executed) {
        RoutedStatement executed = namespace.get(name);
        if (executed != null) {
          executed.basis = null;
        }
      }
    }
  }

  private boolean follows(WaitingMessage request, @Nullable RoutedStatement named, Start current) {
    if (captures >= MAX_CAPTURES || !request.message.isLast()) {
      return false;
    }
    Portal portal = portals.get(request.portal);
    return switch (request.type) {
      case 'Q' -> expect(request, Part.QUERY, request.text(), null, null, current);
      case 'P' ->
          (named == null || request.statement.isEmpty())
              && expect(
                  request,
                  Part.PARSE,
                  request.text(),
                  new RoutedStatement(0, "", request.text()),
                  null,
                  current);
      case 'B' -> named != null && bind(request, named, current);
      case 'D' ->
          request.isOfPortal
              ? portal != null
                  && expect(
                      request,
                      Part.PORTAL_DESCRIPTION,
                      portal.statement.text,
                      portal.statement,
                      portal.bind,
                      current)
              : named != null
                  && expect(request, Part.STATEMENT_DESCRIPTION, named.text, named, null, current);
      // A portal gives its rows only once.
      case 'E' ->
          portals.remove(request.portal) != null
              && portal != null
              && expect(
                  request,
                  Part.EXECUTE,
                  portal.statement.text,
                  portal.statement,
                  portal.bind,
                  current);
      case 'C', 'S' -> {
        awaited.add(request.type, Remark.NONE);
        yield true;
      }
      default -> request.type == 'H';
    };
  }

  private boolean bind(WaitingMessage request, RoutedStatement statement, Start current) {
    if (Footprints.mayReadClock(request)
        || !Footprints.allowsTypes(statement.text, current.sight.catalog())
        || (footprint(statement.text, current) == null && !begins(statement.text))) {
      return false;
    }
    portals.put(request.portal, new Portal(statement, request));
    awaited.add(request.type, Remark.NONE);
    return true;
  }

  private boolean expect(
      WaitingMessage request,
      Part part,
      Text text,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind,
      Start current) {
    Footprint footprint = footprint(text, current);
    if (footprint != null) {
      Question question = Question.of(part, current.settings, footprint, statement, bind);
      Dependencies dependencies = dependenciesOf(part, footprint, statement, bind);
      awaited.add(
          request.type, new Remark(new Capture(question, dependencies, statement, current)));
      captures++;
      bytes += request.heldBytes();
      return true;
    }
    if (begins(text)) {
      awaited.add(request.type, Remark.NONE);
      return true;
    }
    return false;
  }

  private @Nullable Footprint footprint(Text text, Start current) {
    return routing.footprints.on(text, current.settings, current.sight.catalog()).footprint();
  }

  /** Whatever its isolation, a transaction takes its snapshot after the recorder's start. */
  private static boolean begins(Text text) {
    try {
      return !text.traits().isData
          && !text.traits().writes
          && text.statements().stream()
              .allMatch(each -> each.statement() instanceof Statement.Begin);
    } catch (SqlException _) {
      return false;
    }
  }

  /** The pool gives a token just before it answers the end of a transaction. */
  void onSettled(long newToken, boolean isRepeatable) {
    if (!isRepeatable) {
      drop();
      return;
    }
    token = newToken;
  }

  void onReply(FramedMessage reply) {
    char type = reply.type();
    Awaited.Request<Remark> request = awaited.onReply(type);
    Capture capture = request == null ? null : request.remark().capture;
    if (request != null
        && ("ENSs".indexOf(type) >= 0 || !reply.isLast() || bytes > routing.kept.maxAnswerBytes)) {
      drop();
    } else if (capture != null && type != 'A') {
      if (type != 'Z') {
        capture.messages.raw(reply.bytes());
        capture.rows += type == 'D' ? 1 : 0;
        bytes += reply.bytes().length;
      }
      if (!isAwaited(capture)) {
        answered.add(capture);
      }
    }
    if (type == 'Z' && token != 0) {
      keep();
    }
  }

  private boolean isAwaited(Capture capture) {
    Awaited.Request<Remark> first = awaited.first();
    return first != null && capture.equals(first.remark().capture);
  }

  /** Once the transaction has ended, and has its token. */
  private void keep() {
    LogSight sight =
        answered.isEmpty() || token == 0
            ? null
            : routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
    for (Capture capture : answered) {
      if (sight != null) {
        KeptAnswers.Answer answer =
            new KeptAnswers.Answer(
                capture.messages.toBytes(),
                capture.rows,
                capture.dependencies,
                capture.basis.history(),
                capture.sinceTs,
                token);
        routing.kept.put(capture.question, answer, sight);
        if (capture.statement != null && capture.basis.equals(capture.statement.basis)) {
          routing.kept.put(capture.question.later(capture.statement), answer, sight);
        }
      }
    }
    answered.clear();
    token = 0;
    if (awaited.isEmpty()) {
      captures = 0;
      bytes = 0;
    }
  }

  private void stop() {
    start = null;
    portals.clear();
  }

  /** Forgets all that it has not kept yet. */
  void drop() {
    stop();
    awaited.clear();
    answered.clear();
    captures = 0;
    token = 0;
    bytes = 0;
  }
}

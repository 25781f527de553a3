package tidemark.session.local;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.origin.LogSight;
import tidemark.session.base.Routing;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.kept.KeptAnswers.Answer;
import tidemark.session.kept.KeptAnswers.Part;
import tidemark.session.kept.KeptAnswers.Question;
import tidemark.session.passage.Descriptions;
import tidemark.session.passage.Passage;
import tidemark.session.requests.Asked;
import tidemark.session.requests.Portal;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.Step;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.saves.Extent;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.footprint.Footprint;

/**
 * Answers the queries of a {@link LocalRun} from {@link KeptAnswers}, and leaves it the other
 * messages. It throws if any reply is missing.
 */
public final class KeptAnswerRun {
  private record Bound(
      RoutedStatement statement,
      Footprint footprint,
      PostgresSettings settings,
      WaitingMessage bind) {}

  private final Routing routing;
  private final LocalRun run;
  private final State state;
  private final Map<String, Bound> portals = new HashMap<>();

  /** Those whose columns this run has given. */
  private final Set<RoutedStatement> described = new HashSet<>(0);

  public KeptAnswerRun(Routing routing, LocalRun run) {
    this.routing = routing;
    this.run = run;
    state = run.state;
  }

  boolean hasPortals() {
    return !portals.isEmpty();
  }

  /** Gives false if the message is not of a query whose answers are kept. */
  boolean take(WaitingMessage request) {
    Bound portal = portals.get(request.portal);
    if (portal != null && (request.type == 'E' || request.isOfPortal)) {
      takeOfPortal(request, portal);
      return true;
    }
    if (portal != null && request.type == 'B') {
      throw missing();
    }
    boolean namesStatement = request.type == 'B' || (request.type == 'D' && !request.isOfPortal);
    RoutedStatement statement = namesStatement ? run.statement(request.statement) : null;
    Text text =
        request.type == 'Q' || request.type == 'P'
            ? request.text()
            : statement == null ? null : statement.text;
    Footprint footprint =
        text == null
            ? null
            : routing.footprints.on(text, state.settings, sight().catalog()).footprint();
    if (text == null || footprint == null) {
      return false;
    }
    run.planner.admitQuery(text);
    if (statement != null) {
      statement.requireReadAsUnder(state.settings);
    }
    if (request.type == 'Q') {
      run.closeUnnamed();
      sendRows(Part.QUERY, footprint, new Asked(state.settings, text, null, null), request);
      run.ready();
    } else if (statement == null) {
      send(find(Part.PARSE, footprint, run.prepare(request), null, request));
    } else if (request.type == 'D') {
      describe(find(Part.STATEMENT_DESCRIPTION, footprint, statement, null, request), statement);
    } else {
      if (!described.contains(statement)) {
        statement.requireTypesFor(request);
      }
      run.admitPortal(request.portal);
      portals.put(request.portal, new Bound(statement, footprint, state.settings, request));
      run.steps.add(Step.signal('2'));
    }
    return true;
  }

  private void takeOfPortal(WaitingMessage request, Bound portal) {
    if (request.type == 'C' || !portal.settings.equals(state.settings)) {
      throw missing();
    }
    RoutedStatement statement = portal.statement;
    run.planner.admitQuery(statement.text);
    if (request.type == 'E') {
      if (!statement.name.isEmpty()
          && statement.resultType == 0
          && !described.contains(statement)) {
        // Only PostgreSQL can give the columns to which its later runs have to keep.
        throw missing();
      }
      portals.remove(request.portal);
      run.spend(request.portal, new Portal.Spent(null, "SELECT", null));
      sendRows(
          Part.EXECUTE,
          portal.footprint,
          new Asked(state.settings, statement.text, statement, portal.bind),
          request);
      return;
    }
    Answer answer =
        find(Part.PORTAL_DESCRIPTION, portal.footprint, statement, portal.bind, request);
    if (statement.name.isEmpty()) {
      send(answer);
    } else {
      describe(answer, statement);
    }
  }

  /** If the log has yet to come far enough, the run is left waiting, and will be made again. */
  private Answer find(
      Part part,
      Footprint footprint,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind,
      WaitingMessage request) {
    run.takeToken(footprint.token());
    if (part.hasRows()) {
      run.commands.requireNoPingOfHeldSession();
      if (!run.queries.requireSnapshotFor(footprint.tables()).isEmpty()) {
        throw Reasons.because(Reasons.WRITTEN);
      }
      run.reads.shareToken(footprint.tables(), request.fetch(1));
    }
    LogSight sight = sight();
    Answer answer =
        routing.kept.get(Question.of(part, state.settings, footprint, statement, bind), sight);
    if (answer == null || !sight.isFloorProved()) {
      throw missing();
    }
    long provenTs = answer.provenTs(sight);
    long neededTs = Math.max(sight.floorTs(), answer.tokenTs());
    if (provenTs < neededTs) {
      run.reads.awaitLog(neededTs, request);
    } else if (part.hasRows() && !run.reads.waits()) {
      state.snapshot = provenTs;
      state.raiseToken(provenTs);
      state.source = "node";
    }
    return answer;
  }

  private LogSight sight() {
    LogSight sight = routing.backend.sight(state.token, state.stalenessNanos());
    if (sight == null) {
      throw missing();
    }
    return sight;
  }

  public void describe(Answer answer, RoutedStatement statement) {
    send(answer);
    remember(answer, statement);
  }

  private void remember(Answer answer, RoutedStatement statement) {
    described.add(statement);
    run.onCommit.add(() -> answer.split().forEach(statement::remember));
  }

  private void sendRows(Part part, Footprint footprint, Asked asked, WaitingMessage request) {
    Text text = asked.text();
    if (run.reads.mustBeFresh(footprint.tables())) {
      throw missing();
    }
    Answer answer = find(part, footprint, asked.statement(), asked.bind(), request);
    run.noteAnswer(
        asked,
        answer.dependencies(),
        Extent.Parts.areOfNone(answer.rows(), answer.messages()),
        answer.history(),
        state.snapshot,
        state.stalenessNanos() == 0);
    if (request.type == 'E' && answer.rows() >= request.maxRows) {
      throw missing();
    }
    run.queries.admitKeptRows(text);
    run.onCommit.add(routing.kept.hits::increment);
    send(answer);
  }

  private void send(Answer answer) {
    ByteBuffer rest = ByteBuffer.wrap(answer.messages());
    run.steps.add(
        out -> {
          while (rest.hasRemaining() && out.size() < Step.CHUNK_BYTES) {
            int length = lengthOfNext(rest);
            out.raw(answer.messages(), rest.position(), length);
            rest.position(rest.position() + length);
          }
          return !rest.hasRemaining();
        });
  }

  private static int lengthOfNext(ByteBuffer messages) {
    return 1 + messages.getInt(messages.position() + 1);
  }

  private static SqlException missing() {
    return Reasons.because("no answer to it is kept");
  }

  /** Answers all but the last message of a group that only asks for descriptions, or throws. */
  public void describe(List<WaitingMessage> group, Passage passage) {
    LogSight sight = routing.backend.sight(state.token, state.stalenessNanos());
    passage.descriptions.beginGroup();
    for (List<WaitingMessage> part : Descriptions.partsOf(group)) {
      if (!passage.descriptions.isKept(part)) {
        run.run(part);
        if (run.hasFailed) {
          throw missing();
        }
        continue;
      }
      KeptAnswers.Answer answer = passage.descriptions.find(part, state, sight, passage);
      if (answer == null) {
        run.reads.awaitOthers();
        return;
      }
      state.hasQueried = true;
      RoutedStatement statement = run.prepare(part.getFirst());
      if (part.size() == 1) {
        run.steps.add(Step.signal('1'));
        remember(answer, statement);
      } else {
        describe(answer, statement);
      }
    }
    if (sight != null && sight.closedTs() < sight.floorTs() && sight.early() == null) {
      run.reads.awaitLog(sight.floorTs(), group.getFirst());
    }
  }
}

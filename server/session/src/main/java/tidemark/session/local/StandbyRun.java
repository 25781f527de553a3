package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.RoutedSession;
import tidemark.session.passage.Descriptions;
import tidemark.session.queries.Place;
import tidemark.session.requests.Asked;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.Step;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.Shape;

/**
 * Has the site's standby answer the queries of a {@link LocalRun}, and leaves it the other messages
 * and statements. The standby keeps nothing of the session's, so each query goes there whole.
 */
final class StandbyRun {
  /** A portal that has yet to run, which is when the standby first hears of it. */
  private static final class Bound {
    final Asked asked;
    final RoutedStatement statement;
    final WaitingMessage bind;

    /** The places among the run's steps that its description is to fill. */
    final List<Integer> descriptions = new ArrayList<>(1);

    Bound(RoutedStatement statement, WaitingMessage bind, PostgresSettings settings) {
      this.statement = statement;
      this.bind = bind;
      asked = new Asked(settings, statement.text, statement, bind);
    }
  }

  /** One that has stopped at its limit on rows. The standby has not kept the rest. */
  private record Suspended() implements Portal {}

  private final RoutedSession client;
  private final LocalRun run;
  private final State state;
  private final StandbyAnswers findings;
  private final Map<String, Bound> portals = new HashMap<>();

  /** Those whose Parse has been answered, though nothing has shown yet that it succeeds. */
  private final Map<RoutedStatement, PostgresSettings> unproved = new LinkedHashMap<>();

  private final Map<Text, List<Text>> parts = new HashMap<>(0);
  private final Map<Text, Finding> descriptions = new HashMap<>(0);

  StandbyRun(RoutedSession client, StandbyRoute route, LocalRun run) {
    this.client = client;
    this.run = run;
    state = run.state;
    findings = new StandbyAnswers(client, route, run);
  }

  /** Whether the standby has the snapshot of the present transaction, or is about to. */
  boolean hasSnapshot() {
    return findings.hasSnapshot() || run.reads.waits();
  }

  private static boolean isQuery(Text text) {
    Traits traits = text.traits();
    return traits.onlyReads
        && traits.isData
        && traits.statementCount() == 1
        && !traits.mayHideStatements
        && !traits.namesOurs
        && !traits.callsSetConfig
        && text.sql.length() <= Shape.LONG_WEIGHT;
  }

  /** A Query's statements, of which the site need not be able to parse every one. */
  List<Text> partsOf(Text query) {
    Traits traits = query.traits();
    if (traits.statementCount() <= 1
        || traits.mayHideStatements
        || query.sql.length() > Shape.LONG_WEIGHT) {
      return List.of(query);
    }
    return parts.computeIfAbsent(
        query,
        _ ->
            IntStream.range(0, traits.statementCount())
                .mapToObj(i -> client.routing.texts.of(traits.statement(query.sql, i), null))
                .toList());
  }

  /** Gives false if that part of a Query is no query. */
  boolean takePart(Text text) {
    if (!isQuery(text)) {
      if (text.statements().size() != 1) {
        throw because("its statements cannot be told apart");
      }
      return false;
    }
    Finding finding = find(text, new Inquiry.Simple());
    if (finding != null) {
      run.steps.add(stepOf(finding.replies().columns()));
      sendRows(finding, new Asked(state.settings, text, null, null));
    }
    return true;
  }

  /** Gives false if the message is not of a query. */
  boolean take(WaitingMessage request) {
    boolean namesPortal = request.type == 'E' || request.type == 'B' || request.isOfPortal;
    Bound portal = namesPortal ? portals.get(request.portal) : null;
    if (portal != null) {
      takeOfPortal(request, portal);
      return true;
    } else if (!portals.isEmpty() && "EQ".indexOf(request.type) >= 0) {
      throw because("a portal is bound and not run");
    }
    boolean namesStatement = request.type == 'B' || (request.type == 'D' && !request.isOfPortal);
    RoutedStatement statement = namesStatement ? run.statement(request.statement) : null;
    if (request.type == 'P' && isQuery(request.text())) {
      run.planner.admitQuery(request.text());
      unproved.put(run.prepare(request), state.settings);
      return run.steps.add(Step.signal('1'));
    } else if (statement == null || !isQuery(statement.text)) {
      return false;
    }
    run.planner.admitQuery(statement.text);
    statement.requireReadAsUnder(state.settings);
    if (request.type == 'D') {
      describe(statement);
      return true;
    }
    // A transaction that has its snapshot here could only fail.
    if (unproved.containsKey(statement) && !findings.hasSnapshot()) {
      statement.requireTypesFor(request);
    }
    run.admitPortal(request.portal);
    portals.put(request.portal, new Bound(statement, request, state.settings));
    return run.steps.add(Step.signal('2'));
  }

  /** Before a group's last message, after which the statements' settings may be gone. */
  void proveStatements() {
    for (RoutedStatement statement : List.copyOf(unproved.keySet())) {
      var _ = find(statement, new Inquiry.Described(statement.types()));
    }
  }

  /** The run has come to the end of its group. */
  void finish(List<WaitingMessage> group) {
    if (!run.reads.isSaturated() && !portals.isEmpty()) {
      throw because("its portal outlasts its pipeline");
    } else if (!run.reads.waits() && !unproved.isEmpty()) {
      throw because("only PostgreSQL can say whether its Parse comes before its error");
    }
    run.onCommit.add(() -> keepDescriptions(group));
    findings.send();
  }

  private void takeOfPortal(WaitingMessage request, Bound portal) {
    if (request.type == 'D') {
      portal.descriptions.add(run.steps.size());
      run.steps.add(Step.NOTHING);
      return;
    } else if (request.type != 'E' || portals.size() > 1) {
      throw because("a portal is bound and not run");
    }
    portals.clear();
    run.spend(request.portal, new Portal.Spent(null, "SELECT", null));
    int maxRows = request.maxRows == Long.MAX_VALUE ? 0 : (int) request.maxRows;
    Inquiry.Form form =
        new Inquiry.Bound(
            portal.statement.types(),
            portal.bind.message.body().position(portal.bind.valuesStart),
            maxRows,
            !portal.statement.name.isEmpty());
    Finding finding = find(portal.statement, form);
    if (finding == null) {
      return;
    }
    portal.descriptions.forEach(at -> run.steps.set(at, stepOf(finding.replies().columns())));
    if (finding.replies().isSuspended()) {
      state.portals = Portals.with(state.portals, request.portal, new Suspended());
      // Drivers ask for one row when they want no more. Any other limit is a page's size.
      run.queries.hasSuspended |= !findings.hasSnapshot() || request.maxRows > 1;
    }
    sendRows(finding, portal.asked);
  }

  private void describe(RoutedStatement statement) {
    Finding finding = find(statement, new Inquiry.Described(statement.types()));
    if (finding != null) {
      FramedMessage parameters = Objects.requireNonNull(finding.replies().parameters());
      FramedMessage columns = Objects.requireNonNull(finding.replies().columns());
      for (FramedMessage message : List.of(parameters, columns)) {
        run.steps.add(stepOf(message));
        run.onCommit.add(() -> statement.remember(message));
      }
      keepLater(finding, new Asked(state.settings, statement.text, statement, null));
    }
  }

  private @Nullable Finding find(RoutedStatement statement, Inquiry.Form form) {
    PostgresSettings parsedUnder = unproved.remove(statement);
    if (parsedUnder != null && !parsedUnder.equals(state.settings)) {
      throw because("a setting changed after it was parsed");
    }
    Finding finding = find(statement.text, form);
    if (finding != null && form instanceof Inquiry.Described) {
      descriptions.put(statement.text, finding);
    }
    FramedMessage columns = finding == null ? null : finding.replies().columns();
    if (columns != null && statement.hasToldColumns()) {
      if (statement.resultType != columns.resultType()) {
        throw because("its types have changed since it was prepared");
      }
    } else if (columns != null && !statement.name.isEmpty()) {
      // PostgreSQL holds a statement to these columns, whether or not its client asks for them.
      run.onCommit.add(() -> statement.remember(columns));
    }
    return finding;
  }

  private @Nullable Finding find(Text text, Inquiry.Form form) {
    run.planner.admitQuery(text);
    run.commands.requireNoPingOfHeldSession();
    run.takeToken(text.traits().givenToken);
    Finding finding = findings.find(text, form);
    FramedMessage error = finding == null ? null : finding.replies().error();
    if (finding != null && error != null) {
      state.raiseToken(finding.tokenTs());
      run.queries.reportLabels();
      throw new SessionStatements.Refusal(error.asErrorWithFields());
    }
    return finding;
  }

  private void sendRows(Finding finding, Asked asked) {
    StandbyReads.note(client, run, finding, asked, findings.isReadOnlyHere());
    keepLater(finding, asked);
    state.snapshot = State.NO_SNAPSHOT;
    state.raiseToken(finding.tokenTs());
    state.source = State.STANDBY;
    run.queries.admitRows(asked.text(), Place.STANDBY);
    findings.reply(finding);
  }

  private void keepLater(Finding finding, Asked asked) {
    run.onCommit.add(() -> StandbyKeeping.maybeKeep(client.routing, finding, asked));
  }

  /** For a group that only prepares statements. */
  private void keepDescriptions(List<WaitingMessage> group) {
    for (List<WaitingMessage> part : Descriptions.partsOf(group)) {
      Finding found = descriptions.get(part.getFirst().text());
      if (found != null) {
        byte[] replies =
            StandbyKeeping.joined(
                List.of(),
                StandbyKeeping.PARSED,
                found.replies().parameters(),
                found.replies().columns());
        run.passage.descriptions.keep(part, state.settings, replies, found.sinceTs());
      }
    }
  }

  private static Step stepOf(@Nullable FramedMessage message) {
    byte[] bytes = Objects.requireNonNull(message).bytes();
    return Step.of(out -> out.raw(bytes));
  }
}

package tidemark.frontend.routing.local;

import static tidemark.frontend.routing.text.Reasons.because;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.routing.passage.Passage;
import tidemark.frontend.routing.state.ParameterReporter;
import tidemark.frontend.routing.state.PinnedRead;
import tidemark.frontend.routing.state.PostgresSettings;
import tidemark.frontend.routing.state.RoutedNamespace;
import tidemark.frontend.routing.state.RoutedSession;
import tidemark.frontend.routing.state.RoutedStatement;
import tidemark.frontend.routing.state.Routing;
import tidemark.frontend.routing.state.SpentPortal;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.state.Verdict;
import tidemark.frontend.routing.state.WaitingMessage;
import tidemark.frontend.routing.text.Phrase;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.session.Answer;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.RowFormat;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;

/**
 * Tries to answer a group of messages in the site. It follows the protocol, and leaves the
 * statements to its {@link LocalPlanner}, {@link LocalCommands} and {@link LocalQueries}. Nothing
 * that it does shows until {@link #commit}, so at the first doubt the group can still be passed
 * through untouched. A run that has to wait is dropped, and made again when the session is woken.
 */
public final class LocalRun {

  private static final int MAX_UNEXECUTED = 16;
  private static final List<Step> SIGNALS =
      List.of(Step.signal('1'), Step.signal('2'), Step.signal('3'));

  private record Portal(
      RoutedStatement statement,
      Planned planned,
      byte[] arguments,
      Formats formats,
      WaitingMessage bind) {}

  public final State state;
  public final LocalReads reads;
  final SessionStatements session;
  final LocalPlanner planner;
  final LocalQueries queries;
  final LocalCommands commands;
  public final List<Step> steps = new ArrayList<>();
  final List<Runnable> onCommit = new ArrayList<>();

  /** The text that was being looked at last, and so is to blame for a failure. */
  public @Nullable Text current;

  /** Whether it has answered with an error. */
  public boolean hasFailed;

  private final Routing routing;
  private final RoutedNamespace namespace;
  final Passage passage;
  private final ParameterReporter reporter;

  /** The statements that the group makes, and as null those that it closes. */
  private final Map<String, @Nullable RoutedStatement> changed = new HashMap<>();

  /** Nearly always one at most. */
  private final List<Portal> unexecuted = new ArrayList<>(1);

  private @Nullable Recall recall;

  public LocalRun(
      RoutedSession client, Passage passage, State before, @Nullable RuntimeException impatience) {
    routing = client.routing;
    namespace = client.namespace;
    this.passage = passage;
    reporter = client.reporter;
    state = before.copy();
    PostgresSettings local = passage.isInTransaction() ? passage.transaction.localSettings() : null;
    if (local != null) {
      state.outcomes = new State.Outcomes(state.settings, state.settings);
      state.settings = local;
    }
    reads = new LocalReads(client, state, impatience);
    session = new SessionStatements(routing, state, client.initial, passage, reads);
    planner = new LocalPlanner(this, client);
    queries = new LocalQueries(this, client);
    commands = new LocalCommands(this, client);
  }

  /** Has it answer queries with what PostgreSQL has said before, rather than run them. */
  public LocalRun recalling() {
    recall = new Recall(routing, this);
    return this;
  }

  /** Throws the reason if the group has to be passed through. */
  public void run(List<WaitingMessage> group) {
    for (WaitingMessage request : group) {
      if (reads.isSaturated()) {
        return;
      }
      try {
        if ((!state.skipsToSync || request.type == 'S')
            && (recall == null || !recall.take(request))) {
          take(request);
        }
      } catch (SessionStatements.Refusal refusal) {
        fail(refusal.error, request);
      }
    }
    if (!unexecuted.isEmpty()
        || (recall != null && recall.hasPortals())
        || (queries.hasSuspended && (state.status != 'I' || !endsInSync(group)))) {
      throw because("its portal outlasts its pipeline");
    }
    // After a Flush the transaction goes on, and may yet fail or have to go to PostgreSQL.
    if (state.status == 'I'
        && !state.skipsToSync
        && (queries.mustBeAlone || commands.hasChangedSession())) {
      throw because("its transaction outlasts its pipeline");
    }
  }

  private static boolean endsInSync(List<WaitingMessage> group) {
    return group.getLast().type == 'S';
  }

  /**
   * Lets what it has done show.
   *
   * @param startNanos when the group's turn came
   */
  public void commit(long startNanos) {
    if (commands.isInPostgres()) {
      state.settings = state.settingsOutside();
      state.outcomes = null;
    }
    queries.tally(startNanos);
    if (!changed.isEmpty()) {
      changed.forEach(namespace::changeHere);
    }
    onCommit.forEach(Runnable::run);
  }

  private void fail(SqlException error, WaitingMessage request) {
    steps.add(Step.of(out -> out.error(error)));
    hasFailed = true;
    unexecuted.clear();
    commands.fail();
    if (Awaited.endsGroup(request.type)) {
      ready();
    } else {
      state.skipsToSync = true;
    }
  }

  private void take(WaitingMessage request) {
    switch (request.type) {
      case 'Q' -> query(request);
      case 'P' -> parse(request);
      case 'B' -> bind(request);
      case 'D' -> describe(request);
      case 'E' -> execute(request);
      case 'C' -> close(request);
      case 'H' -> reads.endGroup(request);
      case 'S' -> {
        state.skipsToSync = false;
        reads.endGroup(request);
        ready();
      }
      case 'F' -> throw because("it calls a function by its number");
      // What is left of a COPY that failed is dropped.
      default -> {}
    }
  }

  void ready() {
    if (state.status == 'I') {
      state.endTransaction(true);
      queries.mustBeAlone = false;
      commands.onTransactionEnd();
    }
    State shown = state;
    steps.add(Step.of(out -> reporter.ready(shown, out)));
  }

  void closeUnnamed() {
    changed.put("", null);
    state.portals = SpentPortal.without(state.portals, "");
  }

  private void query(WaitingMessage request) {
    current = request.text();
    closeUnnamed();
    List<Parsed> statements = planner.statementsOf(request.text());
    for (int i = 0; i < statements.size() && !reads.isSaturated(); i++) {
      Planned planned = planner.plan(request.text(), i, null);
      Verdict verdict = planned.verdict();
      if (verdict != null && verdict.parameterOids.size() > planned.parsed().literals().size()) {
        throw because("it has a parameter without a value");
      }
      byte[] arguments =
          verdict == null ? new byte[0] : verdict.served.arguments(planned.parsed(), zone());
      if (planned.parsed().statement() instanceof Statement.Discard && statements.size() > 1) {
        throw because("DISCARD is not alone");
      }
      ResultRows rows = commands.execute(planned, arguments, Formats.TEXT, request, i);
      if (rows != null && state.sharesSnapshot()) {
        queries.pin(
            PinnedRead.partOf(request.text(), i), List.of(), null, planned, Formats.TEXT, rows);
      }
      if (rows != null && statements.size() == 1 && routing.audits.draws(routing.random)) {
        queries.audit(List.of(request.message), planned, arguments, Formats.TEXT, rows);
      }
    }
    reads.endGroup(request);
    ready();
  }

  private void parse(WaitingMessage request) {
    planner.plan(prepare(request));
    steps.add(SIGNALS.get(0));
  }

  RoutedStatement prepare(WaitingMessage request) {
    if (!request.statement.isEmpty() && statement(request.statement) != null) {
      throw because("the statement's name is taken");
    }
    requireOwnName(request.statement);
    RoutedStatement statement = namespace.create(request.statement, request.text());
    statement.literals = state.settings.literals();
    changed.put(statement.name, statement);
    return statement;
  }

  private void requireOwnName(String name) {
    if (!name.isEmpty()
        && namespace.hasPreparedBySql
        && passage.isOpen()
        && statement(name) == null) {
      throw because("PostgreSQL may have a statement of that name");
    }
  }

  @Nullable RoutedStatement statement(String name) {
    return changed.containsKey(name) ? changed.get(name) : namespace.get(name);
  }

  private RoutedStatement requireStatement(String name) {
    RoutedStatement statement = statement(name);
    if (statement == null) {
      throw because("the site does not know the prepared statement");
    }
    return statement;
  }

  void admitPortal(String name) {
    if (!name.isEmpty() && passage.isOpen() && SpentPortal.find(state.portals, name) == null) {
      throw because("PostgreSQL may have a portal of that name");
    }
    if (unexecuted.size() == MAX_UNEXECUTED
        || findPortal(name) != null
        || state.cursors.containsKey(name)) {
      throw because("a portal is bound and not run");
    }
    if (name.isEmpty()) {
      state.portals = SpentPortal.without(state.portals, name);
    } else if (SpentPortal.find(state.portals, name) != null) {
      throw refusal("42P03", "cursor \"%s\" already exists", name);
    }
    SpentPortal.requireRoom(state.portals);
  }

  private static RuntimeException refusal(String sqlState, String format, String portal) {
    return new SessionStatements.Refusal(
        new SqlException(sqlState, format.formatted(FramedMessage.toText(portal))));
  }

  private void bind(WaitingMessage request) {
    RoutedStatement statement = requireStatement(request.statement);
    Planned planned = planner.plan(statement);
    admitPortal(request.portal);
    Fields fields = request.rest();
    byte[] arguments = BindValues.read(request, fields, planned.verdict(), zone());
    Formats formats = BindValues.resultFormats(fields, planned.columns());
    unexecuted.add(new Portal(statement, planned, arguments, formats, request));
    steps.add(SIGNALS.get(1));
  }

  private ZoneId zone() {
    return Objects.requireNonNullElse(state.settings.view(routing.verdicts).zone, ZoneOffset.UTC);
  }

  private void describe(WaitingMessage request) {
    if (request.isOfPortal && state.cursors.containsKey(request.portal) && state.status != 'E') {
      List<ResultColumn> columns = planner.cursor(request.portal).columns();
      steps.add(Step.of(routing.formats.of(columns, Formats.TEXT, zone())::describe));
      return;
    }
    SpentPortal spent = request.isOfPortal ? SpentPortal.find(state.portals, request.portal) : null;
    if (spent != null && spent.format() != null) {
      steps.add(Step.of(spent.format()::describe));
      return;
    }
    Portal portal = request.isOfPortal ? portal(request.portal) : null;
    RoutedStatement statement =
        portal != null ? portal.statement : requireStatement(request.statement);
    Planned planned = portal != null ? portal.planned : planner.plan(statement);
    Verdict verdict = planned.verdict();
    if (portal == null) {
      List<Integer> types = verdict == null ? List.of() : verdict.parameterOids;
      onCommit.add(() -> statement.toldTypes = types);
      steps.add(
          Step.of(
              out -> {
                out.begin('t').int16(types.size());
                types.forEach(out::int32);
                out.end();
              }));
    }
    if (verdict != null && statement.resultType == 0 && planned.phrase() == null) {
      onCommit.add(() -> statement.resultType = verdict.resultType);
    }
    steps.add(Step.of(format(planned, portal != null ? portal.formats : Formats.TEXT)::describe));
  }

  RowFormat format(Planned planned, Formats formats) {
    return routing.formats.of(planned.columns(), formats, zone());
  }

  private @Nullable Portal findPortal(String name) {
    for (int i = 0; i < unexecuted.size(); i++) {
      if (unexecuted.get(i).bind.portal.equals(name)) {
        return unexecuted.get(i);
      }
    }
    return null;
  }

  private Portal portal(String name) {
    Portal portal = findPortal(name);
    if (portal == null) {
      throw because("its portal was bound earlier");
    }
    return portal;
  }

  private void execute(WaitingMessage request) {
    SpentPortal spent = SpentPortal.find(state.portals, request.portal);
    if (spent != null) {
      String tag = spent.tag();
      if (tag == null) {
        throw refusal("55000", "portal \"%s\" cannot be run", request.portal);
      }
      steps.add(Step.of(out -> out.commandComplete(tag, tag.equals("SHOW") ? Answer.NO_COUNT : 0)));
      return;
    }
    Portal portal = portal(request.portal);
    unexecuted.removeIf(each -> each.bind.portal.equals(request.portal));
    Planned planned = portal.planned;
    String tag =
        planned.phrase() instanceof Phrase.FetchRows
            ? "FETCH"
            : planned.parsed().statement() instanceof Statement.Show
                ? "SHOW"
                : planned.verdict() != null && planned.phrase() == null ? "SELECT" : null;
    if (!(planned.parsed().statement() instanceof Statement.Empty) || planned.phrase() != null) {
      state.portals =
          new SpentPortal(request.portal, format(planned, portal.formats), tag, state.portals);
    }
    current = portal.statement.text;
    Verdict verdict = portal.planned.verdict();
    if (verdict != null && !verdict.view.equals(state.settings.view(routing.verdicts))) {
      throw because("a setting changed after it was bound");
    }
    ResultRows rows =
        commands.execute(portal.planned, portal.arguments, portal.formats, request, 0);
    if (rows != null && state.sharesSnapshot()) {
      RoutedStatement statement = portal.statement;
      queries.pin(
          statement.text.sql, statement.types(), portal.bind, planned, portal.formats, rows);
    }
    if (rows != null && routing.audits.draws(routing.random)) {
      queries.audit(
          Audit.messagesOf(portal.statement, portal.bind, request),
          portal.planned,
          portal.arguments,
          portal.formats,
          rows);
    }
  }

  private void close(WaitingMessage request) {
    if (!request.isOfPortal) {
      requireOwnName(request.statement);
      changed.put(request.statement, null);
    } else if (SpentPortal.find(state.portals, request.portal) != null) {
      state.portals = SpentPortal.without(state.portals, request.portal);
    } else if (!unexecuted.removeIf(each -> each.bind.portal.equals(request.portal))
        && (passage.isOpen() || state.cursors.containsKey(request.portal))) {
      throw because("PostgreSQL may have the portal");
    }
    steps.add(SIGNALS.get(2));
  }

  /** Takes the token in the comments of the statement that has been admitted last. */
  void takeToken(long given) {
    state.takeToken(routing.resolve(given, current == null ? "" : current.sql, state));
  }

  void deallocate(String name) {
    changed.put(requireStatement(name).name, null);
  }

  void deallocateAll() {
    if (passage.isOpen()) {
      throw because("PostgreSQL may have prepared statements of its own");
    }
    namespace.names().forEach(name -> changed.put(name, null));
    changed.replaceAll((name, statement) -> name.isEmpty() ? statement : null);
  }
}

package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.base.Run;
import tidemark.session.kept.Dependencies;
import tidemark.session.passage.Passage;
import tidemark.session.requests.Asked;
import tidemark.session.requests.BindValues;
import tidemark.session.requests.Fetch;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.Step;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.saves.Extent;
import tidemark.session.saves.SiteRead;
import tidemark.session.state.State;
import tidemark.session.state.SuspendedPortal;
import tidemark.session.text.Phrase;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Formats;
import tidemark.session.wire.RowFormat;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.footprint.TablePart;
import tidemark.sql.syntax.Statement;

/**
 * Tries to answer a group of messages in the site, in PostgreSQL's place. It leaves the statements
 * to its {@link LocalPlanner}, {@link LocalCommands} and {@link LocalQueries}. Nothing that it does
 * shows until {@link #commit}, so at the first doubt the group can still be passed through
 * untouched. A run that has to wait is dropped, and made again when the session is woken.
 */
public final class LocalRun extends Run<WaitingMessage> {
  private static final int MAX_UNEXECUTED = 16;
  private static final int MAX_PORTALS = 256;

  private record Bound(
      RoutedStatement statement,
      Planned planned,
      byte[] arguments,
      Formats formats,
      WaitingMessage bind)
      implements Portal {}

  public final LocalReads reads;
  final SessionStatements session;
  final LocalPlanner planner;
  final LocalQueries queries;
  final LocalCommands commands;
  final Passage passage;
  final List<Runnable> onCommit = new ArrayList<>();

  /** The text that was being looked at last, and so is to blame for a failure. */
  public @Nullable Text current;

  /** Whether it has answered with an error. */
  public boolean hasFailed;

  private final RoutedSession client;
  private final Routing routing;

  /**
   * Each statement has this token at least, even if the one before it has cleared the session's.
   */
  private final long sharedTs;

  /** The portals that were bound, and then neither run nor closed. */
  private int unexecuted;

  private @Nullable KeptAnswerRun recall;
  private @Nullable StandbyRun standbyRun;

  public LocalRun(
      RoutedSession client,
      Passage passage,
      State before,
      long sharedTs,
      @Nullable RuntimeException impatience) {
    super(client, before.copy());
    this.client = client;
    routing = client.routing;
    this.passage = passage;
    this.sharedTs = sharedTs;
    PostgresSettings local = passage.isInTransaction() ? passage.transaction.localSettings() : null;
    if (local != null) {
      state.outcomes = new State.Outcomes(state.settings, state.settings);
      state.settings = local;
    }
    reads = new LocalReads(client, state, impatience);
    session =
        new SessionStatements(routing, state, client.initial, passage, reads, this::sharesSnapshot);
    planner = new LocalPlanner(this, client);
    queries = new LocalQueries(this, client);
    commands = new LocalCommands(this, client);
  }

  /** Has it answer queries with what PostgreSQL has said before, rather than run them. */
  public LocalRun recalling() {
    recall = new KeptAnswerRun(routing, this);
    return this;
  }

  /** Has the site's standby answer its queries. */
  StandbyRun consulting(StandbyRoute route) {
    standbyRun = new StandbyRun(client, route, this);
    return standbyRun;
  }

  /** Whether PostgreSQL will never be asked for the snapshot of the present transaction. */
  boolean sharesSnapshot() {
    return standbyRun != null ? standbyRun.hasSnapshot() : reads.snapshot.maybeTake(passage);
  }

  /** Answers a group's first message with an error, and skips what PostgreSQL would then. */
  void refuse(SqlException error, List<WaitingMessage> group) {
    fail(error, group.getFirst());
    group.stream().skip(1).forEach(this::take);
  }

  private void fail(SqlException error, WaitingMessage request) {
    hasFailed = true;
    unexecuted = 0;
    commands.fail();
    reportError(error, request);
  }

  /** Throws the reason if the group has to be passed through. */
  public void run(List<WaitingMessage> group) {
    reads.beginGroup(group.getLast());
    if (recall == null && standbyRun == null && !passage.isOpen()) {
      reads.snapshot.beginGroup(group);
    }
    for (WaitingMessage request : group) {
      try {
        do {
          if (reads.isSaturated()) {
            return;
          }
        } while (take(request) == Progress.MORE);
      } catch (SessionStatements.Refusal refusal) {
        fail(refusal.error, request);
      }
    }
    reads.snapshot.requireEnded();
    if (unexecuted > 0
        || (recall != null && recall.hasPortals())
        || (queries.hasSuspended && (state.status != 'I' || group.getLast().type != 'S'))) {
      throw because("its portal outlasts its pipeline");
    }
    // After a Flush the transaction goes on, and may yet fail or have to go to PostgreSQL.
    if (state.status == 'I'
        && !state.skipsToSync
        && (queries.mustBeAlone || commands.hasChangedSession())) {
      throw because("its transaction outlasts its pipeline");
    }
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
    keepStatements();
    onCommit.forEach(Runnable::run);
  }

  @Override
  protected Progress take(WaitingMessage request) {
    if (state.skipsToSync || position > 0) {
      return super.take(request);
    }
    if ("QPBDE".indexOf(request.type) >= 0) {
      state.raiseToken(sharedTs);
    }
    if ((recall != null && recall.take(request))
        || (standbyRun != null && standbyRun.take(request))) {
      return Progress.DONE;
    }
    if (state.status == 'E' && asksForRowsOfOwnPortal(request)) {
      throw new SessionStatements.Refusal(State.aborted());
    }
    boolean isOfCursor = request.isOfPortal && state.cursors.containsKey(request.portal);
    if (request.type == 'D' && isOfCursor && state.status != 'E') {
      List<ResultColumn> columns = planner.cursor(request.portal).columns();
      steps.add(Step.of(routing.formats.of(columns, Formats.TEXT, zone())::describe));
      return Progress.DONE;
    }
    if (request.type == 'F') {
      throw because("it calls a function by its number");
    } else if (request.type == 'C' && !request.isOfPortal) {
      requireOwnName(request.statement);
    } else if (request.type == 'C') {
      Portal portal = Portals.find(state.portals, request.portal);
      if (portal == null && state.status == 'T' && passage.hasBound(request.portal)) {
        state.postponed = state.postponed.closing(request.portal);
      } else if (portal == null && (passage.isOpen() || isOfCursor)) {
        throw because("PostgreSQL may have the portal");
      }
      unexecuted -= portal instanceof Bound ? 1 : 0;
    }
    return super.take(request);
  }

  /** PostgreSQL would say that there is no such portal. */
  private boolean asksForRowsOfOwnPortal(WaitingMessage request) {
    boolean describes = request.type == 'D' && request.isOfPortal;
    Portal portal =
        describes || request.type == 'E' ? Portals.find(state.portals, request.portal) : null;
    return portal instanceof Portal.Lost
        || (portal instanceof Portal.Spent spent && (!describes || spent.tag() != null));
  }

  /** Only of the portals that it has itself can the site be sure. */
  @Override
  protected RuntimeException raise(SqlException error) {
    return error.is("42P03") || error.is("55000")
        ? new SessionStatements.Refusal(error)
        : because("only PostgreSQL can judge the name of its prepared statement or portal");
  }

  @Override
  protected boolean endGroup(WaitingMessage request) {
    if (standbyRun != null && !hasFailed) {
      standbyRun.proveStatements();
    }
    reads.endGroup(request);
    return true;
  }

  @Override
  public void ready() {
    if (state.status == 'I') {
      state.endTransaction(true);
      reads.snapshot.onIdle();
      queries.mustBeAlone = false;

      commands.onTransactionEnd();
    }
    super.ready();
  }

  @Override
  protected int countStatements(WaitingMessage query) {
    current = query.text();
    return standbyRun != null
        ? standbyRun.partsOf(query.text()).size()
        : planner.statementsOf(query.text()).size();
  }

  @Override
  protected boolean execute(WaitingMessage query, int index) {
    state.raiseToken(sharedTs);
    if (standbyRun == null) {
      if (index == 0) {
        LongNames.announce(query.text(), this);
      }
      return execute(planner.plan(query.text(), index, null), query, index);
    }
    takeToken(query.text().traits().givenToken);
    Text part = standbyRun.partsOf(query.text()).get(index);
    current = part;
    return standbyRun.takePart(part) || execute(planner.plan(part, 0, null), query, index);
  }

  private boolean execute(Planned planned, WaitingMessage query, int index) {
    boolean isAlone = standbyRun == null && query.text().statements().size() == 1;
    Verdict verdict = planned.verdict();
    if (verdict != null && verdict.parameterOids.size() > planned.parsed().literals().size()) {
      throw because("it has a parameter without a value");
    }
    byte[] arguments =
        verdict == null ? new byte[0] : verdict.served.arguments(planned.parsed(), zone());
    if (planned.parsed().statement() instanceof Statement.Discard && !isAlone) {
      throw because("DISCARD is not alone");
    }
    admitSavepoint(planned, query);
    ResultRows rows = commands.execute(planned, arguments, Formats.TEXT, query, index);
    if (rows != null || planned.phrase() instanceof Phrase.Declare) {
      noteRead(query.fetch(index));
    }
    if (rows != null && isAlone && routing.audits.draws(routing.random)) {
      queries.audit(List.of(query.message), planned, arguments, Formats.TEXT, rows);
    }
    return true;
  }

  private void admitSavepoint(Planned planned, WaitingMessage request) {
    boolean isSavepoint = planned.phrase() instanceof Phrase.Savepoint;
    if (isSavepoint && unexecuted > 0) {
      // A rollback to the savepoint would let the portal run twice.
      throw because("a portal is bound and not run");
    }
    if ((isSavepoint || planned.phrase() instanceof Phrase.Release)
        && commands.isInPostgres()
        && !request.portal.isEmpty()) {
      // It would go as a Query, which ends the unnamed portal.
      throw because(Reasons.GONE);
    }
  }

  @Override
  protected RoutedStatement parse(WaitingMessage request) {
    LongNames.announce(request.text(), this);
    RoutedStatement statement = create(request);
    Planned planned = planner.plan(statement);
    if (!statement.name.isEmpty()) {
      // PostgreSQL holds a statement to these columns, whether or not its client asks for them.
      var _ = tell(statement, planned, Formats.TEXT);
    }
    return statement;
  }

  /** Takes a Parse whose statement the site need not be able to plan. */
  RoutedStatement prepare(WaitingMessage request) {
    admitStatement(request.statement);
    RoutedStatement statement = create(request);
    define(statement.name, statement);
    return statement;
  }

  private RoutedStatement create(WaitingMessage request) {
    requireOwnName(request.statement);
    RoutedStatement statement = namespace.create(request.statement, request.text());
    statement.literals = state.settings.literals();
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

  @Override
  public void admitPortal(String name) {
    if (Portals.find(state.portals, name) instanceof Portal.Lost) {
      // It may have been closed, and its name may be the one by which the client rolls back.
      state.portals = Portals.without(state.portals, name);
    }
    Portal known = Portals.find(state.portals, name);
    if (!name.isEmpty() && known == null && passage.mayHavePortal(name)) {
      throw because("PostgreSQL may have a portal of that name");
    }
    if (unexecuted == MAX_UNEXECUTED || known instanceof Bound || state.cursors.containsKey(name)) {
      throw because("a portal is bound and not run");
    }
    super.admitPortal(name);
    if (Portals.countNamed(state.portals) >= MAX_PORTALS) {
      throw because("its transaction has many portals");
    }
  }

  @Override
  protected Portal bind(RoutedStatement statement, WaitingMessage request) {
    Planned planned = planner.plan(statement);
    if (state.status == 'E' && planned.parsed().statement() instanceof Statement.Empty) {
      throw new SessionStatements.Refusal(State.aborted());
    }
    Fields fields = request.rest();
    byte[] arguments = BindValues.read(request, fields, planned.verdict(), zone());
    Formats formats = BindValues.resultFormats(fields, planned.columns());
    unexecuted++;
    return new Bound(statement, planned, arguments, formats, request);
  }

  private ZoneId zone() {
    return Objects.requireNonNullElse(state.settings.view(routing.verdicts).zone, ZoneOffset.UTC);
  }

  @Override
  protected Step describe(RoutedStatement statement) {
    Planned planned = planner.plan(statement);
    Verdict verdict = planned.verdict();
    List<Integer> types = verdict == null ? List.of() : verdict.parameterOids;
    onCommit.add(() -> statement.toldTypes = types);
    return Step.description(types, tell(statement, planned, Formats.TEXT));
  }

  @Override
  protected Step describe(Portal portal, WaitingMessage request) {
    if (!(portal instanceof Bound bound)) {
      throw because("its portal was bound earlier");
    }
    return Step.of(tell(bound.statement, bound.planned, bound.formats)::describe);
  }

  /** Notes that the client learns a statement's columns. */
  private RowFormat tell(RoutedStatement statement, Planned planned, Formats formats) {
    Verdict verdict = planned.verdict();
    if (verdict != null && statement.resultType == 0 && planned.phrase() == null) {
      onCommit.add(() -> statement.resultType = verdict.resultType);
    }
    return format(planned, formats);
  }

  RowFormat format(Planned planned, Formats formats) {
    return routing.formats.of(planned.columns(), formats, zone());
  }

  @Override
  protected boolean execute(Portal portal, WaitingMessage request) {
    if (portal instanceof SuspendedPortal suspended) {
      queries.resume(suspended, request);
      return true;
    }
    if (!(portal instanceof Bound bound)) {
      throw because("its rows are fetched in parts");
    }
    Planned planned = bound.planned;
    RoutedStatement statement = bound.statement;
    unexecuted--;
    admitSavepoint(planned, request);
    if (planned.parsed().statement() instanceof Statement.Empty && planned.phrase() == null) {
      state.portals = Portals.without(state.portals, request.portal);
    } else {
      spend(request.portal, new Portal.Spent(format(planned, bound.formats), tagOf(planned), null));
    }
    current = statement.text;
    Verdict verdict = planned.verdict();
    if (verdict != null && !verdict.view.equals(state.settings.view(routing.verdicts))) {
      throw because("a setting changed after it was bound");
    }
    ResultRows rows = commands.execute(planned, bound.arguments, bound.formats, request, 0);
    if (rows != null || planned.phrase() instanceof Phrase.Declare) {
      noteRead(request.fetch(0));
    }
    if (rows != null && routing.audits.draws(routing.random)) {
      List<FramedMessage> messages = BackgroundQuery.messagesOf(statement, bound.bind);
      queries.audit(messages, planned, bound.arguments, bound.formats, rows);
    }
    return true;
  }

  private void noteRead(@Nullable Fetch<?> fetch) {
    if (fetch != null
        && fetch.basis instanceof Verdict verdict
        && verdict.query.readsTables()
        && fetch.call != null
        && fetch.peek() instanceof ReadResult result) {
      noteRead(
          new Extent.Run(verdict.query, fetch.call, result.scanned(), result.rows()),
          verdict.served.tables(),
          result.history(),
          result.throughTs(),
          fetch.maxStalenessNanos == 0 && fetch.pin == null);
    }
  }

  /** Notes a query that it has just answered with rows of PostgreSQL's. */
  void noteAnswer(
      Asked asked,
      Dependencies dependencies,
      boolean showsNone,
      UUID history,
      long throughTs,
      boolean isFresh) {
    List<TablePart> parts = dependencies.rows(reads.requireCatalog());
    noteRead(
        new Extent.Parts(
            asked.question(), FramedMessage.toText(asked.text().sql), parts, showsNone),
        parts.stream().map(TablePart::table).toList(),
        history,
        throughTs,
        isFresh);
  }

  private void noteRead(
      Extent extent, List<Integer> tables, UUID history, long throughTs, boolean isFresh) {
    SiteRead read =
        new SiteRead(
            extent,
            tables,
            routing.targetsOf(reads.requireCatalog()),
            history,
            throughTs,
            client.triedNanos(),
            routing.nowNanos(),
            state.transactionsEnded,
            isFresh);
    onCommit.add(() -> client.onAnswered(read));
  }

  /** Null unless it gives rows. */
  private static @Nullable String tagOf(Planned planned) {
    if (planned.phrase() != null) {
      return planned.phrase() instanceof Phrase.FetchRows ? "FETCH" : null;
    }
    if (planned.parsed().statement() instanceof Statement.Show) {
      return "SHOW";
    }
    return planned.verdict() != null ? "SELECT" : null;
  }

  /** Takes the token in the comments of the statement that has been admitted last. */
  void takeToken(long given) {
    state.takeToken(routing.resolve(given, current == null ? "" : current.sql, state));
  }

  @Override
  public void deallocateAll() {
    if (passage.isOpen()) {
      throw because("PostgreSQL may have prepared statements of its own");
    }
    super.deallocateAll();
  }
}

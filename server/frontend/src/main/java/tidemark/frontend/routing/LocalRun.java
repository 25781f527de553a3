package tidemark.frontend.routing;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.frontend.gateway.LoginShare;
import tidemark.frontend.queries.Figures;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.Place;
import tidemark.frontend.queries.QueriesView;
import tidemark.frontend.session.Answer;
import tidemark.frontend.wire.ArgumentBounds;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.RowFormat;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.plan.Latitude;
import tidemark.sql.plan.Parsed;
import tidemark.sql.plan.Served;
import tidemark.sql.syntax.Statement;

/**
 * Tries to answer a group of messages in the site. Nothing that it does shows until {@link
 * #commit}, so at the first doubt the group can still be passed through untouched. A run that has
 * to wait is dropped, and made again when the session is woken.
 */
final class LocalRun {
  private static final Pattern MAY_MAKE_NAN =
      Pattern.compile("(?i)[-/^]|(?<!selec)[\\w')\\]]\\s*[*+]|\\b(sum|avg)\\b");

  private static final int LONG_VALUES_BYTES = 16 << 10;

  /** These bound what one run asks of the event loop. A text counts for more than its length. */
  private static final int MAX_PARSED_BYTES = 256 << 10;

  private static final int MAX_NEW_CHARS = 128 << 10;
  private static final int CHARS_PER_TEXT = 64;

  /** For so long after one has failed with 40001, transactions get PostgreSQL's snapshots. */
  private static final long REST_NANOS = 300 * Scheduler.SECONDS;

  private static final String FAILED = "its transaction has failed";
  private static final List<Step> SIGNALS = List.of(signal('1'), signal('2'), signal('3'));

  /**
   * A statement that the site can answer.
   *
   * @param verdict null unless it is a query, or declares a cursor for one
   */
  private record Planned(
      Parsed parsed,
      @Nullable Verdict verdict,
      List<ResultColumn> columns,
      @Nullable Phrase phrase) {
    Planned(Parsed parsed, @Nullable Verdict verdict, List<ResultColumn> columns) {
      this(parsed, verdict, columns, null);
    }
  }

  private record Portal(
      RoutedStatement statement,
      Planned planned,
      byte[] arguments,
      Formats formats,
      WaitingMessage bind) {}

  private record Answered(String sql, Place place) {}

  final State state;
  final LocalReads reads;
  final List<Step> steps = new ArrayList<>();
  final List<Runnable> onCommit = new ArrayList<>();

  /** The text that was being looked at last, and so is to blame for a failure. */
  @Nullable Text current;

  private final Routing routing;
  private final RoutedNamespace namespace;
  private final Passage passage;
  private final ParameterReporter reporter;
  private final LoginShare admission;
  private final SessionStatements session;
  private Map<String, LocalCursor> cursorsAtStart;

  /** As they were when the group began, or its last transaction ended. */
  private PostgresSettings settingsAtStart;

  /** The statements that the group makes, and as null those that it closes. */
  private final Map<String, @Nullable RoutedStatement> changed = new HashMap<>();

  private final Map<String, Portal> unexecuted = new HashMap<>();

  private final List<Answered> answered = new ArrayList<>(1);
  private @Nullable Recall recall;
  private int newChars;

  /** Whether a later statement of the same transaction would have to share its snapshot or time. */
  private boolean mustBeAlone;

  private boolean hasSuspended;

  /** Whether it has answered the end of a transaction that PostgreSQL has. */
  private boolean hasLeftPostgres;

  LocalRun(Router router, State before, @Nullable RuntimeException impatience) {
    routing = router.routing;
    namespace = router.namespace;
    passage = router.passage;
    reporter = router.reporter;
    admission = router.admission;
    state = before.copy();
    settingsAtStart = before.settings;
    cursorsAtStart = before.cursors;
    reads = new LocalReads(router, state, impatience);
    session = new SessionStatements(routing, state, router.initial, passage, reads);
  }

  /** Has it answer queries with what PostgreSQL has said before, rather than run them. */
  LocalRun recalling() {
    recall = new Recall(routing, this);
    return this;
  }

  /** The reason, in words, why something is passed through. */
  static SqlException because(String reason) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, reason);
  }

  /** Throws the reason if the group has to be passed through. */
  void run(List<WaitingMessage> group) {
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
        || (hasSuspended && (state.status != 'I' || !endsInSync(group)))) {
      throw because("its portal outlasts its pipeline");
    }
    // After a Flush the transaction goes on, and may yet fail or have to go to PostgreSQL.
    if (state.status == 'I' && !state.skipsToSync && (mustBeAlone || hasChangedSession())) {
      throw because("its transaction outlasts its pipeline");
    }
  }

  private boolean hasChangedSession() {
    return !state.settings.equals(settingsAtStart) || !state.cursors.equals(cursorsAtStart);
  }

  private static boolean endsInSync(List<WaitingMessage> group) {
    return group.getLast().type == 'S';
  }

  /**
   * @param startNanos when the group's turn came
   */
  void commit(long startNanos) {
    long elapsedNanos = answered.isEmpty() ? 0 : System.nanoTime() - startNanos;
    for (Answered read : answered) {
      routing.tallies.of(read.sql, Kind.READ).add(read.place, elapsedNanos);
    }
    changed.forEach(namespace::changeHere);
    onCommit.forEach(Runnable::run);
  }

  private void fail(SqlException error, WaitingMessage request) {
    steps.add(Step.of(out -> out.error(error)));
    unexecuted.clear();
    if (state.status == 'I') {
      state.settings = settingsAtStart;
      for (String name : state.cursors.keySet()) {
        if (!cursorsAtStart.containsKey(name)) {
          LocalCursors.put(name, null, state);
        }
      }
      state.endTransaction(false);
    } else {
      state.fail(isInPostgres());
    }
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
      mustBeAlone = false;
      settingsAtStart = state.settings;
      cursorsAtStart = state.cursors;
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
    List<Parsed> statements = statementsOf(request.text());
    for (int i = 0; i < statements.size() && !reads.isSaturated(); i++) {
      Planned planned = plan(request.text(), i, null);
      Verdict verdict = planned.verdict;
      if (verdict != null && verdict.parameterOids.size() > planned.parsed.literals().size()) {
        throw because("it has a parameter without a value");
      }
      byte[] arguments =
          verdict == null ? new byte[0] : verdict.served.arguments(planned.parsed, zone());
      if (planned.parsed.statement() instanceof Statement.Discard && statements.size() > 1) {
        throw because("DISCARD is not alone");
      }
      ResultRows rows = run(planned, arguments, Formats.TEXT, request, i);
      if (rows != null && state.sharesSnapshot()) {
        pin(PinnedRead.partOf(request.text(), i), List.of(), null, planned, Formats.TEXT, rows);
      }
      if (rows != null && statements.size() == 1 && routing.audits.draws(routing.random)) {
        audit(List.of(request.message), planned, arguments, Formats.TEXT, rows);
      }
    }
    reads.endGroup(request);
    ready();
  }

  private List<Parsed> statementsOf(Text text) {
    if (!state.settings.readsAsWeDo) {
      throw because("the session's database, encoding or string syntax is not the site's");
    }
    newChars += text.isParsed() ? 0 : CHARS_PER_TEXT + text.sql.length();
    if (newChars > MAX_NEW_CHARS && text.sql.length() <= Shape.LONG_WEIGHT) {
      throw because("its pipeline has too much SQL");
    }
    return text.statements();
  }

  private void parse(WaitingMessage request) {
    plan(prepare(request));
    steps.add(SIGNALS.get(0));
  }

  RoutedStatement prepare(WaitingMessage request) {
    if (!request.statement.isEmpty() && statement(request.statement) != null) {
      throw because("the statement's name is taken");
    }
    if (!request.statement.isEmpty() && namespace.hasPreparedBySql && passage.isOpen()) {
      throw because("PostgreSQL may have a statement of that name");
    }
    RoutedStatement statement = namespace.create(request.statement, request.text());
    statement.literals = state.settings.literals();
    changed.put(statement.name, statement);
    return statement;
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

  private Planned plan(RoutedStatement statement) {
    current = statement.text;
    statement.requireReadAsUnder(state.settings);
    Planned planned = plan(statement.text, 0, statement);
    Verdict verdict = planned.verdict;
    if (verdict != null && !verdict.equals(statement.verdict)) {
      if ((statement.resultType != 0
              && statement.resultType != verdict.resultType
              && planned.phrase == null)
          || (statement.toldTypes != null && !statement.toldTypes.equals(verdict.parameterOids))) {
        throw because("its types have changed since it was prepared");
      }
      statement.verdict = verdict;
    }
    return planned;
  }

  private Planned plan(Text text, int index, @Nullable RoutedStatement prepared) {
    Planned planned = plan(statementsOf(text).get(index), text, prepared);
    Phrase phrase = text.phrase(index);
    if (phrase == null) {
      return planned;
    }
    if ((phrase instanceof Phrase.Declare) != (planned.verdict != null)
        || (planned.verdict == null
            && text.declaredTypes != null
            && !text.declaredTypes.isEmpty())) {
      throw because("only PostgreSQL runs it");
    }
    List<ResultColumn> columns =
        phrase instanceof Phrase.FetchRows fetch ? cursor(fetch.cursor()).columns() : List.of();
    return new Planned(planned.parsed, planned.verdict, columns, phrase);
  }

  private LocalCursor cursor(String name) {
    return LocalCursors.require(name, state, state.settings.view(routing.verdicts));
  }

  private Planned plan(Parsed parsed, Text text, @Nullable RoutedStatement prepared) {
    Statement statement = parsed.statement();
    boolean ends = statement instanceof Statement.Commit || statement instanceof Statement.Rollback;
    if (state.status == 'E' && !ends) {
      throw because(FAILED);
    }
    return switch (statement) {
      case Statement.Plannable query -> {
        Verdict verdict = verdictOn(query, text, prepared);
        yield new Planned(parsed, verdict, verdict.query.columns());
      }
      case Statement.Show(String name) when name != null ->
          new Planned(
              parsed,
              null,
              List.of(new ResultColumn(SessionStatements.heading(name), SqlType.TEXT)));
      case Statement.Show _, Statement.Explain _, Statement.CopyIn _, Statement.CopyOut _ ->
          throw because("it is no plain read");
      default -> {
        if (text.traits().defers) {
          throw because("only PostgreSQL follows such a transaction");
        }
        yield new Planned(parsed, null, List.of());
      }
    };
  }

  private Verdict verdictOn(
      Statement.Plannable query, Text text, @Nullable RoutedStatement prepared) {
    state.hasMetQuery |= state.status == 'I' && !text.traits().namesOurs;
    QueriesView view = text.traits().namesOurs ? viewIn(query.shape()) : null;
    if (view != null) {
      return routing.verdicts.onOwn(
          view.shape(), view.plan(), state.settings.view(routing.verdicts));
    }
    boolean isTableless = query.kind() == Statement.Kind.TABLELESS_SELECT;
    if (isTableless && (text.traits().namesOurs || text.traits().callsSetConfig)) {
      return routing.verdicts.onOwn(query.shape(), state.settings.view(routing.verdicts));
    }
    if (!isTableless && query.kind() != Statement.Kind.SELECT) {
      throw because(Reasons.WRITES);
    }
    admitQuery(text);
    return reads.verdictOn(query, prepared);
  }

  /** Throws if the session may see other tables or rows than everyone else. */
  void admitQuery(Text text) {
    current = text;
    state.hasMetQuery |= state.status == 'I' && !text.traits().namesOurs;
    if (state.status == 'E') {
      throw because(FAILED);
    }
    if (!passage.transaction.allowsReads()) {
      requireNoTransactionAtHome();
    }
    state.hasQueried = true;
    if (passage.owesToken()) {
      throw because(
          "its session has lost a connection to PostgreSQL, and the token of what it saw");
    }
    if (passage.hasTemporaries()) {
      throw because("its session has temporary tables");
    }
  }

  void admitPortal(String name) {
    if (!name.isEmpty() && passage.isOpen()) {
      throw because("PostgreSQL may have a portal of that name");
    }
    if (unexecuted.containsKey(name) || state.cursors.containsKey(name)) {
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

  void admitKeptRows(Text text) {
    state.statementsRun++;
    reportLabels();
    answered.add(new Answered(text.shown(), Place.NODE));
  }

  private static @Nullable QueriesView viewIn(Shape shape) {
    try {
      return QueriesView.recognize(shape.sql(), shape.parameterTypes());
    } catch (SqlException unknownToPostgres) {
      throw new SessionStatements.Refusal(unknownToPostgres);
    }
  }

  private void bind(WaitingMessage request) {
    RoutedStatement statement = requireStatement(request.statement);
    Planned planned = plan(statement);
    admitPortal(request.portal);
    byte[] message = request.message.bytes();
    Fields fields = new Fields(message, request.valuesStart, message.length);
    byte[] arguments = arguments(request, fields, planned.verdict);
    Formats formats = Formats.read(fields);
    fields.end();
    formats.require(planned.columns.size(), "result columns");
    unexecuted.put(request.portal, new Portal(statement, planned, arguments, formats, request));
    steps.add(SIGNALS.get(1));
  }

  private byte[] arguments(WaitingMessage bind, Fields fields, @Nullable Verdict verdict) {
    if (verdict == null || fields.remaining() < LONG_VALUES_BYTES) {
      return arguments(fields, verdict);
    }
    if (fields.remaining() > MAX_PARSED_BYTES
        && verdict.parameterTypes.stream().anyMatch(type -> type.isArray() || type.isJson())) {
      throw because("it is given over 256 KiB of arrays or JSON");
    }
    if (bind.decoded != null && bind.decoded.verdict().equals(verdict)) {
      fields.skip(bind.decoded.end() - fields.position());
    } else {
      bind.decoded =
          new WaitingMessage.Decoded(verdict, arguments(fields, verdict), fields.position());
    }
    return bind.decoded.arguments();
  }

  private byte[] arguments(Fields fields, @Nullable Verdict verdict) {
    List<SqlType> types = verdict == null ? List.of() : verdict.parameterTypes;
    Formats formats = Formats.read(fields);
    formats.require(types.size(), "parameters");
    if (fields.count() != types.size()) {
      throw because("it has the wrong number of values");
    }
    try {
      return ArgumentBounds.read(
          fields, formats, types, zone(), verdict == null ? null : verdict.served);
    } catch (SqlException quotesTheValue) {
      throw because("only PostgreSQL can read one of its values");
    }
  }

  private ZoneId zone() {
    return Objects.requireNonNullElse(state.settings.view(routing.verdicts).zone, ZoneOffset.UTC);
  }

  private void describe(WaitingMessage request) {
    if (request.isOfPortal && state.cursors.containsKey(request.portal) && state.status != 'E') {
      List<ResultColumn> columns = cursor(request.portal).columns();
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
    Planned planned = portal != null ? portal.planned : plan(statement);
    Verdict verdict = planned.verdict;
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
    if (verdict != null && statement.resultType == 0 && planned.phrase == null) {
      onCommit.add(() -> statement.resultType = verdict.resultType);
    }
    steps.add(Step.of(format(planned, portal != null ? portal.formats : Formats.TEXT)::describe));
  }

  private RowFormat format(Planned planned, Formats formats) {
    return routing.formats.of(planned.columns, formats, zone());
  }

  private Portal portal(String name) {
    Portal portal = unexecuted.get(name);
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
    unexecuted.remove(request.portal);
    Planned planned = portal.planned;
    String tag =
        planned.phrase instanceof Phrase.FetchRows
            ? "FETCH"
            : planned.parsed.statement() instanceof Statement.Show
                ? "SHOW"
                : planned.verdict != null && planned.phrase == null ? "SELECT" : null;
    if (!(planned.parsed.statement() instanceof Statement.Empty) || planned.phrase != null) {
      state.portals =
          new SpentPortal(request.portal, format(planned, portal.formats), tag, state.portals);
    }
    current = portal.statement.text;
    Verdict verdict = portal.planned.verdict;
    if (verdict != null && !verdict.view.equals(state.settings.view(routing.verdicts))) {
      throw because("a setting changed after it was bound");
    }
    ResultRows rows = run(portal.planned, portal.arguments, portal.formats, request, 0);
    if (rows != null && state.sharesSnapshot()) {
      RoutedStatement statement = portal.statement;
      pin(statement.text.sql, statement.types(), portal.bind, planned, portal.formats, rows);
    }
    if (rows != null && routing.audits.draws(routing.random)) {
      audit(
          Audit.messagesOf(portal.statement, portal.bind, request),
          portal.planned,
          portal.arguments,
          portal.formats,
          rows);
    }
  }

  private void pin(
      String sql,
      List<Integer> types,
      @Nullable WaitingMessage bind,
      Planned planned,
      Formats formats,
      ResultRows rows) {
    Verdict verdict = Objects.requireNonNull(planned.verdict);
    if (verdict.isOwn()) {
      return;
    }
    RowFormat format = format(planned, formats);
    state.pinnedTs = state.snapshot;
    state.pinnedReads =
        new PinnedRead(
            sql,
            types,
            bind,
            verdict.served.tables(),
            verdict.served.latitude() != Latitude.ORDER,
            () -> format.dataRows(rows),
            PinnedRead.bytesWith(state.pinnedReads, sql, bind, rows.bytes().length),
            state.pinnedReads);
  }

  private void audit(
      List<FramedMessage> messages,
      Planned planned,
      byte[] arguments,
      Formats formats,
      ResultRows rows) {
    Verdict verdict = Objects.requireNonNull(planned.verdict);
    byte[] all = verdict.served.withSettings(arguments, state.settings::get);
    Audit.Question question =
        new Audit.Question(
            admission.login(), state.settings, messages, verdict, all, format(planned, formats));
    long label = state.snapshot;
    onCommit.add(() -> Audit.start(routing, question, rows, label));
  }

  private void close(WaitingMessage request) {
    if (!request.isOfPortal) {
      changed.put(request.statement, null);
    } else if (SpentPortal.find(state.portals, request.portal) != null) {
      state.portals = SpentPortal.without(state.portals, request.portal);
    } else if (unexecuted.remove(request.portal) == null
        && (passage.isOpen() || state.cursors.containsKey(request.portal))) {
      throw because("PostgreSQL may have the portal");
    }
    steps.add(SIGNALS.get(2));
  }

  /** Takes the token in the comments of the statement that has been admitted last. */
  void takeToken(long given) {
    state.takeToken(routing.resolve(given, current == null ? "" : current.sql, state));
  }

  /** Gives the rows if it has read them from tables. */
  private @Nullable ResultRows run(
      Planned planned, byte[] arguments, Formats formats, WaitingMessage request, int index) {
    takeToken(planned.parsed.token());
    state.statementsRun++;
    Statement statement = planned.parsed.statement();
    if (planned.phrase != null) {
      follow(planned, arguments, formats, request, index);
    } else if (planned.verdict != null) {
      session.maySetConfig = current != null && current.traits().isPlainSetConfig;
      ResultRows rows = select(planned.verdict, arguments, request, index);
      if (rows != null) {
        answer(rows, format(planned, formats), request, "SELECT", rows.count());
        count(planned.verdict);
      }
      return planned.verdict.query.readsTables() ? rows : null;
    } else if (statement instanceof Statement.Show show) {
      Object[] row = {session.show(show.name())};
      ResultRows rows = new ResultRows(1, new ByteWriter().bytes(Rows.encode(row)).toBytes());
      answer(rows, format(planned, formats), request, "SHOW", Answer.NO_COUNT);
    } else if (statement instanceof Statement.Empty) {
      steps.add(signal('I'));
    } else {
      String tag = command(statement);
      steps.add(Step.of(out -> out.commandComplete(tag, Answer.NO_COUNT)));
    }
    return null;
  }

  private void follow(
      Planned planned, byte[] arguments, Formats formats, WaitingMessage request, int index) {
    String tag =
        switch (Objects.requireNonNull(planned.phrase)) {
          case Phrase.Declare(String name, String _) -> {
            Verdict verdict = Objects.requireNonNull(planned.verdict);
            LocalCursors.requireRoom(name, verdict, state, passage);
            admitPortal(name);
            ResultRows rows = select(verdict, arguments, request, index);
            if (rows != null) {
              LocalCursors.open(name, verdict, rows, state);
              count(verdict);
              reportLabels();
            }
            yield "DECLARE CURSOR";
          }
          case Phrase.FetchRows(String name, long count) -> {
            LocalCursor cursor = cursor(name);
            if (!cursor.columns().equals(planned.columns)) {
              throw because("its cursor has been declared again");
            }
            ResultRows rows = cursor.next(count);
            answer(rows, format(planned, formats), request, "FETCH", rows.count());
            LocalCursors.put(name, cursor.after(count), state);
            yield null;
          }
          case Phrase.Close(String name) -> {
            cursor(name);
            LocalCursors.put(name, null, state);
            yield "CLOSE CURSOR";
          }
          case Phrase.Savepoint(String name) -> {
            session.transaction.save(name);
            yield "SAVEPOINT";
          }
          case Phrase.Release(String name) -> {
            session.transaction.release(name);
            yield "RELEASE";
          }
          case Phrase.RollBackTo(String name) -> {
            session.transaction.rollBackTo(name);
            yield "ROLLBACK";
          }
          case Phrase.Assign assign -> {
            session.assign(assign);
            yield "SET";
          }
        };
    if (tag != null) {
      steps.add(Step.of(out -> out.commandComplete(tag, Answer.NO_COUNT)));
    }
  }

  private void count(Verdict verdict) {
    if (!verdict.isOwn()) {
      Place place = verdict.query.readsTables() ? Place.named(state.source) : Place.NODE;
      answered.add(new Answered(verdict.shape.sql(), place));
    }
  }

  private @Nullable ResultRows select(
      Verdict verdict, byte[] arguments, WaitingMessage request, int index) {
    if (verdict.isOwn() && verdict.query.readsTables()) {
      List<Figures> figures = reads.figures(request, index);
      return figures == null
          ? null
          : new QueriesView(verdict.shape, verdict.query)
              .run(figures, arguments, verdict.view.zoneName);
    }
    if (!verdict.query.readsTables()) {
      Call call = new Call(verdict.shape, arguments, verdict.view.zoneName, 0);
      if (verdict.query.dependsOnTimeOrChance()) {
        throw because("it depends on the time, or on chance");
      }
      if (!verdict.isOwn()
          && state.status == 'T'
          && state.pinnedTs == 0
          && !isInPostgres()
          && !state.isolation.startsWith("read ")) {
        throw because("it chooses its transaction's snapshot, and reads no table");
      }
      return verdict.query.executeInSession(call, session);
    }
    requireSnapshotFor(verdict.served.tables());
    if (verdict.query.isVolatile() && (state.status != 'I' || state.readsRun > 1)) {
      // PostgreSQL could not be given the same time, if it had to go on with the transaction.
      throw because("it reads the clock inside a transaction");
    }
    mustBeAlone |= verdict.query.isVolatile();
    Served served = verdict.served;
    byte[] all =
        served.readsSettings() ? served.withSettings(arguments, state.settings::get) : arguments;
    return reads.read(verdict, all, request, index);
  }

  private boolean isInPostgres() {
    return passage.isInTransaction() && !hasLeftPostgres;
  }

  /** Throws unless the site has a snapshot that the transaction may see these tables in. */
  void requireSnapshotFor(List<Integer> tables) {
    if (isInPostgres()) {
      passage.transaction.requireUnwritten(tables, reads.requireCatalog());
      return;
    }
    if (state.sharesSnapshot()) {
      long lostNanos = routing.snapshotLostNanos;
      if (state.pinnedTs == 0 && lostNanos != 0 && System.nanoTime() - lostNanos < REST_NANOS) {
        throw because("a transaction has lately lost its snapshot, when it needed PostgreSQL");
      }
      if (state.pinnedTs != 0 && state.token > state.pinnedTs) {
        throw because("its token is later than its transaction's snapshot");
      }
      return;
    }
    // A later statement could not be given this one's snapshot, nor PostgreSQL its predicate locks.
    String isolation = session.isolation();
    boolean isAlone = state.status == 'I' && state.readsRun++ == 0;
    if (!isolation.startsWith("read ") && !(isAlone && isolation.equals("repeatable read"))) {
      throw because("its transaction is " + isolation);
    }
    mustBeAlone |= !isolation.startsWith("read ");
  }

  private void reportLabels() {
    long snapshot = state.snapshot;
    long token = state.token;
    String source = state.source;
    steps.add(Step.of(out -> reporter.reportLabels(snapshot, token, source, out)));
  }

  private void answer(
      ResultRows rows, RowFormat format, WaitingMessage request, String tag, long count) {
    long maxRows = request.type == 'E' ? request.maxRows : Long.MAX_VALUE;
    if (rows.count() > maxRows) {
      throw because("its rows are fetched in parts");
    }
    if (format.hasBinaryNan(rows) && current != null && MAY_MAKE_NAN.matcher(current.sql).find()) {
      throw because("it has a NaN in binary, whose bits depend on how PostgreSQL came by it");
    }
    reportLabels();
    if (request.type == 'Q') {
      steps.add(Step.of(format::describe));
    }
    steps.add(Step.rows(rows, format));
    hasSuspended |= rows.count() == maxRows;
    steps.add(
        rows.count() == maxRows ? signal('s') : Step.of(out -> out.commandComplete(tag, count)));
  }

  /** Runs a statement that gives no rows, and gives its tag. */
  private String command(Statement statement) {
    switch (statement) {
      case Statement.Begin begin -> {
        if (state.hasMetQuery || !state.settings.equals(settingsAtStart)) {
          throw because("its transaction began before its BEGIN");
        }
        session.transaction.begin(begin.modes());
        return begin.tag();
      }
      case Statement.Commit _, Statement.Rollback _ -> {
        return end(statement instanceof Statement.Commit);
      }
      case Statement.SetParameter set -> session.set(set.name(), set.value(), set.local());
      case Statement.SetTransaction set when set.forSession() -> session.setDefaults(set.modes());
      case Statement.SetTransaction set -> session.transaction.setModes(set.modes());
      case Statement.Reset(String name) -> {
        if (name == null) {
          session.resetAll();
        } else {
          session.set(name, null, false);
        }
        return "RESET";
      }
      case Statement.Discard(String what) when what.equals("ALL") && state.statementsRun == 1 -> {
        session.resetAll();
        deallocateAll();
        state.cursors = Map.of();
        onCommit.add(passage::forgetConnection);
        return "DISCARD ALL";
      }
      case Statement.Deallocate(String name) -> {
        if (name == null) {
          deallocateAll();
          return "DEALLOCATE ALL";
        }
        changed.put(requireStatement(FramedMessage.fromText(name)).name, null);
        return "DEALLOCATE";
      }
      default -> throw because("only PostgreSQL runs it");
    }
    return "SET";
  }

  private void requireNoTransactionAtHome() {
    if (!hasLeftPostgres) {
      session.requireNoTransactionAtHome();
    }
  }

  private String end(boolean commits) {
    if (isInPostgres() && state.status == 'T' && passage.mayEndUnseen()) {
      hasLeftPostgres = true;
      onCommit.add(() -> passage.endUnseen(commits));
    }
    requireNoTransactionAtHome();
    if (state.status == 'I') {
      if (hasChangedSession()) {
        throw because("it ends a transaction that has changed a setting");
      }
      if (!"error".equals(state.settings.get("client_min_messages"))) {
        SqlException warning = new SqlException("25P01", "there is no transaction in progress");
        steps.add(Step.of(out -> out.warning(warning)));
      }
    }
    boolean committed = commits && state.status != 'E';
    state.endTransaction(committed);
    settingsAtStart = state.settings;
    return committed ? "COMMIT" : "ROLLBACK";
  }

  private void deallocateAll() {
    if (passage.isOpen()) {
      throw because("PostgreSQL may have prepared statements of its own");
    }
    namespace.names().forEach(name -> changed.put(name, null));
    changed.replaceAll((name, statement) -> name.isEmpty() ? statement : null);
  }

  private static Step signal(char type) {
    return Step.of(out -> out.signal(type));
  }
}

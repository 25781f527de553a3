package tidemark.session.passage;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Note.Prepare.Use;
import tidemark.session.base.Routing;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedNamespace;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.LocalCursor;
import tidemark.session.state.ParameterReporter;
import tidemark.session.state.Postponed;
import tidemark.session.state.State;
import tidemark.session.state.SuspendedPortal;
import tidemark.session.text.LiteralSettings;
import tidemark.session.text.Phrase;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;

/** Writes a session's messages for home, with the notes that let any connection run them. */
final class Outbound {
  private static final int MAX_PORTALS = 1_000;
  private static final String NO_ROWS = "SELECT WHERE false";

  /**
   * What is known of a message that awaits its answer.
   *
   * @param text what it runs, if it runs anything
   * @param described the statement that it describes, if that has to be remembered. If it is ours,
   *     the one whose {@link LiteralSettings} or columns it shows.
   * @param subject the SQL or the portal that a RowDescription for it would be of
   * @param leavesOpen whether a transaction is open after it, if all goes well
   * @param changes what it does to prepared statements
   * @param onReply takes each reply to the statement that it runs
   * @param isOurs whether the client knows nothing of it
   */
  record Sent(
      @Nullable Text text,
      @Nullable RoutedStatement described,
      String subject,
      boolean leavesOpen,
      List<RoutedNamespace.Change> changes,
      @Nullable Consumer<FramedMessage> onReply,
      boolean isOurs) {
    private static final String SKIPPED = "rows that the client has had";

    boolean skipsRows() {
      return isOurs && subject.equals(SKIPPED);
    }

    boolean mayCommit() {
      return commits() || !(leavesOpen || onlyRollsBack());
    }

    boolean commits() {
      return text != null && text.traits().commits;
    }

    boolean onlyRollsBack() {
      return !leavesOpen
          && text != null
          && text.traits().isInert
          && text.traits().rollsBack
          && !commits();
    }
  }

  private final Routing routing;
  private final RoutedNamespace namespace;
  private final Awaited<Sent> awaited;
  final Outlook outlook;
  private final ParameterReporter reporter;
  final OwnSettings ownSettings;
  final HeldSnapshot snapshot;
  private final Signals signals;
  private final SaveCheck saves;
  private final OwnChanges ownChanges;
  private final Map<String, RoutedStatement> portals = new HashMap<>();

  /** The last among the messages at hand. */
  private @Nullable WaitingMessage lastBind;

  /** The statements that this group has had the connection hold. */
  private final Set<RoutedStatement> ensured = new HashSet<>();

  /** Whether the settings may differ by now from those that PostgreSQL last reported. */
  private boolean areSettingsInDoubt;

  /** The last Parse of an unnamed statement among those at hand. The others are gone at once. */
  private @Nullable WaitingMessage lastUnnamed;

  /** The statements of which the messages at hand ask for a description. */
  private final Set<String> described = new HashSet<>(0);

  /** Whether PostgreSQL would still refuse any statement of ours, as the transaction has failed. */
  private boolean hasFailed;

  /** A transaction with savepoints that the site has handed over, until PostgreSQL replies. */
  private @Nullable State beforeHandOver;

  final MovedCursors movedCursors = new MovedCursors();

  private final ByteWriter bytes = new ByteWriter();

  /** One that the reads at hand were handed, and that home has yet to check; or 0. */
  private long doubtedToken;

  /** Since all was last answered. After an error, there is no telling which of them have run. */
  private boolean hasSentSavepoints;

  /** The site's portals from before that, which PostgreSQL lacks and an error may leave open. */
  private final Set<String> earlierPortals = new HashSet<>(0);

  Outbound(
      Routing routing,
      RoutedNamespace namespace,
      ParameterReporter reporter,
      Awaited<Sent> awaited,
      OwnChanges ownChanges,
      OwnSettings ownSettings,
      Signals signals,
      SaveCheck saves) {
    this.saves = saves;
    this.ownChanges = ownChanges;
    this.reporter = reporter;
    this.routing = routing;
    this.namespace = namespace;
    this.awaited = awaited;
    outlook = new Outlook(awaited);
    snapshot = new HeldSnapshot(routing);
    this.ownSettings = ownSettings;
    this.signals = signals;
  }

  /** PostgreSQL has answered all that was sent. */
  void onAnswered(boolean isInTransaction) {
    outlook.expect(isInTransaction);
    // PostgreSQL reports only some of them, and the site learns the rest as the transaction ends.
    areSettingsInDoubt &= isInTransaction;
    hasSentSavepoints = false;
    earlierPortals.clear();
  }

  void onReply() {
    beforeHandOver = null;
  }

  /** Gives the site's portals that a transaction still has, now that it has failed. */
  @Nullable Portals portalsAfterError(State state) {
    return Portals.withLost(hasSentSavepoints ? null : state.portals, earlierPortals);
  }

  /** No answer will come, so the site takes back a transaction that it has just handed over. */
  void onLost(State state) {
    if (beforeHandOver != null) {
      state.takeBack(beforeHandOver);
      beforeHandOver = null;
    }
    earlierPortals.clear();
  }

  /** Takes the requests that are about to be sent, and their {@link #doubtedToken}. */
  void foresee(List<WaitingMessage> requests, long token) {
    doubtedToken = token;
    described.clear();
    for (WaitingMessage request : requests) {
      lastUnnamed = request.type == 'P' && request.statement.isEmpty() ? request : lastUnnamed;
      if (request.type == 'D' && !request.isOfPortal) {
        described.add(request.statement);
      }
    }
  }

  /** Takes all that has been written. */
  byte[] take() {
    lastBind = null;
    byte[] taken = bytes.toBytes();
    bytes.clear();
    return taken;
  }

  void note(Note note) {
    bytes.raw(note.message().bytes());
  }

  /** Brings PostgreSQL up to date with what the site has answered since the last group. */
  void beginGroup(List<WaitingMessage> group, State state) {
    ensured.clear();
    outlook.beginGroup();
    hasFailed = state.status == 'E';
    if (state.portals != null) {
      earlierPortals.addAll(Portals.names(state.portals));
    }
    List<String> closedPortals = state.postponed.closedPortals();
    replayPostponed(state);
    boolean namesOurs =
        group.stream().map(this::textOf).anyMatch(text -> text != null && text.traits().namesOurs);
    String settings = ownSettings.beginGroup(namesOurs || ownChanges.setsAnyStaleness(), state);
    if (settings != null) {
      note(new Note.Replay(settings, Note.Replay.ANY));
    }
    if (!state.deferred.isEmpty()) {
      areSettingsInDoubt |= !state.settings.literals().equals(reporter.literals());
      reporter.onHandOver(state);
      if (state.hasQueried) {
        snapshot.onTaken();
      }
      beforeHandOver = state.savepoint == null ? null : state.copy();
      Text first = textOf(group.getFirst());
      boolean queriesNext = first != null && first.traits().isData && first.traits().keepsMeanings;
      note(new Note.Replay(FramedMessage.fromText(state.handOver(queriesNext)), state.status));
      outlook.expect(true);
    }
    if ((state.hasMetQuery || (state.status == 'I' && state.statementsRun > 0))
        && group.stream().map(this::textOf).anyMatch(it -> it != null && !it.traits().isData)) {
      // After the query that came before a Flush, PostgreSQL refuses another isolation level.
      // After any statement it refuses those that must run alone, and UNLISTEN takes no snapshot.
      if (state.statementsRun == 0) {
        parseUnseen(NO_ROWS);
      } else {
        runUnseen(state.hasMetQuery ? NO_ROWS : "UNLISTEN \"tidemark nothing\"");
      }
    }
    state.statementsRun = 0;
    state.hasMetQuery = false;
    namespace.takeClosed().forEach(name -> note(new Note.Forget(name)));
    closedPortals.forEach(portals::remove);
    closedPortals.forEach(name -> sendUnseen(FramedMessage.about('C', 'P', name), null));
  }

  private void replayPostponed(State state) {
    Postponed postponed = state.postponed;
    if (!postponed.statements().isEmpty()) {
      note(new Note.Replay(FramedMessage.fromText(String.join(";", postponed.statements())), 'T'));
    }
    state.postponed = postponed.sent(state);
  }

  /** Gives PostgreSQL a portal of the transaction that it has just been handed. */
  void handOver(String name, SuspendedPortal portal) {
    String statement = OwnSettings.UPDATE;
    String sql = FramedMessage.fromText(portal.query(routing.formats));
    FramedMessage close = FramedMessage.about('C', 'S', statement);
    sendUnseen(
        List.of(
            close,
            FramedMessage.parse(statement, sql, List.of()),
            portal.bind(name, statement),
            close),
        null);
    if (portal.cursor().position() > 0) {
      bytes.raw(portal.skipSent(name).bytes());
      awaited.add(
          'E',
          new Sent(null, null, Sent.SKIPPED, outlook.isInTransaction(), List.of(), null, true));
    }
    // A portal of no known statement would count as writing anything, and as committing.
    portals.put(name, namespace.create("", portal.text()));
    earlierPortals.remove(name);
    movedCursors.add(name, descriptionIn(portal.format()));
  }

  private static FramedMessage descriptionIn(RowFormat format) {
    Output description = new Output(256);
    format.describe(description);
    return new FramedMessage('T', description.since(0), true, true);
  }

  /** Gives a connection that the session has just taken the cursors that the site holds. */
  void handOver(Map<String, LocalCursor> cursors) {
    movedCursors.clear();
    cursors.forEach(
        (name, cursor) -> {
          String sql = cursor.declaration(name, routing.formats);
          note(new Note.Replay(FramedMessage.fromText(sql), 'I'));
          movedCursors.add(
              FramedMessage.fromText(name),
              descriptionIn(routing.formats.of(cursor.columns(), Formats.TEXT, ZoneOffset.UTC)));
        });
  }

  /** Whether a message that is about to be sent may commit what has run before it. */
  boolean mayCommitEarlier(WaitingMessage request) {
    if (request.type == 'E') {
      RoutedStatement statement = portals.get(request.portal);
      return statement == null || statement.text.traits().commits;
    }
    if (request.type == 'Q'
        && (request.text().traits().commits || request.text().traits().mayHideStatements)) {
      return true;
    }
    return Awaited.endsGroup(request.type) && (!outlook.isInTransaction() || outlook.mayRunAlone());
  }

  /** The text that a message parses or binds. */
  @Nullable Text textOf(WaitingMessage request) {
    if (request.type == 'Q' || request.type == 'P') {
      return request.text();
    }
    RoutedStatement statement = request.type == 'B' ? namespace.get(request.statement) : null;
    return statement == null ? null : statement.text;
  }

  /**
   * @param why it is not answered in the site
   */
  void send(WaitingMessage request, PassReason why, State state) {
    RoutedStatement named =
        request.type == 'D' && !request.isOfPortal ? namespace.get(request.statement) : null;
    Text parsed = named != null ? named.text : request.type == 'Q' ? null : textOf(request);
    String update = parsed == null ? null : ownSettings.beforeParse(parsed.traits(), state);
    if (update != null) {
      runUnseen(update);
    }
    String check = signals.checkBefore(request);
    if (check != null) {
      runUnseen(check);
    }
    switch (request.type) {
      case 'Q' -> query(request, why, state);
      case 'P' -> parse(request);
      case 'B' -> bind(request);
      case 'D' -> describe(request);
      case 'E' -> execute(request, why, state);
      case 'C' -> close(request);
      case 'F' -> {
        Text call = new Text("call", null);
        Consumer<FramedMessage> onReply = saves.onRun(request, call, null, null, this::note);
        bytes.raw(request.message.bytes());
        awaited.add(
            'F', new Sent(call, null, "", outlook.isInTransaction(), List.of(), onReply, false));
      }
      case 'S' -> pass(request, null, List.of());
      case 'd' -> bytes.raw(copyData(request.message).bytes());
      default -> bytes.raw(request.message.bytes());
    }
    if (Awaited.endsGroup(request.type) && !outlook.isInTransaction() && !outlook.mayRunAlone()) {
      snapshot.onEnd();
    }
  }

  /** Where one CopyData ends means nothing, so each piece can be a message of its own. */
  private static FramedMessage copyData(FramedMessage piece) {
    int start = piece.isFirst() ? FramedMessage.HEADER_BYTES : 0;
    return piece.isFirst() && piece.isLast()
        ? piece
        : FramedMessage.of('d', out -> out.raw(piece.bytes(), start, piece.bytes().length - start));
  }

  private void pass(
      WaitingMessage request, @Nullable Text text, List<RoutedNamespace.Change> changes) {
    bytes.raw(request.message.bytes());
    awaited.add(
        request.type, new Sent(text, null, "", outlook.isInTransaction(), changes, null, false));
  }

  private void query(WaitingMessage request, PassReason why, State state) {
    state.postponed = state.postponed.after(request.text());
    ForcedFailure veto = vetoOf(request.text(), state);
    Text text = veto == null ? request.text() : new Text(veto.sql(), null);
    List<RoutedNamespace.Change> changes = new ArrayList<>(List.of(namespace.propose("", null)));
    changes.addAll(prepareFor(text));
    foresee(text);
    String sql = ownSettings.withUpdates(text.forPostgres(), text.traits(), state);
    if (!sql.equals(text.forPostgres())) {
      snapshot.onTaken();
    }
    Consumer<FramedMessage> check = saves.onRun(request, text, null, null, this::note);
    bytes.raw(
        (sql.equals(request.text().sql) ? request.message : FramedMessage.query(sql)).bytes());
    awaited.add('Q', running(request, text, changes, why, check));
  }

  /** Gives what has to fail in its place, and has home make the checks that the site cannot. */
  private @Nullable ForcedFailure vetoOf(Text text, State state) {
    if (ownChanges.hasMalformedToken(text)) {
      return ForcedFailure.MALFORMED_TOKEN;
    }
    Traits traits = text.traits();
    if (doubtedToken != 0 && traits.onlyReads && traits.reads) {
      note(new Note.Guard(ForcedFailure.UNISSUED_TOKEN.sql(), doubtedToken));
    }
    HeldSnapshot.Lag lag = snapshot.onRun(text, state);
    if (lag == HeldSnapshot.Lag.ABOVE_READ_COMMITTED) {
      note(new Note.Guard(ForcedFailure.NEWER_TOKEN.sqlAboveReadCommitted(), 0));
    }
    return lag == HeldSnapshot.Lag.SURE ? ForcedFailure.NEWER_TOKEN : null;
  }

  private void parse(WaitingMessage request) {
    snapshot.onPrepared(request.text().traits());
    ensureExecuted(request.text());
    RoutedStatement statement = namespace.create(request.statement, request.text());
    List<RoutedNamespace.Change> changes = List.of();
    if (statement.name.isEmpty() || !occupy(statement.name)) {
      changes = List.of(namespace.propose(statement.name, statement));
      ensured.add(statement);
    }
    statement.wasSent = true;
    note(new Note.Prepare(statement.id, statement.parse().bytes(), Use.ASKED, 0));
    awaited.add('P', new Sent(null, null, "", outlook.isInTransaction(), changes, null, false));
    if (keepsResultType(request) && !described.contains(statement.name)) {
      sendUnseen(List.of(FramedMessage.about('D', 'S', statement.name)), statement);
    }
    boolean mayBeParsedAgain = !statement.name.isEmpty() || request.equals(lastUnnamed);
    lastUnnamed = request.equals(lastUnnamed) ? null : lastUnnamed;
    if (areSettingsInDoubt && mayBeParsedAgain && statement.text.hasOpenLiterals()) {
      runUnseen(LiteralSettings.show(), statement);
    } else {
      statement.literals = reporter.literals();
    }
  }

  /**
   * Whether the site has to learn the columns that a Parse fixes, though its client may not ask.
   */
  static boolean keepsResultType(WaitingMessage parse) {
    return !parse.statement.isEmpty() && parse.text().traits().isData;
  }

  private void bind(WaitingMessage request) {
    lastBind = request;
    RoutedStatement statement = ensureAsPrepared(request.statement, Use.BOUND);
    if (portals.size() >= MAX_PORTALS) {
      portals.clear();
    }
    portals.remove(request.portal);
    movedCursors.remove(request.portal);
    if (statement != null) {
      portals.put(request.portal, statement);
      snapshot.onPrepared(statement.text.traits());
    }
    pass(request, null, List.of());
  }

  private void describe(WaitingMessage request) {
    RoutedStatement statement =
        request.isOfPortal
            ? portals.get(request.portal)
            : ensureAsPrepared(request.statement, Use.BOUND);
    // Nobody relies on the description of an unnamed statement's portal for the next.
    boolean matters = statement != null && !(request.isOfPortal && statement.name.isEmpty());
    String subject =
        statement == null || (request.isOfPortal && movedCursors.has(request.portal))
            ? request.portal
            : statement.text.sql;
    bytes.raw(request.message.bytes());
    awaited.add(
        'D',
        new Sent(
            null,
            matters ? statement : null,
            subject,
            outlook.isInTransaction(),
            List.of(),
            null,
            false));
  }

  private void execute(WaitingMessage request, PassReason why, State state) {
    RoutedStatement statement = portals.get(request.portal);
    Text text = statement == null ? new Text("fetch", null) : statement.text;
    state.postponed = state.postponed.after(text);
    ForcedFailure veto = vetoOf(text, state);
    if (veto != null) {
      runUnseen(veto.sql());
    }
    if (statement == null) {
      outlook.onRun(null);
      var _ = saves.onRun(request, text, null, null, this::note);
      pass(request, text, List.of());
      return;
    }
    Traits traits = statement.text.traits();
    String update = ownSettings.before(traits, state);
    if (update != null) {
      runUnseen(update);
    }
    List<RoutedNamespace.Change> changes = prepareFor(statement.text);
    foresee(text);
    WaitingMessage bind =
        lastBind != null && lastBind.portal.equals(request.portal) ? lastBind : null;
    Consumer<FramedMessage> check = saves.onRun(request, text, statement, bind, this::note);
    bytes.raw(request.message.bytes());
    awaited.add('E', running(request, statement.text, changes, why, check));
  }

  /**
   * Has PostgreSQL refuse a Bind to the name of a site's portal, or a fetch from it after an error.
   */
  void handOverPortal(WaitingMessage request, State state) {
    Portal own =
        request.type == 'B' && !request.portal.isEmpty()
            ? Portals.find(state.portals, request.portal)
            : null;
    if (own != null && !(own instanceof Portal.Lost)) {
      sendUnseen(NO_ROWS, request.portal, List.of(), null);
    } else if (request.type == 'E'
        && hasFailed
        && Portals.find(state.portals, request.portal) != null) {
      parseUnseen(NO_ROWS);
    } else if (request.type == 'Q' && !hasFailed) {
      handOverToBeClosed(request.text(), state);
    }
    if (request.type == 'B' && state.status != 'E') {
      earlierPortals.remove(request.portal);
    }
    RoutedStatement bound = request.type == 'E' ? portals.get(request.portal) : null;
    Text run = request.type == 'Q' ? request.text() : bound == null ? null : bound.text;
    hasSentSavepoints |= run != null && run.traits().hasSavepoints;
    state.portals = Portals.after(state.portals, request, run);
    if (run != null && !hasFailed && Portals.areClosedBy(state.portals, run)) {
      state.portals = null;
      earlierPortals.clear();
    }
  }

  /** An empty portal stands in for one whose rows the site has all sent. */
  private void handOverToBeClosed(Text query, State state) {
    if (state.portals == null || query.traits().isData || query.traits().statementCount() != 1) {
      return;
    }
    try {
      if (Phrase.of(FramedMessage.toText(query.sql)) instanceof Phrase.Close(String cursor)) {
        String name = FramedMessage.fromText(cursor);
        if (!name.isEmpty() && Portals.find(state.portals, name) instanceof Portal.Spent) {
          sendUnseen(NO_ROWS, name, List.of(), null);
          state.portals = Portals.without(state.portals, name);
          earlierPortals.remove(name);
        }
      }
    } catch (SqlException _) {
      // PostgreSQL will refuse it.
    }
  }

  /** It takes a snapshot, but does not keep a procedure that follows from committing. */
  private void parseUnseen(String sql) {
    FramedMessage close = FramedMessage.about('C', 'S', OwnSettings.UPDATE);
    sendUnseen(
        List.of(close, FramedMessage.parse(OwnSettings.UPDATE, sql, List.of()), close), null);
  }

  private void runUnseen(String sql) {
    runUnseen(sql, null);
  }

  private void runUnseen(String sql, @Nullable RoutedStatement described) {
    String name = OwnSettings.UPDATE;
    sendUnseen(
        sql,
        name,
        List.of(FramedMessage.execute(name), FramedMessage.about('C', 'P', name)),
        described);
  }

  /** It closes its statement first as well, since an error skips the closing afterwards. */
  private void sendUnseen(
      String sql,
      String portal,
      List<FramedMessage> afterBind,
      @Nullable RoutedStatement described) {
    String name = OwnSettings.UPDATE;
    FramedMessage closeStatement = FramedMessage.about('C', 'S', name);
    List<FramedMessage> messages = new ArrayList<>(List.of(closeStatement));
    messages.add(FramedMessage.parse(name, sql, List.of()));
    messages.add(FramedMessage.bind(portal, name, List.of()));
    messages.addAll(afterBind);
    messages.add(closeStatement);
    sendUnseen(messages, described);
  }

  private void sendUnseen(List<FramedMessage> messages, @Nullable RoutedStatement described) {
    snapshot.onTaken();
    messages.forEach(message -> sendUnseen(message, described));
  }

  private void sendUnseen(FramedMessage message, @Nullable RoutedStatement described) {
    bytes.raw(message.bytes());
    awaited.add(
        message.type(),
        new Sent(null, described, "", outlook.isInTransaction(), List.of(), null, true));
  }

  @Nullable RoutedStatement statementOf(String portal) {
    return portals.get(portal);
  }

  private Sent running(
      WaitingMessage request,
      Text text,
      List<RoutedNamespace.Change> changes,
      PassReason why,
      Consumer<FramedMessage> check) {
    (PassReason.isRead(text) ? routing.passedReads : routing.passedOthers).increment();

    String lastReplies = request.type == 'Q' ? "Z" : "CIsE";
    Consumer<FramedMessage> onReply =
        reply -> {
          check.accept(reply);
          if (lastReplies.indexOf(reply.type()) >= 0) {
            why.count(text, routing.tallies, routing.nowNanos());
          }
        };
    onReply = onReply.andThen(signals.onRun());
    return new Sent(text, null, text.sql, outlook.isInTransaction(), changes, onReply, false);
  }

  private void close(WaitingMessage request) {
    if (request.isOfPortal) {
      portals.remove(request.portal);
      earlierPortals.remove(request.portal);
    }
    pass(
        request,
        null,
        request.isOfPortal ? List.of() : List.of(namespace.propose(request.statement, null)));
  }

  /** Readies the prepared statements that a text names, and gives what it does to them. */
  private List<RoutedNamespace.Change> prepareFor(Text text) {
    Traits traits = text.traits();
    outlook.onRun(traits);
    namespace.hasPreparedBySql |= traits.prepares;
    ensureExecuted(text);

    hasFailed = false;
    // A trigger, a view or a policy can change a setting too.
    areSettingsInDoubt |= !traits.keepsMeanings || traits.writes || traits.reads;
    traits.deallocated.forEach(this::occupy);
    return (traits.deallocatesAll ? namespace.names() : traits.deallocated)
        .stream().map(name -> namespace.propose(name, null)).toList();
  }

  /** Whether a group has to wait for the answers to earlier ones. */
  boolean isInDoubt(List<WaitingMessage> group) {
    boolean hasUnnamed = false;
    for (WaitingMessage request : group) {
      Text text = textOf(request);
      hasUnnamed |= request.type == 'P' && request.statement.isEmpty();
      boolean namesStatement =
          "PBD".indexOf(request.type) >= 0
              && !request.isOfPortal
              && !(hasUnnamed && request.statement.isEmpty());
      if ((namesStatement && namespace.isInDoubt(request.statement, request.type != 'P'))
          || (text != null && (!text.traits().deallocated.isEmpty() || text.traits().showsOurs))) {
        return true;
      }
    }
    return false;
  }

  /** Its literals keep the values that they had when the client prepared it. */
  private @Nullable RoutedStatement ensureAsPrepared(String name, Use use) {
    RoutedStatement statement = namespace.get(name);
    if (statement == null
        || statement.literals == null
        || hasFailed
        || (use == Use.BOUND && ensured.contains(statement))
        || !(areSettingsInDoubt
            ? statement.text.hasOpenLiterals()
            : statement.isReadOtherwise(reporter.literals()))) {
      return ensure(name, use);
    }
    runUnseen(FramedMessage.fromText(statement.literals.enter()));
    ensure(name, Use.NAMED);
    runUnseen(LiteralSettings.leave());
    return statement;
  }

  /** PostgreSQL looks for what an {@code EXECUTE} names as soon as it parses that. */
  private void ensureExecuted(Text text) {
    Traits traits = text.traits();
    (traits.listsPrepared ? namespace.names() : traits.executed)
        .forEach(name -> ensureAsPrepared(name, Use.NAMED));
  }

  private @Nullable RoutedStatement ensure(String name, Use use) {
    RoutedStatement statement = namespace.get(name);
    if (statement != null && (ensured.add(statement) || use == Use.NAMED)) {
      if (use == Use.BOUND) {
        ensureExecuted(statement.text);
      }
      statement.wasSent = true;
      snapshot.onPrepared(statement.text.traits());
      note(new Note.Prepare(statement.id, statement.parse().bytes(), use, statement.resultType));
    }
    return statement;
  }

  /**
   * If the session has a statement of this name, gives the connection one too, by a Parse that
   * cannot fail. That is enough for PostgreSQL to drop it, or to say that the name is taken.
   */
  private boolean occupy(String name) {
    RoutedStatement taken = namespace.get(name);
    if (taken != null) {
      RoutedStatement empty = namespace.create(name, new Text("", List.of()));
      note(new Note.Prepare(empty.id, empty.parse().bytes(), Use.NAMED, 0));
      taken.wasSent = true;
      ensured.remove(taken);
    }
    return taken != null;
  }

  private void foresee(Text text) {
    boolean setsStaleness = ownChanges.setsStaleness(text);
    ownSettings.onRun(setsStaleness);
    if (text.traits().copies() || setsStaleness) {
      note(new Note.Foresee(text.traits().copies(), setsStaleness));
    }
  }
}

package tidemark.frontend.postgres;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.gateway.Gateway;
import tidemark.frontend.session.Answer;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.Prepared;
import tidemark.frontend.session.Schemas;
import tidemark.frontend.session.Script;
import tidemark.frontend.session.Session;
import tidemark.frontend.session.Setting;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.Inbox;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;
import tidemark.sql.syntax.Statement;

/**
 * Answers a logged-in client's messages, strictly in order.
 *
 * <pre>
 * Query            -> for each statement [RowDescription, DataRow*] CommandComplete; ReadyForQuery
 * Parse, Bind      -> ParseComplete, BindComplete
 * Describe         -> [ParameterDescription] RowDescription | NoData
 * Execute          -> DataRow* CommandComplete | PortalSuspended
 * Sync             -> ReadyForQuery
 * COPY FROM STDIN  -> CopyInResponse; takes CopyData* CopyDone; CommandComplete
 * COPY TO STDOUT   -> CopyOutResponse, CopyData*, CopyDone, CommandComplete
 * any error        -> ErrorResponse; the rest of the Query, or all up to Sync, is skipped
 * </pre>
 *
 * <p>ParameterStatus messages precede each statement's answer and each ReadyForQuery. An Execute
 * waits until its group's Sync or Flush has come, so that a transaction sent whole is seen whole. A
 * step that has to wait changes nothing, and is taken again when the connection is woken.
 */
final class Conversation implements Script {
  /** How much is written before the channel is asked whether it can take more. */
  static final int CHUNK_BYTES = 64 << 10;

  private final Session session;
  private final Inbox<Message> inbox;
  private final SqlPort port;
  private final Output out;
  private final RowFormat.Recent rowFormats;
  private final StatusReporter status;
  private final Namespace namespace = new Namespace();

  /** The Query or Execute in progress, which has left the inbox. */
  private Message.@Nullable SimpleQuery query;

  private @Nullable Message execute;

  /** What the statement in progress is doing, once it has started to answer. */
  private @Nullable Transfer transfer;

  /** Whether the Describe before the next Execute is to be answered from the result itself. */
  private boolean describeIsDue;

  private boolean skipsToSync;
  private @Nullable SqlException lastWord;
  private boolean ready = true;

  /** Whether the output has something that the client may be waiting for. */
  private boolean isAwaited;

  private long statementsStarted;

  Conversation(Session session, Inbox<Message> inbox, SqlPort port) {
    this.session = session;
    this.inbox = inbox;
    this.port = port;
    out = port.output;
    rowFormats = port.rowFormats;
    status = new StatusReporter(session.parameters());
  }

  @Override
  public Cursor lookAhead() {
    return new LookAhead(inbox, namespace, query);
  }

  /** The error with which the connection has to close, if any. */
  @Nullable SqlException lastWord() {
    return lastWord;
  }

  /** Takes one step, unless it has to wait for the client or the backend. */
  boolean step() {
    if (lastWord != null) {
      return false;
    }
    try {
      if (query != null) {
        return continueQuery(query);
      }
      if (execute != null) {
        return continueExecute(execute);
      }
      Message message = inbox.peek(0);
      if (message == null || message.type == 'X') {
        return false;
      }
      session.onTurnOf(message.arrivalNanos);
      if (!handle(message)) {
        return false;
      }
      inbox.remove(1);
    } catch (SqlException error) {
      fail(error);
    }
    return true;
  }

  /** Whether a statement is under way, so that there is something to cancel. */
  boolean isBusy() {
    return query != null || execute != null || session.scope().isWaiting();
  }

  /** Whether what has been written can leave with the answer that an Execute is waiting for. */
  boolean canHoldOutput() {
    return execute != null && transfer == null && !isAwaited;
  }

  void onFlushed() {
    isAwaited = false;
  }

  /** Whether the last word was ReadyForQuery, outside a transaction. */
  boolean isIdle() {
    return ready && !session.isInTransaction();
  }

  /** Whether it is idle and has nothing queued, so that the next bytes start a transaction. */
  boolean isAtRest() {
    return isIdle() && inbox.isEmpty();
  }

  ClientStatement statement(String name) {
    return namespace.statement(name);
  }

  /**
   * Answers the Bind that made an unnamed portal, its Describe if there was one, and its Execute.
   * Gives false if that failed, or if {@link #step} has to finish it.
   */
  boolean runBound(Portal portal, boolean describes, Message itsExecute) {
    execute = itsExecute;
    ready = false;
    session.onTurnOfNew();
    out.signal('2');
    describeIsDue = describes;
    try {
      if (start(portal, Long.MAX_VALUE) && transfer == null) {
        execute = null;
        statementsStarted++;
        return true;
      }
      namespace.bindUnnamed(portal);
    } catch (SqlException error) {
      fail(error);
    }
    return false;
  }

  /** Tells one statement in progress from the next. */
  long statementNumber() {
    return statementsStarted;
  }

  long heldBytes() {
    long bytes = namespace.heldBytes() + session.heldBytes();
    bytes += query == null ? 0 : query.heldBytes() + query.preparedBytes() + query.resultBytes();
    return bytes + (transfer == null ? 0 : transfer.heldBytes());
  }

  /** Fails the statement in progress, or the message at the front. */
  void fail(SqlException error) {
    if (error.is(Schemas.WRONG_MODE)) {
      lastWord = error;
      return;
    }
    SqlException reported = session.abort(unlessPremature(error));
    status.reportChanges(out);
    out.error(reported);
    transfer = null;
    describeIsDue = false;
    statementsStarted++;
    if (query != null) {
      query = null;
      readyForQuery();
    } else if (execute == null && inbox.has(0, 'S')) {
      inbox.remove(1);
      readyForQuery();
    } else {
      execute = null;
      skipsToSync = true;
    }
  }

  /** The session may turn out to be meant for PostgreSQL, which has more SQL and other tokens. */
  private SqlException unlessPremature(SqlException error) {
    return port.mode() != Gateway.Mode.BUILT_IN && error.state().matches("0A000|22023|42...")
        ? new SqlException(SqlState.READ_REFUSED, "this node has only just started")
        : error;
  }

  boolean isInSimpleQuery() {
    return query != null;
  }

  void reportChanges() {
    status.reportChanges(out);
  }

  void readyForQuery() {
    status.reportChanges(out);
    ready = true;
    isAwaited = true;
    if (session.isInTransaction()) {
      out.readyForQuery(session.hasFailed() ? 'E' : 'T');
    } else {
      namespace.closePortals();
      out.readyForQuery('I');
    }
  }

  private boolean handle(Message message) {
    if (message.type == 'S') {
      skipsToSync = false;
      return endGroup();
    }
    if (skipsToSync || message.type == 'H') {
      session.onFlush();
      isAwaited = true;
      return true;
    }
    // What is left of a COPY that failed is dropped.
    if (message.isOfCopy()) {
      return true;
    }
    ready = false;
    switch (message) {
      case Message.Bind bind -> {
        return acknowledge(namespace.bind(bind, session.scope()), '2');
      }
      case Message.Parse parse -> {
        return acknowledge(namespace.parse(parse, session.scope()), '1');
      }
      case Message.SimpleQuery next -> {
        namespace.closeUnnamed();
        query = next;
      }
      case Message.Invalid invalid -> throw invalid.error;
      case Message _ when message.type == 'E' -> {
        execute = inbox.holdsWholeGroup() ? message : null;
        return execute != null;
      }
      case Message _ when message.type == 'D' -> {
        return describe(message);
      }
      default -> close(message);
    }
    return true;
  }

  private void close(Message message) {
    if (message.isOfPortal) {
      namespace.finishPortal(message.portal);
    }
    namespace.close(message);
    out.signal('3');
  }

  private boolean acknowledge(boolean done, char type) {
    if (done) {
      out.signal(type);
    }
    return done;
  }

  boolean endGroup() {
    if (!session.endGroup()) {
      return false;
    }
    readyForQuery();
    return true;
  }

  private boolean describe(Message message) {
    StatementContext scope = session.scope();
    if (!message.isOfPortal) {
      Prepared prepared = namespace.statement(message.statement).describe(scope);
      if (prepared == null) {
        return false;
      }
      out.parameterDescription(prepared.parameterTypes());
      describe(prepared, Formats.TEXT);
      return true;
    }
    Portal portal = namespace.portal(message.portal);
    if (!inbox.holdsWholeGroup()) {
      return false;
    }
    Message next = inbox.peek(1);
    if (next != null
        && next.type == 'E'
        && next.portal.equals(message.portal)
        && !portal.started
        && !isCopy(portal.execution.statement())) {
      describeIsDue = true;
      return true;
    }
    if (!portal.started && !scope.hasGoneHome() && !scope.rebind(portal.execution)) {
      return false;
    }
    portal.show(portal.execution.prepared().columns(), true);
    describe(portal.execution.prepared(), portal.formats);
    return true;
  }

  private void describe(Prepared prepared, Formats formats) {
    if (prepared.columns().isEmpty() || isCopy(prepared.command().statement())) {
      out.signal('n');
    } else {
      rowFormats.of(prepared.columns(), formats, session.scope().zone()).describe(out);
    }
  }

  private static boolean isCopy(Statement statement) {
    return statement instanceof Statement.CopyIn || statement instanceof Statement.CopyOut;
  }

  private boolean continueQuery(Message.SimpleQuery current) {
    if (current.position == current.statementCount()) {
      if (!endGroup()) {
        return false;
      }
      query = null;
      return true;
    }
    if (transfer == null) {
      Portal portal = current.portal(current.position, session.scope());
      if (portal == null || !start(portal, Long.MAX_VALUE)) {
        return false;
      }
    }
    Transfer.Progress progress = proceed();
    if (progress == Transfer.Progress.DONE) {
      current.advance();
    }
    return progress != Transfer.Progress.WAITING;
  }

  private boolean continueExecute(Message current) {
    if (transfer == null && !start(namespace.portal(current.portal), current.maxRows)) {
      return false;
    }
    Transfer.Progress progress = proceed();
    if (progress == Transfer.Progress.DONE) {
      execute = null;
    }
    return progress != Transfer.Progress.WAITING;
  }

  private Transfer.Progress proceed() {
    Transfer.Progress progress = transfer == null ? Transfer.Progress.DONE : transfer.proceed(out);
    if (progress == Transfer.Progress.DONE) {
      transfer = null;
      statementsStarted++;
    }
    return progress;
  }

  /** Runs a portal, or resumes it, and starts on its rows. Gives false while it waits. */
  private boolean start(Portal portal, long maxRows) {
    Execution execution = portal.execution;

    if (portal.isSpent()) {
      resume(portal, maxRows);
      return true;
    }
    portal.started = true;
    if (execution.statement() instanceof Statement.CopyIn copy) {
      transfer = new CopyIn(session, execution, copy, inbox, this, out);
      portal.finish();
      return true;
    }
    Answer answer = session.execute(execution, this);
    if (answer == null) {
      return false;
    }
    namespace.apply(execution.statement());
    answer(portal, answer, maxRows);
    describeIsDue = false;
    return true;
  }

  private void resume(Portal portal, long maxRows) {
    session.scope().requireUsable(portal.execution.prepared().command());
    Answer answer = portal.answer;
    if (answer != null) {
      transfer = new ResultSender(portal, answer, formatOf(portal, answer), maxRows);
    } else if (portal.execution.prepared().columns().isEmpty()) {
      throw new SqlException("55000", "the portal has run to its end, and cannot be run again");
    } else {
      out.commandComplete("SELECT", 0);
    }
  }

  private void answer(Portal portal, Answer answer, long maxRows) {
    Execution execution = portal.execution;
    boolean describes = query != null || describeIsDue;
    portal.show(answer.columns(), describes);
    status.reportChanges(out);
    warn(answer.warning());
    if (answer.columns().isEmpty()) {
      if (describeIsDue) {
        out.signal('n');
      }
      if (execution.prepared().command().isEmpty()) {
        out.signal('I');
      } else {
        portal.finish();
        out.commandComplete(answer.tag(), answer.count());
      }
    } else if (execution.statement() instanceof Statement.CopyOut copy) {
      portal.finish();
      transfer = new CopyOut(answer, copy.options(), execution.zone(), out);
    } else {
      RowFormat format = formatOf(portal, answer);
      if (describes) {
        format.describe(out);
      }
      if (answer.later() == null
          && answer.rows().count() < maxRows
          && format.writeIfSmall(answer.rows(), out)) {
        portal.finish();
        out.commandComplete(answer.tag(), answer.count());
      } else {
        portal.hold(answer);
        transfer = new ResultSender(portal, answer, format, maxRows);
      }
    }
  }

  private RowFormat formatOf(Portal portal, Answer answer) {
    return rowFormats.of(answer.columns(), portal.formats, portal.execution.zone());
  }

  private void warn(@Nullable SqlException warning) {
    if (warning != null
        && !session.parameters().settings().get(Setting.CLIENT_MIN_MESSAGES).equals("error")) {
      out.warning(warning);
    }
  }
}

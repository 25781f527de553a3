package tidemark.builtin.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Source;
import tidemark.session.queries.Cause;
import tidemark.session.queries.Figures;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Place;
import tidemark.session.queries.QueriesView;
import tidemark.session.queries.Tally;
import tidemark.session.requests.Pending;
import tidemark.session.requests.Portals;
import tidemark.session.requests.Turn;
import tidemark.session.state.State;
import tidemark.session.text.SentCommand;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.plan.Query;
import tidemark.sql.syntax.Statement;

/**
 * Runs one session's statements and transactions in the built-in database.
 *
 * <p>Statements run strictly in order and take no callbacks. A call that cannot finish says so, and
 * the caller repeats it once woken; repeating it sooner does no harm. After any {@code
 * SqlException}, its own included, the caller calls {@link #abort}.
 *
 * <p>Round trips are saved by looking ahead in the client's {@link Script}: see {@link Batch} and
 * {@link Reader}. What they obtain is left on each {@link Execution} until its turn.
 */
final class StatementRunner {
  /** A write sent later than this would have too little time to learn its outcome. */
  private static final long LATEST_SEND_NANOS = Promises.ANSWER_NANOS - 1_500 * Scheduler.MILLIS;

  private static final String WRITES = "it writes or takes locks, which only home can do";
  private static final String IN_A_WRITE =
      "it is part of a transaction that writes; read before the first write, or after the commit";

  private final Sessions sessions;
  private final WaitClock clock;
  private final Runnable wake;
  private final LoopSharing sharing;
  private final Parameters parameters;
  final StatementContext scope;
  private final Reader reader;
  private @Nullable HomeTransaction home;

  /** What to report if home stops the write that is in flight. */
  private @Nullable SqlException cancellation;

  /** A first part that stops before an error, until that is known to hold at the part's label. */
  private @Nullable Batch split;

  /** A look ahead that has given up its turn. Nothing else happens to the session meanwhile. */
  private Batch.@Nullable Gathering gathering;

  private @Nullable Pending<Boolean> timeWait;

  StatementRunner(Sessions sessions, Parameters parameters, Runnable wake, LoopSharing sharing) {
    this.sharing = sharing;
    this.sessions = sessions;
    this.wake = wake;
    clock = new WaitClock(sessions.nanoTime);
    this.parameters = parameters;
    scope =
        new StatementContext(
            sessions.backend,
            sessions.wallMicros,
            sessions.schemas,
            parameters,
            new CatalogFetch(sessions.backend, clock, wake),
            new ParserTasks(sharing, sessions.nanoTime, wake));
    reader = new Reader(scope, clock, wake);
  }

  /** Whether it is too late to cancel: a commit has been sent, and its statements are not over. */
  boolean mayHaveCommitted() {
    return home != null && home.mayHaveCommitted();
  }

  /**
   * Asks home to stop a commit that has been sent. The statement then fails with this error if that
   * was in time, and otherwise ends as it would have.
   */
  void cancelAtHome(SqlException error) {
    cancellation = error;
    Objects.requireNonNull(home).cancel();
  }

  long heldBytes() {
    return reader.heldBytes() + (home == null ? 0 : home.heldBytes());
  }

  /** The statement's answer, or null while it waits. */
  @Nullable Answer execute(Execution execution, Script script) {
    Answer answer = run(execution, script);
    if (answer != null) {
      clock.reset();
    }
    return answer;
  }

  /** Says that the client may now see answers, and send more in the light of them. */
  void onFlush() {
    scope.fetch.forget();
    clock.reset();
  }

  /** Says when the message arrived whose turn it is, if it has been queued. */
  void onTurnOf(long arrivalNanos) {
    clock.onTurnOf(arrivalNanos);
    scope.fetch.onTurnOf(arrivalNanos);
  }

  private @Nullable Answer run(Execution execution, Script script) {
    SentCommand command = execution.prepared.command;
    scope.requireUsable(command);
    parameters.raiseToken(command.parsed().token());
    if ((timeWait != null || mayUseTime(execution)) && !hasTime(execution.prepared)) {
      return null;
    }
    if (execution.prepared.access != SentCommand.Access.NONE) {
      parameters.state.hasQueried = true;
      return accessAndCount(execution, script);
    }
    if (command.view() != null) {
      return showQueries(command.view(), execution);
    }
    return switch (command.statement()) {
      case Statement.Commit _ -> commitAndCount(execution);
      case Statement.Rollback _ -> rollBack();
      default -> runLocally(execution, script);
    };
  }

  private static boolean mayUseTime(Execution execution) {
    Prepared prepared = execution.prepared;
    if (prepared.access == SentCommand.Access.WRITE || prepared.command.systemQuery() != null) {
      return true;
    }
    return prepared.command.plannable() != null
        && prepared.command.view() == null
        && (execution.needsBinding
            || execution.statement() instanceof Statement.Explain
            || ((Query) prepared.plan()).isVolatile());
  }

  /** False while the transaction waits for home's time. */
  private boolean hasTime(Prepared prepared) {
    if (timeWait == null) {
      if (!scope.lacksTime()) {
        return true;
      }
      timeWait = new Pending<>();
      scope.backend.awaitTime(clock.waitedNanos(), timeWait);
    }
    if (!timeWait.isDoneOr(wake)) {
      clock.start();
      return false;
    }
    SqlException error = timeWait.error();
    timeWait = null;
    if (error != null) {
      throw prepared.access == SentCommand.Access.WRITE
          ? StatementContext.ofUnsentWrite(error)
          : error;
    }
    return true;
  }

  private @Nullable Answer showQueries(QueriesView view, Execution execution) {
    if (execution.figures == null) {
      execution.figures = new Pending<>();
      sessions.tallies.gather(execution.figures::succeed);
    }
    if (!execution.figures.isDoneOr(wake)) {
      return null;
    }
    List<Figures> figures = execution.figures.get();
    ResultRows rows =
        scope.parserTasks.get(
            execution,
            0,
            ResultRows.class,
            () -> view.run(figures, execution.arguments, Setting.TIME_ZONE.in(execution.settings)));
    return rows == null ? null : Answer.selected(execution.prepared.columns(), rows);
  }

  private @Nullable Answer accessAndCount(Execution execution, Script script) {
    boolean hasWaited = execution.startNanos != 0;
    boolean isRead = execution.prepared.access == SentCommand.Access.READ;
    Tally tally =
        sessions.tallies.of(execution.prepared.shape().sql(), isRead ? Kind.READ : Kind.WRITE);
    long startNanos = hasWaited ? execution.startNanos : tally.wantsTime() ? clock.nowNanos() : 0;
    Answer answer = accessTables(execution, script);
    execution.startNanos =
        answer != null ? 0 : (startNanos != 0 ? startNanos : clock.nowNanos()) | 1;
    if (answer == null) {
      return null;
    }
    long elapsedNanos = startNanos == 0 ? 0 : Math.max(0, clock.nowNanos() - startNanos);
    if (answer.atHome() || !isRead) {
      tally.add(Place.HOME, elapsedNanos, isRead ? IN_A_WRITE : WRITES);
      Cause ofWrite = scope.isExplicit() ? Cause.WRITE_IN_TRANSACTION : Cause.WRITE;
      tally.addWait(isRead ? Cause.READ_IN_TRANSACTION : ofWrite, elapsedNanos, hasWaited ? 1 : 0);
    } else if (hasWaited || execution.place != Place.NODE) {
      tally.add(execution.place, elapsedNanos);
      int trips = hasWaited && !execution.place.isLocal() ? 1 : 0;
      tally.addWait(Cause.ofReadFrom(execution.place), elapsedNanos, trips);
    } else if (startNanos == 0) {
      tally.addHit();
    } else {
      tally.addHit(elapsedNanos);
    }
    return answer;
  }

  /** Only a commit that waits for home is counted. */
  private @Nullable Answer commitAndCount(Execution execution) {
    long startNanos = execution.startNanos;
    Answer answer = commit(execution);
    execution.startNanos = answer != null ? 0 : startNanos != 0 ? startNanos : clock.nowNanos() | 1;
    if (answer != null && startNanos != 0) {
      long elapsedNanos = Math.max(0, clock.nowNanos() - startNanos);
      Tally tally = sessions.tallies.ofShown("COMMIT", Kind.OTHER);
      tally.add(Place.HOME, elapsedNanos, WRITES);
      tally.addWait(Cause.COMMIT, elapsedNanos, 1);
    }
    return answer;
  }

  private @Nullable Answer runLocally(Execution execution, Script script) {
    if (execution.error != null) {
      throw execution.error;
    }
    // Once its batch has gone, the catalog may hold what the statements after it have done.
    boolean isReady = (home != null && execution.isForeseen) || scope.makeReady(execution);
    Answer answer =
        isReady && isExplained(execution) ? LocalStatements.run(execution, scope) : null;
    return execution.prepared.access == SentCommand.Access.NONE ? answer : run(execution, script);
  }

  /** False while an {@code EXPLAIN} waits for the backend. */
  private boolean isExplained(Execution execution) {
    if (!(execution.statement() instanceof Statement.Explain)) {
      return true;
    }
    if (execution.explanation == null) {
      execution.explanation = new Pending<>();
      scope.backend.explain(execution.call(scope.nowMicros()), execution.explanation);
    }
    return execution.explanation.isDoneOr(wake);
  }

  /** Checks that a {@code COPY} may start. */
  void beginCopy(Execution copy) {
    scope.requireUsable(copy.prepared.command);
    parameters.requireWritable();
    onFlush();
    clock.forgive();
  }

  /** The name and type of each field of a {@code COPY}, as it is now bound. */
  static List<ResultColumn> fieldsOf(Execution copy, Statement.CopyIn statement) {
    List<String> names = statement.columnsIn(Objects.requireNonNull(copy.prepared.catalog));
    List<SqlType> types = copy.prepared.plan().parameterTypes();
    List<ResultColumn> fields = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      fields.add(new ResultColumn(names.get(i), types.get(i)));
    }
    return fields;
  }

  /** Ends a pipeline or a message, and so an implicit transaction. Gives false while it waits. */
  boolean endGroup() {
    if (home == null || !home.isInFlight()) {
      onFlush();
    }
    if (scope.isExplicit()) {
      return true;
    }
    if (!commitAtHome()) {
      return false;
    }
    endTransaction(true);
    return true;
  }

  /**
   * Fails the transaction, and gives the error to report. Every error but 08007 promises that
   * nothing was committed, so one that comes too late for that is turned into 08007.
   */
  SqlException abort(SqlException cause) {
    SqlException error =
        cancellation != null && cause.is(SqlState.CANCELLED) ? cancellation : cause;
    if (error.is(SqlState.CANCELLED)) {
      reader.abandonAll();
    }
    noteFailure(error);
    boolean tooLate = mayHaveCommitted();
    boolean explicit = scope.isExplicit();
    State state = parameters.state;
    Portals portals = state.portals;
    endTransaction(false);
    if (explicit) {
      state.status = 'E';
      state.portals = portals;
    }
    return tooLate
        ? new SqlException(
            SqlState.OUTCOME_UNKNOWN, "the transaction may have committed: " + error.getMessage())
        : error;
  }

  static boolean isForWantOfHome(SqlException error) {
    return switch (error.state()) {
      case SqlState.READ_REFUSED, SqlState.OVERLOADED, SqlState.OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  private void noteFailure(SqlException error) {
    if (isForWantOfHome(error)) {
      clock.onGivingUp();
    } else {
      // As after a conflict, a retry is to see the cause.
      parameters.raiseToken(scope.fetch.floorTs());
    }
  }

  /** Rolls back whatever is open. */
  void close() {
    reader.abandonAll();
    endTransaction(false);
  }

  private @Nullable Answer accessTables(Execution execution, Script script) {
    while (split != null || (execution.result == null && execution.error == null)) {
      if (split != null && execution.result != null) {
        if (!checkSplit(split, script)) {
          return null;
        }
        continue;
      }
      if (home == null && execution.readsAlone) {
        return reader.read(execution, script);
      }
      if (home == null || !home.isInFlight()) {
        Batch batch = scope.makeReady(execution) ? gather(execution, script) : null;
        if (batch == null) {
          return null;
        }
        if (home == null && !batch.writes && !mayWriteAfterAll(batch)) {
          readAlone(batch);
          return reader.read(execution, script);
        }
        if (!hasTime(execution.prepared)) {
          return null;
        }
        split = home == null && batch.stopsBeforeFailure() ? batch : null;
        send(batch);
      }
      if (!receive(Objects.requireNonNull(home))) {
        return null;
      }
    }
    return answerFromHome(execution);
  }

  /**
   * Whether a transaction's first reads stop before an error that DDL could yet do away with. Were
   * they answered alone, a write behind them could lose a conflict though it was sent whole.
   */
  private boolean mayWriteAfterAll(Batch reads) {
    return reads.stopsForSchema && parameters.mayWrite() && !reader.hasEarlierReads();
  }

  private void readAlone(Batch reads) {
    for (Execution read : reads.steps) {
      read.readsAlone = true;
      read.noWriteFollows = reads.ending == Write.Ending.COMMIT;
    }
    if (reads.steps.size() > 2) {
      scope.backend.expect(reads.steps.stream().map(read -> read.call(0)).toList());
    }
  }

  /** Null while it waits. */
  private @Nullable Batch gather(Execution first, Script script) {
    Batch.Gathering current =
        gathering != null ? gathering : new Batch.Gathering(first, script, scope.fork());
    gathering = null;
    if (current.proceed(new Turn(sessions.nanoTime))) {
      return current.outcome();
    }
    gathering = current;
    sharing.yieldTurn().run();
    return null;
  }

  private boolean receive(HomeTransaction transaction) {
    if (!transaction.receive(scope, wake)) {
      clock.start();
      return false;
    }
    clock.forgive();
    if (!transaction.isOpen()) {
      split = null;
    }
    if (transaction.mustStartAgain()) {
      home = null;
    } else if (split == null) {
      reader.forgetEarlierReads();
    }
    return true;
  }

  /**
   * Starts the transaction again if the error has gone. Were it to go on in parts, it could lose a
   * conflict though it was sent whole. Gives false while it waits.
   */
  private boolean checkSplit(Batch sent, Script script) {
    boolean stands = true;
    try {
      Batch again = gather(sent.steps.getFirst(), script);
      if (again == null) {
        return false;
      }
      stands = again.confirmFailureOf(sent);
    } catch (SqlException forWantOfHome) {
      // The statement is tried once more in its turn.
    }
    split = null;
    if (stands) {
      reader.forgetEarlierReads();
    } else {
      Objects.requireNonNull(home).abandon();
      home = null;
      sent.withdraw();
    }
    return true;
  }

  private void send(Batch batch) {
    long waitedNanos = clock.waitedNanos();
    if (waitedNanos > LATEST_SEND_NANOS) {
      throw new SqlException(
          SqlState.OVERLOADED, "home was slow to answer, so the write was not sent");
    }
    List<Write.EarlierRead> earlierReads = reader.earlierReads();
    if (home == null) {
      home = new HomeTransaction(sessions.backend, sessions.newTransactionId());
      scope.writes = true;
    }
    cancellation = null;
    home.send(batch, earlierReads, scope.nowMicros(), waitedNanos);
  }

  private Answer answerFromHome(Execution execution) {
    if (execution.error != null) {
      throw execution.error;
    }
    WriteOutcome.StepResult result = Objects.requireNonNull(execution.result);
    execution.result = null;
    parameters.label(Objects.requireNonNull(home).label());
    SentCommand command = execution.prepared.command;
    Statement.Plannable plannable = command.plannable();
    String tag = plannable == null ? "COPY" : plannable.tag();
    if (tag.equals("SELECT")) {
      parameters.state.answeredAt(Source.HOME);
    }
    if (command.isDefinition()) {
      scope.define(execution);
      return Answer.done(tag);
    }
    return new Answer(
        tag, result.rowCount(), execution.prepared.columns(), result.rows(), true, null, null);
  }

  private @Nullable Answer commit(Execution execution) {
    if (parameters.state.status == 'E') {
      return rollBack();
    }
    SqlException warning = warnIfNoTransaction();
    try {
      if (execution.error != null) {
        throw execution.error;
      }
      if (!commitAtHome()) {
        return null;
      }
    } catch (SqlException error) {
      noteFailure(error);
      endTransaction(false);
      throw error;
    }
    endTransaction(true);
    return Answer.done("COMMIT", warning);
  }

  private Answer rollBack() {
    SqlException warning = warnIfNoTransaction();
    endTransaction(false);
    return Answer.done("ROLLBACK", warning);
  }

  private @Nullable SqlException warnIfNoTransaction() {
    return scope.isExplicit()
        ? null
        : new SqlException("25P01", "there is no transaction in progress");
  }

  private boolean commitAtHome() {
    if (home == null) {
      return true;
    }
    if (home.isOpen() && !home.isInFlight()) {
      send(Batch.commit(parameters.token()));
    }
    if (home.isInFlight() && !receive(home)) {
      return false;
    }
    parameters.label(Objects.requireNonNull(home).label());
    return true;
  }

  private void endTransaction(boolean committed) {
    if (home != null) {
      home.abandon();
      home = null;
    }
    split = null;
    gathering = null;
    timeWait = null;
    clock.reset();
    reader.endTransaction(committed);
    scope.endTransaction(committed);
  }
}

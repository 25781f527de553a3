package tidemark.session.local;

import static tidemark.session.text.Reasons.because;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.RoutedSession;
import tidemark.session.passage.Passage;
import tidemark.session.requests.Step;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.LocalCursor;
import tidemark.session.state.State;
import tidemark.session.text.Phrase;
import tidemark.session.text.Reasons;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Output;
import tidemark.sql.ResultRows;
import tidemark.sql.syntax.Statement;

/**
 * Carries out the statements of one {@link LocalRun} on its copy of the session. It throws {@code
 * Reasons.because} if that takes PostgreSQL.
 */
final class LocalCommands {
  /** As they were when the group began, or its last transaction ended. */
  private PostgresSettings settingsAtStart;

  private Map<String, LocalCursor> cursorsAtStart;

  private final LocalRun run;
  private final State state;
  private final Passage passage;

  LocalCommands(LocalRun run, RoutedSession client) {
    this.run = run;
    passage = run.passage;
    state = run.state;
    onTransactionEnd();
  }

  void onTransactionEnd() {
    settingsAtStart = state.settings;
    cursorsAtStart = state.cursors;
  }

  /** Leaves the transaction as an error does. */
  void fail() {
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
  }

  boolean hasChangedSession() {
    return !state.settings.equals(settingsAtStart) || !state.cursors.equals(cursorsAtStart);
  }

  boolean isInPostgres() {
    return passage.isInTransaction();
  }

  void requireNoTransactionAtHome() {
    run.session.requireNoTransactionAtHome();
  }

  /**
   * It asks whether the session still has its locks and its channels, which only PostgreSQL knows.
   */
  void requireNoPingOfHeldSession() {
    if (passage.isOpen() && run.current != null && run.current.traits().isPing) {
      throw because("it tries a connection that PostgreSQL holds for its session");
    }
  }

  /** Gives the rows if it has read them from tables. */
  @Nullable ResultRows execute(
      Planned planned, byte[] arguments, Formats formats, WaitingMessage request, int index) {
    if (passage.hasStaleness() && run.current != null && run.current.traits().namesOurs) {
      throw because(Reasons.GONE);
    }
    requireNoPingOfHeldSession();
    run.takeToken(planned.parsed().token());
    state.statementsRun++;
    Statement statement = planned.parsed().statement();
    if (planned.phrase() != null) {
      follow(planned, arguments, formats, request, index);
    } else if (planned.verdict() != null) {
      run.session.maySetConfig =
          !planned.verdict().isOwn()
              || (run.current != null && run.current.traits().isPlainSetConfig);
      ResultRows rows = run.queries.select(planned.verdict(), arguments, request, index);
      if (rows != null) {
        run.queries.answer(planned.verdict(), rows, formats, run.format(planned, formats), request);
        run.queries.count(planned.verdict());
      }
      return planned.verdict().query.readsTables() ? rows : null;
    } else if (statement instanceof Statement.Show show) {
      Object[] row = {run.session.show(show.name())};
      ResultRows rows = new ResultRows(1, new ByteWriter().bytes(Rows.encode(row)).toBytes());
      run.queries.answer(rows, run.format(planned, formats), request, "SHOW", Output.NO_COUNT);
    } else if (statement instanceof Statement.Empty) {
      run.steps.add(Step.signal('I'));
    } else {
      String tag = command(statement);
      run.steps.add(Step.of(out -> out.commandComplete(tag, Output.NO_COUNT)));
    }
    return null;
  }

  private void follow(
      Planned planned, byte[] arguments, Formats formats, WaitingMessage request, int index) {
    String tag =
        switch (Objects.requireNonNull(planned.phrase())) {
          case Phrase.Declare(String name, String _) -> {
            Verdict verdict = Objects.requireNonNull(planned.verdict());
            LocalCursors.requireRoom(name, verdict, state, passage);
            run.admitPortal(name);
            ResultRows rows = run.queries.select(verdict, arguments, request, index);
            if (rows != null) {
              LocalCursors.open(name, verdict, rows, state);
              run.queries.count(verdict);
              run.queries.reportLabels();
            }
            yield "DECLARE CURSOR";
          }
          case Phrase.FetchRows(String name, long count) -> {
            LocalCursor cursor = run.planner.cursor(name);
            if (!cursor.columns().equals(planned.columns())) {
              throw because("its cursor has been declared again");
            }
            ResultRows rows = cursor.next(count);
            run.queries.answer(rows, run.format(planned, formats), request, "FETCH", rows.count());
            LocalCursors.put(name, cursor.after(count), state);
            yield null;
          }
          case Phrase.Close(String name) -> {
            run.planner.cursor(name);
            takeSnapshot();
            LocalCursors.put(name, null, state);
            yield "CLOSE CURSOR";
          }
          case Phrase.Savepoint(String name) -> {
            run.session.transaction.save(name);
            yield "SAVEPOINT";
          }
          case Phrase.Release(String name) -> {
            run.session.transaction.release(name);
            yield "RELEASE";
          }
          case Phrase.RollBackTo(String name) -> {
            run.session.transaction.rollBackTo(name);
            yield "ROLLBACK";
          }
          case Phrase.Assign assign -> {
            run.session.assign(assign);
            yield "SET";
          }
        };
    if (tag != null) {
      run.steps.add(Step.of(out -> out.commandComplete(tag, Output.NO_COUNT)));
    }
  }

  /** Runs a statement that gives no rows, and gives its tag. */
  private String command(Statement statement) {
    switch (statement) {
      case Statement.Begin begin -> {
        if (state.hasMetQuery || !state.settings.equals(settingsAtStart)) {
          throw because("its transaction began before its BEGIN");
        }
        run.session.transaction.begin(begin.modes());
        return begin.tag();
      }
      case Statement.Commit _, Statement.Rollback _ -> {
        return end(statement instanceof Statement.Commit);
      }
      case Statement.SetParameter set -> run.session.set(set.name(), set.value(), set.local());
      case Statement.SetTransaction set when set.forSession() ->
          run.session.setDefaults(set.modes());
      case Statement.SetTransaction set -> run.session.transaction.setModes(set.modes());
      case Statement.Reset(String name) -> {
        if (name == null) {
          if (passage.mayHideSettings()) {
            throw Reasons.because("only PostgreSQL knows all of the session's settings");
          }
          run.session.resetAll();
        } else {
          run.session.set(name, null, false);
        }
        return "RESET";
      }
      case Statement.Discard(String what) when what.equals("ALL") && state.statementsRun == 1 -> {
        run.session.resetAll();
        run.deallocateAll();
        state.cursors = Map.of();
        run.onCommit.add(passage::discardConnection);
        return "DISCARD ALL";
      }
      case Statement.Deallocate(String name) -> {
        takeSnapshot();
        if (name == null) {
          run.deallocateAll();
          return "DEALLOCATE ALL";
        }
        run.deallocate(FramedMessage.fromText(name));
        return "DEALLOCATE";
      }
      default -> throw because("only PostgreSQL runs it");
    }
    return "SET";
  }

  /** PostgreSQL takes one for such a command, after which the isolation level is fixed. */
  private void takeSnapshot() {
    if (state.status == 'I') {
      state.hasMetQuery = true;
    } else if (!state.hasQueried && !state.isolation.startsWith("read ")) {
      throw because("it takes its transaction's snapshot");
    }
    state.hasQueried = true;
  }

  private String end(boolean commits) {
    // Only PostgreSQL can say that a transaction which it holds has committed.
    requireNoTransactionAtHome();
    if (state.status == 'I') {
      if (hasChangedSession()) {
        throw because("it ends a transaction that has changed a setting");
      }
      if (!"error".equals(state.settings.get("client_min_messages"))) {
        SqlException warning = new SqlException("25P01", "there is no transaction in progress");
        run.steps.add(Step.of(out -> out.warning(warning)));
      }
    }
    boolean committed = commits && state.status != 'E';
    state.endTransaction(committed);

    settingsAtStart = state.settings;
    return committed ? "COMMIT" : "ROLLBACK";
  }
}

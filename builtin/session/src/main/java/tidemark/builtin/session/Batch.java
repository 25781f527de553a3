package tidemark.builtin.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Write.Ending;
import tidemark.origin.WriteOutcome;
import tidemark.session.requests.Turn;
import tidemark.session.text.SentCommand;
import tidemark.sql.planner.SystemQuery;
import tidemark.sql.syntax.Statement;

/**
 * As much of a transaction as its client has already sent. If any of it writes, all of it goes home
 * in one part, and its statements later pick up their results one by one.
 */
final class Batch {
  /** Leaves room in a message between nodes for one more statement and the earlier reads. */
  private static final long MAX_BYTES = 16 << 20;

  final List<Execution> steps = new ArrayList<>();
  Ending ending = Ending.STAY_OPEN;
  boolean writes;

  /** Whether it stops before an error of a class that another schema might not give. */
  boolean stopsForSchema;

  /** The token, with those that the later statements hand in. */
  long token;

  /** The statement that asks for the commit, if one does. */
  private @Nullable Execution commit;

  private long bytes;

  /** What the look ahead has come to: a statement, or null while it prepares the next. */
  private @Nullable Execution tried;

  /** Has the statement that the batch stops before fail in its turn. Null unless one will fail. */
  private @Nullable Runnable keepFailure;

  /** The look ahead that makes a batch. A long script takes it many turns of the event loop. */
  static final class Gathering {
    private final Batch batch = new Batch();
    private final Script.Cursor cursor;
    private final StatementContext fork;

    Gathering(Execution first, Script script, StatementContext fork) {
      this.fork = fork;
      batch.add(first, fork);
      cursor = script.lookAhead(fork);
    }

    /**
     * Tries the next statements on the fork, and stops before any that would fail. Gives false if
     * the turn ends first.
     */
    boolean proceed(Turn turn) {
      try {
        while (batch.bytes < MAX_BYTES && batch.take(cursor.next(), fork)) {
          batch.tried = null;
          batch.token = Math.max(batch.token, fork.parameters.token());
          if (!turn.mayGoOn()) {
            return false;
          }
        }
      } catch (SqlException error) {
        if (error.state().equals(SqlState.READ_REFUSED)
            || error.state().equals(SqlState.OVERLOADED)) {
          throw error;
        }
        batch.stopsForSchema = error.state().matches("(0A|22|2B|42|54)...");
        Execution culprit = batch.tried;
        batch.keepFailure =
            culprit == null ? () -> cursor.keepFailure(error) : () -> culprit.error = error;
      }
      return true;
    }

    /** Null if a statement has to wait: going ahead without it would split the transaction. */
    @Nullable Batch outcome() {
      return batch.ending == Ending.STAY_OPEN && fork.isWaiting() ? null : batch;
    }
  }

  private Batch() {}

  /** A part that only commits. */
  static Batch commit(long token) {
    Batch batch = new Batch();
    batch.ending = Ending.COMMIT;
    batch.token = token;
    return batch;
  }

  boolean stopsBeforeFailure() {
    return keepFailure != null;
  }

  /** If this stops where an earlier look did, and for an error, makes that error final. */
  boolean confirmFailureOf(Batch earlier) {
    if (keepFailure == null || steps.size() != earlier.steps.size()) {
      return false;
    }
    keepFailure.run();
    return true;
  }

  /** Forgets what home made of the steps, which are to run again. */
  void withdraw() {
    steps.getFirst().onMismatch();
    steps.forEach(step -> step.result = null);
  }

  /** Gives false at the end of the batch. */
  private boolean take(Script.Next next, StatementContext fork) {
    if (!(next instanceof Execution execution)) {
      if (next == Script.Gap.END_OF_GROUP && !fork.isExplicit()) {
        ending = Ending.COMMIT;
      }
      return next == Script.Gap.END_OF_GROUP && fork.isExplicit();
    }
    tried = execution;
    if (execution.error != null) {
      throw execution.error;
    }
    fork.parameters.raiseToken(execution.prepared.command.parsed().token());
    switch (execution.statement()) {
      case Statement.Commit _ -> {
        commit = execution;
        ending = Ending.COMMIT;
      }
      case Statement.Rollback _ -> ending = Ending.ROLL_BACK;
      case Statement.CopyIn _ -> {}
      default -> {
        if (!fork.makeReady(execution)) {
          return false;
        }
        if (execution.prepared.access == SentCommand.Access.NONE && foresee(execution, fork)) {
          return true;
        }
        if (execution.prepared.access != SentCommand.Access.NONE) {
          add(execution, fork);
          return true;
        }
      }
    }
    return false;
  }

  /** Gives false while the statement waits, or if it has become a read. */
  private static boolean foresee(Execution local, StatementContext fork) {
    SystemQuery system = local.prepared.command.systemQuery();
    // Each look ahead would otherwise wait for it anew, and never get past the second such query.
    boolean isKnown = local.isForeseen && system != null && !system.changesSession();
    // An EXPLAIN changes nothing, and the backend is asked for it only in its turn.
    local.isForeseen =
        isKnown
            || local.statement() instanceof Statement.Explain
            || LocalStatements.run(local, fork) != null;
    return local.isForeseen;
  }

  private void add(Execution step, StatementContext fork) {
    if (step.prepared.access == SentCommand.Access.WRITE) {
      fork.parameters.requireWritable();
      writes = true;
      fork.writes = true;
      if (step.prepared.command.isDefinition()) {
        fork.define(step);
      }
    }
    steps.add(step);
    token = Math.max(token, fork.parameters.token());
    bytes += HomeTransaction.sizeOf(step.prepared.shape(), step.arguments);
  }

  /** Hands the first {@code kept} steps their results, and has the others bound again. */
  void distributeMismatch(WriteOutcome outcome, int kept) {
    steps.get(outcome.results().size()).onMismatch();
    for (int i = 0; i < steps.size(); i++) {
      if (i < kept) {
        steps.get(i).result = outcome.results().get(i);
      } else {
        steps.get(i).needsBinding = true;
      }
    }
  }

  /** Hands each step its result, and the error to the statement that is to report it. */
  void distribute(WriteOutcome outcome) {
    int answered = outcome.results().size();
    for (int i = 0; i < answered; i++) {
      steps.get(i).result = outcome.results().get(i);
    }
    SqlException error = outcome.error();
    if (error == null) {
      return;
    }
    if (steps.isEmpty()) {
      throw error;
    }
    Execution culprit =
        answered < steps.size()
            ? steps.get(answered)
            : Objects.requireNonNullElse(commit, steps.getLast());
    culprit.result = null;
    culprit.error = error;
  }
}

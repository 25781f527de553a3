package tidemark.frontend.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Write.Ending;
import tidemark.origin.WriteOutcome;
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

  /** The token, with those that the later statements hand in. */
  long token;

  /** The statement that asks for the commit, if one does. */
  private @Nullable Execution commit;

  private long bytes;

  /** What the look ahead has come to: a statement, or null while it prepares the next. */
  private @Nullable Execution tried;

  /** Has the statement that the batch stops before fail in its turn. Null unless one will fail. */
  private @Nullable Runnable keepFailure;

  private Batch() {}

  /** A part that only commits. */
  static Batch commit(long token) {
    Batch batch = new Batch();
    batch.ending = Ending.COMMIT;
    batch.token = token;
    return batch;
  }

  /**
   * Tries the statements after {@code first} on a fork, and stops before any that would fail. Gives
   * null while one of them waits for a catalog: going ahead without it would split the transaction.
   */
  static @Nullable Batch gather(Execution first, Script script, Scope fork) {
    Batch batch = new Batch();
    batch.add(first, fork);
    Script.Cursor cursor = script.lookAhead();
    try {
      while (batch.bytes < MAX_BYTES && batch.take(cursor.next(fork), fork)) {
        batch.tried = null;
        batch.token = Math.max(batch.token, fork.parameters.token());
      }
    } catch (SqlException error) {
      if (error.state().equals(SqlState.READ_REFUSED)
          || error.state().equals(SqlState.OVERLOADED)) {
        throw error;
      }
      Execution culprit = batch.tried;
      batch.keepFailure =
          culprit == null ? () -> cursor.keepFailure(error) : () -> culprit.error = error;
    }
    return batch.ending == Ending.STAY_OPEN && fork.awaitsCatalog() ? null : batch;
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
  private boolean take(Script.Next next, Scope fork) {
    if (!(next instanceof Execution execution)) {
      if (next == Script.Gap.END_OF_GROUP && !fork.explicit) {
        ending = Ending.COMMIT;
      }
      return next == Script.Gap.END_OF_GROUP && fork.explicit;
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
        if (execution.prepared.access == Command.Access.NONE) {
          LocalStatements.run(execution, fork);
          execution.isForeseen = true;
        } else {
          add(execution, fork);
        }
        return true;
      }
    }
    return false;
  }

  private void add(Execution step, Scope fork) {
    if (step.prepared.access == Command.Access.WRITE) {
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

package tidemark.builtin.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Backend;
import tidemark.origin.Write;
import tidemark.origin.Write.Ending;
import tidemark.origin.WriteOutcome;
import tidemark.session.requests.Pending;
import tidemark.sql.Shape;
import tidemark.sql.plan.Signature;

/** A transaction that writes, from its first part to its outcome. One part is in flight at most. */
final class HomeTransaction {
  private static final int STEP_OVERHEAD_BYTES = 64;

  private final Backend backend;
  private final UUID id;
  private int nextPart;
  private @Nullable Batch batch;
  private @Nullable Write write;
  private @Nullable Pending<WriteOutcome> inFlight;
  private long label;
  private long heldBytes;

  /** Whether home may hold the transaction open. */
  private boolean open;

  private boolean committed;
  private boolean mustStartAgain;

  HomeTransaction(Backend backend, UUID id) {
    this.backend = backend;
    this.id = id;
  }

  /** No less than what a call takes in a message. */
  static long sizeOf(Shape shape, byte[] arguments) {
    return STEP_OVERHEAD_BYTES
        + 3L * shape.sql().length()
        + shape.parameterTypes().size()
        + arguments.length;
  }

  void send(Batch next, List<Write.EarlierRead> earlierReads, long nowMicros, long waitedNanos) {
    List<Write.Step> steps = new ArrayList<>(next.steps.size());
    for (Execution step : next.steps) {
      steps.add(new Write.Step(step.call(nowMicros), step.moreArguments));
    }
    batch = next;
    inFlight = new Pending<>();
    write = new Write(id, nextPart++, next.token, earlierReads, steps, next.ending);
    heldBytes = 2 * write.bytes();
    backend.write(write, waitedNanos, inFlight);
  }

  boolean isInFlight() {
    return inFlight != null;
  }

  /** Takes the outcome of the part in flight, or gives false if it has not come. */
  boolean receive(StatementContext scope, Runnable wake) {
    Pending<WriteOutcome> sent = Objects.requireNonNull(inFlight);
    Batch answered = Objects.requireNonNull(batch);
    Write part = Objects.requireNonNull(write);
    if (!sent.isDoneOr(wake)) {
      return false;
    }
    inFlight = null;
    batch = null;
    write = null;
    heldBytes = 0;
    WriteOutcome outcome;
    try {
      outcome = sent.get();
    } catch (SqlException lost) {
      if (answered.ending == Ending.COMMIT) {
        open &= !lost.state().equals(SqlState.OUTCOME_UNKNOWN);
        throw lost;
      }
      // Whatever became of this part, no commit will follow it.
      if (!lost.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        throw lost;
      }
      open = true;
      throw new SqlException(
          SqlState.OVERLOADED, "the transaction was rolled back: home did not answer in time");
    }
    label = outcome.label();
    for (WriteOutcome.StepResult result : outcome.results()) {
      heldBytes += result.rows().bytes().length;
    }
    open = part.staysOpenAfter(outcome);
    committed = outcome.error() == null && answered.ending == Ending.COMMIT;
    SqlException error = outcome.error();
    if (error != null && Signature.isMismatch(error)) {
      mustStartAgain = !open;
      scope.fetch.raiseFloor(label);
      answered.distributeMismatch(outcome, open ? outcome.results().size() : 0);
    } else {
      scope.parameters.raiseToken(label);
      answered.distribute(outcome);
    }
    return true;
  }

  /**
   * Whether home rolled the first part back for a signature. That outcome is recorded, so no copy
   * of the part will ever commit, and its statements may go again as a new transaction.
   */
  boolean mustStartAgain() {
    return mustStartAgain;
  }

  /**
   * The part in flight with the message made of it, or else the last outcome, whose rows wait for
   * their statements' turns.
   */
  long heldBytes() {
    return heldBytes;
  }

  long label() {
    return label;
  }

  boolean isOpen() {
    return open;
  }

  boolean mayHaveCommitted() {
    return committed || (batch != null && batch.ending == Ending.COMMIT);
  }

  void cancel() {
    if (inFlight != null) {
      inFlight.abandon();
    }
  }

  /** Frees what home holds. Nobody waits for that: home drops a silent transaction by itself. */
  void abandon() {
    cancel();
    if (inFlight == null) {
      if (open) {
        rollBack();
      }
      return;
    }
    // The request outlives the session, and must not keep alive what no account counts any more.
    Runnable afterwards =
        Objects.requireNonNull(batch).ending == Ending.STAY_OPEN ? this::rollBack : () -> {};
    batch = null;
    write = null;
    if (inFlight.isDoneOr(afterwards)) {
      afterwards.run();
    }
  }

  private void rollBack() {
    backend.write(
        new Write(id, nextPart++, 0, List.of(), List.of(), Ending.ROLL_BACK), 0, new Pending<>());
  }
}

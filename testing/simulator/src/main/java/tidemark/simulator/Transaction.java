package tidemark.simulator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.ModelStatement;
import tidemark.simulator.model.ModelStatement.Kind;
import tidemark.simulator.model.State;
import tidemark.simulator.wire.Request.Answer;
import tidemark.simulator.wire.Request.Refusal;

/** One client's transaction, and what is known of it so far. */
final class Transaction {
  final long id;

  /** A bare transaction is a single statement, with no receipt by which to know its commit. */
  final boolean bare;

  /** The statements that touch tables, and the answers to them so far. */
  final List<ModelStatement> steps = new ArrayList<>();

  final List<Answer> answers = new ArrayList<>();

  /** Whether it reads at one snapshot. */
  boolean pinned;

  /** How many steps were answered before its first write was sent. */
  int earlierReads;

  /** The true time at which its first write was sent; -1 until then. */
  long firstWriteNanos = -1;

  /** 0 until the log shows it. */
  long commitTs;

  boolean commitRequested;
  @Nullable Refusal failure;
  private int roundTrips;

  Transaction(long id, boolean bare) {
    this.id = id;
    this.bare = bare;
  }

  /** Notes the statements of one request. */
  void add(List<ModelStatement> statements, boolean commits, long nowNanos) {
    roundTrips++;
    commitRequested = commits;
    for (ModelStatement statement : statements) {
      roundTrips += statement.copyData() == null ? 0 : 1;
      if (statement.kind() == Kind.WRITE && !writes()) {
        firstWriteNanos = nowNanos;
      }
      if (statement.kind() != Kind.CONTROL) {
        steps.add(statement);
      }
    }
  }

  void onAnswer(Answer answer) {
    answers.add(answer);
    earlierReads += writes() ? 0 : 1;
  }

  boolean writes() {
    return firstWriteNanos >= 0;
  }

  /** Whether the node got all of it at once, so that it can run it again after a conflict. */
  boolean isWhole() {
    return roundTrips == 1 && commitRequested;
  }

  /** The state after its first steps. */
  State run(int count, State before) {
    State state = before;
    for (ModelStatement step : steps.subList(0, count)) {
      state = step.apply(state).after();
    }
    return state;
  }

  /** The snapshot that its reads must have, or 0. */
  long pinnedTs() {
    return pinned && earlierReads > 0 ? answers.getFirst().label() : 0;
  }

  @Override
  public String toString() {
    return "transaction " + id + " " + steps;
  }
}

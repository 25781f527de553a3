package tidemark.simulator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.origin.WriteOutcome;
import tidemark.simulator.model.Effect;
import tidemark.simulator.model.ModelStatement;

/** One client's attempt to write, and what is known of it so far. */
final class Transaction {
  /** A read made before the first write, with what the client was given. */
  record EarlierRead(ModelStatement query, long label, List<List<@Nullable Object>> rows) {}

  final long id;

  /** A bare transaction is a single statement, with no receipt by which to know its commit. */
  final boolean bare;

  final List<EarlierRead> earlierReads = new ArrayList<>();
  final List<ModelStatement> steps = new ArrayList<>();
  final List<WriteOutcome.StepResult> results = new ArrayList<>();

  /** What its steps did to the model, once it has committed. */
  List<Effect> effects = List.of();

  /** 0 until the log shows it. */
  long commitTs;

  boolean commitRequested;
  @Nullable SqlException failure;

  Transaction(long id, boolean bare) {
    this.id = id;
    this.bare = bare;
  }

  @Override
  public String toString() {
    return "transaction " + id + " " + steps;
  }
}

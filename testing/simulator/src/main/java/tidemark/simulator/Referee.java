package tidemark.simulator;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.History;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.WriteOutcome;
import tidemark.simulator.model.Effect;
import tidemark.simulator.model.ModelStatement;
import tidemark.simulator.model.State;

/** Holds what clients are told against the {@link Ledger}. */
final class Referee {
  /** A read as its client sent it, at a true time. */
  record Asked(Endpoint endpoint, ModelStatement query, Read read, long beganNanos) {
    @Override
    public String toString() {
      return "%s at %s with token %d, pinned %d, staleness %d ms, sent at %.4f"
          .formatted(
              query,
              endpoint.name(),
              read.token(),
              read.pinnedTs(),
              read.maxStalenessNanos() / Scheduler.MILLIS,
              beganNanos / 1e9);
    }
  }

  private final Ledger ledger;

  Referee(Ledger ledger) {
    this.ledger = ledger;
  }

  void checkResult(Asked asked, ReadResult result) {
    Read read = asked.read();
    long label = result.label();
    Supplier<String> story = () -> asked + " got label " + label + " from " + result.source();
    Promise.LABEL_COVERS_TOKEN.require(
        label >= read.token() && (read.pinnedTs() == 0 || label == read.pinnedTs()), story);
    Promise.STALENESS_BOUND.require(
        label >= dueTs(asked), () -> story.get() + ", below " + dueTs(asked));
    Promise.RECOVERED_WATERMARK.require(label >= asked.endpoint().recoveredWatermark(), story);
    History.Span lost = ledger.lostSpan(read.token());
    Promise.ONE_HISTORY.require(lost == null || label <= lost.throughTs(), story);
    Promise.RESULT_MATCHES_LABEL.require(
        label <= ledger.closedTs(), () -> story.get() + ", which is not closed");
    Promise.RESULT_MATCHES_LABEL.require(
        result.catalogVersion() == ledger.catalogVersionAt(label),
        () -> story.get() + " under catalog " + result.catalogVersion());
    List<List<@Nullable Object>> given = result.rows().decode();
    List<List<@Nullable Object>> right;
    try {
      right = asked.query().apply(ledger.at(label)).rows();
    } catch (SqlException e) {
      throw Promise.RESULT_MATCHES_LABEL.broken(story.get() + ", where it fails with " + e);
    }
    Promise.RESULT_MATCHES_LABEL.require(
        asked.query().agree(right, given) && given.size() == result.rows().count(),
        () -> story.get() + "\n  given " + given + "\n  right " + right);
  }

  void checkRefusal(Asked asked, SqlException error) {
    Read read = asked.read();
    boolean explained =
        switch (error.state()) {
          case SqlState.READ_REFUSED, SqlState.OVERLOADED -> true;
          case SqlState.SERIALIZATION_FAILURE -> read.pinnedTs() != 0;
          case SqlState.INVALID_PARAMETER_VALUE -> isBad(read.token());
          default ->
              ledger.since(Math.max(read.token(), dueTs(asked))).stream()
                  .anyMatch(state -> failsWith(error, () -> asked.query().apply(state)));
        };
    Promise.ERROR_HAS_CAUSE.require(
        explained, () -> asked + " failed with " + error.state() + " " + error.getMessage());
  }

  /** The transaction's last part succeeded. */
  void checkConfirmation(Transaction transaction, long token, long label) {
    ledger.settle(transaction);
    Promise.LABEL_COVERS_TOKEN.require(
        label >= token, () -> transaction + " with token " + token + " got label " + label);
    if (ledger.lostSpan(label) != null && label != transaction.commitTs) {
      // It has been run again since a restore, and the effects of this run are forgotten.
      return;
    }
    boolean changedNothing =
        transaction.bare
            && (transaction.commitTs == 0 || ledger.lostSpan(transaction.commitTs) != null)
            && label != transaction.commitTs;
    List<Effect> effects = changedNothing ? runIdle(transaction, label) : transaction.effects;
    Promise.CONFIRMED_WRITE_IS_SAVED.require(
        changedNothing || transaction.commitTs == label,
        () -> transaction + " was confirmed at " + label + "; the log has " + transaction.commitTs);
    Promise.SERIALIZABLE.require(
        effects.size() == transaction.results.size(), () -> transaction + " lacks results");
    for (int i = 0; i < effects.size(); i++) {
      checkStep(transaction.steps.get(i), effects.get(i), transaction.results.get(i), label);
    }
  }

  /**
   * The transaction was given an error that says that it did not commit.
   *
   * @param whole whether it was sent in one part with no earlier reads, so that home retries it
   */
  void checkFailure(Transaction transaction, long token, boolean whole, SqlException error) {
    ledger.settle(transaction);
    transaction.failure = error;
    Supplier<String> story =
        () -> transaction + " failed with " + error.state() + " " + error.getMessage();
    Promise.ERROR_MEANS_NOT_COMMITTED.require(
        transaction.commitTs == 0 || ledger.lostSpan(transaction.commitTs) != null,
        () -> story.get() + ", but committed at " + transaction.commitTs);
    boolean explained =
        switch (error.state()) {
          case SqlState.OVERLOADED -> true;
          case SqlState.SERIALIZATION_FAILURE -> !whole;
          case SqlState.INVALID_PARAMETER_VALUE -> isBad(token);
          default ->
              ledger.since(token).stream()
                  .anyMatch(state -> failsWith(error, () -> runWithReads(transaction, state)));
        };
    Promise.ERROR_HAS_CAUSE.require(explained, story);
  }

  /** A confirmed write that is not in the log must be one that had nothing to change. */
  private List<Effect> runIdle(Transaction transaction, long label) {
    State state = ledger.at(label);
    String story = transaction + " was confirmed at " + label + " but is not in the log";
    try {
      List<Effect> effects = Ledger.run(transaction, state);
      Promise.CONFIRMED_WRITE_IS_SAVED.require(
          label <= ledger.closedTs() && effects.getLast().after().hasSameData(state), () -> story);
      return effects;
    } catch (SqlException e) {
      throw Promise.CONFIRMED_WRITE_IS_SAVED.broken(story + ", and fails with " + e);
    }
  }

  private static void runWithReads(Transaction transaction, State state) {
    transaction.earlierReads.forEach(read -> read.query().apply(state));
    Ledger.run(transaction, state);
  }

  private static void checkStep(
      ModelStatement step, Effect effect, WriteOutcome.StepResult result, long label) {
    List<List<@Nullable Object>> given = result.rows().decode();
    Promise.SERIALIZABLE.require(
        (effect.rowCount() == Effect.UNCOUNTED || effect.rowCount() == result.rowCount())
            && step.agree(effect.rows(), given),
        () ->
            "%s, committed at %d\n  given %d %s\n  right %d %s"
                .formatted(
                    step, label, result.rowCount(), given, effect.rowCount(), effect.rows()));
  }

  private long dueTs(Asked asked) {
    return asked.read().pinnedTs() != 0
        ? 0
        : ledger.lastCommitBy(asked.beganNanos() - asked.read().maxStalenessNanos());
  }

  private boolean isBad(long token) {
    return token > ledger.closedTs() || ledger.lostSpan(token) != null;
  }

  private static boolean failsWith(SqlException error, Runnable statement) {
    try {
      statement.run();
      return false;
    } catch (SqlException e) {
      return e.state().equals(error.state());
    }
  }
}

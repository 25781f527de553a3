package tidemark.simulator;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.origin.History;
import tidemark.simulator.model.Effect;
import tidemark.simulator.model.Failure;
import tidemark.simulator.model.ModelStatement;
import tidemark.simulator.model.ModelStatement.Kind;
import tidemark.simulator.model.State;
import tidemark.simulator.wire.Request.Answer;
import tidemark.simulator.wire.Request.Form;
import tidemark.simulator.wire.Request.Named;
import tidemark.simulator.wire.Request.Refusal;
import tidemark.simulator.wire.Request.Sent;

/** Holds what clients are told against the {@link Ledger}. */
final class Referee {
  /**
   * A statement whose turn has come.
   *
   * @param request all the statements that came with it, up to one Sync
   * @param token with what the statements before it have raised it to
   * @param sentNanos the true time at which the node got it
   */
  record Asked(
      String node,
      Form form,
      List<Sent> request,
      Sent sent,
      @Nullable Transaction transaction,
      long token,
      long stalenessNanos,
      long sentNanos) {
    ModelStatement statement() {
      return sent.statement();
    }

    long pinnedTs() {
      return transaction == null ? 0 : transaction.pinnedTs();
    }

    @Override
    public String toString() {
      return "%s %s at %s with token %d, pinned %d, staleness %d ms, sent at %.4f"
          .formatted(
              form,
              sent,
              node,
              token,
              pinnedTs(),
              stalenessNanos / Scheduler.MILLIS,
              sentNanos / 1e9);
    }
  }

  private final Ledger ledger;

  Referee(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * @param recoveredTs the node's recovered watermark when it got the read
   */
  void checkRead(Asked asked, Answer answer, long recoveredTs) {
    long label = answer.label();
    Supplier<String> story = () -> asked + " got label " + label + " from " + answer.source();
    Promise.LABEL_COVERS_TOKEN.require(
        label >= asked.token && (asked.pinnedTs() == 0 || label == asked.pinnedTs()), story);
    Promise.STALENESS_BOUND.require(
        label >= dueTs(asked), () -> story.get() + ", below " + dueTs(asked));
    Promise.RECOVERED_WATERMARK.require(label >= recoveredTs, story);
    History.Span lost = ledger.lostSpan(asked.token);
    Promise.ONE_HISTORY.require(lost == null || label <= lost.throughTs(), story);
    Promise.RESULT_MATCHES_LABEL.require(
        label <= ledger.closedTs(), () -> story.get() + ", which is not closed");
    String difference = difference(asked.statement(), ledger.at(label), answer);
    Promise.RESULT_MATCHES_LABEL.require(difference == null, () -> story.get() + difference);
  }

  void checkCatalog(Asked asked, Answer answer) {
    Promise.SCHEMA_IS_FRESH.require(
        anyAllowed(asked, state -> difference(asked.statement(), state, answer) == null),
        () -> asked + difference(asked.statement(), ledger.newest(), answer));
  }

  /**
   * Describing crosses no sites for freshness, so only the token binds it. A catalog query's own
   * columns never change.
   */
  void checkDescription(Asked asked, Answer answer) {
    ModelStatement statement = asked.statement();
    Promise.SCHEMA_IS_FRESH.require(
        statement.kind() == Kind.CATALOG
            || Stream.concat(
                    ledger.between(asked.token, Long.MAX_VALUE).stream(),
                    ledger.undoneFrom(asked.token).stream())
                .anyMatch(
                    state ->
                        failure(() -> statement.columns().apply(state)) == null
                            && statement.columns().apply(state).equals(answer.columns())
                            && statement.parameterOids(state).equals(answer.parameterOids())),
        () -> asked + " was described as " + answer.parameterOids() + " " + answer.columns());
  }

  void checkError(Asked asked, Refusal error) {
    Transaction transaction = asked.transaction;
    Supplier<String> story =
        () -> asked + " failed with " + error + (transaction == null ? "" : " in " + transaction);
    boolean writes = transaction != null && transaction.writes();
    if (transaction != null
        && writes
        && transaction.commitRequested
        && error.sqlState().equals("08007")) {
      return;
    }
    if (transaction != null) {
      ledger.settle(transaction);
      transaction.failure = error;
      Promise.ERROR_MEANS_NOT_COMMITTED.require(
          transaction.commitTs == 0 || ledger.lostSpan(transaction.commitTs) != null,
          () -> story.get() + ", but committed at " + transaction.commitTs);
    }
    boolean explained =
        switch (error.sqlState()) {
          case "53000" -> true;
          case "72000" ->
              !writes
                  || asked.request.stream().anyMatch(each -> each.statement().kind() == Kind.READ);
          case "40001" ->
              transaction != null && (writes ? !transaction.isWhole() : transaction.pinned);
          case "22023" -> asked.token > ledger.closedTs() || ledger.lostSpan(asked.token) != null;
          default -> anyAllowed(asked, state -> explains(seenBy(asked, state), asked, error));
        };
    Promise.ERROR_HAS_CAUSE.require(explained, story);
  }

  /** The transaction's last request succeeded. */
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
    if (changedNothing) {
      checkIdle(transaction, label);
    }
    Promise.CONFIRMED_WRITE_IS_SAVED.require(
        changedNothing || transaction.commitTs == label,
        () -> transaction + " was confirmed at " + label + "; the log has " + transaction.commitTs);
    Promise.SERIALIZABLE.require(
        transaction.steps.size() == transaction.answers.size(),
        () -> transaction + " lacks answers");
    checkSteps(
        transaction, transaction.steps.size(), ledger.at(changedNothing ? label : label - 1));
  }

  /** The first steps of a transaction gave what they would have, had it run alone on a state. */
  static void checkSteps(Transaction transaction, int count, State before) {
    State state = before;
    for (int i = 0; i < count; i++) {
      ModelStatement step = transaction.steps.get(i);
      String difference = difference(step, state, transaction.answers.get(i));
      Promise.SERIALIZABLE.require(
          difference == null,
          () ->
              step
                  + " of transaction "
                  + transaction.id
                  + ", committed at "
                  + transaction.commitTs
                  + difference);
      state = step.apply(state).after();
    }
  }

  /** A confirmed write that is not in the log must be one that had nothing to change. */
  private void checkIdle(Transaction transaction, long label) {
    State state = ledger.at(label);
    Supplier<String> story =
        () -> transaction + " was confirmed at " + label + " but is not in the log";
    try {
      Promise.CONFIRMED_WRITE_IS_SAVED.require(
          label <= ledger.closedTs()
              && transaction.run(transaction.steps.size(), state).hasSameData(state),
          story);
    } catch (Failure e) {
      throw Promise.CONFIRMED_WRITE_IS_SAVED.broken(story.get() + ", and fails with " + e);
    }
  }

  /** Null if the answer is the right one in this state. */
  private static @Nullable String difference(ModelStatement statement, State state, Answer answer) {
    Effect effect;
    try {
      effect = statement.apply(state);
    } catch (Failure e) {
      return ", where it fails with " + e;
    }
    boolean same =
        statement.columns().apply(state).equals(answer.columns())
            && (effect.rowCount() == Effect.UNCOUNTED || effect.rowCount() == answer.count())
            && statement.agree(effect.rows(), answer.rows());
    return same
        ? null
        : "\n  given %s %d %s\n  right %s %d %s"
            .formatted(
                answer.columns(),
                answer.count(),
                answer.rows(),
                statement.columns().apply(state),
                effect.rowCount(),
                effect.rows());
  }

  /** Whether a state that the statement may see passes a test. */
  private boolean anyAllowed(Asked asked, Predicate<State> test) {
    if (asked.token > ledger.closedTs()) {
      return false;
    }
    Transaction transaction = asked.transaction;
    boolean atHome =
        transaction != null
            && transaction.steps.stream()
                .limit(transaction.answers.size() + 1L)
                .anyMatch(step -> step.kind() == Kind.WRITE);
    long dueTs =
        transaction != null && atHome
            ? ledger.lastCommitBy(transaction.firstWriteNanos)
            : dueTs(asked);
    History.Span lost = ledger.lostSpan(asked.token);
    Collection<State> allowed =
        ledger.between(
            Math.max(asked.token, dueTs), lost == null ? Long.MAX_VALUE : lost.throughTs());
    return allowed.stream().anyMatch(test);
  }

  /** A state with the changes that the statement's own transaction has made so far. */
  private static State seenBy(Asked asked, State committed) {
    Transaction transaction = asked.transaction;
    try {
      return transaction == null
          ? committed
          : transaction.run(transaction.answers.size(), committed);
    } catch (Failure _) {
      // The earlier steps ran on an earlier state, so the transaction could not have committed.
      return committed;
    }
  }

  private static boolean explains(State state, Asked asked, Refusal error) {
    ModelStatement statement = asked.statement();
    Named named = asked.sent.named();
    if (named != null
        && error.sqlState().equals("0A000")
        && !named.parameterOids().equals(statement.parameterOids(state))) {
      return true;
    }
    Failure unfit = failure(() -> statement.columns().apply(state));
    if (unfit != null || asked.form == Form.PREPARE) {
      return unfit != null && unfit.allows(error.sqlState());
    }
    if (named != null && !named.columns().equals(statement.columns().apply(state))) {
      return error.sqlState().equals("0A000");
    }
    Failure failure = failure(() -> statement.apply(state));
    return failure != null && failure.allows(error.sqlState());
  }

  private long dueTs(Asked asked) {
    return asked.pinnedTs() != 0 ? 0 : ledger.lastCommitBy(asked.sentNanos - asked.stalenessNanos);
  }

  private static @Nullable Failure failure(Supplier<?> attempt) {
    try {
      var _ = attempt.get();
      return null;
    } catch (Failure e) {
      return e;
    }
  }
}

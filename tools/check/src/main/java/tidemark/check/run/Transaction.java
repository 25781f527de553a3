package tidemark.check.run;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Observed;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Write;
import tidemark.check.history.Recorder;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** Sends one transaction that writes, with its receipt, and records what came of it. */
final class Transaction {
  private final Session session;
  private final Recorder recorder;
  private final Grapevine grapevine;
  private final long id;
  private final long sentUs;
  private final List<Step> steps = new ArrayList<>();
  private long lastAnswerUs;
  private long longestWaitUs;

  Transaction(Session session, Recorder recorder, Grapevine grapevine) {
    this.session = session;
    this.recorder = recorder;
    this.grapevine = grapevine;
    sentUs = recorder.nowUs();
    lastAnswerUs = sentUs;
    id = grapevine.open(sentUs);
  }

  Write whole(List<Statement> statements) {
    return commitInOnePiece(signed(statements));
  }

  /** With no receipt: if its answer is lost, only its effects show whether it committed. */
  Write alone(Statement statement) {
    return commitInOnePiece(List.of(statement));
  }

  /** Reads from the cache, sends the statements that follow from the rows, and then commits. */
  Write stepwise(String begin, Statement query, Function<List<List<Long>>, List<Statement>> rest) {
    boolean isCommitSent = false;
    try {
      session.execute(begin);
      Read read = session.read(query, null);
      noteAnswer();
      if (!read.answered()) {
        throw new SQLException("The first read failed", read.error());
      }
      steps.add(new Step(query, read.rows()));
      send(signed(rest.apply(read.rows())));
      isCommitSent = true;
      session.execute("COMMIT");
      return record(false, Outcome.COMMITTED, null, session.takeLabel());
    } catch (SQLException e) {
      Write write = fail(false, isCommitSent, e);
      rollBack();
      return write;
    }
  }

  private Write commitInOnePiece(List<Statement> statements) {
    try {
      send(statements);
      boolean changedNothing = List.of(List.of(0L)).equals(steps.getLast().rows());
      return record(
          true, changedNothing ? Outcome.NO_CHANGE : Outcome.COMMITTED, null, session.takeLabel());
    } catch (SQLException e) {
      return fail(true, true, e);
    }
  }

  private List<Statement> signed(List<Statement> statements) {
    return Stream.concat(statements.stream(), Stream.of(Statement.of(Form.SIGN, id))).toList();
  }

  private void send(List<Statement> statements) throws SQLException {
    int first = steps.size();
    statements.forEach(statement -> steps.add(new Step(statement, null)));
    List<List<List<Long>>> answers = session.send(statements);
    noteAnswer();
    for (int i = 0; i < statements.size(); i++) {
      steps.set(first + i, new Step(statements.get(i), answers.get(i)));
    }
  }

  private Write fail(boolean isWhole, boolean isCommitSent, SQLException error) {
    Failure failure = Session.failureOf(error);
    boolean answersForOthers =
        steps.stream().anyMatch(step -> step.statement().form().replacesByKey());
    if (failure.code().equals("40001") && !session.hasRead && !answersForOthers) {
      String breach = "write " + id + " got 40001, though its session had read nothing";
      recorder.add(
          new Observed(session.node(), recorder.nowUs(), Observed.Subject.REFUSAL, breach));
    }
    boolean isUnknown =
        isCommitSent
            && (failure.code().equals("08007") || failure.code().equals(Session.CONNECTION_LOST));
    return record(isWhole, isUnknown ? Outcome.UNKNOWN : Outcome.FAILED, failure, 0);
  }

  private void rollBack() {
    try {
      session.execute("ROLLBACK");
    } catch (SQLException _) {
      // The connection is gone, which rolls back too.
    }
  }

  private void noteAnswer() {
    long nowUs = recorder.nowUs();
    longestWaitUs = Math.max(longestWaitUs, nowUs - lastAnswerUs);
    lastAnswerUs = nowUs;
  }

  private Write record(boolean isWhole, Outcome outcome, @Nullable Failure failure, long commitTs) {
    noteAnswer();
    if (outcome != Outcome.UNKNOWN) {
      grapevine.settle(id);
    }
    Write write =
        new Write(
            session.node(),
            sentUs,
            lastAnswerUs,
            id,
            isWhole,
            steps,
            longestWaitUs,
            outcome,
            failure,
            commitTs);
    recorder.add(write);
    session.doubts.note(write, session, recorder);
    return write;
  }
}

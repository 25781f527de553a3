package tidemark.check.judge;

import java.util.List;
import java.util.OptionalInt;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Request;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/**
 * In front of PostgreSQL, a write that is sent whole may get 40001 for its session's earlier read.
 * The history names nodes and not sessions, so the share of such refusals is bounded too.
 */
final class Refusals {
  private static final int AT_MOST_ONE_IN = 40;

  private Refusals() {}

  /** Whether its node had read a shelf that it changes, and so missed a commit to that shelf. */
  static boolean mayRestOnStaleRead(Request request, History history) {
    return request instanceof Write write
        && write.steps().stream()
            .map(Step::statement)
            .filter(Refusals::changesStock)
            .anyMatch(change -> wasMissed(change, write, history));
  }

  private static boolean wasMissed(Statement change, Write write, History history) {
    long oldestLabel =
        history.answeredReads().stream()
            .filter(read -> read.node().equals(write.node()) && !read.passedThrough())
            .filter(
                read -> read.answeredUs() <= write.sentUs() && mayMeet(read.statement(), change))
            .mapToLong(Read::label)
            .min()
            .orElse(Long.MAX_VALUE);
    return history.all(Witnessed.class).stream()
        .filter(commit -> commit.ts() > oldestLabel)
        .flatMap(commit -> commit.changes().stream())
        .anyMatch(missed -> changesStock(missed) && mayMeet(missed, change));
  }

  static void judgeShare(History history, Findings findings) {
    List<Write> writes = history.all(Write.class);
    long refused =
        writes.stream().filter(write -> write.whole() && "40001".equals(write.error())).count();
    if (history.isWitnessed() && refused > 0) {
      findings.check(
          Promise.ERRORS,
          refused * AT_MOST_ONE_IN <= writes.size(),
          () -> "%d of %d writes were sent whole and got 40001".formatted(refused, writes.size()));
    }
  }

  private static boolean changesStock(Statement statement) {
    return !statement.form().isQuery() && statement.form() != Form.SIGN;
  }

  private static boolean mayMeet(Statement one, Statement other) {
    return shelfOf(one).isEmpty()
        || shelfOf(other).isEmpty()
        || shelfOf(one).equals(shelfOf(other));
  }

  /** Empty if it may concern several. */
  private static OptionalInt shelfOf(Statement statement) {
    return switch (statement.form()) {
      case POINT, RANGE, FILTER, LAST_SLOTS, LARGEST, REZONE, INSERT, PUT, ADD, RETAG, DELETE ->
          OptionalInt.of(statement.arg(1));
      default -> OptionalInt.empty();
    };
  }
}

package tidemark.check.judge;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
  private static final int UNPROVED_AT_MOST_ONE_IN = 200;

  private Refusals() {}

  static boolean mayRestOnStaleRead(Request request, History history) {
    return request instanceof Write write
        && (followsMissOfItsShelf(write, history) || followsMissOfUnknownShelf(write, history));
  }

  /** Whether its node had read a shelf that it changes, and so missed a commit to that shelf. */
  private static boolean followsMissOfItsShelf(Write write, History history) {
    return changesOf(write)
        .anyMatch(
            change ->
                mayHaveMissed(
                    write,
                    read -> mayMeet(read, change),
                    missed -> mayMeet(missed, change),
                    history));
  }

  /**
   * A total or a join does not show which rows it has missed. Only the log can clear a write then,
   * and it cannot across a migration, a bulk commit or a change of home's leader.
   */
  private static boolean followsMissOfUnknownShelf(Write write, History history) {
    return changesOf(write).findAny().isPresent()
        && mayHaveMissed(
            write,
            read -> shelfOf(read).isEmpty() && !read.form().readsReceipts(),
            _ -> true,
            history);
  }

  private static Stream<Statement> changesOf(Write write) {
    return write.steps().stream().map(Step::statement).filter(Refusals::changesStock);
  }

  private static boolean mayHaveMissed(
      Write write, Predicate<Statement> isRead, Predicate<Statement> isMissed, History history) {
    long oldestLabel =
        history.answeredReads().stream()
            .filter(read -> read.node().equals(write.node()) && !read.passedThrough())
            .filter(read -> read.answeredUs() <= write.sentUs() && isRead.test(read.statement()))
            .mapToLong(Read::label)
            .min()
            .orElse(Long.MAX_VALUE);
    return history.all(Witnessed.class).stream()
        .filter(commit -> commit.ts() > oldestLabel)
        .flatMap(commit -> commit.changes().stream())
        .anyMatch(missed -> changesStock(missed) && isMissed.test(missed));
  }

  static void judgeShare(History history, Findings findings) {
    List<Write> writes = history.all(Write.class);
    List<Write> refused =
        writes.stream().filter(write -> write.whole() && "40001".equals(write.error())).toList();
    if (history.isWitnessed() && !refused.isEmpty()) {
      long unproved = refused.stream().filter(it -> !followsMissOfItsShelf(it, history)).count();
      findings.check(
          Promise.ERRORS,
          refused.size() * AT_MOST_ONE_IN <= writes.size()
              && unproved * UNPROVED_AT_MOST_ONE_IN <= writes.size(),
          () ->
              "%d of %d writes were sent whole and got 40001, %d with no commit to their shelves"
                  .formatted(refused.size(), writes.size(), unproved));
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

package tidemark.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** In front of PostgreSQL: compares what each writer was told with what PostgreSQL committed. */
final class Testimony {
  private Testimony() {}

  /** The positions at which each receipt was committed. */
  static Map<Long, List<Long>> commitsById(History history) {
    Map<Long, List<Long>> commitsById = new HashMap<>();
    for (Witnessed commit : history.all(Witnessed.class)) {
      for (Statement change : commit.changes()) {
        if (change.form() == Form.SIGN) {
          commitsById
              .computeIfAbsent(change.args().getFirst(), _ -> new ArrayList<>())
              .add(commit.ts());
        }
      }
    }
    return commitsById;
  }

  static void judge(History history, Findings findings) {
    Map<Long, List<Long>> commitsById = commitsById(history);
    HighWater seen = HighWater.ofLabels(history);
    for (Write write : history.all(Write.class)) {
      if (Receipts.isSigned(write)) {
        judge(write, commitsById.getOrDefault(write.id(), List.of()), seen, findings);
      }
    }
  }

  private static void judge(Write write, List<Long> commits, HighWater seen, Findings findings) {
    Supplier<String> evidence = () -> "PostgreSQL committed it at %s: %s".formatted(commits, write);
    findings.check(Promise.AT_MOST_ONCE, commits.size() <= 1, evidence);
    if (write.committed()) {
      findings.check(Promise.SAVED, !commits.isEmpty(), evidence);
    } else if (write.outcome() != Outcome.UNKNOWN) {
      findings.check(Promise.FAILED_WRITE, commits.isEmpty(), evidence);
    }
    for (long ts : commits) {
      findings.check(Promise.ONE_ORDER, ts > seen.before(write.sentUs()), evidence);
      findings.check(Promise.TOKEN, !write.committed() || ts <= write.commitTs(), evidence);
    }
  }
}

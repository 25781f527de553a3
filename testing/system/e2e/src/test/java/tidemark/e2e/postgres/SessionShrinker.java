package tidemark.e2e.postgres;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.e2e.postgres.SessionComparison.Difference;

/** Takes steps, messages and statements out of a program for as long as it still differs. */
final class SessionShrinker {
  private static final Duration BUDGET = Duration.ofSeconds(Long.getLong("shrinkSeconds", 40));

  private final SessionComparison comparison;
  private final long deadlineNanos = System.nanoTime() + BUDGET.toNanos();
  private Difference least;

  private SessionShrinker(SessionComparison comparison, Difference found) {
    this.comparison = comparison;
    least = found;
  }

  static Difference shrink(SessionComparison comparison, Difference found) throws Exception {
    SessionShrinker shrinker = new SessionShrinker(comparison, found);
    shrinker.dropSteps();
    shrinker.simplifySteps();
    shrinker.dropSteps();
    return shrinker.least;
  }

  private void dropSteps() throws Exception {
    for (int size = Math.max(1, least.steps().size() / 2); size > 0; size /= 2) {
      for (int end = least.steps().size() - 1; end > 0; end -= size) {
        List<SessionStep> steps = new ArrayList<>(least.steps());
        boolean keepsLogins = size > 1;
        int to = Math.min(end, steps.size() - 1);
        if (steps
            .subList(Math.max(0, to - size), to)
            .removeIf(it -> !(keepsLogins && it.isLogin()))) {
          attempt(steps);
        }
      }
    }
  }

  private void simplifySteps() throws Exception {
    for (int at = 0; at < least.steps().size(); at++) {
      for (SessionStep simpler : simpler(least.steps().get(at))) {
        List<SessionStep> steps = new ArrayList<>(least.steps());
        steps.set(at, simpler);
        if (attempt(steps)) {
          at--;
          break;
        }
      }
    }
  }

  private static List<SessionStep> simpler(SessionStep step) {
    List<List<String>> choices = new ArrayList<>();
    List<String> messages = step.messages();
    for (int at = 0; at < messages.size(); at++) {
      String message = messages.get(at);
      // The last must stay if the others need it to be answered.
      if (at < messages.size() - 1
          ? !message.matches("Q COPY.*|d .*")
          : at > 0 && message.startsWith("Q") && messages.get(at - 1).startsWith("Q")) {
        choices.add(without(messages, at));
      }
      List<String> statements = List.of(message.substring(1).split("; ", -1));
      for (int i = 0; statements.size() > 1 && i < statements.size(); i++) {
        List<String> fewer = new ArrayList<>(messages);
        fewer.set(at, "Q " + String.join("; ", without(statements, i)).strip());
        choices.add(fewer);
      }
    }
    return choices.stream().map(it -> new SessionStep(step.session(), it)).toList();
  }

  private static List<String> without(List<String> all, int at) {
    List<String> rest = new ArrayList<>(all);
    rest.remove(at);
    return rest;
  }

  private boolean attempt(List<SessionStep> steps) throws Exception {
    if (System.nanoTime() > deadlineNanos) {
      return false;
    }
    Optional<Difference> found =
        comparison.compare(steps).filter(it -> it.isRefusal() == least.isRefusal());
    found.ifPresent(it -> least = it);
    return found.isPresent();
  }
}

package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  private static final String PASSES = "passes";

  @Test
  void aFailureForTheBugsReasonCountsAsSkipped() {
    assertEquals(List.of("skipped"), verdictsOn("a stale row"));
  }

  @Test
  void aFailureForTheBugsReasonCountsAsSkippedAfterTheBugHasMissedATry() {
    assertEquals(List.of(PASSES, "skipped"), verdictsOn(PASSES, "a stale row"));
  }

  @Test
  void anyOtherFailureStandsAtOnce() {
    assertEquals(List.of("no cluster"), verdictsOn("no cluster"));
  }

  @Test
  void aTestThatKeepsPassingFailsTheBuild() {
    assertEquals(
        List.of(PASSES, PASSES, "the known bug did not show; if it is fixed, mark this @Test"),
        verdictsOn(PASSES, PASSES, PASSES));
  }

  /** The test passes, or fails with the message, as each of its outcomes in turn says. */
  private static List<String> verdictsOn(String... outcomes) {
    Iterator<String> next = List.of(outcomes).iterator();
    List<String> verdicts = new ArrayList<>();
    ExpectedFailure.tries("stale").forEach(trial -> verdicts.add(verdictOn(trial, next.next())));
    return verdicts;
  }

  private static String verdictOn(ExpectedFailure.Trial trial, String outcome) {
    try {
      trial.judge(() -> outcome.equals(PASSES) ? null : fail(outcome));
      return PASSES;
    } catch (TestAbortedException _) {
      return "skipped";
    } catch (Throwable failure) {
      return String.valueOf(failure.getMessage());
    }
  }
}

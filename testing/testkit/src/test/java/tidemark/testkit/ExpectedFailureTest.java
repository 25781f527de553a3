package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void aFailureForTheBugsReasonCountsAsSkipped() {
    assertThrows(
        TestAbortedException.class,
        () -> ExpectedFailure.judge(() -> fail("a stale row"), "stale"));
  }

  @Test
  void anyOtherFailureStands() {
    AssertionError failure =
        assertThrows(
            AssertionError.class, () -> ExpectedFailure.judge(() -> fail("no cluster"), "stale"));
    assertEquals("no cluster", failure.getMessage());
  }

  @Test
  void aTestThatPassesFailsTheBuild() {
    AssertionError failure =
        assertThrows(AssertionError.class, () -> ExpectedFailure.judge(() -> null, "stale"));
    assertTrue(failure.getMessage().contains("did not show"));
  }
}

package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.ConnectException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import tidemark.harness.Eventually;

class EventuallyTest {
  @Test
  void aNodeThatCannotAnswerYetIsWaitedFor() throws Exception {
    Queue<Exception> failures =
        new ArrayDeque<>(List.of(new ConnectException(), new SQLException("starting", "57P03")));
    awaitEndOf(failures);
    assertEquals(0, failures.size());
  }

  @Test
  void anyOtherExceptionFailsTheWaitThoughTheNextLookWouldPass() {
    for (Exception failure :
        List.of(new SQLException("a stale save", "40001"), new NumberFormatException())) {
      Queue<Exception> failures = new ArrayDeque<>(List.of(failure));
      assertSame(
          failure, assertThrows(AssertionError.class, () -> awaitEndOf(failures)).getCause());
    }
  }

  private static void awaitEndOf(Queue<Exception> failures) throws InterruptedException {
    Eventually.expect(
        "the failures to end",
        () -> {
          if (!failures.isEmpty()) {
            throw failures.remove();
          }
          return true;
        });
  }
}

package tidemark.e2e.postgres;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Adds to a failed assertion the last errors that any {@link RawClient} got in its test. Such a
 * client throws none, so a statement that was refused would otherwise look like a wrong answer.
 */
final class RawErrors implements BeforeEachCallback, TestExecutionExceptionHandler {
  private static final int MAX_KEPT = 3;
  private static final ArrayDeque<String> LATEST = new ArrayDeque<>();

  static synchronized void note(String error) {
    if (LATEST.size() == MAX_KEPT) {
      LATEST.remove();
    }
    LATEST.add(error);
  }

  private static synchronized List<String> take() {
    List<String> errors = List.copyOf(LATEST);
    LATEST.clear();
    return errors;
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    var _ = take();
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    List<String> errors = take();
    if (errors.isEmpty() || !(failure instanceof AssertionError)) {
      throw failure;
    }
    AssertionError told = new AssertionError(failure.getMessage() + ", after " + errors, failure);
    told.setStackTrace(failure.getStackTrace());
    throw told;
  }
}

package tidemark.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.TestTemplate;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of a bug that is still open, in place of {@code @Test}. The test runs, and asserts
 * what ought to hold. It counts as skipped while it fails for the bug's reason. It fails the build
 * if it fails otherwise, or passes three times in a row, so that the mark and its line in
 * docs/known-issues.md go when the bug does.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@TestTemplate
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** A regular expression that is found in the message of the failure. */
  String failsWith();
}

package tidemark.check.judge;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Event.Write;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** In each story a read with label 11 misses the commit that ends at 20, and a write is refused. */
class RefusalsTest {
  private static final String ROW = ", row (shelf, slot)=(0, 1): the read missed the commit at ";
  private static final String WHOLE =
      ": the read missed a bulk change, a migration or over 1,000 rows at or before 21";
  private static final Statement PUT = Statement.of(Form.PUT, 0, 1, 1, 42);

  private Statement read = Statement.of(Form.POINT, 0, 1);
  private long label = 11;
  private List<Statement> missed = List.of(PUT);
  private long pauseMillis;
  private Statement write = Statement.of(Form.RETAG, 0, 1, 5);
  private String detail = ROW + 21;
  private boolean isWhole = true;

  @Test
  void aRefusalThatNamesAMissedCommitAndAWrittenRowIsJust() {
    assertTrue(isJust());
    read = Statement.of(Form.TOTAL, 0, 3);
    assertTrue(isJust());
  }

  @Test
  void theNamedCommitMustExist() {
    detail = ROW + 19;
    assertFalse(isJust());
    isWhole = false;
    assertFalse(isJust());
  }

  @Test
  void theNamedCommitMustHaveChangedTheRow() {
    missed = List.of(Statement.of(Form.PUT, 0, 2, 1, 42));
    assertFalse(isJust());
  }

  @Test
  void theWriteMustChangeTheRow() {
    write = Statement.of(Form.RETAG, 0, 2, 5);
    assertFalse(isJust());
  }

  @Test
  void theReadMustCoverTheRow() {
    read = Statement.of(Form.TOTAL, 1, 3);
    assertFalse(isJust());
  }

  @Test
  void theReadMustBeOlderThanTheCommit() {
    label = 21;
    assertFalse(isJust());
  }

  @Test
  void theReadMustBeAtMostTenSecondsOld() {
    pauseMillis = 9_990;
    assertTrue(isJust());
    pauseMillis = 10_010;
    assertFalse(isJust());
  }

  @Test
  void aCommitThatTheNodeSentAfterTheReadWasNotMissed() {
    missed = List.of(PUT, Statement.of(Form.SIGN, 2));
    assertFalse(isJust());
  }

  @Test
  void aWholeTableIsStaleOnlyAfterAThousandChanges() {
    detail = WHOLE;
    assertFalse(isJust());
    missed = Collections.nCopies(1_000, PUT);
    assertTrue(isJust());
  }

  private boolean isJust() {
    Story story =
        new Story()
            .read(Story.DB, label, 0, 0, "node", new Step(read, List.of()))
            .waitMillis(1)
            .commit(21)
            .add(new Witnessed(20, missed))
            .waitMillis(pauseMillis);
    Failure failure =
        new Failure(
            "40001",
            "ERROR: could not serialize access: the write changes a row that was stale when the site"
                + " read it\n  Detail: Table public.check_items%s.".formatted(detail));
    List<Step> steps = List.of(new Step(write, null));
    long nowUs = story.nowUs();
    story.add(
        new Write(
            Story.DB, nowUs, nowUs + 900, 99, isWhole, steps, 900, Outcome.FAILED, failure, 0));
    Findings findings = new Findings();
    Service.judge(story.soFar(), findings);
    return !findings.broken().contains(Promise.ERRORS);
  }
}

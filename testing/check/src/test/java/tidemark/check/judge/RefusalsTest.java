package tidemark.check.judge;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** In each story a commit to shelf 0 follows a read, and then some writes are refused. */
class RefusalsTest {
  private static final Statement TOTAL = Statement.of(Form.TOTAL, 0, 3);

  @Test
  void aReadOfOneShelfExcusesOnlyAWriteToAChangedShelf() {
    assertTrue(isExcused(Statement.of(Form.POINT, 0, 1), 0, 1, 400));
    assertFalse(isExcused(Statement.of(Form.POINT, 0, 1), 2, 1, 400));
    assertFalse(isExcused(Statement.of(Form.POINT, 2, 1), 2, 1, 400));
  }

  @Test
  void oneWriteInFortyMayBeRefusedForItsShelf() {
    assertTrue(isExcused(TOTAL, 0, 10, 400));
    assertFalse(isExcused(TOTAL, 0, 11, 400));
  }

  @Test
  void andOneInTwoHundredForATotalAlone() {
    assertTrue(isExcused(TOTAL, 2, 2, 400));
    assertFalse(isExcused(TOTAL, 2, 3, 400));
  }

  private static boolean isExcused(Statement read, long shelf, int refusals, int writes) {
    Story story =
        new Story()
            .read(Story.DB, 11, 0, 0, "node", new Step(read, List.of()))
            .add(new Witnessed(12, List.of(Statement.of(Form.PUT, 0, 1, 1, 42))));
    Step write = Story.unanswered(Form.ADD, shelf, 1, 5);
    for (int i = 1; i < writes; i++) {
      story.write(Outcome.FAILED, i <= refusals ? "40001" : "53000", 0, true, write);
    }
    Findings findings = new Findings();
    Service.judge(story.soFar(), findings);
    return !findings.broken().contains(Promise.ERRORS);
  }
}

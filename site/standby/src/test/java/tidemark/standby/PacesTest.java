package tidemark.standby;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import org.junit.jupiter.api.Test;

class PacesTest {
  @Test
  void aReportThatWasGivenUpGetsLongerWithOtherValuesToo() {
    String report = "SELECT sum(n) FROM sale WHERE shop = %d AND day > '%s'";
    Paces paces = new Paces();
    assertFalse(paces.isOverdue(report.formatted(1, "May"), 2 * SECONDS));
    assertTrue(paces.isOverdue(report.formatted(1, "May"), 4 * SECONDS));

    paces.note(report.formatted(1, "May"), 4 * SECONDS);

    assertFalse(paces.isOverdue(report.formatted(20, "June"), 16 * SECONDS));
    assertTrue(paces.isOverdue(report.formatted(20, "June"), 18 * SECONDS));
    assertTrue(paces.isOverdue("TABLE sale", 4 * SECONDS));
  }
}

package tidemark.postgres.seal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Reply;
import tidemark.core.Scheduler;

/** How long those who ask for a seal are kept waiting. */
class DemandsTest {
  private final List<String> outcomes = new ArrayList<>();
  private long nowNanos;
  private final Demands demands = new Demands(() -> nowNanos);

  @Test
  void aProbeOutwaitsALagThatIsWithinTheBound() {
    ask("probe", false);
    ask("read", true);
    long taken = demands.take();
    sealEarlierBeatsFor(1_900);
    assertEquals(List.of("read refused"), outcomes);
    demands.answer(taken, 1);
    assertEquals(List.of("read refused", "probe proved"), outcomes);
  }

  @Test
  void aProbeOutwaitsNoLagBeyondTheBound() {
    ask("probe", false);
    sealEarlierBeatsFor(2_100);
    assertEquals(List.of("probe refused"), outcomes);
  }

  @Test
  void aProbeOutwaitsNoStall() {
    nowNanos += 1_900 * Scheduler.MILLIS;
    ask("probe", false);
    nowNanos += 1_100 * Scheduler.MILLIS;
    demands.expire();
    assertEquals(List.of("probe refused"), outcomes);
  }

  private void ask(String who, boolean isUrgent) {
    demands.add(
        isUrgent,
        Reply.of(_ -> outcomes.add(who + " proved"), _ -> outcomes.add(who + " refused")));
  }

  private void sealEarlierBeatsFor(int millis) {
    for (int i = 0; i < millis; i += 100) {
      nowNanos += 100 * Scheduler.MILLIS;
      demands.answer(0, 0);
      demands.expire();
    }
  }
}

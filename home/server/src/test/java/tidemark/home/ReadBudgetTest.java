package tidemark.home;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.net.Ration;

class ReadBudgetTest {
  private final ReadBudget budget = new ReadBudget(() -> 1_000);
  private long nowNanos = 1;

  @Test
  void oneNodeMayUseNearlyAllOfIt() {
    sendForASecond(List.of(900L, 10L, 10L));
    assertEquals(Ration.UNLIMITED, budget.grant());
  }

  @Test
  void busyNodesShareWhatQuietOnesLeave() {
    sendForASecond(List.of(2_000L, 700L, 150L));
    assertEquals((950 - 150) / 2, budget.grant());
  }

  @Test
  void aNodeThatHasGoneQuietIsForgotten() {
    sendForASecond(List.of(2_000L, 2_000L));
    sendForASecond(List.of(2_000L));
    assertEquals(950, budget.grant());
  }

  private void sendForASecond(List<Long> rates) {
    for (int millis = 0; millis < 1_000; millis++) {
      nowNanos += Scheduler.MILLIS;
      for (int node = 0; node < rates.size(); node++) {
        long rate = rates.get(node);
        for (long sent = rate * millis / 1_000; sent < rate * (millis + 1) / 1_000; sent++) {
          budget.admit("node-" + node, rate, nowNanos);
        }
      }
    }
  }
}

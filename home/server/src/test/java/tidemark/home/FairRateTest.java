package tidemark.home;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.net.FairRate;
import tidemark.net.Peer;
import tidemark.net.Ration;

class FairRateTest {
  private final FairRate budget = new FairRate(0, 1_000);
  private long nowNanos = 1;

  @Test
  void oneNodeMayUseNearlyAllOfIt() {
    sendForASecond(List.of(900L, 10L, 10L));
    assertEquals(Ration.UNLIMITED, budget.grant(node(0)));
  }

  @Test
  void busyNodesShareWhatQuietOnesLeave() {
    sendForASecond(List.of(2_000L, 700L, 150L));
    assertEquals((950 - 150) / 2, budget.grant(node(0)));
  }

  @Test
  void aNodeThatHasGoneQuietIsForgotten() {
    sendForASecond(List.of(2_000L, 2_000L));
    sendForASecond(List.of(2_000L));
    assertEquals(950, budget.grant(node(0)));
  }

  private static Peer node(int number) {
    return new Peer("node-" + number, "eu", "");
  }

  private void sendForASecond(List<Long> rates) {
    for (int millis = 0; millis < 1_000; millis++) {
      nowNanos += Scheduler.MILLIS;
      for (int node = 0; node < rates.size(); node++) {
        long rate = rates.get(node);
        for (long sent = rate * millis / 1_000; sent < rate * (millis + 1) / 1_000; sent++) {
          budget.wish(node(node), rate, nowNanos);
          budget.admit(node(node), nowNanos);
        }
      }
      if (budget.isDue(nowNanos)) {
        budget.step(0, nowNanos);
      }
    }
  }
}

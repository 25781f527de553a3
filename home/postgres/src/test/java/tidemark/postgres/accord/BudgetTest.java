package tidemark.postgres.accord;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.testkit.KnownBug;

class BudgetTest {

  private static final int TOTAL = 60;

  private final Map<String, Holding> board = new HashMap<>();
  private final Gateway first = new Gateway("a");
  private final Gateway second = new Gateway("b");
  private final Gateway third = new Gateway("c");
  private final List<Gateway> all = List.of(first, second, third);
  private final Random random = new Random(1);

  @Test
  void theBusyGetWhatTheIdleLeave() {
    first.wanted = 500;
    run(all);
    assertEquals(List.of(48, 6, 6), sizes());

    second.wanted = 500;
    run(all);
    assertEquals(List.of(27, 27, 6), sizes());
  }

  @Test
  void onlyConnectionsThatComeFreeAreSharedEqually() {
    all.forEach(gateway -> gateway.wanted = 500);
    first.tied = 21;
    run(all);
    assertEquals(List.of(34, 13, 13), sizes());
  }

  @Test
  void aGatewayThatHasTiedUpFourFifthsStillGetsAFreeConnection() {
    first.tied = 48;
    first.wanted = 500;
    run(all);
    assertTrue(first.open > first.tied, "idle gateways keep the rest");
  }

  @KnownBug(failsWith = "idle gateways keep one each")
  void aGatewayThatHasTiedUpAllButTwoStillGetsAFreeConnection() {
    first.tied = TOTAL - 2;
    first.wanted = 500;
    run(all);
    assertTrue(first.open > first.tied, "idle gateways keep one each");
  }

  @Test
  void idleSessionsKeepTheirConnectionsUntilOthersWantThem() {
    first.kept = 39;
    run(all);
    assertEquals(List.of(42, 9, 9), sizes());
    second.wanted = 500;
    run(all);
    assertEquals(List.of(6, 48, 6), sizes());
  }

  @Test
  void aFrozenGatewayCountsUntilItsConnectionsHaveGone() {
    all.forEach(gateway -> gateway.wanted = 500);
    run(all);
    run(List.of(first, second));
    assertEquals(List.of(20, 20, 20), sizes());

    board.remove(third.name);
    third.open = 0;
    run(List.of(first, second));
    assertEquals(List.of(30, 30, 0), sizes());
  }

  @Test
  void racesOpenNoMoreThanTheTotal() {
    for (int round = 0; round < 2_000; round++) {
      all.get(random.nextInt(3)).wanted = random.nextInt(2 * TOTAL);
      all.get(random.nextInt(3)).tied = random.nextInt(TOTAL / 2);
      all.get(random.nextInt(3)).kept = random.nextInt(TOTAL);
      step(all);
    }
  }

  private List<Integer> sizes() {
    return all.stream().map(gateway -> gateway.open).toList();
  }

  private void run(List<Gateway> living) {
    for (int i = 0; i < 500; i++) {
      step(living);
    }
  }

  private void step(List<Gateway> living) {
    living.get(random.nextInt(living.size())).step();
    // Each may have one whatever the others have.
    int beyondTheFirst = sizes().stream().mapToInt(size -> size > 1 ? size : 0).sum();
    assertTrue(beyondTheFirst <= TOTAL, sizes()::toString);
  }

  private final class Gateway {
    final String name;
    final Budget budget = new Budget(() -> 0);
    int tied;
    int wanted;
    int kept;
    int open;

    Gateway(String name) {
      this.name = name;
      budget.onReading(Map.of(), Holding.NONE);
    }

    void step() {
      switch (random.nextInt(3)) {
        case 0 ->
            open = budget.share(TOTAL, new Holding(open, tied, wanted, 0, false, kept)).size();
        case 1 -> board.put(name, budget.own());
        default -> {
          Map<String, Holding> others = new HashMap<>(board);
          others.remove(name);
          budget.onReading(others, board.getOrDefault(name, Holding.NONE));
        }
      }
    }
  }
}

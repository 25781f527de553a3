package tidemark.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.simulator.routed.FallingBack;
import tidemark.simulator.routed.RoutedRun;

class RoutedRunTest {
  private static final int SEEDS = 15;

  /** A run that served nothing, or met no trouble, would keep every promise too. */
  @Test
  void everyPromiseIsKeptInFrontOfPostgres() {
    Map<String, Long> totals = new TreeMap<>();
    for (long seed = 1; seed <= SEEDS; seed++) {
      try {
        RoutedRun.run(seed).forEach((what, count) -> totals.merge(what, count, Long::sum));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("see ./tidemark simulate --postgres --replay " + seed, e);
      }
    }
    for (String what :
        List.of(
            "answers from node",
            "answers from postgres",
            "errors 08006",
            "errors 08007",
            "errors 72000",
            "migrations ADD_COLUMN",
            "primaries started",
            "tidemark_postgres_repaired_rows_total",
            "tidemark_postgres_restarts_total")) {
      assertTrue(totals.getOrDefault(what, 0L) > 0, what + " in " + totals);
    }
  }

  @Test
  void readsThatFallBackDoNotKeepTheMirrorFromCatchingUp() {
    assertTrue(FallingBack.run(2).getOrDefault("reads that left the site in the stall", 0L) > 0);
  }

  @Test
  void tokensAreGoodInBothOfTwoClusters() {
    long newPrimaries = 0;
    for (long seed = 1; seed <= 4; seed++) {
      newPrimaries += RoutedRun.runWithTwoClusters(seed).getOrDefault("primaries started", 0L);
    }
    assertTrue(newPrimaries > 0);
  }

  /** This seed and the next have found a read that waited for as long as a write may. */
  @Test
  void aReadInAFullPoolIsAnsweredInTimeThroughRepeatedFailovers() {
    assertTrue(RoutedRun.runWithTwoClusters(2140).getOrDefault("primaries started", 0L) > 0);
  }

  @Test
  void aReadThatRunsLateAfterAFailoverIsAnsweredInTime() {
    assertTrue(RoutedRun.runWithTwoClusters(2816).getOrDefault("primaries started", 0L) > 0);
  }

  /** In these, the first primary runs on, and answers reads just after its standby's promotion. */
  @ParameterizedTest
  @ValueSource(longs = {326, 981, 989})
  void noReadComesFromAPrimaryThatHasBeenReplaced(long seed) {
    assertTrue(RoutedRun.run(seed).getOrDefault("primaries STILL_RUNNING", 0L) > 0);
  }

  @Test
  void aRollbackIsNeverRefused() {
    assertTrue(RoutedRun.run(213).getOrDefault("answers from postgres", 0L) > 0);
  }

  /** This seed once showed a late write. That bug is still open, but no known seed shows it now. */
  @Test
  void aWriteIsAnsweredInTimeThroughRepeatedRestartsAndAPowerLoss() {
    assertTrue(RoutedRun.run(3629).getOrDefault("primaries started", 0L) > 0);
  }

  @Test
  void aSeedGivesTheSameRunAgain() {
    assertEquals(RoutedRun.run(1), RoutedRun.run(1));
  }
}

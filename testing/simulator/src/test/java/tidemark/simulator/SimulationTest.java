package tidemark.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.simulator.sealing.Sealing;
import tidemark.testkit.KnownBug;

class SimulationTest {
  private static final int SEEDS = 300;

  /** A run that served nothing, or met no trouble, would keep every promise too. */
  @Test
  void everyPromiseIsKeptWhileEveryPathIsTaken() {
    Map<String, Long> totals = new TreeMap<>();
    for (long seed = 1; seed <= SEEDS; seed++) {
      try {
        Simulation.run(seed).forEach((what, count) -> totals.merge(what, count, Long::sum));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("see ./tidemark simulate --replay " + seed, e);
      }
    }
    for (String what :
        List.of(
            "bulk changes",
            "elections",
            "restores",
            "snapshots installed",
            "reads from node",
            "reads from site",
            "reads from home",
            "reads failed with 72000",
            "reads failed with 22023",
            "reads failed with 22012",
            "reads failed with 42P01",
            "reads failed with 0A000",
            "schema changes",
            "pipelines",
            "copies",
            "catalog queries",
            "answers by name",
            "answers to SIMPLE",
            "answers to BINARY_PARAMETERS",
            "writes confirmed",
            "writes failed with 40001",
            "writes failed with 08007",
            "tidemark_invalidations_total",
            "tidemark_log_gaps_total",
            "tidemark_log_patches_total",
            "tidemark_log_reductions_total",
            "tidemark_log_repairs_total",
            "tidemark_rejoins_total")) {
      assertTrue(totals.getOrDefault(what, 0L) >= 10, what + " in " + totals);
    }
    assertTrue(totals.get("reads from node") > 5 * totals.get("reads failed with 72000"));
  }

  @Test
  void sitesDoWithoutAFollowerThatTheyCannotReach() {
    Simulation.runWithReplicaOutOfReach(1, /* leads= */ false);
  }

  @KnownBug(failsWith = "is not ready")
  void sitesDoWithoutALeaderThatTheyCannotReach() {
    Simulation.runWithReplicaOutOfReach(1, /* leads= */ true);
  }

  @Test
  void sealsKeepEveryPromiseWhilePostgresMigratesFailsAndGoesBack() {
    Map<String, Long> totals = new TreeMap<>();
    for (long seed = 1; seed <= SEEDS; seed++) {
      try {
        Sealing.run(seed).forEach((what, count) -> totals.merge(what, count, Long::sum));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("see ./tidemark simulate --sealing --replay " + seed, e);
      }
    }
    for (String what :
        List.of(
            "tables judged",
            "proofs",
            "resumptions",
            "new histories, by the slot",
            "new histories, by the anchor")) {
      assertTrue(totals.getOrDefault(what, 0L) >= 10, what + " in " + totals);
    }
    assertEquals(Sealing.run(1), Sealing.run(1));
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void noCacheKeepsWhatAResumedHomeHasUndone(long seed) {
    assertTrue(Simulation.runResumed(seed).get("reads from node") > 0);
  }

  static LongStream someSeeds() {
    return LongStream.rangeClosed(1, 15);
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void aSeedGivesTheSameRunAgain(long seed) {
    assertEquals(Simulation.run(seed), Simulation.run(seed));
  }

  @Test
  void sitesDeepEnoughToHaveInnerNodesKeepThePromises() {
    assertTrue(Simulation.run(1, 15).get("reads from site") > 0);
  }
}

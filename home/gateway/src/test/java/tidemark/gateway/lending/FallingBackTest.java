package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** Simulates the loop in which reads that fall back keep the mirror from catching up. */
class FallingBackTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 1", "2, 2, 1", "3, 2, 20", "4, 4, 5", "5, 16, 10"})
  void aStallEndsSoonAfterItsCause(long seed, int cores, int readMillis) {
    FallbackWorld world = new FallbackWorld(seed, cores, readMillis * MILLIS, true);
    world.stall(3 * SECONDS);
    world.runFor(5 * SECONDS);
    assertTrue(world.sitesAreLocal());
    assertEquals(0, world.count(10 * SECONDS).refusedAtSite);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "16, true"})
  void readsGoInConvoysOnlyWhereThereAreCoresToSpare(int cores, boolean goTogether) {
    FallbackWorld world = new FallbackWorld(1, cores, 10 * MILLIS, true);
    world.stall(8 * SECONDS);
    assertEquals(goTogether, world.limit.seats(10 * MILLIS) > 1);
  }

  @Test
  void quickReadsShareABriefConvoyEvenOnAServerThatIsAlwaysLate() {
    SimNode home = new World(1).start("db-1", "home");
    ReadLimit limit = new ReadLimit(home, then -> then.accept(SECONDS), () -> 0);
    assertEquals(40, limit.seats(MILLIS / 20.0));
    assertEquals(1, limit.seats(10 * MILLIS));
  }

  @Test
  void aQueueIsNotTakenForAFloodUntilANewServerHasSettled() {
    FallbackWorld world = new FallbackWorld(1, 2, MILLIS, true);
    world.limit.onServer("first");
    world.stall(2 * SECONDS);
    world.limit.onServer("second");
    FallbackWorld.Counts settling = world.stall(2 * SECONDS);
    assertEquals(0, settling.shedAtHome + settling.refusedAtSite);
    assertTrue(world.stall(4 * SECONDS).refusedAtSite > 0);
  }

  @Test
  void withNoLimitItNeverEnds() {
    FallbackWorld world = new FallbackWorld(1, 2, MILLIS, false);
    world.stall(3 * SECONDS);
    world.runFor(30 * SECONDS);
    assertFalse(world.sitesAreLocal());
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 1", "2, 4, 5", "3, 16, 10"})
  void aLongStallUsesTheRoomThatIsLeftAndRefusesTheRestAtTheSites(
      long seed, int cores, int readMillis) {
    FallbackWorld world = new FallbackWorld(seed, cores, readMillis * MILLIS, true);
    world.stall(8 * SECONDS);
    FallbackWorld.Counts counts = world.stall(10 * SECONDS);
    double room = 10 * (cores - FallbackWorld.WRITING_CORES) * 1_000 / readMillis;
    assertTrue(counts.served() > 0.7 * room, counts.served() + " of " + room);
    assertTrue(counts.servedBySite[0] < 1.3 * counts.servedBySite[1]);
    assertTrue(counts.servedBySite[1] < 1.3 * counts.servedBySite[0]);
    assertTrue(counts.shedAtHome < counts.refusedAtSite / 50, counts.shedAtHome + " were shed");
  }
}

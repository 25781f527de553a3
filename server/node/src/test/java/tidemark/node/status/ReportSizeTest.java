package tidemark.node.status;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.session.queries.Cause;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Place;
import tidemark.session.queries.Tally;
import tidemark.session.text.Reasons;
import tidemark.testkit.World;

/** Hundreds of caches each send a report to the leader every second. */
class ReportSizeTest {
  private static final Peer LEADER = TestNode.peer("db-1");

  @ParameterizedTest
  @CsvSource({"0, 6, 1000", "0, 100, 4000", "149, 100, 250"})
  void aBusyCachesReportStaysWithinItsBudget(int cachesBefore, int shapes, int maxBytes) {
    World world = new World(1);
    var _ = new TestNode(world, LEADER, List.of(LEADER), () -> LEADER, new TestNode.Disk());
    TestNode cache =
        new TestNode(
            world, TestNode.peer("eu-z"), List.of(LEADER), () -> LEADER, new TestNode.Disk());
    cache.neighbours =
        IntStream.range(0, cachesBefore).mapToObj(i -> TestNode.peer("eu-" + i)).toList();
    cache.lags = Collections.nCopies(64, 40L);
    cache.sim.repeat(
        Scheduler.SECONDS, () -> IntStream.range(0, shapes).forEach(shape -> call(cache, shape)));
    world.runFor(60 * Scheduler.SECONDS);

    int bytes = cache.own().reports().getFirst().report().length;
    assertTrue(bytes <= maxBytes, bytes + " bytes");
  }

  private static void call(TestNode cache, int shape) {
    if (shape % 3 == 0) {
      Tally tally =
          cache.tallies.of(
              "UPDATE room" + shape + " SET free = free - $1 WHERE hotel = $2 AND day = $3",
              Kind.WRITE);
      for (long millis : List.of(90L, 110L, 180L)) {
        tally.add(Place.POSTGRES, millis * Scheduler.MILLIS, Reasons.WRITES);
        tally.addWait(Cause.WRITE, millis * Scheduler.MILLIS, 1);
      }
      return;
    }
    Tally tally =
        cache.tallies.of(
            "SELECT id, price, free FROM room" + shape + " WHERE hotel = $1 AND day = $2",
            Kind.READ);
    for (long micros = 1; micros < 200; micros++) {
      tally.addHit(micros * 1_000);
    }
  }
}

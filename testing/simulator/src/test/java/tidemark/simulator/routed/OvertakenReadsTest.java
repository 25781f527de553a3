package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.net.Network;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;

/** Home answers a site's waiting reads under a catalog that the site's log has yet to bring. */
class OvertakenReadsTest {
  private static final int READERS = 24;
  private static final Setup SETUP =
      new Setup(
          1,
          1,
          80 * MILLIS,
          100,
          new Postgres.Shape(1, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          READERS,
          0,
          0,
          0,
          0,
          0);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void overtakenReadsGoToPostgresAFewAtATime(long seed) {
    var _ = RoutedRun.run(seed, _ -> SETUP, OvertakenReadsTest::play);
  }

  private static void play(RoutedRun run) {
    run.awaitService();
    List<Client> readers = Stream.generate(() -> FullPoolTest.connect(run)).limit(READERS).toList();
    run.deployment.node(run.deployment.caches.getFirst()).stopListening(Network.Service.FEED);
    run.postgres.stop(Postgres.Fate.STOPPED);
    run.postgres.start(false, 0, true);
    run.world.runFor(2_200 * MILLIS);

    double before = passedReads(run);
    List<Line.Reply> replies = new ArrayList<>();
    List<Step> read = List.of(Step.read(Query.ALL, "t0", 0));
    readers.forEach(reader -> reader.send(read, Line.Form.SIMPLE, replies::add));

    // Sooner than a read would tire of waiting for its site.
    assertTrue(run.world.runUntil(() -> passedReads(run) > before, SECONDS));
    run.world.runFor(SETUP.roundTripNanos() / 2);
    double atOnce = passedReads(run) - before;
    assertTrue(atOnce <= READERS / 3.0, atOnce + " reads left at once");
    assertTrue(run.world.runUntil(() -> replies.size() == READERS, 5 * SECONDS));
    replies.forEach(reply -> assertNull(reply.error()));
  }

  private static double passedReads(RoutedRun run) {
    return run.deployment.metrics.value("tidemark_passed_through_total", "kind", "read");
  }
}

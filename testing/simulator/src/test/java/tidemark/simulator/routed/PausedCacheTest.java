package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;
import tidemark.testkit.SimNode;

/** A cache's process stands still, as on a busy host, while all of a pool's connections read. */
class PausedCacheTest {
  private static final Step READ = Step.read(Query.ALL, "t1", 0);
  private static final Setup SETUP =
      new Setup(
          1,
          1,
          150 * MILLIS,
          100,
          new Postgres.Shape(1, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          1,
          0,
          0,
          0,
          0,
          0);

  @ParameterizedTest
  @CsvSource({"1000, true", "3000, false", "3000, true", "6000, false", "6000, true"})
  void noReadFailsForTheCachesOwnPause(long millis, boolean losesPackets) {
    var _ = RoutedRun.run(millis, _ -> SETUP, run -> play(run, millis * MILLIS, losesPackets));
  }

  private static void play(RoutedRun run, long pauseNanos, boolean losesPackets) {
    run.awaitService();
    List<Client> pool = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      pool.add(FullPoolTest.connect(run));
    }
    assertAnswered(run, read(run, pool), pool.size());
    run.world.runFor(2 * SECONDS);

    SimNode cache = run.deployment.node(run.deployment.caches.getFirst());
    cache.pause();
    Runnable heal = losesPackets ? run.world.links().cutSite(Deployment.FAR) : () -> {};
    run.world.runFor(pauseNanos);
    heal.run();
    cache.resume();
    assertAnswered(run, read(run, pool), pool.size());
  }

  private static List<Line.Reply> read(RoutedRun run, List<Client> pool) {
    List<Line.Reply> replies = new ArrayList<>();
    for (int i = 0; i < pool.size(); i++) {
      pool.get(i).send(List.of(READ), Line.Form.SIMPLE, replies::add);
      // Most come together, and the others over the next round trip.
      run.world.runFor(i < 300 ? 0 : 2 * MILLIS);
    }
    return replies;
  }

  private static void assertAnswered(RoutedRun run, List<Line.Reply> replies, int count) {
    assertTrue(run.world.runUntil(() -> replies.size() == count, 5 * SECONDS));
    replies.forEach(reply -> assertNull(reply.error()));
  }
}

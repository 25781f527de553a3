package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;

/** PostgreSQL's sender falls behind, as in a bulk update, while a site's role writes. */
class LateStreamTest {
  private static final Step READ = Step.read(Query.ALL, "t1", 0);
  private static final Setup SETUP =
      new Setup(
          1,
          1,
          80 * MILLIS,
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
  @ValueSource(longs = {1, 2, 3})
  void anUntouchedReadWaitsInItsSiteForATokenThatHomeHasYetToSeal(long seed) {
    var _ = RoutedRun.run(seed, _ -> SETUP, LateStreamTest::play);
  }

  private static void play(RoutedRun run) {
    run.awaitService();
    Client client = FullPoolTest.connect(run);
    for (int warming = 0; warming < 5; warming++) {
      ask(run, client, FullPoolTest.write(run, 0));
      ask(run, client, READ);
      run.world.runFor(SECONDS);
    }
    double before = readsInTheSite(run);

    run.postgres.stallStream(800 * MILLIS);
    ask(run, client, FullPoolTest.write(run, 0));
    ask(run, client, READ);
    assertEquals(before + 1, readsInTheSite(run));
  }

  private static void ask(RoutedRun run, Client client, Step step) {
    List<Line.Reply> replies = new ArrayList<>();
    client.send(List.of(step), Line.Form.SIMPLE, replies::add);
    assertTrue(run.world.runUntil(() -> !replies.isEmpty(), 5 * SECONDS));
    assertNull(replies.getFirst().error());
  }

  private static double readsInTheSite(RoutedRun run) {
    return run.deployment.metrics.value("tidemark_reads_total", "source", "node");
  }
}

package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;

/** Transactions that never end hold every connection, and keep running statements. */
class FullPoolTest {
  private static final int POOL_SIZE = 2;
  private static final Setup SETUP =
      new Setup(
          1,
          1,
          80 * MILLIS,
          POOL_SIZE,
          new Postgres.Shape(1, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          POOL_SIZE + 1,
          0,
          0,
          0,
          0,
          0);

  @Test
  void aReadDoesNotQueueAsTheWriteThatHadItsNameBefore() {
    RoutedRun.run(
        1,
        _ -> SETUP,
        run -> {
          run.awaitService();
          Client reader = connect(run);
          assertNull(send(run, reader, write(run, POOL_SIZE)).error());
          for (int key = 0; key < POOL_SIZE; key++) {
            Client writer = connect(run);
            assertNull(send(run, writer, Step.of(Step.Plain.OTHER, "BEGIN")).error());
            assertNull(send(run, writer, write(run, key)).error());
            keepWriting(run, writer, key);
          }

          Line.Reply reply = send(run, reader, Step.read(Query.PASSED_THROUGH, "t0", 0));

          assertEquals("53000", Objects.requireNonNull(reply.error()).state());
        });
  }

  /** It reaches home with a permit that has run out, and the next one is as slow to come. */
  @ParameterizedTest
  @ValueSource(longs = {3_900, 4_000, 4_100, 4_200, 4_300})
  void aCommitThatTheLinkHoldsBackIsAnsweredInTime(long heldMillis) {
    RoutedRun.run(
        1,
        _ -> SETUP,
        run -> {
          run.awaitService();
          run.context.faults().hasStruck = true;
          run.world.links().setRoundTrip(Deployment.FAR, 500 * MILLIS);
          run.world.runFor(5 * SECONDS);
          Client writer = connect(run);
          assertNull(send(run, writer, Step.of(Step.Plain.OTHER, "BEGIN")).error());
          assertNull(send(run, writer, write(run, 0)).error());

          run.world.links().setRoundTrip(Deployment.FAR, 8 * SECONDS);
          List<Line.Reply> replies = new ArrayList<>();
          writer.send(
              List.of(write(run, 1), Step.of(Step.Plain.COMMIT, "COMMIT")),
              Line.Form.SIMPLE,
              replies::add);
          run.world.runFor(heldMillis * MILLIS);
          run.world.links().setRoundTrip(Deployment.FAR, 500 * MILLIS);
          run.world.runFor(5 * SECONDS - heldMillis * MILLIS);

          assertEquals(1, replies.size(), "answers within 5 s");
        });
  }

  static Client connect(RoutedRun run) {
    List<Client> admitted = new ArrayList<>();
    Deployment.Door door = run.deployment.door(run.deployment.caches.getFirst());
    Client client = new Client(run.context, door, "client", admitted::add);
    assertTrue(run.world.runUntil(() -> !admitted.isEmpty(), 10 * SECONDS));
    return client;
  }

  private static Line.Reply send(RoutedRun run, Client client, Step step) {
    List<Line.Reply> replies = new ArrayList<>();
    client.send(List.of(step), Line.Form.UNNAMED, replies::add);
    assertTrue(run.world.runUntil(() -> !replies.isEmpty(), 10 * SECONDS));
    return replies.getFirst();
  }

  private static void keepWriting(RoutedRun run, Client writer, int key) {
    writer.send(List.of(write(run, key)), Line.Form.SIMPLE, _ -> keepWriting(run, writer, key));
  }

  static Step write(RoutedRun run, int key) {
    int write = run.context.history().newWrite();
    return Step.of(new Step.Write(write), Command.UPSERT.template, "t0", List.of(key, write));
  }
}

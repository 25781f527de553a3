package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Postgres;

/** More clients than there are connections each await a write's answer before they commit. */
class AwaitedTransactionsTest {
  private static final int POOL_SIZE = 4;
  private static final int AWAITING = 10 * POOL_SIZE;
  private static final int OTHERS = 20;
  private static final long TRIP_NANOS = 150 * MILLIS;
  private static final Step BEGIN = Step.of(Step.Plain.OTHER, "BEGIN");
  private static final Step COMMIT = Step.of(Step.Plain.COMMIT, "COMMIT");
  private static final Setup SETUP =
      new Setup(
          1,
          1,
          TRIP_NANOS,
          POOL_SIZE,
          new Postgres.Shape(1, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          AWAITING + OTHERS,
          0,
          0,
          0,
          0,
          0);

  private int awaitedCommits;

  @ParameterizedTest
  @EnumSource(Line.Form.class)
  void singleWritesToTheirTableWaitOnlyForOneOfThemToEnd(Line.Form form) {
    besideThem(run -> expectPromptAnswers(run, form, /* isInBlock= */ false));
  }

  @ParameterizedTest
  @EnumSource(Line.Form.class)
  void soDoTransactionsThatAreSentWhole(Line.Form form) {
    besideThem(run -> expectPromptAnswers(run, form, /* isInBlock= */ true));
  }

  @Test
  void aFloodOfSingleWritesLeavesThemHalfOfThePool() {
    besideThem(
        run -> {
          for (int key = AWAITING; key < AWAITING + 10 * OTHERS; key++) {
            keepWriting(run, FullPoolTest.connect(run), key);
          }
          awaitedCommits = 0;
          run.world.runFor(10 * TRIP_NANOS);

          assertTrue(awaitedCommits >= 9 * POOL_SIZE / 2, awaitedCommits + " in ten round trips");
        });
  }

  private void besideThem(Consumer<RoutedRun> story) {
    RoutedRun.run(
        1,
        _ -> SETUP,
        run -> {
          run.awaitService();
          List<Client> clients = connect(run, AWAITING);
          for (int key = 0; key < AWAITING; key++) {
            keepAwaiting(run, clients.get(key), key);
          }
          run.world.runFor(3 * SECONDS);
          story.accept(run);
        });
  }

  private static List<Client> connect(RoutedRun run, int count) {
    return Stream.generate(() -> FullPoolTest.connect(run)).limit(count).toList();
  }

  private static void expectPromptAnswers(RoutedRun run, Line.Form form, boolean isInBlock) {
    List<Line.Reply> replies = new ArrayList<>();
    int key = AWAITING;
    for (Client client : connect(run, OTHERS)) {
      Step write = FullPoolTest.write(run, key++);
      client.send(isInBlock ? List.of(BEGIN, write, COMMIT) : List.of(write), form, replies::add);
    }
    run.world.runFor(5 * TRIP_NANOS / 2);

    assertEquals(OTHERS, replies.size(), "answers in two and a half round trips");
    replies.forEach(reply -> assertNull(reply.error()));
  }

  private void keepAwaiting(RoutedRun run, Client client, int key) {
    Runnable again =
        () -> {
          awaitedCommits++;
          keepAwaiting(run, client, key);
        };
    send(
        client,
        BEGIN,
        () -> send(client, FullPoolTest.write(run, key), () -> send(client, COMMIT, again)));
  }

  private static void keepWriting(RoutedRun run, Client client, int key) {
    send(client, FullPoolTest.write(run, key), () -> keepWriting(run, client, key));
  }

  private static void send(Client client, Step step, Runnable then) {
    client.send(
        List.of(step),
        Line.Form.SIMPLE,
        reply -> {
          assertNull(reply.error());
          then.run();
        });
  }
}

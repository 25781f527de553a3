package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;
import tidemark.testkit.SimNode;

/** Home is lost before a read has been judged, so the second home's log cannot judge it. */
class ReadsBeforeAMoveTest {
  private static final Setup SETUP =
      new Setup(
          1,
          1,
          20 * MILLIS,
          100,
          new Postgres.Shape(2, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          1,
          0,
          0,
          0,
          0,
          0,
          1);
  private static final Step READ = Step.read(Query.ONE, "t0", 0);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRowThatIsReadAgainAfterTheMoveMayBeWritten(long seed) {
    var _ = RoutedRun.run(seed, _ -> SETUP, ReadsBeforeAMoveTest::play);
  }

  private static void play(RoutedRun run) {
    RandomGenerator random = run.world.newRandom();
    run.awaitService();
    Client client = FullPoolTest.connect(run);
    assertNull(send(run, client, READ).error());

    run.context.faults().hasStruck = true;
    run.context.faults().mayHaveBlindedHome = true;
    SimNode home = run.deployment.node(run.deployment.replicas.getFirst());
    home.kill();
    run.postgres.onDeath(home, 0);
    run.postgres.stop(Postgres.Fate.STOPPED);
    assertNull(send(run, client, READ).error());
    assertTrue(client.line.isLocal());
    run.world.runFor(random.nextLong(2 * SECONDS, 5 * SECONDS));
    run.postgres.start(/* promotes= */ true, random.nextInt(2), /* keepsSlot= */ false);
    run.postgres.adopt();

    while (send(run, client, READ).error() != null) {
      run.world.runFor(MILLIS);
    }
    run.world.runFor(random.nextInt(3) * random.nextLong(2 * SECONDS));
    int write = run.context.history().newWrite();
    // Only the same query can free the table for a delete, which is not narrowed to its key.
    Command command = random.nextBoolean() ? Command.UPSERT : Command.DELETE;
    Step save = Step.of(new Step.Write(write), command.template, "t0", command.arrange(0, write));
    assertNull(send(run, client, save).error());
  }

  private static Line.Reply send(RoutedRun run, Client client, Step step) {
    List<Line.Reply> replies = new ArrayList<>();
    client.send(List.of(step), Line.Form.PREPARED, replies::add);
    assertTrue(run.world.runUntil(() -> !replies.isEmpty(), 10 * SECONDS));
    return replies.getFirst();
  }
}

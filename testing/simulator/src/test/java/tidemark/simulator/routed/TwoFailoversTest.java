package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.net.Peer;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;
import tidemark.testkit.SimNode;

class TwoFailoversTest {
  private static final int LOST_COMMITS = 1_000;
  private static final Setup LONE_HOME =
      new Setup(
          1,
          1,
          2 * MILLIS,
          4,
          new Postgres.Shape(2, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          1,
          0,
          0,
          0,
          0,
          0);

  /** The mirror never seals on the second server, and the third has a shorter log. */
  @Test
  void aTokenOutlastsItsServerAndItsHomeNode() {
    var _ = RoutedRun.run(1, _ -> LONE_HOME, TwoFailoversTest::play);
  }

  @Test
  void aWriteWaitsForThePrimaryToComeBack() {
    var _ =
        RoutedRun.run(
            1,
            _ -> LONE_HOME,
            run -> {
              run.awaitService();
              Client client = connect(run);
              run.context.faults().hasStruck = true;
              run.postgres.stop(Postgres.Fate.STOPPED);
              run.world.runFor(100 * MILLIS);
              run.world.after(3 * SECONDS, () -> run.postgres.start(true, 0, true));
              write(run, client);
            });
  }

  private static void write(RoutedRun run, Client client) {
    int write = run.context.history().newWrite();
    ask(
        run,
        client,
        Step.of(new Step.Write(write), Command.UPSERT.template, "t0", List.of(0, write)));
  }

  private static void play(RoutedRun run) {
    run.awaitService();
    Client client = connect(run);
    run.context.faults().hasStruck = true;
    run.context.faults().mayHaveBlindedHome = true;
    run.postgres.stallStream(60 * SECONDS);
    failOver(run, 0);
    for (int i = 0; i < 200; i++) {
      new DirectUser(run.postgres).write();
      run.world.runFor(10 * MILLIS);
    }
    write(run, client);
    DirectUser.Token token = client.token;

    Peer home = run.deployment.leader();
    SimNode node = run.deployment.node(home);
    node.kill();
    run.postgres.onDeath(node, 0);
    failOver(run, LOST_COMMITS);
    run.postgres.stallStream(0);
    run.deployment.start(home);
    run.world.runFor(3 * SECONDS);

    String handOver = "SET tidemark.token = '%s'".formatted(token.text());
    ask(run, client, Step.of(new Step.HandToken(token.moment()), handOver));
    ask(run, client, Step.read(Query.PASSED_THROUGH, "t0", 0));
  }

  private static void failOver(RoutedRun run, int lostCommits) {
    run.postgres.stop(Postgres.Fate.STOPPED);
    run.postgres.start(true, lostCommits, false);
    run.postgres.rebuildStandby();
  }

  private static Client connect(RoutedRun run) {
    List<Client> ready = new ArrayList<>();
    Deployment.Door door = run.deployment.door(run.deployment.caches.getFirst());
    var _ = new Client(run.context, door, "client", ready::add);
    assertTrue(run.world.runUntil(() -> !ready.isEmpty(), 5 * SECONDS));
    return ready.getFirst();
  }

  private static void ask(RoutedRun run, Client client, Step step) {
    List<Line.Reply> replies = new ArrayList<>();
    client.send(List.of(step), Line.Form.SIMPLE, replies::add);
    assertTrue(run.world.runUntil(() -> !replies.isEmpty(), 5 * SECONDS));
    assertNull(replies.getFirst().error());
  }
}

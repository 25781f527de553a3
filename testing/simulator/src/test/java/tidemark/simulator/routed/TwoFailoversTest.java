package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** Quick failovers take the offset beyond the clock's, so only the store tells of it. */
  @Test
  void aTokenThatHomeNeverSawOutlastsItsServerThoughTheOffsetFileIsLost() {
    var _ = RoutedRun.run(1, _ -> LONE_HOME, TwoFailoversTest::playWithoutFile);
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
    var _ = writeDirectly(run);
    write(run, client);
    DirectUser.Token token = client.token;

    run.deployment.start(loseHomeAndCommits(run));
    run.world.runFor(3 * SECONDS);

    handOver(run, client, token);
    ask(run, client, Step.read(Query.PASSED_THROUGH, "t0", 0));
  }

  private static void playWithoutFile(RoutedRun run) {
    run.context.faults().hasStruck = true;
    run.context.faults().mayHaveBlindedHome = true;
    run.awaitService();
    for (int i = 0; i < 8; i++) {
      failOver(run, 0);
      run.world.runFor(SECONDS);
      run.awaitService();
    }
    Client client = connect(run);
    run.postgres.stallStream(60 * SECONDS);
    DirectUser.Token token = writeDirectly(run);

    Peer home = loseHomeAndCommits(run);
    handOver(run, client, token);
    // The first seal would raise the offset by itself.
    run.postgres.stallStream(60 * SECONDS);
    run.deployment.loseOffsetFile(home);
    run.deployment.start(home);
    run.world.runFor(3 * SECONDS);

    ask(run, client, Step.read(Query.PASSED_THROUGH, "t0", 0));
  }

  private static DirectUser.Token writeDirectly(RoutedRun run) {
    DirectUser user = new DirectUser(run.postgres);
    for (int i = 0; i < 200; i++) {
      user.write();
      run.world.runFor(10 * MILLIS);
    }
    return Objects.requireNonNull(user.lastToken());
  }

  /** Gives the node, which has yet to be started again. */
  private static Peer loseHomeAndCommits(RoutedRun run) {
    Peer home = run.deployment.leader();
    SimNode node = run.deployment.node(home);
    node.kill();
    run.postgres.onDeath(node, 0);
    failOver(run, LOST_COMMITS);
    run.postgres.stallStream(0);
    return home;
  }

  private static void handOver(RoutedRun run, Client client, DirectUser.Token token) {
    String set = "SET tidemark.token = '%s'".formatted(token.text());
    ask(run, client, Step.of(new Step.HandToken(token.moment()), set));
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

package tidemark.simulator.routed;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import tidemark.net.Peer;
import tidemark.simulator.Promise;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Postgres;
import tidemark.testkit.Links;
import tidemark.testkit.SimNode;

/** A site loses its link and goes through another, or the home region is lost for a second one. */
public final class LostWays {
  /** By when the transport has found its link silent, and has shaken hands through a transit. */
  private static final long SWITCH_NANOS = 1_500 * MILLIS;

  private static final long MOVE_NANOS = 10 * SECONDS;

  private final RoutedRun run;
  private final Deployment deployment;
  private final RandomGenerator random;
  private final Users users;
  private boolean isOver;

  private LostWays(RoutedRun run) {
    this.run = run;
    deployment = run.deployment;
    random = run.world.newRandom();
    DirectUser direct = new DirectUser(run.postgres);
    users = new Users(run.context, run.setup, deployment, direct);
    run.awaitService();
    run.repeat(
        random,
        run.setup.directWriteGapNanos(),
        () -> {
          if (!isOver) {
            direct.write();
          }
        });
    users.start();
    pause(2 * SECONDS);
  }

  /** Gives counts of what happened, or throws {@link Promise.Broken}. */
  public static Map<String, Long> link(long seed) {
    return RoutedRun.run(seed, random -> shape(random, 0), run -> new LostWays(run).loseLink());
  }

  /** The same. */
  public static Map<String, Long> region(long seed) {
    return RoutedRun.run(
        seed,
        random -> shape(random, random.nextBoolean() ? 1 : 3),
        run -> new LostWays(run).loseRegion());
  }

  /** The pool is never full, so that only the way home can keep a write waiting. */
  private static Setup shape(RandomGenerator random, int secondHomeNodes) {
    Setup usual = Setup.random(random);
    return new Setup(
        usual.replicas(),
        2,
        usual.roundTripNanos(),
        100,
        new Postgres.Shape(2, 4, 100_000, 200_000, 20_000),
        usual.streamLimits(),
        usual.clients(),
        usual.thinkNanos(),
        usual.directWriteGapNanos(),
        0,
        0,
        0,
        secondHomeNodes);
  }

  private void loseLink() {
    Links links = run.world.links();
    long ownNanos = run.setup.roundTripNanos();
    long longerNanos = ownNanos + random.nextLong(300 * MILLIS);

    // No fault is marked yet, so a longer way and the return from it may cause no error.
    links.setRoundTrip(Deployment.FAR, longerNanos);
    run.world.runFor(3 * SECONDS);
    links.setRoundTrip(Deployment.FAR, ownNanos);
    run.world.runFor(SECONDS);

    run.context.faults().hasStruck = true;
    Runnable heal = links.cutSite(Deployment.FAR);
    pause(SWITCH_NANOS);
    links.setRoundTrip(Deployment.FAR, longerNanos);
    heal.run();
    requireWritesWithin(5 * SECONDS - SWITCH_NANOS);

    // A carrier can hold packets back, and let later ones pass them.
    for (int i = 0; i < 3; i++) {
      links.setRoundTrip(Deployment.FAR, longerNanos + random.nextLong(8 * SECONDS));
      pause(3 * SECONDS);
    }
    links.setRoundTrip(Deployment.FAR, longerNanos);
    finish();
  }

  private void loseRegion() {
    run.context.faults().hasStruck = true;
    run.context.faults().mayHaveBlindedHome = true;
    deployment.replicas.forEach(this::powerOff);
    // It will answer with its old rows if its home nodes return.
    run.postgres.stop(Postgres.Fate.STILL_RUNNING);
    pause(4 * SECONDS);
    if (random.nextBoolean()) {
      restart(deployment.caches.getFirst());
    }
    run.postgres.start(
        /* promotes= */ true, random.nextInt(3) * random.nextInt(20), /* keepsSlot= */ false);
    // The model makes a promoted server a new run, which older connections would not show.
    run.postgres.breakConnections(/* oneIn= */ 1);
    pause(3 * SECONDS);
    run.postgres.adopt();
    requireWritesWithin(MOVE_NANOS);

    deployment.replicas.forEach(deployment::start);
    pause(8 * SECONDS);
    if (random.nextBoolean()) {
      run.diary.note("caches that lose their disks", () -> "");
      deployment.memories.clear();
    } else {
      run.diary.note("second homes that are away", () -> "");
      deployment.secondHome.forEach(this::powerOff);
      deployment.replicas.forEach(this::restart);
    }
    deployment.caches.forEach(this::restart);
    pause(12 * SECONDS);
    deployment.secondHome.forEach(deployment::start);
    finish();
  }

  private void finish() {
    isOver = true;
    users.stop();
    run.world.runFor(6 * SECONDS);
    run.awaitService();
  }

  private void requireWritesWithin(long nanos) {
    Set<Peer> waiting = new LinkedHashSet<>(deployment.caches);
    deployment.caches.forEach(cache -> keepTrying(cache, waiting));
    Promise.SERVICE_RETURNS.require(
        run.world.runUntil(waiting::isEmpty, nanos), () -> waiting + " takes no write in time");
  }

  private void keepTrying(Peer cache, Set<Peer> waiting) {
    if (waiting.contains(cache)) {
      var _ =
          new Client(
              run.context,
              deployment.door(cache),
              "writer",
              client -> write(client, () -> waiting.remove(cache)));
      run.world.after(SECONDS, () -> keepTrying(cache, waiting));
    }
  }

  private void write(Client client, Runnable onSaved) {
    if (client.line.isClosed()) {
      return;
    }
    int write = run.context.history().newWrite();
    client.send(
        List.of(Step.of(new Step.Write(write), Command.UPSERT.template, "t0", List.of(0, write))),
        Line.Form.SIMPLE,
        reply -> {
          client.line.close();
          if (reply.error() == null) {
            onSaved.run();
          }
        });
  }

  private void restart(Peer peer) {
    powerOff(peer);
    deployment.start(peer);
  }

  private void powerOff(Peer peer) {
    SimNode node = deployment.node(peer);
    node.powerOff();
    run.postgres.onDeath(node, 0);
    users.onDeath(node);
  }

  private void pause(long mostNanos) {
    run.world.runFor(random.nextLong(mostNanos));
  }
}

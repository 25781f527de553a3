package tidemark.simulator.routed;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tidemark.net.Peer;
import tidemark.postgres.connect.ClusterName;
import tidemark.simulator.Diary;
import tidemark.simulator.Promise;
import tidemark.simulator.machine.Baton;
import tidemark.simulator.postgres.Command;
import tidemark.simulator.postgres.Contents;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.World;

/**
 * One run in front of the model of PostgreSQL: clients, migrations and faults, after which every
 * table must be served in the site again. It throws {@link Promise.Broken} at the first promise
 * that is not kept.
 */
public final class RoutedRun {
  /** The longest wait is for PostgreSQL to find a home machine dead, which takes 10 s. */
  private static final long RECOVERY_NANOS = 15 * SECONDS;

  private static final long RETRY_NANOS = 200 * MILLIS;

  final World world;
  final Diary diary;
  final Postgres postgres;
  final Deployment deployment;
  final Client.Context context;
  final Setup setup;
  private final Baton baton;
  private final List<Deployment> clusters = new ArrayList<>();
  private boolean isCalm;

  private RoutedRun(long seed, Function<RandomGenerator, Setup> shape, Baton baton) {
    world = new World(seed);
    setup = shape.apply(world.newRandom());
    diary = new Diary(world);
    diary.note("runs", setup::toString);
    postgres = new Postgres(world, setup.postgres(), diary);
    deployment =
        new Deployment(
            world, setup, postgres, baton, diary, ClusterName.NONE, new RecordedMetrics());
    clusters.add(deployment);
    this.baton = baton;
    context =
        new Client.Context(
            world,
            postgres.history(),
            diary,
            new FaultMark(),
            setup.clients() > setup.poolSize(),
            setup.hasTinyLimits(),
            new LongWaits(deployment.metrics, diary));
  }

  /** Gives counts of what happened. */
  public static Map<String, Long> run(long seed) {
    return run(seed, Setup::random, run -> run.meetTroubles(List.of()));
  }

  /** The same, but a second cluster joins the first, and tokens pass between them. */
  public static Map<String, Long> runWithTwoClusters(long seed) {
    return run(seed, Setup::random, run -> run.meetTroubles(List.of(new ClusterName("new"))));
  }

  static Map<String, Long> run(
      long seed, Function<RandomGenerator, Setup> shape, Consumer<RoutedRun> story) {
    return Baton.run(
        baton -> {
          RoutedRun run = new RoutedRun(seed, shape, baton);
          story.accept(run);
          run.diary.count("events", run.world.eventCount());
          run.diary.count("simulated seconds", run.world.nowNanos() / SECONDS);
          run.deployment.metrics.counters().forEach(run.diary::count);
          return run.diary.counts();
        });
  }

  private void meetTroubles(List<ClusterName> newcomers) {
    DirectUser direct = new DirectUser(postgres);
    Users users = new Users(context, setup, deployment, direct);
    List<Troubles> troubles = new ArrayList<>();
    troubles.add(new Troubles(context, setup, postgres, deployment, users));
    RandomGenerator random = world.newRandom();
    repeat(random, setup.directWriteGapNanos(), direct::write);
    repeat(random, setup.migrationGapNanos(), direct::migrate);
    users.start();
    world.runFor(random.nextLong(3 * SECONDS));
    for (ClusterName name : newcomers) {
      Deployment newcomer =
          new Deployment(world, setup, postgres, baton, diary, name, deployment.metrics);
      clusters.add(newcomer);
      troubles.add(new Troubles(context, setup, postgres, newcomer, users));
      users.spreadTo(newcomer);
      users.followWrites();
    }
    troubles.forEach(Troubles::start);
    world.runFor(setup.durationNanos());
    troubles.forEach(Troubles::end);
    isCalm = true;
    world.runFor(SECONDS);
    users.stop();
    Promise.ANSWER_IN_TIME.require(
        world.runUntil(users::haveLeft, RECOVERY_NANOS), () -> "a client hangs");
    awaitService();
    for (Deployment cluster : clusters) {
      long closedTs = cluster.mirrors.closedTs(cluster.leader());
      Promise.SERVICE_RETURNS.require(
          world.runUntil(() -> cluster.mirrors.hindered(closedTs).isEmpty(), RECOVERY_NANOS),
          () -> "not every home node catches up: " + cluster.mirrors.hindered(closedTs));
    }
    Promise.RESULT_MATCHES_LABEL.require(
        deployment.metrics.counters().getOrDefault("tidemark_postgres_wrong_rows_total", 0L) == 0,
        () -> "the mirror has found wrong rows in a table that it was serving");
  }

  void repeat(RandomGenerator random, long meanGapNanos, Runnable task) {
    world.after(
        (long) (random.nextExponential() * meanGapNanos),
        () -> {
          if (!isCalm) {
            task.run();
            repeat(random, meanGapNanos, task);
          }
        });
  }

  /** Each cache must take a write, and then answer for every table in the site. */
  void awaitService() {
    Set<Peer> waiting = new LinkedHashSet<>();
    for (Deployment cluster : clusters) {
      waiting.addAll(cluster.caches);
      cluster.caches.forEach(
          cache -> probe(() -> cluster.door(cache), () -> waiting.remove(cache)));
    }
    Promise.SERVICE_RETURNS.require(
        world.runUntil(waiting::isEmpty, RECOVERY_NANOS), () -> waiting + " does not serve again");
  }

  private void probe(Supplier<Deployment.Door> door, Runnable onServed) {
    int write = context.history().newWrite();
    List<Step> steps = new ArrayList<>();
    steps.add(Step.of(new Step.Write(write), Command.UPSERT.template, "t0", List.of(0, write)));
    Contents.NAMES.forEach(table -> steps.add(Step.read(Query.ALL, table, 0)));
    Runnable again = () -> world.after(RETRY_NANOS, () -> probe(door, onServed));
    var _ =
        new Client(context, door.get(), "probe", client -> probe(client, steps, onServed, again));
  }

  private void probe(Client client, List<Step> steps, Runnable onServed, Runnable onFailed) {
    if (client.line.isClosed()) {
      onFailed.run();
      return;
    }
    client.send(
        steps.subList(0, 1),
        Line.Form.SIMPLE,
        reply -> {
          boolean isServed =
              reply.error() == null
                  && (steps.getFirst().meaning() instanceof Step.Write || client.line.isLocal());
          if (isServed && steps.size() > 1) {
            probe(client, steps.subList(1, steps.size()), onServed, onFailed);
          } else {
            client.line.close();
            (isServed ? onServed : onFailed).run();
          }
        });
  }
}

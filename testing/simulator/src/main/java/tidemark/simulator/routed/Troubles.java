package tidemark.simulator.routed;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidemark.net.Peer;
import tidemark.simulator.Diary;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Postgres.Fate;
import tidemark.testkit.SimNode;
import tidemark.testkit.Weather;
import tidemark.testkit.World;

/** Strikes at random until it is told to end, and then undoes all that it has done. */
final class Troubles {
  private enum Kind {
    CONNECTIONS_BREAK,
    STRIKE_AT_COMMIT,
    POSTGRES_RESTARTS,
    POSTGRES_FAILS_OVER,
    POSTGRES_GOES_BACK,
    SLOT_IS_LOST,
    STREAM_STALLS,
    STREAM_CANNOT_GO_ON,
    HOME_DIES,
    HOME_LOSES_POWER,
    HOME_IS_LOST,
    ALL_OF_HOME_LOSES_POWER,
    DISK_IS_WIPED,
    DISK_IS_SET_BACK,
    DISK_STALLS,
    HOME_NODES_PART,
    CACHE_DIES,
    NODE_PAUSES,
    SITE_IS_CUT,
    HOME_IS_CUT,
    BAD_WEATHER
  }

  /** By when PostgreSQL's keepalives have found that a machine is dead. */
  private static final long KEEPALIVE_NANOS = 10 * SECONDS;

  /** Under these a home node that runs still reads PostgreSQL's catalog in time. */
  private static final Set<Kind> SPARING_LOOKS =
      Set.of(
          Kind.STRIKE_AT_COMMIT,
          Kind.SLOT_IS_LOST,
          Kind.STREAM_STALLS,
          Kind.STREAM_CANNOT_GO_ON,
          Kind.HOME_DIES,
          Kind.HOME_LOSES_POWER,
          Kind.CACHE_DIES,
          Kind.SITE_IS_CUT,
          Kind.HOME_IS_CUT,
          Kind.BAD_WEATHER);

  private final World world;
  private final Setup setup;
  private final Postgres postgres;
  private final Deployment deployment;
  private final Users users;
  private final Diary diary;
  private final FaultMark mark;
  private final RandomGenerator random;
  private final List<Kind> kinds = new ArrayList<>();
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private boolean isOver;

  Troubles(
      Client.Context context, Setup setup, Postgres postgres, Deployment deployment, Users users) {
    world = context.world();
    this.setup = setup;
    this.postgres = postgres;
    this.deployment = deployment;
    this.users = users;
    diary = context.diary();
    mark = context.faults();
    random = world.newRandom();
    for (int i = random.nextInt(1, 5); i > 0; i--) {
      kinds.add(any(List.of(Kind.values())));
    }
    if (setup.postgres().hosts() > 1) {
      kinds.add(any(List.of(Kind.POSTGRES_FAILS_OVER, Kind.POSTGRES_GOES_BACK)));
    }
  }

  void start() {
    world.after(
        (long) (random.nextExponential() * setup.faultGapNanos()),
        () -> {
          if (!isOver) {
            Kind kind = any(kinds);
            diary.note("faults " + kind, () -> "");
            strike(kind);
            start();
          }
        });
  }

  void end() {
    isOver = true;
    postgres.setAtCommit(() -> {});
    postgres.stallStream(0);
    List.copyOf(repairs).forEach(this::repair);
  }

  private void strike(Kind kind) {
    mark.hasStruck = true;
    mark.mayHaveBlindedHome |= !SPARING_LOOKS.contains(kind);
    switch (kind) {
      case CONNECTIONS_BREAK -> postgres.breakConnections(random.nextInt(1, 4));
      case STRIKE_AT_COMMIT -> postgres.setAtCommit(this::maybeStrikeAtCommit);
      case POSTGRES_RESTARTS -> replacePrimary(false, 0);
      case POSTGRES_FAILS_OVER -> replacePrimary(postgres.canFailOver(), 0);
      case POSTGRES_GOES_BACK -> replacePrimary(postgres.canFailOver(), random.nextInt(1, 40));
      case SLOT_IS_LOST -> postgres.loseSlot();
      case STREAM_STALLS -> {
        postgres.stallStream(8 * SECONDS);
        undoLater(() -> postgres.stallStream(0));
      }
      case STREAM_CANNOT_GO_ON -> {
        new DirectUser(postgres).writeUnsendably();
        // It lasts for as long as the mirror tries again.
        undoAfter(2 * SECONDS, () -> {});
      }
      case HOME_DIES -> kill(deployment.leader(), false);
      case HOME_LOSES_POWER -> kill(any(deployment.replicas), true);
      case HOME_IS_LOST -> loseForGood(any(List.of(deployment.leader(), any(deployment.replicas))));
      case ALL_OF_HOME_LOSES_POWER -> deployment.replicas.forEach(peer -> kill(peer, true));
      case DISK_IS_WIPED -> killAnyAnd(deployment.mirrors::wipe);
      case DISK_IS_SET_BACK -> killAnyAnd(deployment.mirrors::setBack);
      case DISK_STALLS -> {
        Peer peer = any(List.of(deployment.leader(), any(deployment.replicas)));
        deployment.mirrors.stallDisk(peer, 8 * SECONDS);
        undoLater(() -> deployment.mirrors.stallDisk(peer, 0));
      }
      case HOME_NODES_PART -> partHomeNodes();
      case CACHE_DIES -> kill(any(deployment.caches), false);
      case NODE_PAUSES -> {
        SimNode node =
            deployment.node(random.nextInt(3) == 0 ? any(deployment.caches) : deployment.leader());
        if (node.isRunning()) {
          node.pause();
          undoLater(node::resume);
        }
      }
      case SITE_IS_CUT -> undoLater(world.links().cutSite(Deployment.FAR));
      case HOME_IS_CUT -> {
        Peer leader = deployment.leader();
        undoLater(world.links().cut((from, to) -> from.equals(leader) != to.equals(leader)));
      }
      case BAD_WEATHER -> {
        world
            .links()
            .setWeather(
                any(List.of(Weather.CALM, new Weather(0.02, 0.02, 0.02, 5 * MILLIS))),
                new Weather(0.05, 0.03, 0.03, 30 * MILLIS));
        undoLater(() -> world.links().setWeather(Weather.CALM, Weather.CALM));
      }
    }
  }

  /** The sites and PostgreSQL still reach both sides, so two may lead at once. */
  private void partHomeNodes() {
    Peer one = any(List.of(deployment.leader(), any(deployment.replicas)));
    List<Peer> others =
        random.nextInt(3) == 0 ? List.of(any(deployment.replicas)) : deployment.replicas;
    boolean isBothWays = random.nextInt(3) > 0;
    undoLater(
        world
            .links()
            .cut(
                (from, to) ->
                    !from.equals(to)
                        && ((to.equals(one) && others.contains(from))
                            || (isBothWays && from.equals(one) && others.contains(to)))));
  }

  private void loseForGood(Peer peer) {
    if (deployment.lost.size() + 1 < deployment.replicas.size()) {
      deployment.lost.add(peer);
      kill(peer, random.nextBoolean());
    }
  }

  private void killAnyAnd(Consumer<Peer> harmDisk) {
    Peer peer = any(deployment.replicas);
    kill(peer, false);
    harmDisk.accept(peer);
  }

  private void maybeStrikeAtCommit() {
    if (random.nextInt(3) == 0) {
      postgres.setAtCommit(() -> {});
      Kind kind =
          any(
              List.of(
                  Kind.CONNECTIONS_BREAK,
                  Kind.HOME_DIES,
                  Kind.SITE_IS_CUT,
                  Kind.POSTGRES_FAILS_OVER));
      diary.note("faults at a commit", kind::name);
      strike(kind);
    }
  }

  private void replacePrimary(boolean promotes, int lostCommits) {
    if (postgres.isUp()) {
      // Without a synchronous standby, an old primary that runs on is beyond the promises.
      Fate fate =
          any(
              promotes && lostCommits == 0
                  ? List.of(Fate.STOPPED, Fate.SILENT, Fate.STILL_RUNNING, Fate.STILL_RUNNING)
                  : List.of(Fate.STOPPED, Fate.SILENT));
      diary.note("primaries " + fate, () -> "");
      postgres.stop(fate);
      boolean keepsSlot = (!promotes && lostCommits == 0) || random.nextBoolean();
      undoAfter(
          random.nextLong(fate == Fate.STILL_RUNNING ? 50 * MILLIS : 2 * SECONDS),
          () -> {
            diary.note("primaries started", () -> "without " + lostCommits + " commits");
            postgres.start(promotes, lostCommits, keepsSlot);
            world.after(duration(), postgres::rebuildStandby);
          });
    }
  }

  private void kill(Peer peer, boolean isSilent) {
    SimNode node = deployment.node(peer);
    if (node.isAlive()) {
      diary.note("nodes killed", peer::name);
      if (isSilent) {
        node.powerOff();
        deployment.mirrors.losePower(peer);
      } else {
        node.kill();
      }
      postgres.onDeath(node, isSilent ? KEEPALIVE_NANOS : 0);
      users.onDeath(node);
      undoLater(() -> deployment.start(peer));
    }
  }

  private long duration() {
    return random.nextLong(any(List.of(300 * MILLIS, 3 * SECONDS, 8 * SECONDS)));
  }

  private void undoLater(Runnable undo) {
    undoAfter(duration(), undo);
  }

  private void undoAfter(long nanos, Runnable undo) {
    repairs.add(undo);
    world.after(nanos, () -> repair(undo));
  }

  private void repair(Runnable undo) {
    if (repairs.remove(undo)) {
      diary.note("repairs", () -> "");
      undo.run();
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

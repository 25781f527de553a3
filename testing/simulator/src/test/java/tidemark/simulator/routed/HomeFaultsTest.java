package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.net.Peer;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Postgres;
import tidemark.testkit.SimNode;

/**
 * Random runs show that no fault of the home nodes gives a wrong answer. These show that the
 * ordinary ones cost no cache its rows, no node its copy and PostgreSQL no comparison.
 */
class HomeFaultsTest {
  private static final Setup THREE =
      new Setup(
          3,
          1,
          80 * MILLIS,
          4,
          new Postgres.Shape(1, 4, 100_000, 200_000, 20_000),
          new StreamLimits(1_000, 1 << 20, SECONDS),
          1,
          0,
          0,
          0,
          0,
          0);

  enum Fault {
    KILLED,
    FROZEN,
    CUT_OFF,
    DEAF,
    DISK_STALLED
  }

  enum Victim {
    LEADER,
    FOLLOWER,
    BOTH_FOLLOWERS,
    LEADER_OF_TWO,
    FOLLOWER_OF_TWO
  }

  @ParameterizedTest
  @CsvSource({
    "LEADER, KILLED, 500",
    "LEADER, FROZEN, 1200",
    "LEADER, CUT_OFF, 1200",
    "LEADER, DEAF, 2500",
    "LEADER, DISK_STALLED, 4000",
    "FOLLOWER, KILLED, 500",
    "FOLLOWER, FROZEN, 700",
    "FOLLOWER, CUT_OFF, 700",
    "FOLLOWER, DISK_STALLED, 500",
    "BOTH_FOLLOWERS, KILLED, 500",
    "BOTH_FOLLOWERS, FROZEN, 1900",
    "LEADER_OF_TWO, KILLED, 500",
    "LEADER_OF_TWO, FROZEN, 3800",
    "FOLLOWER_OF_TWO, CUT_OFF, 700"
  })
  void costsOnlyAPause(Victim victim, Fault fault, long mostMillis) {
    for (long seed = 1; seed <= Long.getLong("seeds", 1); seed++) {
      Map<String, Long> counts =
          RoutedRun.run(seed, _ -> THREE, run -> play(run, victim, fault, mostMillis));
      assertEquals(0, counts.getOrDefault("tidemark_postgres_restarts_total", 0L), "comparisons");
      assertEquals(0, counts.getOrDefault("logs that forked", 0L), "forks");
    }
  }

  @Test
  void nodesThatHaveBeenCalmReplaceAFrozenLeaderSooner() {
    var _ =
        RoutedRun.run(
            1,
            _ -> THREE,
            run -> {
              run.world.runFor(20 * SECONDS);
              play(run, Victim.LEADER, Fault.FROZEN, 550);
            });
  }

  @Test
  void theLeadStaysWhereItIsOnceLeadersHaveProvedToBeOnlyBusy() {
    var _ =
        RoutedRun.run(
            1,
            _ -> THREE,
            run -> {
              begin(run);
              stallLeader(run);
              Peer leader = run.deployment.leader();
              for (int i = 0; i < 5; i++) {
                stallLeader(run);
                assertEquals(leader, run.deployment.leader());
              }
            });
  }

  private static void stallLeader(RoutedRun run) {
    Runnable resume = strike(run, run.deployment.leader(), Fault.FROZEN);
    run.world.runFor(800 * MILLIS);
    resume.run();
    run.world.runFor(3 * SECONDS);
  }

  @Test
  void aNodeIsHinderedUntilItHasCaughtUp() {
    var _ =
        RoutedRun.run(
            1,
            _ -> THREE,
            run -> {
              begin(run);
              Peer node = followers(run).getFirst();
              Runnable undo = strike(run, node, Fault.KILLED);
              run.world.runFor(10 * SECONDS);
              long ts = run.deployment.mirrors.closedTs(run.deployment.leader());
              undo.run();
              run.world.runUntil(() -> !run.deployment.mirrors.hindered(0).isEmpty(), SECONDS);
              assertTrue(
                  run.world.runUntil(
                      () -> run.deployment.mirrors.hindered(0).isEmpty(), 5 * SECONDS));
              assertEquals(List.of(), run.deployment.mirrors.hindered(ts));
            });
  }

  @Test
  void theLeaderGoesOnIfBothFollowersFallSilentWhilePostgresIsDown() {
    var _ =
        RoutedRun.run(
            1,
            _ -> THREE,
            run -> {
              begin(run);
              run.postgres.stop(Postgres.Fate.STOPPED);
              run.world.runFor(SECONDS);
              followers(run).forEach(peer -> run.deployment.node(peer).pause());
              run.world.runFor(SECONDS);
              run.postgres.start(false, 0, true);
              run.awaitService();
            });
  }

  private static void play(RoutedRun run, Victim victim, Fault fault, long mostMillis) {
    begin(run);
    long rejoins = rejoins(run);
    List<Peer> followers = followers(run);
    if (victim == Victim.LEADER_OF_TWO || victim == Victim.FOLLOWER_OF_TWO) {
      var _ = strike(run, followers.getLast(), Fault.KILLED);
      run.world.runFor(SECONDS);
    }
    List<Peer> victims =
        switch (victim) {
          case LEADER, LEADER_OF_TWO -> List.of(run.deployment.leader());
          case FOLLOWER, FOLLOWER_OF_TWO -> followers.subList(0, 1);
          case BOTH_FOLLOWERS -> followers;
        };
    List<Runnable> undo = victims.stream().map(peer -> strike(run, peer, fault)).toList();
    long pauseNanos = longestPause(run, 7 * SECONDS);
    undo.forEach(Runnable::run);
    pauseNanos = Math.max(pauseNanos, longestPause(run, 3 * SECONDS));
    assertTrue(pauseNanos <= mostMillis * MILLIS, "no seal for " + pauseNanos / MILLIS + " ms");
    assertEquals(List.of(), run.deployment.mirrors.hindered(0));
    assertEquals(rejoins, rejoins(run), "caches that dropped everything");
  }

  private static void begin(RoutedRun run) {
    run.awaitService();
    run.repeat(run.world.newRandom(), 100 * MILLIS, new DirectUser(run.postgres)::write);
    run.world.runFor(SECONDS + run.world.newRandom().nextLong(100 * MILLIS));
  }

  private static long longestPause(RoutedRun run, long nanos) {
    LongSupplier closedTs =
        () ->
            run.deployment.replicas.stream()
                .mapToLong(run.deployment.mirrors::closedTs)
                .max()
                .orElseThrow();
    long longest = 0;
    for (long endNanos = run.world.nowNanos() + nanos; run.world.nowNanos() < endNanos; ) {
      long ts = closedTs.getAsLong();
      long startNanos = run.world.nowNanos();
      run.world.runUntil(() -> closedTs.getAsLong() > ts, nanos);
      longest = Math.max(longest, run.world.nowNanos() - startNanos);
    }
    return longest;
  }

  /** Gives what undoes it. */
  private static Runnable strike(RoutedRun run, Peer peer, Fault fault) {
    SimNode node = run.deployment.node(peer);
    return switch (fault) {
      case KILLED -> {
        node.kill();
        run.postgres.onDeath(node, 0);
        yield () -> run.deployment.start(peer);
      }
      case FROZEN -> {
        node.pause();
        yield node::resume;
      }
      case CUT_OFF -> run.world.links().cut((from, to) -> from.equals(peer) != to.equals(peer));
      case DEAF -> run.world.links().cut((from, to) -> !from.equals(peer) && to.equals(peer));
      case DISK_STALLED -> {
        run.deployment.mirrors.stallDisk(peer, 60 * SECONDS);
        yield () -> run.deployment.mirrors.stallDisk(peer, 0);
      }
    };
  }

  private static List<Peer> followers(RoutedRun run) {
    return run.deployment.replicas.stream()
        .filter(peer -> !peer.equals(run.deployment.leader()))
        .toList();
  }

  private static long rejoins(RoutedRun run) {
    return run.deployment.metrics.counters().getOrDefault("tidemark_rejoins_total", 0L);
  }
}

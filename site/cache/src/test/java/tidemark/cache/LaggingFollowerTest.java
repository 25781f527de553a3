package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** The SQL port of a database replica that applies the log long after its leader. */
class LaggingFollowerTest {
  private static final long LAG_NANOS = 30 * Scheduler.SECONDS;

  private final World world = new World(1);
  private final SimNode first = world.start("db-1", "home");
  private final SimNode second = world.start("db-2", "home");

  private Backend followerBehindBy(long lagNanos) {
    Replica leader = replica(first);
    Replica follower = replica(second);
    AtomicLong next = new AtomicLong();
    leader.load(
        new MemoryStorage(),
        (entry, _) -> {
          long index = next.getAndIncrement();
          first.execute(() -> leader.apply(index, entry, true));
          second.schedule(lagNanos + index, () -> follower.apply(index, entry, true));
        });
    follower.load(new MemoryStorage(), (_, onDoubt) -> onDoubt.run());
    leader.onLeader("db-1");
    follower.onLeader("db-1");
    serve(first, leader);
    return serve(second, follower);
  }

  @Test
  void aFollowerIsNotReadyWhileOnlyTheLogReachesIt() {
    Backend backend = followerBehindBy(0);
    world.runFor(2 * Scheduler.SECONDS);
    assertTrue(backend.isReady());
    world.links().cut((from, to) -> !from.equals(to));
    world.runFor(7 * Scheduler.SECONDS);
    assertFalse(backend.isReady());
    assertTrue(backend.obstacle().contains("its node port"), backend.obstacle());
    world.links().heal();
    assertTrue(world.runUntil(backend::isReady, 2 * Scheduler.SECONDS));
  }

  @Test
  void aLaggingFollowersWritesAreNotTooOldToRun() {
    Backend backend = followerBehindBy(LAG_NANOS);
    world.runFor(LAG_NANOS + 2 * Scheduler.SECONDS);

    Shape create = new Shape("CREATE TABLE t (id int PRIMARY KEY)", List.of());
    Write.Step step =
        new Write.Step(new Call(create, Rows.encode(new Object[0]), "UTC", 0), List.of());
    CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
    backend.write(
        new Write(new UUID(1, 1), 0, 0, List.of(), List.of(step), Write.Ending.COMMIT),
        0,
        Reply.of(outcome::complete, outcome::completeExceptionally));
    assertTrue(world.runUntil(outcome::isDone, 5 * Scheduler.SECONDS));
    assertNull(outcome.join().error());
  }

  private Replica replica(SimNode node) {
    Environment environment =
        Environment.on(
            node, () -> 1_800_000_000_000_000L + world.nowNanos() / 1_000, world.newRandom());
    return BuiltInReplica.of(node.self().name(), environment, StoreLimits.DEFAULT, Metrics.NONE);
  }

  private Backend serve(SimNode node, Replica replica) {
    List<Peer> replicas = List.of(first.self(), second.self());
    return new HomeServer(node, node, replica, Metrics.NONE, HomeLimits.DEFAULT, _ -> {})
        .backend(replicas, world.newRandom());
  }
}

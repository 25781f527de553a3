package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class ReplicaTurnsTest {
  private final World world = new World(1);
  private final SimNode node = world.start("ap-1", "ap");
  private final List<Peer> replicas =
      Stream.of("a", "b", "c").map(name -> new Peer(name, "home", name + ":1")).toList();
  private final ReplicaTurns turns = new ReplicaTurns(node, replicas, -1);

  private List<String> next(int count) {
    return next(count, node.self());
  }

  private List<String> next(int count, Peer spared) {
    return Stream.generate(() -> turns.next(spared)).limit(count).map(Peer::name).toList();
  }

  @Test
  void aReplicaThatWastedASecondIsPassedOverForThree() {
    assertEquals(List.of("a", "b", "c"), next(3));
    turns.rest(replicas.get(1), node.nowNanos() - Scheduler.SECONDS);
    world.runFor(3 * Scheduler.SECONDS);
    assertEquals(List.of("a", "c", "a", "c"), next(4));
    world.runFor(Scheduler.SECONDS);
    assertEquals(List.of("a", "b", "c"), next(3));
  }

  @Test
  void noneIsAskedWhileAllRest() {
    replicas.forEach(replica -> turns.rest(replica, node.nowNanos()));
    assertNull(turns.next(replicas.getFirst()));
  }

  @Test
  void aSparedReplicaIsAskedOnlyWhileTheOthersRest() {
    Peer spared = replicas.getFirst();
    assertEquals(List.of("b", "c", "b"), next(3, spared));
    turns.rest(replicas.get(1), node.nowNanos());
    assertEquals(List.of("c", "c"), next(2, spared));
    turns.rest(replicas.get(2), node.nowNanos());
    assertEquals(List.of("a", "a"), next(2, spared));
  }
}

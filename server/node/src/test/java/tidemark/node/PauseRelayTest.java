package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static tidemark.core.Scheduler.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.net.Peer;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.admin.StopNotice;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** One home node has heard of a pause, and another leads by the time of the next notice. */
class PauseRelayTest {
  private static final List<Peer> HOMES =
      List.of(new Peer("db-1", "home", "db-1"), new Peer("db-2", "home", "db-2"));

  private final World world = new World(1);
  private final PlannedStop former = new PlannedStop();
  private final PlannedStop leading = new PlannedStop();
  private final SimNode formerLeader = startHome(HOMES.getFirst(), former);
  private final SimNode leader = startHome(HOMES.getLast(), leading);
  private final List<Boolean> changes = new ArrayList<>();

  @BeforeEach
  void pause() {
    SimNode cache = world.start(new Peer("home-1", "home", "home-1"));
    var _ = new PauseRelay(cache, cache, () -> HOMES, () -> null, changes::add);
    former.obey(new StopNotice(20, StopNotice.LONGEST, /* dropsSlot= */ true), "run");
    world.runFor(2 * SECONDS);
    assertEquals(List.of(true), changes);
  }

  @Test
  void resumeEndsIt() {
    announce(10, Duration.ZERO);

    assertEquals(List.of(true, false), changes);
    assertFalse(former.forbidsSlot());
  }

  @Test
  void aPauseDoesNotReturnWithANodeThatWasFrozenDuringTheResume() {
    formerLeader.pause();
    announce(30, Duration.ZERO);
    world.runFor(5 * SECONDS);
    leader.kill();
    formerLeader.resume();
    world.runFor(5 * SECONDS);

    assertEquals(List.of(true, false), changes);
    assertFalse(former.isOn());
  }

  @Test
  void aLeaderThatNeverHeardOfItEndsItToo() {
    formerLeader.pause();
    leader.kill();
    world.runFor(5 * SECONDS);
    PlannedStop restarted = new PlannedStop();
    startHome(HOMES.getLast(), restarted);
    restarted.obey(new StopNotice(10, Duration.ZERO, /* dropsSlot= */ false), "run");
    world.runFor(SECONDS);
    formerLeader.resume();
    world.runFor(6 * SECONDS);

    assertFalse(former.isOn());
    assertFalse(changes.getLast());
  }

  @Test
  void anEarlierResumeEndsNoLaterPause() {
    announce(30, Duration.ZERO);
    former.obey(new StopNotice(25, StopNotice.LONGEST, /* dropsSlot= */ false), "run");
    world.runFor(6 * SECONDS);

    assertEquals(true, former.isOn() && changes.getLast());
  }

  @Test
  void aSecondPauseTakesItsPlaceWithoutAGap() {
    announce(30, StopNotice.LONGEST);
    world.runFor(5 * SECONDS);
    assertEquals(List.of(true), changes);

    announce(40, Duration.ZERO);
    assertEquals(List.of(true, false), changes);
  }

  private void announce(long id, Duration longest) {
    leading.obey(new StopNotice(id, longest, /* dropsSlot= */ false), "run");
    world.runFor(SECONDS);
  }

  private SimNode startHome(Peer peer, PlannedStop stop) {
    SimNode node = world.start(peer);
    var _ = new PauseRelay(node, node, () -> HOMES, () -> stop, _ -> {});
    return node;
  }
}

package tidemark.frontend.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.net.Network;
import tidemark.testkit.KnownBug;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** When a write's reply may leave, with one other node in its site. */
class SharedTokensTest {
  private static final Role APP = new Role("app", "shop");

  private final World world = new World(1);
  private final SimNode writer = world.start("eu-1", "eu");
  private final SimNode neighbour = world.start("eu-2", "eu");
  private final SharedTokens here =
      new SharedTokens(writer, writer, () -> List.of(neighbour.self()));
  private final SharedTokens there =
      new SharedTokens(neighbour, neighbour, () -> List.of(writer.self()));

  /** Gives how long the reply was held. */
  private long write(long token) {
    long startNanos = world.nowNanos();
    AtomicBoolean mayReply = new AtomicBoolean();
    here.of(APP)
        .share(new Committed(token, true, false), writer.nowNanos(), () -> mayReply.set(true));
    assertTrue(world.runUntil(mayReply::get, SECONDS));
    return world.nowNanos() - startNanos;
  }

  private long tokenThere() {
    return there.of(APP).forAll(neighbour.nowNanos());
  }

  @Test
  void aNeighbourHasHeardBeforeTheReplyLeavesEvenIfTheRoleIsNewToIt() {
    write(7);
    assertEquals(7, tokenThere());
  }

  @Test
  void aConnectionToEachNeighbourIsOpenedBeforeTheFirstWrite() {
    SimNode third = world.start("eu-3", "eu");
    SimNode fourth = world.start("eu-4", "eu");
    AtomicBoolean hasHeard = new AtomicBoolean();
    fourth.listen(Network.Service.WRITES, (_, _) -> hasHeard.set(true));
    new SharedTokens(third, third, () -> List.of(fourth.self())).keepGreeting();
    assertTrue(world.runUntil(hasHeard::get, SECONDS));
  }

  @Test
  @KnownBug(failsWith = "a read there may miss the write")
  void aNeighbourThatIsCutOffShowsTheWriteOrNothing() {
    var _ = world.links().cut((_, _) -> true);
    write(7);
    assertEquals(7, tokenThere(), "a read there may miss the write");
  }

  @Test
  void aStalledNeighbourHoldsUpOneWriteBrieflyAndIsAwaitedAgainOnceItIsPrompt() {
    neighbour.pause();
    assertTrue(write(7) < 11 * MILLIS);
    assertTrue(write(8) < MILLIS);
    world.runFor(SECONDS);
    neighbour.resume();
    write(9);
    world.runFor(SECONDS);
    write(10);
    assertEquals(10, tokenThere());
  }
}

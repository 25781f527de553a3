package tidemark.frontend.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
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
      new SharedTokens(writer, writer, () -> List.of(neighbour.self()), () -> null);
  private final SharedTokens there =
      new SharedTokens(neighbour, neighbour, () -> List.of(writer.self()), () -> null);

  /** Gives how long the reply was held. */
  private long write(long token) {
    long startNanos = world.nowNanos();
    AtomicBoolean mayReply = new AtomicBoolean();
    here.of(APP)
        .share(
            new Committed(token, null, List.of(), false),
            writer.nowNanos(),
            () -> mayReply.set(true));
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

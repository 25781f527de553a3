package tidemark.gateway.tokens;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.testkit.KnownBug;
import tidemark.testkit.World;

/** In simulated time. */
class TokenMakingTest {
  private static final String SEALED = "sealed";
  private static final long OFFSET = 1_000;
  private static final String NEXT_SEALED = "next";
  private static final long NEXT_OFFSET = 1_000_000;

  private final World world = new World(1);
  private final Tokens tokens = new Tokens(world.start("db-1", "home"), new Stalled());
  private final List<Long> given = new ArrayList<>();
  private boolean isSilent;
  private long closedTs = OFFSET;
  private long paddedTo;

  @Test
  void aReplyWaitsOnlyUntilTheLeaderHasProvedThatNoSiteReads() {
    tokens.await("new", 16, given::add);
    world.runFor(Scheduler.SECONDS);
    assertEquals(List.of(), given);
    isSilent = true;
    tokens.await("new", 64, given::add);
    world.runFor(20 * Scheduler.MILLIS);
    assertEquals(List.of(NEXT_OFFSET + 16, NEXT_OFFSET + 64), given.stream().sorted().toList());
  }

  @Test
  void withNoLeaderItWaitsOutTheBoundOnStaleness() {
    tokens.await("new", 16, given::add);
    world.runFor(2 * Scheduler.SECONDS);
    assertEquals(List.of(), given);
    world.runFor(Scheduler.SECONDS);
    assertEquals(List.of(NEXT_OFFSET + 16), given);
  }

  @Test
  @KnownBug(failsWith = "the next reply waits too")
  void withNoLeaderOnlyTheFirstReplyWaits() {
    tokens.await("new", 16, given::add);
    world.runFor(3 * Scheduler.SECONDS);
    tokens.await("new", 64, given::add);
    world.runFor(Scheduler.SECONDS);
    assertEquals(2, given.size(), "the next reply waits too");
  }

  @Test
  void aTokenStaysGoodIfItsServerLosesTheEndOfItsLog() {
    long issued = tokens.of(SEALED, 800);
    assertTrue(tokens.of(SEALED, 400) >= issued);
    assertFalse(tokens.isAhead(issued, SEALED, 400));
    assertTrue(tokens.isAhead(issued + 1, SEALED, 400));
    assertEquals(0, paddedTo);
    world.runFor(2 * Scheduler.SECONDS);
    tokens.of(SEALED, 480);
    assertEquals(800, paddedTo);
  }

  @Test
  void tokensRiseWhileTheLogIsShortOfThem() {
    tokens.of(SEALED, 800);
    world.runFor(2 * Scheduler.SECONDS);
    long first = tokens.of(SEALED, 400);
    assertEquals(first, tokens.of(SEALED, 400));
    assertTrue(tokens.of(SEALED, 480) > first);
  }

  @Test
  void aForeseenTokenStaysGoodIfItsServerIsReplacedBeforeAnySeal() {
    isSilent = true;
    tokens.await("new", 800, given::add);
    world.runFor(20 * Scheduler.MILLIS);
    long foreseen = given.getFirst();
    assertFalse(tokens.isAhead(foreseen, NEXT_SEALED, 400));
    assertTrue(tokens.isAhead(foreseen + 8, NEXT_SEALED, 400));
    assertTrue(NEXT_OFFSET + paddedTo + 1 >= foreseen);
    assertTrue(tokens.of(NEXT_SEALED, 480) > foreseen);
  }

  @Test
  void aTokenThatACacheRemembersOutlastsItsServerAndItsHomeNode() {
    long foreseen = NEXT_OFFSET + 800;
    tokens.onIssued(foreseen);
    tokens.onIssued(0);
    assertFalse(tokens.isAhead(foreseen, NEXT_SEALED, 400));
    assertTrue(tokens.isAhead(foreseen + 8, NEXT_SEALED, 400));
    assertEquals(foreseen, NEXT_OFFSET + paddedTo + 1);
    assertTrue(tokens.of(NEXT_SEALED, 480) > foreseen);
  }

  @Test
  @KnownBug(failsWith = "another node refuses it")
  void aForeseenTokenOutlastsItsServerAndItsHomeNode() {
    isSilent = true;
    tokens.await("new", 800, given::add);
    world.runFor(20 * Scheduler.MILLIS);
    Tokens others = new Tokens(world.start("db-2", "home"), new Stalled());
    assertFalse(others.isAhead(given.getFirst(), NEXT_SEALED, 400), "another node refuses it");
  }

  @Test
  void noneIsGivenWhileTheMirrorSealsOnAnotherServer() {
    tokens.await("new", 16, given::add);
    for (int i = 0; i < 15; i++) {
      closedTs++;
      world.runFor(Scheduler.SECONDS);
    }
    assertEquals(List.of(), given);
  }

  private final class Stalled implements Timeline {
    @Override
    public long closedTs() {
      return closedTs;
    }

    @Override
    public long tokenOf(String serverStart, long position) {
      return switch (serverStart) {
        case SEALED -> OFFSET + position + 1;
        case NEXT_SEALED -> NEXT_OFFSET + position + 1;
        default -> 0;
      };
    }

    @Override
    public long foreseenToken(long position) {
      return NEXT_OFFSET + position;
    }

    @Override
    public void proveSilence(Reply<Long> reply) {
      if (isSilent) {
        reply.succeed(OFFSET);
      } else {
        reply.fail(new SqlException("72000", "sites may be reading"));
      }
    }

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long lagNanos() {
      return 0;
    }

    @Override
    public boolean canMakeTokens() {
      return true;
    }

    @Override
    public void readPosition(InetSocketAddress server, Reply<Long> reply) {}

    @Override
    public void hurry(String site) {}

    @Override
    public void padLog(String serverStart, long position) {
      paddedTo = position;
    }

    @Override
    public void expectWrites() {}

    @Override
    public void hurryTo(String site, long token) {}
  }
}

package tidemark.gateway.tokens;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.connect.Machine;
import tidemark.sql.catalog.Origin;
import tidemark.testkit.World;

/** In simulated time. */
class TokenMakingTest {
  private static final String SEALED = "sealed";
  private static final long OFFSET = 1_000;
  private static final String NEXT_SEALED = "next";
  private static final long NEXT_OFFSET = OFFSET + Origin.LEAP;

  private final World world = new World(1);
  private Instant wallClock = Instant.EPOCH;
  private final List<String> silentMembers = new ArrayList<>();
  private final List<Offsets> nodes = new ArrayList<>();
  private final Tokens tokens = startNode("db-1");
  private final List<Long> given = new ArrayList<>();

  private long closedTs = OFFSET;
  private long paddedTo;

  @Test
  void aReplyWaitsOnlyUntilTheOffsetIsAgreed() {
    silentMembers.add("db-2");
    tokens.await(sighted("new"), 16, given::add);
    world.runFor(Scheduler.SECONDS);
    assertEquals(List.of(), given);
    silentMembers.clear();
    world.runFor(20 * Scheduler.MILLIS);
    tokens.await(sighted("new"), 64, given::add);
    world.runFor(20 * Scheduler.MILLIS);
    assertEquals(List.of(NEXT_OFFSET + 17, NEXT_OFFSET + 65), given.stream().sorted().toList());
  }

  @Test
  void withNoAgreementItWaitsOutTheBoundOnStaleness() {
    silentMembers.add("db-2");
    tokens.await(sighted("new"), 16, given::add);
    world.runFor(2 * Scheduler.SECONDS);
    assertEquals(List.of(), given);
    world.runFor(Scheduler.SECONDS);
    assertEquals(List.of(NEXT_OFFSET + 17), given);
  }

  @Test
  void aTokenStaysGoodIfItsServerLosesTheEndOfItsLog() {
    long issued = tokens.of(sighted(SEALED), 800);
    assertTrue(tokens.of(sighted(SEALED), 400) >= issued);
    assertFalse(tokens.isAhead(issued, SEALED, 400));
    assertTrue(tokens.isAhead(issued + 1, SEALED, 400));
    assertEquals(0, paddedTo);
    world.runFor(2 * Scheduler.SECONDS);
    tokens.of(sighted(SEALED), 480);
    assertEquals(800, paddedTo);
  }

  @Test
  void aDirectWritersTokenStaysGoodIfACrashLosesTheEndOfTheLog() {
    readBoard(400);
    long end = 400 + Offsets.MAX_PADDED_BYTES;
    assertTrue(tokens.isAhead(tokens.exactly(sighted(SEALED), end + 400), SEALED, end));

    nodes.getFirst().onBoardLost();
    assertATokenBeyondTheEndIsGood(end);
  }

  @Test
  void aTokenBeyondTheEndOfTheLogStaysGoodIfTheHomeNodeHasRestartedSince() {
    assertATokenBeyondTheEndIsGood(400);
  }

  private void assertATokenBeyondTheEndIsGood(long end) {
    readBoard(end);
    long direct = tokens.exactly(sighted(SEALED), end + 400);
    assertFalse(tokens.isAhead(direct, SEALED, end));
    assertFalse(tokens.isUnforeseen(direct, SEALED, end));
    assertEquals(end + 400, paddedTo);
    assertTrue(tokens.of(SEALED, end + 80) > direct);
    assertTrue(tokens.isAhead(direct + Offsets.MAX_PADDED_BYTES, SEALED, end + 400));
  }

  private void readBoard(long position) {
    nodes
        .getFirst()
        .onReading(
            new Offsets.Reading(
                SEALED, world.nowNanos(), position, 0, List.of(), 0, 0, false, true));
  }

  @Test
  void tokensRiseWhileTheLogIsShortOfThem() {
    tokens.of(sighted(SEALED), 800);
    world.runFor(2 * Scheduler.SECONDS);
    long first = tokens.of(sighted(SEALED), 400);
    assertEquals(first, tokens.of(sighted(SEALED), 400));
    assertTrue(tokens.of(sighted(SEALED), 480) > first);
  }

  @Test
  void aTokenStaysGoodIfItsServerIsReplacedBeforeAnySeal() {
    tokens.await(sighted("new"), 800, given::add);
    tokens.await(sighted(NEXT_SEALED), 400, given::add);

    assertFalse(tokens.isAhead(given.getFirst(), NEXT_SEALED, 400));
    assertTrue(tokens.isAhead(given.getLast() + 8, NEXT_SEALED, 400));
    assertTrue(given.getLast() > given.getFirst());
  }

  @Test
  void aTokenThatACacheRemembersOutlastsItsServerAndItsHomeNode() {
    long foreseen = NEXT_OFFSET + 800;
    tokens.onIssued(foreseen);
    tokens.onIssued(0);
    tokens.await(sighted(NEXT_SEALED), 400, given::add);
    assertFalse(tokens.isAhead(foreseen, NEXT_SEALED, 400));
    assertTrue(tokens.isAhead(foreseen + 8, NEXT_SEALED, 400));
    assertEquals(foreseen, NEXT_OFFSET + paddedTo + 1);
    assertTrue(tokens.of(sighted(NEXT_SEALED), 480) > foreseen);
  }

  @Test
  void aTokenOutlastsItsServerAndItsHomeNode() {
    tokens.await(sighted("new"), 800, given::add);
    wallClock = Instant.parse("2027-01-01T00:00:00Z");
    Tokens others = startNode("db-2");
    others.await(sighted(NEXT_SEALED), 400, given::add);

    assertFalse(others.isAhead(given.getFirst(), NEXT_SEALED, 400), "another node refuses it");
    assertTrue(given.getLast() > given.getFirst());
    assertTrue(others.isAhead(given.getLast() + 8, NEXT_SEALED, 400));
  }

  @Test
  void noneIsGivenWhileTheMirrorSealsOnAnotherServer() {
    silentMembers.add("db-2");
    tokens.await(sighted("new"), 16, given::add);
    for (int i = 0; i < 15; i++) {
      closedTs++;
      world.runFor(Scheduler.SECONDS);
    }
    assertEquals(List.of(), given);
  }

  @Test
  void justAfterACrashAnotherClustersTokenMayBeALittleAhead() {
    Offsets offsets = newOffsets();
    Tokens beside = startNode("db-2", offsets);
    offsets.onBoardLost();
    offsets.onReading(
        new Offsets.Reading(SEALED, world.nowNanos(), 400, 0, List.of(), 0, 0, true, true));
    long others = OFFSET + 801;
    assertFalse(beside.isAhead(others, SEALED, 400));
    assertTrue(beside.isUnforeseen(others, SEALED, 400));
    assertTrue(beside.isAhead(others + Offsets.MAX_PADDED_BYTES, SEALED, 400));

    for (int i = 0; i < 11; i++) {
      world.runFor(Scheduler.SECONDS);
      offsets.onReading(
          new Offsets.Reading(SEALED, world.nowNanos(), 400, 0, List.of(), 0, 0, true, true));
    }
    assertTrue(beside.isAhead(others, SEALED, 400));
  }

  /** A session's connection shows that the server has no other cluster. */
  private String sighted(String server) {
    nodes.forEach(node -> node.onSighting(server, world.nowNanos(), false));
    return server;
  }

  /** It cannot read the board, and has agreed on the first server with itself. */
  private Tokens startNode(String name) {
    return startNode(name, newOffsets());
  }

  private Offsets newOffsets() {
    Machine clock =
        (Machine)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Machine.class},
                (_, method, _) ->
                    method.getName().equals("now") ? wallClock : (Object) world.nowNanos());
    Offsets offsets =
        new Offsets(clock, () -> silentMembers, new Claim(SEALED, OFFSET), Duration.ZERO);
    world.runFor(3 * Scheduler.SECONDS);
    nodes.add(offsets);
    offsets.propose(sighted(SEALED), 0);
    return offsets;
  }

  private Tokens startNode(String name, Offsets offsets) {
    return new Tokens(
        world.start(name, "home"), new Stalled(), offsets, (_, position) -> paddedTo = position);
  }

  private final class Stalled implements Timeline {
    @Override
    public long closedTs() {
      return closedTs;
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
    public void hurry(String site) {}

    @Override
    public void expectWrites() {}

    @Override
    public void hurryTo(String site, long token) {}
  }
}

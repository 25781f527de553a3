package tidemark.frontend.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.testkit.KnownBug;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** When a write's reply may leave, with one other node in its site. */
class SharedTokensTest {
  private static final Role APP = new Role("app", "shop");

  private final World world = new World(1);
  private final SimNode writer = world.start("eu-1", "eu");
  private final SimNode neighbour = world.start("eu-2", "eu");
  private final List<Peer> knownHere = new ArrayList<>(List.of(neighbour.self()));
  private final List<Peer> knownThere = new ArrayList<>(List.of(writer.self()));
  private final List<Long> reads = new ArrayList<>();
  private boolean isProved = true;
  private boolean isEnrolled;
  private SharedTokens here = new SharedTokens(writer, writer, () -> knownHere, world.newRandom());
  private final SharedTokens there =
      new SharedTokens(neighbour, neighbour, () -> knownThere, world.newRandom());

  @BeforeEach
  void becomeKnown() {
    here.proveBy(_ -> isProved ? 1 : 0, _ -> isEnrolled);
    world.runFor(3 * SECONDS);
  }

  private void loseHome() {
    isProved = false;
    world.runFor(3 * SECONDS);
  }

  /** From now on the writes go through a node that has just started, and knows nobody. */
  private void startNewcomer() {
    SimNode newcomer = world.start("eu-3", "eu");
    knownHere.clear();
    isProved = false;
    here = new SharedTokens(newcomer, newcomer, () -> knownHere, world.newRandom());
    here.proveBy(_ -> isProved ? 1 : 0, _ -> isEnrolled);
  }

  /** Gives how long the reply was held. */
  private long write(long token) {
    long startNanos = world.nowNanos();
    AtomicBoolean mayReply = new AtomicBoolean();
    boolean waits =
        here.of(APP)
            .share(new Committed(token, true, false), writer.nowNanos(), () -> mayReply.set(true));
    assertTrue(!waits || world.runUntil(mayReply::get, 2100 * MILLIS));
    return world.nowNanos() - startNanos;
  }

  private long tokenThere() {
    return there.of(APP).forAll(neighbour.nowNanos());
  }

  private void readThere() {
    SharedToken shared = there.of(APP);
    long arrivalNanos = neighbour.nowNanos();
    Runnable read = () -> reads.add(tokenThere());
    if (shared.isCompleteAt(arrivalNanos)) {
      read.run();
    } else {
      shared.whenCompleteAt(arrivalNanos, read);
    }
  }

  private long awaitRead() {
    readThere();
    assertTrue(world.runUntil(() -> !reads.isEmpty(), SECONDS));
    return reads.removeFirst();
  }

  private void acquaint() {
    var _ = awaitRead();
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
    fourth.listen(Network.Service.LEASES, (_, _) -> hasHeard.set(true));
    new SharedTokens(third, third, () -> List.of(fourth.self()), world.newRandom()).keepGreeting();
    assertTrue(world.runUntil(hasHeard::get, SECONDS));
  }

  @Test
  void aNeighbourThatIsCutOffShowsTheWriteOrNothing() {
    acquaint();
    var _ = world.links().cut((_, _) -> true);
    write(7);

    readThere();
    readThere();
    world.runFor(SECONDS);
    assertEquals(List.of(), reads);

    there.proveBy(_ -> 8, _ -> false);
    world.runFor(10 * MILLIS);
    assertEquals(List.of(8L, 8L), reads);
  }

  @Test
  void aLostLastNoticeIsMadeUpForByTheNextLease() {
    acquaint();
    AtomicBoolean isCut = new AtomicBoolean(true);
    var _ = world.links().cut((_, _) -> isCut.get());
    write(7);
    isCut.set(false);
    assertEquals(7, awaitRead());
  }

  @Test
  void aJoiningNeighbourShowsAWriteOfWhichItWasNotTold() {
    knownHere.clear();
    here.of(APP).share(Committed.ofRows(7), writer.nowNanos(), () -> {});
    assertEquals(7, awaitRead());
  }

  @Test
  void aWriterThatHasStoppedCostsOneProof() {
    acquaint();
    AtomicBoolean isCut = new AtomicBoolean(true);
    var _ = world.links().cut((_, _) -> isCut.get());
    write(7);
    isCut.set(false);
    assertTrue(world.runUntil(here.leave()::isDone, SECONDS));
    knownThere.clear();
    readThere();
    world.runFor(100 * MILLIS);
    assertEquals(List.of(), reads);

    there.proveBy(_ -> 8, _ -> false);
    world.runFor(100 * MILLIS);
    assertEquals(List.of(8L), reads);
    assertTrue(there.of(APP).isCompleteAt(neighbour.nowNanos()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1500, 1700, 1900, 2100, 10_000})
  void aWriteThroughANodeThatItsSiteHasDroppedIsSeen(int millisLater) {
    acquaint();
    there.keepGreeting();
    AtomicLong committedNanos = new AtomicLong(Long.MAX_VALUE);
    there.proveBy(nanos -> nanos >= committedNanos.get() ? 7 : 1, _ -> false);
    var _ = world.links().cut((_, _) -> true);
    isProved = false;
    knownHere.clear();
    knownThere.clear();
    acquaint();
    world.runFor(millisLater * MILLIS);
    acquaint();

    committedNanos.set(neighbour.nowNanos());
    assertIsSeen(7);
  }

  @Test
  void aWriteWaitsForNoNeighbourThatLeftWhileHomeGaveNoProofs() {
    here.keepGreeting();
    acquaint();
    loseHome();
    assertTrue(world.runUntil(there.leave()::isDone, SECONDS));
    var _ = world.links().cut((_, _) -> true);
    knownHere.clear();
    world.runFor(10 * SECONDS);
    assertTrue(write(7) <= 10 * MILLIS, "it waits for a cache that has left");
  }

  @Test
  void norForOneThatDiedIfHomeHasThisOneOnItsRoll() {
    isEnrolled = true;
    loseHome();
    neighbour.powerOff();
    assertTrue(write(7) < 11 * MILLIS);
    knownHere.clear();
    world.runFor(10 * SECONDS);
    assertEquals(0, write(8));
  }

  @KnownBug(failsWith = "it waits for a cache that is dead")
  void norForOneThatDiedWhileHomeHasNoLeader() {
    loseHome();
    neighbour.powerOff();
    knownHere.clear();
    world.runFor(10 * SECONDS);
    assertTrue(write(7) <= 10 * MILLIS, "it waits for a cache that is dead");
  }

  /** After 2 s the bound on staleness covers it. */
  private void assertIsSeen(long token) {
    assertTrue(write(token) >= 2 * SECONDS || awaitRead() == token, "a read may miss the write");
  }

  @Test
  void aNewcomerHoldsAWriteUntilItHasFoundItsSite() {
    startNewcomer();
    writer.schedule(
        300 * MILLIS,
        () -> {
          knownHere.add(neighbour.self());
          isProved = true;
        });
    assertTrue(write(7) < SECONDS);
    assertEquals(7, tokenThere());
  }

  @KnownBug(failsWith = "a read may miss the write")
  void soDoesOneThatNoLeaderHearsOf() {
    startNewcomer();
    world.runFor(10 * SECONDS);
    assertIsSeen(7);
  }

  @Test
  void aNodeThatWasPausedTellsThoseWhoHaveJoinedMeanwhile() {
    knownHere.clear();
    knownThere.clear();
    world.runFor(SECONDS);
    writer.pause();
    loseHome();
    writer.resume();
    writer.schedule(
        300 * MILLIS,
        () -> {
          knownHere.add(neighbour.self());
          isProved = true;
        });
    write(7);
    assertEquals(7, tokenThere());
  }

  @Test
  void aForwardedWriteIsRepeatedToANeighbourThatMayNotKnowItsCache() {
    loseHome();
    knownThere.clear();
    AtomicBoolean isCut = new AtomicBoolean(true);
    var _ = world.links().cut((_, _) -> isCut.get());
    AtomicBoolean mayReply = new AtomicBoolean();
    here.tellStrangers(7, () -> mayReply.set(true));
    assertFalse(world.runUntil(mayReply::get, SECONDS));
    isCut.set(false);
    assertTrue(world.runUntil(mayReply::get, 100 * MILLIS));
    assertEquals(7, tokenThere());
  }

  @Test
  void withoutHomeAWriteWaitsOnlyForItsNeighboursAnswers() {
    loseHome();
    assertTrue(write(7) < 10 * MILLIS);
    assertEquals(7, tokenThere());
  }

  /** Home names each half's relay to the other, so they stay neighbours that never answer. */
  @Test
  void inASplitSiteWritesStayPromptAndEachReadTakesALaterProof() {
    acquaint();
    AtomicLong committed = new AtomicLong(1);
    there.proveBy(
        nanos -> neighbour.nowNanos() - nanos >= 250 * MILLIS ? committed.get() : 0, _ -> false);
    var _ = world.links().cut((_, _) -> true);
    for (int i = 0; i < 40; i++) {
      knownThere.clear();
      // The other half drops the writer a second before home names it.
      if (i < 2 || i >= 6) {
        knownThere.add(writer.self());
      }
      assertTrue(write(committed.incrementAndGet()) < 11 * MILLIS);
      assertEquals(committed.get(), awaitRead());
    }
  }

  @Test
  void steadyReadsNeverWaitForALeaseNorForAnotherRolesWrites() {
    acquaint();
    SharedToken other = there.of(new Role("reports", "shop"));
    for (int token = 1; token < 100; token++) {
      assertTrue(other.isCompleteAt(neighbour.nowNanos()));
      assertEquals(0, other.forAll(neighbour.nowNanos()));
      write(token);
      world.runFor(MILLIS);
    }
  }

  @Test
  void aNeighbourThatWasLateIsAwaitedWhileItHoldsALease() {
    neighbour.pause();
    write(7);
    neighbour.resume();
    acquaint();
    var _ = world.links().cut((_, _) -> true);
    write(8);
    assertFalse(there.of(APP).isCompleteAt(neighbour.nowNanos()));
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

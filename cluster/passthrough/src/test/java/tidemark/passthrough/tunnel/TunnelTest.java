package tidemark.passthrough.tunnel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.net.Peer;
import tidemark.testkit.KnownBug;
import tidemark.testkit.SimNode;
import tidemark.testkit.Weather;
import tidemark.testkit.World;

class TunnelTest {
  /** One end of a stream, which consumes at once unless it is stuck. */
  private static final class End implements Stream.Listener {
    final ByteArrayOutputStream received = new ByteArrayOutputStream();
    @Nullable Stream stream;
    boolean isStuck;
    boolean isWaiting;
    boolean hasEnded;
    int interrupts;
    int segments;
    boolean isOverdue;
    boolean isStalled;
    boolean isForsaken;
    boolean awaitsTurn;

    /** How much of what it has received it has been permitted to start. */
    int started;

    Stream stream() {
      return Objects.requireNonNull(stream);
    }

    @Override
    public void onBytes(byte[] bytes) {
      received.writeBytes(bytes);
      segments++;
      onPermitted();
      if (!isStuck) {
        stream().consumed(received.size());
      }
    }

    @Override
    public void onConsumed(long totalBytes) {}

    @Override
    public void onPermitted() {
      started = stream().mayStart() ? received.size() : started;
    }

    @Override
    public void onForsaken() {
      isForsaken = true;
    }

    @Override
    public void onInterrupt() {
      interrupts++;
    }

    @Override
    public boolean isWaiting() {
      return isWaiting;
    }

    @Override
    public boolean isStalled() {
      return isStalled;
    }

    @Override
    public boolean awaitsTurn() {
      return awaitsTurn;
    }

    @Override
    public void onOverdue() {
      isOverdue = true;
    }

    @Override
    public void onEnd() {
      hasEnded = true;
    }
  }

  private static final class Rig {
    final World world;
    final List<End> accepted = new ArrayList<>();
    final List<Long> issued = new ArrayList<>();
    final SimNode node;
    final SiteEnd site;
    SimNode home;

    Rig(long seed, Weather weather) {
      world = new World(seed);
      world.links().setRoundTrip("eu", 80 * MILLIS);
      world.links().setWeather(Weather.CALM, weather);
      home = startHome();
      Peer replica = home.self();
      node = world.start("eu-1", "eu");
      site = new SiteEnd(node, node, List.of(replica), () -> replica, world.newRandom(), () -> {});
      site.setWanted(true);
    }

    SimNode startHome() {
      SimNode node = world.start("db-1", "home");
      HomeEnd tunnel =
          new HomeEnd(
              node,
              node,
              world.newRandom(),
              (_, wishes) -> wishes,
              (_, stream) -> {
                End end = new End();
                end.stream = stream;
                accepted.add(end);
                return end;
              });
      tunnel.speakFor(
          new HomeEnd.Gateway() {
            @Override
            public ServerHistory compare(long highestTs, List<String> failovers) {
              issued.add(highestTs);
              return ServerHistory.NONE;
            }
          });
      return node;
    }

    End open(byte[] first) {
      await(site::isReachable);
      End end = new End();
      end.stream = site.open(end);
      end.stream().write(first);
      return end;
    }

    void await(BooleanSupplier condition) {
      assertTrue(world.runUntil(condition, 120 * SECONDS));
    }
  }

  private static final Weather STORM = new Weather(0.05, 0.05, 0.2, 300 * MILLIS);

  /** The pause may end at any time, and its machine's elapsed time may stand still meanwhile. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeThatWakesStartsOnlyWhatItsSiteHasKept(boolean stopsClock) {
    for (long pauseNanos = 0; pauseNanos < 7 * SECONDS; pauseNanos += 130 * MILLIS) {
      for (long patienceNanos : List.of(0L, 2 * SECONDS, 4 * SECONDS)) {
        Rig rig = new Rig(pauseNanos, Weather.CALM);
        rig.await(rig.site::isReachable);
        Runnable pause = stopsClock ? rig.home::freeze : rig.home::pause;
        pause.run();
        End far = rig.open(new byte[0]);
        far.stream().expectAnswerAt(rig.node.nowNanos() + patienceNanos);
        far.stream().write(new byte[1]);
        rig.world.runFor(pauseNanos);
        boolean wasGivenUp = far.hasEnded;
        rig.home.resume();
        rig.world.runFor(2 * SECONDS);
        boolean hasStarted = rig.accepted.stream().anyMatch(home -> home.started > 0);
        assertTrue(wasGivenUp ? !hasStarted : hasStarted || far.hasEnded, "woke at " + pauseNanos);
      }
    }
  }

  @Test
  void homeForsakesTheStreamOfALostSiteWhenThatGivesItUp() {
    for (long lostNanos = 100 * MILLIS; lostNanos < 7 * SECONDS; lostNanos += 130 * MILLIS) {
      Rig rig = new Rig(lostNanos, Weather.CALM);
      End far = rig.open(new byte[0]);
      far.stream().expectAnswerAt(rig.node.nowNanos() + 4 * SECONDS);
      far.stream().write(new byte[1]);
      rig.world.runFor(lostNanos);
      assertFalse(rig.accepted.getFirst().isForsaken);
      rig.world.links().cutSite("eu");
      rig.await(() -> far.hasEnded);
      assertFalse(rig.accepted.getFirst().stream().mayStart(), "lost at " + lostNanos);
      rig.world.runFor(300 * MILLIS);
      assertTrue(rig.accepted.getFirst().isForsaken, "lost at " + lostNanos);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 3_600})
  void homeForsakesNoStreamBecauseItsClockIsSetForward(long seconds) {
    for (long stepNanos = 5 * SECONDS; stepNanos < 6 * SECONDS; stepNanos += 130 * MILLIS) {
      Rig rig = new Rig(stepNanos, Weather.CALM);
      rig.open(new byte[1]);
      rig.world.runFor(stepNanos);
      rig.home.stepWallClock(seconds * 1_000_000);
      rig.world.runFor(10 * SECONDS);
      assertFalse(rig.accepted.getFirst().isForsaken, "set at " + stepNanos);
    }
  }

  @Test
  void aSiteDoesNotTakeAStallOfItsOwnForHomesSilence() {
    for (long startNanos = 2 * SECONDS; startNanos < 5 * SECONDS; startNanos += 70 * MILLIS) {
      Rig rig = new Rig(startNanos, Weather.CALM);
      End far = ask(rig);
      rig.world.runFor(startNanos);
      rig.node.pause();
      rig.world.runFor(1_500 * MILLIS);
      rig.node.resume();
      rig.world.runFor(5 * SECONDS);
      assertFalse(far.hasEnded, "stalled at " + startNanos);
    }
  }

  /** Opens a stream whose answer is due in 4 s. */
  private static End ask(Rig rig) {
    End far = rig.open(new byte[] {1});
    far.stream().expectAnswerAt(rig.node.nowNanos() + 4 * SECONDS);
    return far;
  }

  /** Its first segment is sent now, and home is paused so much later. */
  private static End queueAndPause(Rig rig, long pauseNanos) {
    End far = ask(rig);
    rig.world.runFor(SECONDS);
    rig.accepted.getFirst().awaitsTurn = true;
    rig.world.runFor(pauseNanos - SECONDS);
    rig.home.pause();
    return far;
  }

  private static void assertOutlastsStall(long fromMillis, long toMillis) {
    Rig rig = new Rig(fromMillis, Weather.CALM);
    End far = queueAndPause(rig, fromMillis * MILLIS);
    rig.world.runFor((toMillis - fromMillis) * MILLIS);
    rig.home.resume();
    rig.world.runFor(5 * SECONDS);
    assertFalse(far.hasEnded, "lost in a stall from " + fromMillis);
    assertTrue(rig.accepted.getFirst().stream().mayStart());
  }

  @Test
  void aStreamInAMovingQueueOutlastsAShortStallOfHomes() {
    for (long fromMillis = 1_300; fromMillis < 6_000; fromMillis += 70) {
      assertOutlastsStall(fromMillis, fromMillis < 3_700 ? 4_500 : fromMillis + 2_500);
    }
  }

  /** A home that had died would look the same until the error is due. */
  @KnownBug(failsWith = "lost in a stall")
  void aQueuedStreamOutlastsAStallThatCoversTheLastSecondBeforeItsErrorIsDue() {
    assertOutlastsStall(3_400, 5_000);
  }

  @Test
  void aQueuedStreamEndsWithinFiveSecondsOfALongStall() {
    for (long startNanos = 1_300 * MILLIS; startNanos < 6 * SECONDS; startNanos += 70 * MILLIS) {
      Rig rig = new Rig(startNanos, Weather.CALM);
      End far = queueAndPause(rig, startNanos);
      rig.world.runFor(4_500 * MILLIS);
      assertTrue(far.hasEnded, "stalled at " + startNanos);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 900, 2_500})
  void aSlowLinkKeepsItsPermits(long roundTripMillis) {
    Rig rig = new Rig(1, Weather.CALM);
    rig.world.links().setRoundTrip("eu", roundTripMillis * MILLIS);
    rig.world.runFor(20 * SECONDS);
    rig.open(new byte[1]);
    rig.await(() -> !rig.accepted.isEmpty());
    End home = rig.accepted.getFirst();
    assertFalse(
        rig.world.runUntil(() -> home.isForsaken || !home.stream().mayStart(), 10 * SECONDS));
  }

  @Test
  void aBurstOfShortWritesCrossesInFewSegments() {
    Rig rig = new Rig(1, Weather.CALM);
    End sender = rig.open(new byte[] {1});
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    sent.write(1);
    for (int i = 0; i < 40_000; i++) {
      byte[] notice = "%080d".formatted(i).getBytes(StandardCharsets.US_ASCII);
      sent.writeBytes(notice);
      sender.stream().write(notice);
    }
    rig.await(
        () -> !rig.accepted.isEmpty() && rig.accepted.getFirst().received.size() == sent.size());
    End receiver = rig.accepted.getFirst();
    assertArrayEquals(sent.toByteArray(), receiver.received.toByteArray());
    assertTrue(receiver.segments < 4_000, receiver.segments + " segments");
  }

  @Test
  void anOverdueStreamEndsEarlyOnlyIfItsReplicaIsSilent() {
    Rig rig = new Rig(1, Weather.CALM);
    End due = rig.open(new byte[] {1});
    End early = rig.open(new byte[] {1});
    End running = rig.open(new byte[] {1});
    long nowNanos = rig.node.nowNanos();
    running.stream().expectAnswerAt(nowNanos + SECONDS);
    due.stream().expectAnswerAt(nowNanos + 2_500 * MILLIS);
    early.stream().expectAnswerAt(nowNanos + 10 * SECONDS);
    rig.world.runFor(2 * SECONDS);
    rig.world.links().cutSite("eu");
    rig.world.runFor(600 * MILLIS);
    assertFalse(due.hasEnded || early.hasEnded || running.hasEnded);

    rig.world.runFor(SiteEnd.DOUBT_NANOS);
    assertTrue(due.hasEnded);
    assertFalse(early.hasEnded || running.hasEnded);
  }

  /** Whenever home is lost, a stream ends in time unless home had heard that it was overdue. */
  @Test
  void homeHearsInTimeOfAnOverdueStreamOrTheStreamEnds() {
    for (long lostNanos = 0; lostNanos < 5 * SECONDS; lostNanos += 70 * MILLIS) {
      Rig rig = new Rig(lostNanos, Weather.CALM);
      End far = ask(rig);
      rig.world.runFor(lostNanos);
      rig.world.links().cutSite("eu");
      boolean hasHeard = rig.accepted.stream().anyMatch(home -> home.isOverdue);
      assertTrue(hasHeard ? lostNanos > 3_500 * MILLIS : lostNanos < 3_700 * MILLIS);
      rig.world.runFor(Math.max(0, 4_750 * MILLIS - lostNanos));
      assertTrue(far.hasEnded || hasHeard, "lost at " + lostNanos);
      assertFalse(far.hasEnded && lostNanos > 3_900 * MILLIS, "lost at " + lostNanos);
    }
  }

  /** Home may be lost at any time, or never. */
  @Test
  void aStreamForWhichHomeRunsNothingEndsWithinFiveSeconds() {
    for (long lostNanos = 0; lostNanos <= 4_900 * MILLIS; lostNanos += 70 * MILLIS) {
      Rig rig = new Rig(lostNanos, Weather.CALM);
      End far = rig.open(new byte[] {1});
      long startNanos = rig.node.nowNanos();
      far.stream().expectAnswerAt(startNanos + 4 * SECONDS);
      rig.await(() -> !rig.accepted.isEmpty());
      rig.accepted.getFirst().isStalled = true;
      rig.world.after(lostNanos, () -> rig.world.links().cutSite("eu"));
      rig.await(() -> far.hasEnded);
      assertTrue(rig.node.nowNanos() - startNanos < 4_800 * MILLIS, "lost at " + lostNanos);
    }
  }

  /** As when home comes back just before the site would have given up, and is lost again. */
  @Test
  void aStreamThatOpensAtTheLastMomentEndsInTimeUnlessHomeRunsItsStatement() {
    for (long waitedNanos = 3 * SECONDS;
        waitedNanos <= 4_050 * MILLIS;
        waitedNanos += 70 * MILLIS) {
      for (boolean isLost : List.of(true, false)) {
        Rig rig = new Rig(waitedNanos, Weather.CALM);
        rig.world.links().setRoundTrip("eu", 250 * MILLIS);
        rig.world.runFor(waitedNanos);
        End far = rig.open(new byte[] {1});
        far.stream().expectAnswerAt(rig.node.nowNanos() - waitedNanos + 4 * SECONDS);
        if (isLost) {
          rig.world.links().cutSite("eu");
        }
        rig.world.runFor(4_950 * MILLIS - waitedNanos);
        assertEquals(isLost, far.hasEnded, "opened at " + waitedNanos);
      }
    }
  }

  @Test
  void anAnswerThatKeepsComingIsWaitedForThoughHomeHoldsEachPart() {
    Rig rig = new Rig(1, Weather.CALM);
    End far = ask(rig);
    far.isWaiting = true;
    rig.await(() -> !rig.accepted.isEmpty());
    End home = rig.accepted.getFirst();
    home.isStalled = true;
    for (int i = 0; i < 20; i++) {
      home.stream().write(new byte[] {2});
      rig.world.runFor(400 * MILLIS);
    }
    assertFalse(far.hasEnded);
  }

  @KnownBug(failsWith = "no error within 5 s")
  void aStreamWhoseHomeIsLostAfterVouchingForItEndsWithinFiveSeconds() {
    Rig rig = new Rig(1, Weather.CALM);
    End far = ask(rig);
    rig.world.runFor(4_900 * MILLIS);
    rig.world.links().cutSite("eu");
    rig.world.runFor(100 * MILLIS);
    assertTrue(far.hasEnded, "no error within 5 s");
  }

  @Test
  void anAnswerThatStallsAgainAfterOneLatePartEndsWithinFiveSeconds() {
    Rig rig = new Rig(1, Weather.CALM);
    End far = ask(rig);
    far.isWaiting = true;
    rig.world.runFor(SECONDS);
    End home = rig.accepted.getFirst();
    home.isStalled = true;
    rig.world.runFor(3_500 * MILLIS);
    home.stream().write(new byte[] {2});
    rig.world.runFor(500 * MILLIS);
    assertTrue(far.hasEnded, "no error within 5 s");
  }

  @Test
  void aLaterRequestOfAStreamIsOverdueAsItsFirstIs() {
    Rig rig = new Rig(1, Weather.CALM);
    End waiting = rig.open(new byte[] {1});
    End idle = rig.open(new byte[] {1});
    rig.await(() -> rig.accepted.size() == 2);
    rig.accepted.forEach(home -> home.stream().write(new byte[] {2}));
    rig.await(() -> waiting.received.size() + idle.received.size() == 2);
    waiting.isWaiting = true;
    waiting.stream().expectAnswerAt(rig.node.nowNanos() + SECONDS);
    idle.stream().expectAnswerAt(rig.node.nowNanos() + SECONDS);
    rig.world.links().cutSite("eu");

    rig.world.runFor(2 * SECONDS);
    assertTrue(waiting.hasEnded);
    assertFalse(idle.hasEnded);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void bytesArriveOnceAndInOrderBothWays(long seed) {
    Rig rig = new Rig(seed, STORM);
    byte[] bytes = new byte[2 * Stream.WINDOW_BYTES];
    new Random(seed).nextBytes(bytes);
    End far = rig.open(bytes);
    rig.await(() -> !rig.accepted.isEmpty());
    End home = rig.accepted.getFirst();
    home.stream().write(bytes);
    rig.await(() -> home.received.size() + far.received.size() >= 2 * bytes.length);
    assertArrayEquals(bytes, home.received.toByteArray());
    assertArrayEquals(bytes, far.received.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noStreamStartsTwiceWhateverIsRepeatedOrRestarted(long seed) {
    Rig rig = new Rig(seed, STORM);
    Random random = new Random(seed);
    for (int i = 0; i < 500; i++) {
      End far = rig.open(Integer.toString(i).getBytes(StandardCharsets.UTF_8));
      rig.world.after(random.nextLong(2 * SECONDS), far.stream()::close);
      rig.world.runFor(random.nextLong(100 * MILLIS));
      if (i % 50 == 49) {
        rig.home.kill();
        rig.accepted.forEach(end -> end.hasEnded = true);
        rig.home = rig.startHome();
      }
    }
    rig.world.runFor(10 * SECONDS);
    List<String> started =
        rig.accepted.stream()
            .map(end -> end.received.toString(StandardCharsets.UTF_8))
            .filter(text -> !text.isEmpty())
            .toList();
    assertTrue(started.size() > 250);
    assertEquals(Set.copyOf(started).size(), started.size());
    assertTrue(rig.accepted.stream().allMatch(end -> end.hasEnded));
  }

  @Test
  void longTransfersShareAThinLinkAndCrossItOnce() {
    Rig rig = new Rig(1, Weather.CALM);
    int size = 3 << 20;
    List<End> far = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      far.add(rig.open(new byte[1]));
    }
    rig.await(() -> rig.accepted.size() == far.size());
    rig.world.links().setCapacity("eu", 4 << 20);
    AtomicLong carried = new AtomicLong();
    rig.world.links().setTap((_, _, _, _, message) -> carried.addAndGet(message.length));
    rig.accepted.forEach(home -> home.stream().write(new byte[size]));
    rig.world.runFor(6 * SECONDS);
    assertTrue(far.stream().allMatch(end -> end.received.size() > size / 6));
    rig.await(() -> far.stream().allMatch(end -> end.received.size() == size));
    assertTrue(carried.get() < 1.15 * size * far.size(), carried + " bytes");
  }

  @Test
  void aStuckReaderStopsTheWriterButNotAnInterrupt() {
    Rig rig = new Rig(1, Weather.CALM);
    End far = rig.open(new byte[1]);
    rig.await(() -> !rig.accepted.isEmpty());
    End home = rig.accepted.getFirst();
    home.isStuck = true;
    far.stream().write(new byte[3 * Stream.WINDOW_BYTES]);
    far.stream().interrupt();
    rig.world.runFor(20 * SECONDS);
    assertTrue(home.received.size() < Stream.WINDOW_BYTES * 11 / 10);
    assertEquals(1, home.interrupts);

    home.isStuck = false;
    home.stream().consumed(home.received.size());
    rig.await(() -> home.received.size() > 3 * Stream.WINDOW_BYTES);
  }

  @Test
  void aReplicaThatStartsAgainHearsOfTheHighestTokenFirst() {
    Rig rig = new Rig(1, Weather.CALM);
    rig.await(rig.site::isReachable);
    rig.home.kill();
    rig.site.onIssued(9);
    rig.site.onIssued(7);
    rig.world.runFor(2 * SECONDS);
    rig.issued.clear();
    rig.home = rig.startHome();
    rig.await(rig.site::isReachable);
    assertEquals(9, rig.issued.getFirst());
  }

  @Test
  void aCutEndsBothEndsInTime() {
    Rig rig = new Rig(1, Weather.CALM);
    End far = rig.open(new byte[1]);
    rig.await(() -> !rig.accepted.isEmpty());
    rig.world.links().cutSite("eu");
    rig.world.runFor(4_500 * MILLIS);
    assertTrue(far.hasEnded);
    assertFalse(rig.site.isReachable());
    rig.world.runFor(2 * SECONDS);
    assertTrue(rig.accepted.getFirst().hasEnded);
  }

  @Test
  void aReplicaThatIsStartingGetsStreamsOnlyIfNoOtherAnswers() {
    World world = new World(1);
    List<String> takers = new ArrayList<>();
    SimNode starting = world.start("db-1", "home");
    SimNode survivor = world.start("db-2", "home");
    for (SimNode home : List.of(starting, survivor)) {
      new HomeEnd(
              home,
              home,
              world.newRandom(),
              (_, wishes) -> wishes,
              (_, stream) -> {
                takers.add(home.self().name());
                End end = new End();
                end.stream = stream;
                return end;
              })
          .speakFor(
              new HomeEnd.Gateway() {
                @Override
                public boolean isHindered() {
                  return home.equals(starting);
                }
              });
    }
    SimNode node = world.start("eu-1", "eu");
    List<Peer> replicas = List.of(starting.self(), survivor.self());
    SiteEnd site = new SiteEnd(node, node, replicas, starting::self, world.newRandom(), () -> {});
    site.setWanted(true);
    for (int i = 0; i < 2; i++) {
      world.runFor(2 * SECONDS);
      assertTrue(site.isReachable());
      Objects.requireNonNull(site.open(new End())).write(new byte[1]);
      world.runFor(SECONDS);
      survivor.freeze();
    }
    assertEquals(List.of("db-2", "db-1"), takers);
  }
}

package tidemark.transport.quic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.transport.emulator.LinkConditions;
import tidemark.transport.emulator.LinkModel;

/** Runs the congestion control against a modelled link, in simulated time. */
class SitePathTest {
  private static final long STEP_NANOS = Scheduler.MILLIS;
  private static final long ROUND_TRIP_NANOS = 250 * Scheduler.MILLIS;
  private static final long SAMPLE_NANOS = 10 * Scheduler.MILLIS;
  private static final int PACKET_BYTES = 1300;

  private record Answer(long atNanos, long queueNanos, boolean lost) {}

  private final SitePath path = new SitePath(0);
  private final SplittableRandom random = new SplittableRandom(3);
  private final PriorityQueue<Answer> answers =
      new PriorityQueue<>(Comparator.comparingLong(Answer::atNanos));
  private LinkModel link;
  private long nowNanos;
  private long sliceDueNanos;
  private int sliceBytes;
  private double unsentBytes;
  private long queueNanos;
  private long packets;
  private long lost;
  private long hostDelayNanos;
  private boolean pacedLive;

  // Of the last run.
  private double pacedMegabytesPerSecond;
  private double meanQueueMillis;

  private void connect(LinkConditions conditions) {
    link = new LinkModel(conditions, random, nowNanos);
  }

  /** The live lane asks for twice its own size in redundancy. */
  private void run(int seconds, double liveMegabytesPerSecond, boolean withBulk) {
    long pacedBytes = 0;
    long queueSumNanos = 0;
    int steps = (int) (seconds * Scheduler.SECONDS / STEP_NANOS);
    for (int step = 0; step < steps; step++, nowNanos += STEP_NANOS) {
      double live = liveMegabytesPerSecond * 1000;
      pacedLive = path.isOverloaded() || (pacedLive && path.bulkBytesPerSecond() < live * 1000);
      if (!pacedLive) {
        int redundant = (int) (2 * live * path.redundancyShare());
        path.countRedundancy(redundant);
        unsentBytes += live + redundant;
      }
      while ((withBulk || pacedLive) && sliceDueNanos <= nowNanos) {
        unsentBytes += sliceBytes;
        pacedBytes += sliceBytes;
        sliceBytes = path.sliceBytes();
        Lane lane = pacedLive ? Lane.LIVE : Lane.BULK;
        sliceDueNanos = nowNanos + path.reserve(nowNanos, sliceBytes, lane);
      }
      transmit();
      hearAnswers();
      queueSumNanos += queueNanos;
    }
    pacedMegabytesPerSecond = pacedBytes / 1e6 / seconds;
    meanQueueMillis = queueSumNanos / 1e6 / steps;
  }

  private void transmit() {
    for (; unsentBytes >= PACKET_BYTES; unsentBytes -= PACKET_BYTES) {
      packets++;
      long transitNanos = link.transitNanos(nowNanos, PACKET_BYTES);
      boolean dropped = transitNanos == LinkModel.DROPPED;
      long waitNanos = dropped ? queueNanos : transitNanos - ROUND_TRIP_NANOS / 2;
      answers.add(new Answer(nowNanos + ROUND_TRIP_NANOS + waitNanos, waitNanos, dropped));
    }
  }

  private void hearAnswers() {
    while (!answers.isEmpty() && answers.element().atNanos() <= nowNanos) {
      Answer answer = answers.remove();
      if (answer.lost()) {
        lost++;
      } else {
        queueNanos = answer.queueNanos() + hostDelayNanos;
      }
    }
    if (nowNanos % SAMPLE_NANOS == 0) {
      long roundTripNanos = ROUND_TRIP_NANOS + queueNanos;
      path.observe(
          nowNanos,
          new PathMeter.Sample(roundTripNanos, queueNanos, packets * PACKET_BYTES, packets, lost));
      packets = 0;
      lost = 0;
    }
  }

  private static void assertWithin(double low, double high, double actual) {
    assertTrue(actual >= low && actual <= high, actual + " is not from " + low + " to " + high);
  }

  @Test
  void randomLossSlowsNothing() {
    connect(LinkConditions.of(250, 5));
    run(4, 1, true);
    assertWithin(200e6, 300e6, path.bulkBytesPerSecond());
    assertEquals(1, path.redundancyShare());
    assertWithin(0.02, 0.08, path.loss());
  }

  @Test
  void bulkTakesWhatAFullLinkHasLeftAndFollowsItsChanges() {
    for (int megabits : new int[] {200, 80, 400}) {
      connect(LinkConditions.of(250, 1).withBandwidth(megabits));
      run(25, 1, true);
      run(20, 1, true);
      double left = megabits / 8.0 - 3;
      assertWithin(0.7 * left, left, pacedMegabytesPerSecond);
      assertWithin(0, 5, meanQueueMillis);
      assertEquals(1, path.redundancyShare());
    }
  }

  @Test
  void aLinkWithNoBufferIsNotFlooded() {
    connect(LinkConditions.of(250, 1).withBandwidth(200).withQueue(2));
    run(10, 1, true);
    run(20, 1, true);
    assertWithin(15, 25, pacedMegabytesPerSecond);
  }

  @Test
  void redundancyGivesWayOnASmallLinkAndReturnsOnALargeOne() {
    connect(LinkConditions.of(250, 1).withBandwidth(16));
    run(10, 1, false);
    run(20, 1, false);
    assertWithin(0.2, 0.6, path.redundancyShare());
    assertWithin(0, 15, meanQueueMillis);
    assertEquals(0, pacedMegabytesPerSecond);

    connect(LinkConditions.of(250, 1));
    run(15, 1, false);
    assertEquals(1, path.redundancyShare());
  }

  @Test
  void aLinkSmallerThanTheLogCarriesWhatItCanWithAShortQueue() {
    connect(LinkConditions.of(250, 1).withBandwidth(16));
    run(3, 3, false);
    run(3, 3, false);
    assertWithin(1, 2, pacedMegabytesPerSecond);
    run(20, 3, false);
    assertWithin(1.4, 2, pacedMegabytesPerSecond);
    assertWithin(0, 5, meanQueueMillis);
  }

  @Test
  void aBusyMachineCostsNoRedundancyAndDoesNotHideTheLoss() {
    connect(LinkConditions.of(250, 1));
    run(1, 1, false);
    for (int second = 0; second < 30; second++) {
      hostDelayNanos = random.nextLong(10, 100) * Scheduler.MILLIS;
      run(1, 1, true);
      assertEquals(1, path.redundancyShare());
      assertWithin(7, 300, pacedMegabytesPerSecond);
      assertWithin(0.003, 0.03, path.loss());
    }
  }

  @Test
  void aBusyMachineDoesNotKeepALinkSmallAfterOneOverflow() {
    connect(LinkConditions.of(250, 1).withBandwidth(48));
    run(10, 1, true);
    assertTrue(path.bulkBytesPerSecond() < 4e6);
    connect(LinkConditions.of(250, 1));
    for (int second = 0; second < 90; second++) {
      hostDelayNanos = random.nextLong(10, 100) * Scheduler.MILLIS;
      run(1, 1, true);
      assertWithin(1, 300, pacedMegabytesPerSecond);
    }
    assertWithin(7, 300, pacedMegabytesPerSecond);
    assertEquals(1, path.redundancyShare());
    assertFalse(path.isFull(nowNanos));
  }

  @Test
  void aMachineThatStallsSaysNothingOfALinkThatIsNearlyIdle() {
    connect(LinkConditions.of(250, 1));
    hostDelayNanos = 600 * Scheduler.MILLIS;
    run(3, 0.002, false);
    hostDelayNanos = 0;
    run(2, 0.002, false);
    run(1, 0.002, true);
    assertWithin(7, 300, pacedMegabytesPerSecond);
  }

  @Test
  void oneLateAnswerSaysNothingOfABusyLink() {
    connect(LinkConditions.of(250, 1));
    run(2, 0.2, false);
    long lateNanos = 600 * Scheduler.MILLIS;
    for (int i = 0; i < 2; i++, nowNanos += PathMeter.INTERVAL_NANOS) {
      path.observe(
          nowNanos, new PathMeter.Sample(ROUND_TRIP_NANOS + lateNanos, lateNanos, 30_000, 23, 0));
    }
    assertFalse(path.isFull(nowNanos));
    assertEquals(1, path.redundancyShare());
  }

  @Test
  void aSmallLinkStaysWellUsedForMinutes() {
    connect(LinkConditions.of(250, 1).withBandwidth(20));
    run(20, 0.1, true);
    run(300, 0.1, true);
    assertWithin(1.6, 2.5, pacedMegabytesPerSecond);
    assertWithin(0, 10, meanQueueMillis);
  }

  @Test
  void aBusyMachineDoesNotHoldBackASiteInAHurry() {
    connect(LinkConditions.of(250, 1));
    run(1, 1, false);
    for (int second = 0; second < 6; second++) {
      hostDelayNanos = random.nextLong(10, 90) * Scheduler.MILLIS;
      path.hurry(nowNanos);
      run(1, 1, true);
    }
    assertWithin(100, 300, pacedMegabytesPerSecond);
  }

  private void runInAHurry(int seconds) {
    for (int second = 0; second < seconds; second++) {
      path.hurry(nowNanos);
      run(1, 1, true);
    }
  }

  @Test
  void aSiteInAHurryIsSoonBackAtSpeedAfterAStallHasLostPackets() {
    hostDelayNanos = 30 * Scheduler.MILLIS;
    connect(LinkConditions.of(250, 1).withBandwidth(24));
    runInAHurry(1);
    connect(LinkConditions.of(250, 1));
    runInAHurry(5);
    assertWithin(20, 300, pacedMegabytesPerSecond);
  }

  @Test
  void aSiteThatLostPacketsJustBeforeItWasInAHurryIsSoonBackAtSpeed() {
    hostDelayNanos = 30 * Scheduler.MILLIS;
    connect(LinkConditions.of(250, 1).withBandwidth(24));
    run(2, 1, true);
    connect(LinkConditions.of(250, 1));
    runInAHurry(6);
    assertWithin(20, 300, pacedMegabytesPerSecond);
    assertFalse(path.isFull(nowNanos));
  }

  @Test
  void aSiteInAHurrySoonStopsFloodingASmallLink() {
    connect(LinkConditions.of(250, 1).withBandwidth(80));
    runInAHurry(90);
    int calmSeconds = 0;
    for (int second = 0; second < 60; second++) {
      runInAHurry(1);
      calmSeconds += meanQueueMillis < 10 && pacedMegabytesPerSecond > 4 ? 1 : 0;
    }
    assertWithin(50, 60, calmSeconds);
  }

  @Test
  void burstsAreToldFromRandomLoss() {
    connect(LinkConditions.of(250, 1));
    run(20, 1, false);
    assertFalse(path.losesBursts(nowNanos));
    connect(LinkConditions.of(250, 1).withBursts(5));
    run(5, 1, false);
    assertTrue(path.losesBursts(nowNanos));
  }
}

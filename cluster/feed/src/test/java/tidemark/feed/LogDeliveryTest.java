package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;
import static tidemark.feed.Scene.SITE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.log.RowChange;
import tidemark.net.Network.Lane;
import tidemark.net.Peer;
import tidemark.testkit.Links;
import tidemark.testkit.Weather;

class LogDeliveryTest {
  private static final FeedLimits SMALL = new FeedLimits(16 << 10, 8 << 10, 1 << 20, 8 << 10);

  @Test
  void aHurriedFrameReachesEveryNodeWithinMillisecondsOfTheDistance() {
    Scene scene = Scene.of(20);
    scene.home.writesPerMilli = 2;
    scene.home.confirmsToTheSite = true;
    scene.world.runFor(SECONDS);
    scene.runChecking(
        SECONDS, () -> scene.caches.forEach(cache -> assertTrue(cache.extraLagMillis() <= 6)));
  }

  @Test
  void framesThatNobodyWaitsForAreJoinedAndComeAtMostEightMillisecondsLater() {
    Scene scene = Scene.of(20);
    scene.home.writesPerMilli = 2;
    scene.world.runFor(SECONDS);
    int[] frames = {0};
    scene
        .world
        .links()
        .setTap(
            (from, _, _, _, message) -> {
              if (!from.site().equals(SITE)
                  && FeedCodec.decode(message) instanceof FeedMessage.Piece) {
                frames[0]++;
              }
            });
    scene.runChecking(
        SECONDS, () -> scene.caches.forEach(cache -> assertTrue(cache.extraLagMillis() <= 14)));
    assertTrue(frames[0] >= 100 && frames[0] <= 125, "frames: " + frames[0]);
  }

  @Test
  void theHomeSiteFollowsTheLogLikeAnyOther() {
    Scene scene = new Scene(1, Links.HOME, FeedLimits.DEFAULT).startAndSettle(3);
    scene.assertKeepServing(scene.caches, SECONDS);
  }

  @Test
  void theLogCrossesOnceHoweverLargeTheSite() {
    assertEquals(1, liveBytesPerSecond(Scene.of(30)) / liveBytesPerSecond(Scene.of(1)), 0.2);
  }

  @Test
  void aSiteThatFallsBehindAtOnceDoesNotSwampItsRelay() {
    Scene scene = Scene.of(100);
    Peer relay = scene.relay().node.self();
    scene.home.writesPerMilli = 30;
    Runnable heal =
        scene.world.links().cut((from, to) -> from.equals(relay) && to.site().equals(SITE));
    scene.world.runFor(300 * MILLIS);
    heal.run();
    long[] served = {0};
    scene
        .world
        .links()
        .setTap(
            (from, _, _, _, message) -> {
              if (from.equals(relay)
                  && FeedCodec.decode(message) instanceof FeedMessage.Piece piece
                  && piece.requestId() != FeedMessage.PUSHED) {
                served[0] += piece.frame().encoded().length;
              }
            });
    scene.world.runFor(100 * MILLIS);
    assertTrue(served[0] > 0 && served[0] < 20 << 20, "served " + served[0]);
    scene.assertKeepServing(scene.caches, SECONDS);
  }

  @Test
  void homeStopsSendingToASiteThatStopsProbing() {
    Scene scene = Scene.of(3);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(2 * SECONDS);
    assertEquals(0, liveBytesPerSecond(scene));
  }

  @Test
  void aCutOffSiteLosesItsProofWithinTheBound() {
    Scene scene = Scene.of(3);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(2 * SECONDS);
    scene.caches.forEach(cache -> assertFalse(cache.serves()));
  }

  @Test
  void aSiteCutOffForTenSecondsAtFullLoadServesWithinThreeOfHealing() {
    Scene scene = Scene.of(2);
    scene.world.links().setBulkRate(15_000_000);
    scene.world.links().setWeather(Weather.CALM, new Weather(0.01, 0, 0, MILLIS));
    scene.home.writesPerMilli = 30;
    scene.world.links().cutSite(SITE);
    scene.world.runFor(10 * SECONDS);
    scene.world.links().heal();
    scene.world.runFor(3 * SECONDS);
    scene.assertKeepServing(scene.caches, SECONDS / 2);
    scene.assertNobodyRejoined();
  }

  @Test
  void aSlowLinkIsNotSentTheSameStretchOverAndOver() {
    Scene scene = Scene.of(1);
    scene.home.writesPerMilli = 10;
    double bytesPerSecond = liveBytesPerSecond(scene);
    scene.world.links().setBulkRate((long) (1.5 * bytesPerSecond));
    scene.world.links().cutSite(SITE);
    scene.world.runFor(8 * SECONDS);
    scene.world.links().heal();
    scene.world.runFor(10 * SECONDS);
    scene.assertSettled();
    assertTrue(sentBytes(scene, "catch_up") < 1.25 * 8 * bytesPerSecond);
  }

  @Test
  void whatHomeNoLongerHasInMemoryComesFromItsDisk() {
    Scene scene = new Scene(1, SITE, SMALL).startAndSettle(3);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(10 * SECONDS);
    scene.world.links().heal();
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void shortReadsFromDiskDoNotUseUpTheSitesAllowance() {
    FeedLimits nothingInMemory = new FeedLimits(0, 16 << 20, 48 << 20, 2 << 20);
    Scene scene = new Scene(1, SITE, nothingInMemory).startAndSettle(3);
    scene.home.setFault(SITE, new FeedFault(0, 0xFFFF, false));
    scene.world.runFor(3 * SECONDS);
    scene.home.setFault(SITE, FeedFault.NONE);
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void aNodePausedForLongerThanItsRelayRemembersCatchesUpFromHome() {
    Scene scene = new Scene(1, SITE, SMALL).startAndSettle(3);
    CheckedCache sleeper = scene.allBut(scene.relay()).getLast();
    sleeper.node.pause();
    scene.world.runFor(8 * SECONDS);
    sleeper.node.resume();
    assertFalse(sleeper.serves());
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void aSiteThatFallsOffTheEndOfTheLogRejoins() {
    Scene scene = new Scene(1, SITE, SMALL).startAndSettle(3);
    scene.home.keptMicros = 3_000_000;
    scene.world.links().cutSite(SITE);
    scene.world.runFor(10 * SECONDS);
    long healedTs = scene.home.closedTs;
    scene.world.links().heal();
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    for (CheckedCache cache : scene.caches) {
      assertEquals(1, cache.metrics.value("tidemark_rejoins_total"));
      assertTrue(cache.metrics.value("tidemark_recovered_watermark") > healedTs);
    }
  }

  @Test
  void aSiteThatWouldTakeTooLongToCatchUpRejoins() {
    Scene scene = Scene.of(2);
    scene.home.writesPerMilli = 3;
    scene.world.links().setBulkRate((long) liveBytesPerSecond(scene));
    scene.world.links().cutSite(SITE);
    scene.world.runFor(60 * SECONDS);
    scene.world.links().heal();
    scene.world.runFor(30 * SECONDS);
    scene.assertSettled();
    scene.caches.forEach(cache -> assertEquals(2, cache.joins.size()));
  }

  @Test
  void aClockThatJumpsAheadDuringAGapCostsNoRejoin() {
    Scene scene = Scene.of(2);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(SECONDS);
    scene.home.clockShiftMicros += 600_000_000;
    scene.world.runFor(SECONDS);
    scene.world.links().heal();
    scene.world.runFor(2 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void aBusySealsFrameIsPushedThoughItFillsSeveralParcels() {
    Scene scene = Scene.of(2);
    scene.home.writesPerMilli = 0;
    scene.world.runFor(SECONDS);
    double fetched = sentBytes(scene, "catch_up");
    scene.home.burst = 6_000;
    scene.world.runFor(SECONDS);
    scene.assertSettled();
    assertEquals(fetched, sentBytes(scene, "catch_up"));
  }

  @Test
  void aFrameOfMegabytesCrossesOnce() {
    Scene scene = Scene.of(2);
    double fetched = sentBytes(scene, "catch_up");
    scene.home.writesPerMilli = 20_000;
    scene.world.runFor(MILLIS);
    scene.home.writesPerMilli = 0;
    scene.world.runFor(SECONDS);
    scene.assertSettled();
    assertEquals(fetched, sentBytes(scene, "catch_up"));
  }

  @Test
  void aFrameTooLargeForAFullLinkIsFetched() {
    Scene scene = Scene.of(2);
    scene.world.links().setCapacity(Scene.SITE, 1 << 20);
    scene.home.writesPerMilli = 0;
    scene.home.burst = 6_000;
    scene.world.runFor(SECONDS);
    double fetched = sentBytes(scene, "catch_up");
    double pushed = sentBytes(scene, "live");
    scene.home.burst = 20_000;
    scene.world.runFor(5 * SECONDS);
    scene.assertSettled();
    assertTrue(sentBytes(scene, "catch_up") > fetched + 400_000);
    assertTrue(sentBytes(scene, "live") < pushed + 400_000);
  }

  @Test
  void aLeaderThatIsCatchingUpPushesItsLogThoughItProvesNothing() {
    Scene scene = Scene.of(2);
    scene.home.writesPerMilli = 8;
    scene.world.runFor(SECONDS / 2);
    double fetched = sentBytes(scene, "catch_up");
    scene.home.isCatchingUp = true;
    scene.world.runFor(3 * SECONDS);
    scene.home.isCatchingUp = false;
    scene.world.runFor(2 * SECONDS);
    scene.assertSettled();
    assertEquals(fetched, sentBytes(scene, "catch_up"));
  }

  @Test
  void aRelayKeepsItsStreamWhileItsProbesGoUnanswered() {
    Scene scene = Scene.of(2);
    scene.world.runFor(SECONDS / 2);
    double fetched = sentBytes(scene, "catch_up");
    scene.home.isCatchingUp = true;
    scene.world.runFor(1_500 * MILLIS);
    long watermark = scene.relay().feed.watermark();
    scene.world.runFor(200 * MILLIS);
    assertTrue(scene.relay().feed.watermark() > watermark);
    assertEquals(fetched, sentBytes(scene, "catch_up"));
  }

  @Test
  void aRestoreMakesEveryNodeJoinTheNewHistoryThoughItsTimestampsAreLower() {
    Scene scene = Scene.of(3);
    scene.world.links().setWeather(Weather.CALM, new Weather(0, 0, 0.5, SECONDS));
    scene.home.restore();
    scene.world.runFor(5 * SECONDS);
    scene.world.links().setWeather(Weather.CALM, Weather.CALM);
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    scene.caches.forEach(cache -> assertEquals(2, cache.joins.size()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenHomeGoesBackEveryNodeJoinsAgain(boolean withClock) {
    Scene scene = Scene.of(3);

    scene.home.setBack(SECONDS / 1000, withClock);
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    scene.running().forEach(cache -> assertEquals(2, cache.joins.size()));
  }

  @Test
  void aHomeThatIsResumedFromASnapshotOfItsMemoryLearnsItFromACache() {
    Scene scene = Scene.of(3);
    scene.world.runFor(10 * SECONDS);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(SECONDS);
    scene.home.resumeEarlier(10_000_000);
    scene.world.links().heal();
    scene.world.runFor(4 * SECONDS);
    scene.assertSettled();
    scene.running().forEach(cache -> assertEquals(2, cache.joins.size()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedHomeThatHasOvertakenTheCacheStillLearnsItFromThatCache(boolean relayDies) {
    Scene scene = overtakenByAResumedHome();
    if (relayDies) {
      scene.relay().node.kill();
    }
    assertJoinsAgainOnceHealed(scene);
    scene.assertSettled();
  }

  @Test
  void aResumedHomeThatHasTheOnlyCopySaysSoAndAnswersNoMore() {
    Scene scene = overtakenByAResumedHome();
    List<String> witnesses = new ArrayList<>();
    scene.home.replicas.forEach(replica -> replica.server.watchForSetBack(witnesses::add));
    scene.world.links().heal();
    scene.world.runFor(4 * SECONDS);
    assertFalse(witnesses.isEmpty());
    scene.running().forEach(cache -> assertFalse(cache.serves()));
  }

  @Test
  void aResumedHomeLearnsItEvenIfItsTenureHasEndedMeanwhile() {
    Scene scene = overtakenByAResumedHome();
    scene.home.failOver(100 * MILLIS);
    assertJoinsAgainOnceHealed(scene);
  }

  @Test
  void untilThenACacheAddsNothingOfTheNewLogToTheOld() {
    Scene scene = Scene.of(1);
    CheckedCache cache = scene.relay();
    scene.world.links().setRoundTrip(SITE, MILLIS / 5);
    scene.world.runFor(SECONDS);
    assertTrue(scene.world.runUntil(() -> cache.positionTs == scene.home.closedTs, SECONDS));
    long lostTs = cache.positionTs;
    scene.home.resumeEarlier(100_000);
    var _ = scene.world.links().cut((from, _) -> from.site().equals(SITE));
    scene.world.runFor(700 * MILLIS);
    assertFalse(cache.positionTs > lostTs && cache.serves(), "it serves a mixture of two logs");
    assertJoinsAgainOnceHealed(scene);
  }

  private static Scene overtakenByAResumedHome() {
    Scene scene = Scene.of(3);
    scene.world.runFor(10 * SECONDS);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(SECONDS);
    scene.home.resumeEarlier(3_000_000);
    scene.world.runFor(4 * SECONDS);
    return scene;
  }

  private static void assertJoinsAgainOnceHealed(Scene scene) {
    scene.world.links().heal();
    scene.world.runFor(4 * SECONDS);
    scene.running().forEach(cache -> assertEquals(2, cache.joins.size(), "it keeps the lost log"));
  }

  @Test
  void aSiteThatHadNoneOfTheLostLogGoesOn() {
    Scene scene = Scene.of(3);
    scene.world.links().cutSite(SITE);
    scene.world.runFor(3 * SECONDS);
    scene.home.setBack(SECONDS / 1000, false);
    scene.world.links().heal();
    scene.world.runFor(5 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @ParameterizedTest
  @ValueSource(ints = {12_000, 50_000})
  void aLargeCommitCrossesAThinLinkOnce(int size) {
    Scene scene = Scene.of(3);
    scene.world.links().setCapacity(SITE, 500_000);
    long[] rows = {0};
    scene
        .world
        .links()
        .setTap(
            (from, _, _, lane, message) -> {
              // A real link lets small live messages overtake one that fills several parcels.
              assertTrue(from.site().equals(SITE) || lane != Lane.LIVE || message.length < 250_000);
              if (!from.site().equals(SITE)
                  && FeedCodec.decode(message) instanceof FeedMessage.Piece piece) {
                rows[0] +=
                    piece.frame().records().stream()
                        .filter(record -> record instanceof RowChange change && !change.isSummary())
                        .count();
              }
            });
    scene.home.writesPerMilli = 0;
    scene.home.burst = size;
    scene.world.runFor(15 * SECONDS);
    assertTrue(rows[0] < size * 6 / 5, rows[0] + " rows were sent");
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void aSlowPartitionTrailsByUnderHalfASecond() {
    Scene scene = Scene.of(15);
    scene.home.setFault(SITE, new FeedFault(1L << 7, 0, false));
    scene.runChecking(
        5 * SECONDS,
        () -> {
          for (CheckedCache cache : scene.caches) {
            assertTrue(cache.extraLagMillis(cache.feed.watermark(7)) < 400);
            assertEquals(cache.positionTs, cache.feed.watermark(8));
          }
        });
    assertTrue(scene.relay().feed.watermark(7) < scene.relay().positionTs);
    for (CheckedCache cache : scene.allBut(scene.relay())) {
      assertEquals(0, cache.metrics.value("tidemark_log_repairs_total"));
    }
  }

  @Test
  void aLaggingPartitionFreezesAloneAndCatchesUpWithinTwoSecondsOfHealing() {
    Scene scene = Scene.of(3);
    scene.home.writesPerMilli = 3;
    long frozenTs = scene.home.closedTs;
    scene.home.setFault(SITE, new FeedFault(1L << 5, 1L << 63, false));
    scene.assertKeepServing(scene.caches, 60 * SECONDS);
    for (CheckedCache cache : scene.caches) {
      assertEquals((double) frozenTs, cache.metrics.value("tidemark_watermark"), 10_000);
      assertEquals(60, cache.feed.lagSeconds(), 0.5);
      assertTrue(cache.extraLagMillis(cache.feed.watermark(5)) < 400);
    }
    scene.home.setFault(SITE, FeedFault.NONE);
    scene.world.runFor(2 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  @Test
  void onlyTheRelayAsksHomeForARepairThatIsSlowToComeDownTheTree() {
    Scene scene = Scene.of(30);
    Peer relay = scene.relay().node.self();
    scene.home.writesPerMilli = 3;
    scene.home.setFault(SITE, new FeedFault(0, 1, false));
    scene.world.runFor(5 * SECONDS);
    // Frames that are joined in a catch-up may leave a cache a short tail of its own to ask for.
    long healedTs = scene.home.closedTs;
    Set<Peer> askers = new HashSet<>();
    scene
        .world
        .links()
        .setTap(
            (from, _, _, _, message) -> {
              if (FeedCodec.decode(message) instanceof FeedMessage.Fetch fetch
                  && fetch.partition() == 0
                  && fetch.afterTs() < healedTs) {
                askers.add(from);
              }
            });
    scene.world.links().setWeather(new Weather(0, 0, 0, 150 * MILLIS), Weather.CALM);
    scene.home.setFault(SITE, FeedFault.NONE);
    scene.world.runFor(3 * SECONDS);
    assertEquals(Set.of(relay), askers);
  }

  @Test
  void aPartitionThatLagsPastTheEndOfTheLogCostsARejoin() {
    Scene scene = new Scene(1, SITE, SMALL).startAndSettle(3);
    scene.home.keptMicros = 3_000_000;
    scene.home.setFault(SITE, new FeedFault(0, 1, false));
    scene.world.runFor(10 * SECONDS);
    scene.home.setFault(SITE, FeedFault.NONE);
    scene.world.runFor(3 * SECONDS);
    scene.assertSettled();
    scene.caches.forEach(cache -> assertEquals(2, cache.joins.size()));
  }

  @Test
  void aStalledSiteKeepsItsProofButNotItsLog() {
    Scene scene = Scene.of(3);
    scene.home.setFault(SITE, new FeedFault(0, 0, true));
    scene.world.runFor(30 * SECONDS);
    for (CheckedCache cache : scene.caches) {
      assertTrue(cache.checkedFloor(2 * SECONDS) > cache.positionTs);
    }
    scene.home.setFault(SITE, FeedFault.NONE);
    scene.world.runFor(2 * SECONDS);
    scene.assertSettled();
    scene.assertNobodyRejoined();
  }

  private static double liveBytesPerSecond(Scene scene) {
    double before = sentBytes(scene, "live");
    scene.world.runFor(2 * SECONDS);
    return (sentBytes(scene, "live") - before) / 2;
  }

  private static double sentBytes(Scene scene, String path) {
    return scene.home.metrics.value("tidemark_log_sent_bytes_total", "path", path);
  }
}

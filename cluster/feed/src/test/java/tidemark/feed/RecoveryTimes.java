package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;
import static tidemark.feed.Scene.SITE;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import tidemark.net.Peer;
import tidemark.testkit.Links;
import tidemark.testkit.Weather;

/** Prints the simulated times in journal/figures-0f23840.md. It runs only on request. */
@EnabledIfSystemProperty(named = "measure", matches = "true")
class RecoveryTimes {
  private static final int SEEDS = 10;

  /** Of whole messages, after the transport's redundancy has done what it can. */
  private static final double LOSS = Double.parseDouble(System.getProperty("loss", "0"));

  @Test
  void print() {
    measure("relay killed: oldest proof", 30, s -> oldestProof(s, () -> s.relay().node.kill()));
    measure("relay paused: oldest proof", 30, s -> oldestProof(s, () -> s.relay().node.pause()));
    measure("relay killed: new relay", 30, s -> takeOver(s, () -> s.relay().node.kill()));
    measure("relay paused: new relay", 30, s -> takeOver(s, () -> s.relay().node.pause()));
    measure("no fault: oldest proof", 30, s -> oldestProof(s, () -> {}));
    measure("1 s failover: oldest proof", 30, s -> oldestProof(s, () -> s.home.failOver(SECONDS)));
    measure("relay cut from home: oldest proof", 30, s -> oldestProof(s, () -> cutFromHome(s)));
    measure("slow partition: trails by", 30, RecoveryTimes::slowPartition);
    measure("10 s cut at 30,000/s: serves after", 2, RecoveryTimes::afterCut);
    measure("60 s lag at 3,000/s: whole after", 2, RecoveryTimes::afterLag);
  }

  private static void measure(String what, int nodes, ToLongFunction<Scene> millis) {
    long[] times = new long[SEEDS];
    for (int seed = 0; seed < SEEDS; seed++) {
      Scene scene = new Scene(seed, SITE, FeedLimits.DEFAULT).startAndSettle(nodes);
      scene.world.links().setWeather(Weather.CALM, new Weather(LOSS, 0, 0, MILLIS));
      scene.world.links().setBulkRate(15_000_000);
      scene.world.runFor(seed * 13L * MILLIS);
      times[seed] = millis.applyAsLong(scene);
    }
    Arrays.sort(times);
    System.out.printf(
        "%-40s median %5d ms, worst %5d ms%n", what, times[SEEDS / 2], times[SEEDS - 1]);
  }

  private static void cutFromHome(Scene scene) {
    Peer relay = scene.relay().node.self();
    scene.world.links().cut((from, to) -> from.equals(relay) && to.site().equals(Links.HOME));
  }

  /** The least staleness bound at which every running node could have served throughout. */
  private static long oldestProof(Scene scene, Runnable fault) {
    fault.run();
    long[] boundNanos = {0};
    scene.runChecking(
        3 * SECONDS,
        () -> {
          for (CheckedCache cache : scene.running()) {
            while (boundNanos[0] < 10 * SECONDS && !cache.serves(boundNanos[0])) {
              boundNanos[0] += 10 * MILLIS;
            }
          }
        });
    return boundNanos[0] / MILLIS;
  }

  private static long takeOver(Scene scene, Runnable fault) {
    fault.run();
    return until(scene, () -> !scene.relays().isEmpty());
  }

  private static long slowPartition(Scene scene) {
    scene.home.setFault(SITE, new FeedFault(1, 0, false));
    long[] worst = {0};
    CheckedCache cache = scene.caches.getLast();
    scene.runChecking(
        3 * SECONDS,
        () -> worst[0] = Math.max(worst[0], cache.extraLagMillis(cache.feed.watermark())));
    return worst[0];
  }

  private static long afterCut(Scene scene) {
    scene.home.writesPerMilli = 30;
    scene.world.links().cutSite(SITE);
    scene.world.runFor(10 * SECONDS);
    scene.world.links().heal();
    return until(scene, () -> scene.caches.stream().allMatch(CheckedCache::serves));
  }

  private static long afterLag(Scene scene) {
    scene.home.writesPerMilli = 3;
    scene.home.setFault(SITE, new FeedFault(0, 1, false));
    scene.world.runFor(60 * SECONDS);
    scene.home.setFault(SITE, FeedFault.NONE);
    return until(
        scene, () -> scene.caches.stream().allMatch(c -> c.feed.watermark() == c.positionTs));
  }

  private static long until(Scene scene, BooleanSupplier condition) {
    long startNanos = scene.world.nowNanos();
    assertTrue(scene.world.runUntil(condition, 60 * SECONDS));
    return (scene.world.nowNanos() - startNanos) / MILLIS;
  }
}

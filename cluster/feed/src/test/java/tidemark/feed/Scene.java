package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import tidemark.net.Peer;
import tidemark.testkit.Weather;
import tidemark.testkit.World;

/** Home, and one site 250 ms away. */
final class Scene {
  static final String SITE = "ap";

  final World world;
  final FakeHome home;
  final List<CheckedCache> caches = new ArrayList<>();
  private final FeedLimits limits;
  private final String site;

  Scene(long seed, String site, FeedLimits limits) {
    this.site = site;
    this.limits = limits;
    world = new World(seed);
    world.links().setRoundTrip(SITE, 250 * MILLIS);
    world.links().setWeather(new Weather(0, 0, 0, MILLIS / 5), new Weather(0, 0, 0, MILLIS));
    home = new FakeHome(world, limits);
  }

  /** A site that has settled. */
  static Scene of(int nodes) {
    return new Scene(1, SITE, FeedLimits.DEFAULT).startAndSettle(nodes);
  }

  Scene startAndSettle(int nodes) {
    for (int i = 1; i <= nodes; i++) {
      start(site + "-" + i);
    }
    world.runFor(3 * SECONDS);
    assertSettled();
    return this;
  }

  CheckedCache start(String name) {
    CheckedCache cache = new CheckedCache(world, home, name, site, limits);
    caches.add(cache);
    return cache;
  }

  List<CheckedCache> running() {
    return caches.stream().filter(each -> each.node.isAlive() && !each.node.isPaused()).toList();
  }

  List<CheckedCache> relays() {
    return running().stream().filter(cache -> cache.feed.isRelay()).toList();
  }

  CheckedCache relay() {
    assertEquals(1, relays().size(), "relays");
    return relays().getFirst();
  }

  List<CheckedCache> allBut(CheckedCache left) {
    return running().stream().filter(cache -> !cache.equals(left)).toList();
  }

  /** Runs, with a check every 10 ms. */
  void runChecking(long nanos, Runnable check) {
    for (long spent = 0; spent < nanos; spent += 10 * MILLIS) {
      world.runFor(10 * MILLIS);
      check.run();
    }
  }

  void assertKeepServing(List<CheckedCache> some, long nanos) {
    runChecking(nanos, () -> some.forEach(cache -> assertTrue(cache.serves(), cache.name())));
  }

  /** One relay, one view, and everybody current. */
  void assertSettled() {
    Peer relay = relay().node.self();
    for (CheckedCache cache : running()) {
      assertEquals(relay, cache.feed.relay());
      assertEquals(running().size(), cache.feed.members().size(), cache.name() + "'s members");
      assertEquals(home.epoch(), cache.epoch());
      assertEquals(cache.feed.branch().name(), cache.joins.getLast());
      assertTrue(cache.serves(), cache.name());
      assertTrue(cache.extraLagMillis(cache.feed.watermark()) < 100, cache.name() + " lags");
    }
  }

  void assertNobodyRejoined() {
    caches.forEach(cache -> assertEquals(1, cache.joins.size(), cache.name() + "'s joins"));
  }
}

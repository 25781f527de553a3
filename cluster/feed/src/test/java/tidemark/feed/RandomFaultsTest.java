package tidemark.feed;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.net.Peer;
import tidemark.testkit.Weather;

/** Whatever happens, {@link CheckedCache} finds nothing wrong, and afterwards the site settles. */
class RandomFaultsTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSiteStaysRightAndRecovers(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    FeedLimits limits =
        random.nextBoolean() ? FeedLimits.DEFAULT : new FeedLimits(8000, 4000, 200_000, 4000);
    Scene scene = new Scene(seed, Scene.SITE, limits);
    scene.home.writesPerMilli = 0.05;
    scene.home.keptMicros = random.nextLong(2_000_000, 20_000_000);
    scene.startAndSettle(1 + random.nextInt(random.nextBoolean() ? 4 : 16));
    scene.world.links().setWeather(weather(random, 5 * MILLIS), weather(random, 300 * MILLIS));
    for (int i = 0; i < 12; i++) {
      strike(scene, random);
      scene.runChecking(
          random.nextLong(2 * SECONDS),
          () -> scene.running().forEach(each -> each.checkedFloor(random.nextLong(2 * SECONDS))));
    }
    scene.world.links().heal();
    scene.world.links().setWeather(Weather.CALM, Weather.CALM);
    scene.home.setFault(Scene.SITE, FeedFault.NONE);
    scene.caches.forEach(cache -> cache.node.resume());
    scene.world.runFor(6 * SECONDS);
    scene.assertSettled();
  }

  private static Weather weather(RandomGenerator random, long maxJitterNanos) {
    return new Weather(
        random.nextDouble(0.1),
        random.nextDouble(0.05),
        random.nextDouble(0.1),
        random.nextLong(maxJitterNanos));
  }

  private static void strike(Scene scene, RandomGenerator random) {
    List<CheckedCache> alive = scene.caches.stream().filter(each -> each.node.isAlive()).toList();
    CheckedCache victim =
        random.nextBoolean() && !scene.relays().isEmpty()
            ? scene.relays().getFirst()
            : alive.get(random.nextInt(alive.size()));
    Peer peer = victim.node.self();
    switch (random.nextInt(12)) {
      case 0 -> {
        victim.node.kill();
        scene.start(victim.name());
      }
      case 1 -> {
        victim.node.pause();
        scene.world.after(random.nextLong(4 * SECONDS), victim.node::resume);
      }
      case 2 -> scene.world.links().cut((from, _) -> from.equals(peer));
      case 3 -> scene.world.links().cut((_, to) -> to.equals(peer));
      case 4 -> scene.world.links().cutSite(Scene.SITE);
      case 5 -> {
        if (scene.home.leader >= 0) {
          scene.home.failOver(random.nextLong(2 * SECONDS));
        }
      }
      case 6 ->
          scene.home.setFault(
              Scene.SITE,
              new FeedFault(random.nextLong(8), random.nextLong(8), random.nextInt(4) == 0));
      case 7 -> scene.home.restore();
      case 8 -> scene.home.setBack(random.nextLong(2_000_000), random.nextBoolean());
      default -> scene.world.links().heal();
    }
  }
}

package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import tidemark.cache.fetch.CacheSettings;
import tidemark.feed.FeedLimits;
import tidemark.home.HomeLimits;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.Links;

/**
 * The shape of one run. Limits are often tiny, so that a few hundred rows take the paths that only
 * millions would otherwise.
 *
 * @param diskBytes the budget of each cache's disk, or 0 if they have none
 * @param definitionShare how many of the single statements change the schema
 * @param workerDelayNanos how long work off a replica's main threads may take, until the faults end
 * @param faultGapNanos the mean time from one fault to the next
 */
record Scenario(
    int replicas,
    List<Site> sites,
    CacheSettings cache,
    long diskBytes,
    FeedLimits feed,
    HomeLimits home,
    StoreLimits store,
    int readsPerSecond,
    int writesPerSecond,
    double definitionShare,
    long workerDelayNanos,
    long faultGapNanos,
    long durationNanos) {

  record Site(String name, long roundTripNanos, int nodes) {}

  static Scenario small(RandomGenerator random) {
    List<Site> sites = new ArrayList<>();
    sites.add(new Site(Links.HOME, 0, random.nextInt(2)));
    sites.add(new Site("ap", random.nextLong(80, 251) * MILLIS, random.nextInt(1, 5)));
    if (random.nextInt(3) == 0) {
      sites.add(new Site("eu", 80 * MILLIS, random.nextInt(1, 3)));
    }
    return of(random, sites, oneOf(random, 30, 80), random.nextLong(3, 9) * SECONDS);
  }

  Scenario withReplicas(int count) {
    return new Scenario(
        count,
        sites,
        cache,
        diskBytes,
        feed,
        home,
        store,
        readsPerSecond,
        writesPerSecond,
        definitionShare,
        workerDelayNanos,
        faultGapNanos,
        durationNanos);
  }

  /** Five far sites of this many nodes each, and three more at home. */
  static Scenario large(RandomGenerator random, int nodesPerSite) {
    List<Site> sites = new ArrayList<>(List.of(new Site(Links.HOME, 0, 3)));
    for (long roundTripMillis : new long[] {80, 120, 160, 200, 250}) {
      sites.add(new Site("far" + roundTripMillis, roundTripMillis * MILLIS, nodesPerSite));
    }
    return of(random, sites, 25 * nodesPerSite, 30 * SECONDS);
  }

  private static Scenario of(
      RandomGenerator random, List<Site> sites, int readsPerSecond, long durationNanos) {
    return new Scenario(
        oneOf(random, 1, 3, 3),
        sites,
        new CacheSettings(
            oneOf(random, 16 << 10, 64 << 10, 256 << 10, 1 << 20, 16 << 20),
            random.nextInt(4) == 0 ? Set.of("t1") : Set.of(),
            random.nextInt(8) == 0 ? Set.of("t2") : Set.of(),
            random.nextInt(5) != 0),
        oneOf(random, 0, 0, 24 << 10, 64 << 20, 64 << 20),
        random.nextBoolean()
            ? FeedLimits.DEFAULT
            : new FeedLimits(8000, 4000, 200_000, 2000, 1, 1, 0),
        random.nextInt(4) != 0 ? HomeLimits.DEFAULT : new HomeLimits(readsPerSecond, 50_000, 4000),
        new StoreLimits(
            oneOf(random, 4, 30, 600),
            oneOf(random, 3, 12, 2000),
            oneOf(random, 200, 256 << 10),
            64 << 20,
            oneOf(random, 2_000_000, 300_000_000),
            512 << 20),
        readsPerSecond,
        oneOf(random, 3, 10, 25),
        oneOf(random, 0, 1, 4) / 10.0,
        oneOf(random, 1, 10, 100) * MILLIS,
        oneOf(random, 400, 1000, 3000) * MILLIS,
        durationNanos);
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

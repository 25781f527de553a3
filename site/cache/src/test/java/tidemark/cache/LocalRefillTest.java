package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.cache.Scene.cheapest;
import static tidemark.cache.Scene.price;
import static tidemark.cache.Scene.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.feed.FeedFault;
import tidemark.home.HomeLimits;
import tidemark.net.Network.Service;
import tidemark.origin.ReadResult;
import tidemark.results.Source;
import tidemark.testkit.Weather;

/** What held rows add: reads that never wait for home. */
class LocalRefillTest {
  private static final long ROOMY = 1 << 24;

  /** Too little for one node to hold the nights, and enough for ten to hold them twice. */
  private static final long SHARDED = 128 << 10;

  /** Three nodes hold the nights once between them. */
  private static final long ONE_COPY = 84 << 10;

  private static Scene warm(int nodes, long memoryBytes) {
    return warm(nodes, nodes, memoryBytes);
  }

  private static Scene warm(int nodes, int machines, long memoryBytes) {
    Scene scene = Scene.withRows(nodes, machines, memoryBytes);
    scene.loadHotels();
    for (int round = 0; round < 12; round++) {
      for (int node = 0; node < nodes; node++) {
        scene.ask(node, cheapest(round % 10, round), 0, 0);
        scene.ask(node, price(round * 8 + node % 8, round), 0, 0);
      }
      scene.pass(500);
    }
    scene.pass(4_000);
    return scene;
  }

  private static void assertLocal(String rows, ReadResult result) {
    assertEquals(rows, text(result));
    assertNotEquals(Source.HOME, result.source());
  }

  @Test
  void queriesNeverSeenBeforeAndWritesNeedNoDatabaseRead() {
    Scene scene = warm(3, ROOMY);
    long before = scene.databaseReads();
    assertLocal("[[3, 206]]", scene.read(0, cheapest(3, 40), 0));
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 53 AND night = 41");
    assertLocal("[[53, 154]]", scene.read(0, cheapest(3, 40), token));
    token = scene.write("INSERT INTO nights VALUES (500, 0, 9, 1)");
    assertLocal("[[9]]", scene.read(1, price(500, 0), token));
    assertLocal(
        "[[500], [99]]",
        scene.read(2, "SELECT hotel FROM nights ORDER BY hotel DESC, night DESC LIMIT 2", token));
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void aBulkUpdateIsRepeatedOnHeldRows() {
    Scene scene = warm(3, ROOMY);
    scene.read(0, cheapest(3, 40), 0);
    long before = scene.databaseReads();
    scene.write("UPDATE nights SET price = price / 4 WHERE price > 150");
    long token = scene.write("UPDATE nights SET price = price - 1 WHERE hotel = 53 AND night = 40");
    assertLocal("[[53, 75]]", scene.read(0, cheapest(3, 40), token));
    assertLocal("[[150]]", scene.read(1, price(50, 40), token));
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void aLaggingPartitionCostsOnlyTheRowsThatItChanged() {
    Scene scene = warm(3, ROOMY);
    scene.feedServer.setFault(
        Scene.SITE, new FeedFault(0, 1L << Keys.partition(Keys.of(53L)), false));
    long before = scene.databaseReads();
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 53 AND night = 41");
    assertLocal("[[3, 206]]", scene.read(0, cheapest(3, 20), token));
    assertLocal("[[153]]", scene.read(0, price(53, 40), token));
    scene.pass(600);
    for (int node = 0; node < 3; node++) {
      assertLocal("[[53, 154]]", scene.read(node, cheapest(3, 40), token));
    }
    assertEquals(1, scene.databaseReads() - before);
    token = scene.write("UPDATE nights SET price = 2 WHERE hotel = 53 AND night = 41");
    assertEquals("[[2]]", text(scene.read(0, price(53, 41), token)));
  }

  @Test
  void onlyAHolesOwnerAsksHomeHoweverLongItTakes() {
    Scene scene = warm(10, ROOMY);
    scene.feedServer.setFault(
        Scene.SITE, new FeedFault(0, 1L << Keys.partition(Keys.of(53L)), false));
    long before = scene.databaseReads();
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 53 AND night = 41");
    scene.pass(200);
    Runnable heal = scene.world.links().cut((from, _) -> from.site().equals("home"));
    scene.pass(300);
    heal.run();
    scene.pass(6_000);
    for (int node = 0; node < 10; node++) {
      assertEquals(Source.NODE, scene.read(node, price(53, 41), token).source());
    }
    // The answer that was lost, and its repeat.
    assertEquals(2, scene.databaseReads() - before);
  }

  @Test
  void aPinnedReadUndoesLaterWrites() {
    Scene scene = warm(3, ROOMY);
    long pinned = scene.read(0, price(1, 1), 0).label();
    scene.write("UPDATE nights SET price = 1 WHERE hotel = 53 AND night = 41");
    scene.write("DELETE FROM nights WHERE hotel = 3");
    scene.pass(300);
    ReadResult result = scene.await(scene.ask(0, cheapest(3, 40), pinned, pinned));
    assertLocal("[[3, 206]]", result);
    assertEquals(pinned, result.label());
  }

  @Test
  void aShardedSiteLosesANodeAndWarmsItAgainWithoutHome() {
    Scene scene = warm(10, SHARDED);
    long before = scene.databaseReads();
    scene.process(4).kill();
    scene.pass(50);
    for (int hotel = 0; hotel < 100; hotel++) {
      assertLocal("[[%d]]".formatted(100 + hotel), scene.read(0, price(hotel, 50), 0));
    }
    scene.pass(3_000);
    scene.start(4);
    scene.pass(3_000);
    for (int city = 0; city < 10; city++) {
      assertLocal(
          "[[%d, %d]]".formatted(city, 200 + 2 * city), scene.read(4, cheapest(city, 30), 0));
    }
    assertEquals(before, scene.databaseReads());
  }

  /** Reads all the while, at nodes that a balancer would use. */
  private static void readUntil(Scene scene, int from, int to, BooleanSupplier isOver) {
    for (int turn = 0; !isOver.getAsBoolean(); turn++) {
      assertTrue(turn < 2_000);
      int hotel = turn * 7 % 100;
      assertLocal(
          "[[%d]]".formatted(100 + hotel),
          scene.read(from + turn % (to - from), price(hotel, turn % 60), 0));
      scene.pass(10);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {ROOMY, ONE_COPY})
  void aSiteGrowsFromThreeNodesToSixAndBackWithoutHome(long memoryBytes) {
    Scene scene = warm(3, 6, memoryBytes);
    long before = scene.databaseReads();
    IntStream.range(3, 6).forEach(scene::start);
    readUntil(
        scene,
        0,
        3,
        () ->
            IntStream.range(3, 6)
                .mapToObj(scene::cache)
                .allMatch(it -> it.isReady() && !it.isCold()));
    for (int node = 0; node < 3; node++) {
      long dueNanos = scene.world.nowNanos() + 2 * Scheduler.SECONDS;
      readUntil(scene, node, 6, () -> scene.world.nowNanos() > dueNanos);
      AtomicBoolean handedOver = new AtomicBoolean();
      scene.cache(node).handOver(() -> handedOver.set(true));
      readUntil(scene, node + 1, 6, handedOver::get);
      scene.process(node).kill();
    }
    scene.pass(2_000);
    assertEveryPriceAndCityIsLocal(scene, 5);
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void aNewNodeIsNotReadyBeforeItHasItsRowsWheneverThePlanReachesIt() {
    Scene scene = warm(1, 2, ROOMY);
    scene
        .world
        .links()
        .setWeather(new Weather(0, 0, 0, 60 * Scheduler.MILLIS), new Weather(0, 0, 0, 0));
    double all = scene.metrics(0).value("tidemark_held_bytes");
    for (int start = 0; start < 20; start++) {
      scene.start(1);
      assertTrue(
          scene.world.runUntil(
              () -> scene.cache(1).isReady() && !scene.cache(1).isCold(), 20 * Scheduler.SECONDS));
      assertEquals(all, scene.metrics(1).value("tidemark_held_bytes"), all / 20);
      scene.process(1).kill();
      scene.pass(2_000);
    }
  }

  @Test
  void aNodeThatStopsHandsOverTheOnlyCopyOfItsShare() {
    Scene scene = warm(6, 48 << 10);
    long before = scene.databaseReads();
    AtomicBoolean handedOver = new AtomicBoolean();
    scene.cache(5).handOver(() -> handedOver.set(true));
    readUntil(scene, 0, 5, handedOver::get);
    scene.process(5).kill();
    scene.pass(50);
    for (int hotel = 0; hotel < 100; hotel++) {
      assertLocal("[[%d]]".formatted(100 + hotel), scene.read(0, price(hotel, 50), 0));
    }
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void manyNodesOnEachMachineHoldEverythingBetweenThem() {
    Scene scene = warm(30, 3, SHARDED);
    long before = scene.databaseReads();
    assertEveryPriceAndCityIsLocal(scene, 0);
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void aMachineThatLosesNodesBorrowsTheirRowsFromAnother() {
    Scene scene = warm(30, 3, SHARDED);
    long before = scene.databaseReads();
    for (int node = 3; node < 15; node += 3) {
      scene.process(node).kill();
    }
    scene.pass(50);
    assertEveryPriceAndCityIsLocal(scene, 0);
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void theSecondCopyOutlivesTheMachineOfTheFirst() {
    Scene scene = warm(10, 2, SHARDED + (32 << 10));
    long before = scene.databaseReads();
    for (int node = 1; node < 10; node += 2) {
      scene.process(node).kill();
    }
    scene.pass(50);
    assertEveryPriceAndCityIsLocal(scene, 0);
    assertEquals(before, scene.databaseReads());
  }

  @Test
  void aLayoutCrossesToASiteOnceForAllItsNodes() {
    Scene scene = Scene.withRows(30, SHARDED);
    scene.loadHotels();
    int[] requests = {0};
    scene
        .world
        .links()
        .setTap(
            (from, to, service, lane, message) -> requests[0] += service == Service.HOME ? 1 : 0);
    for (int node = 0; node < 30; node++) {
      scene.ask(node, "SELECT city FROM hotels WHERE id = 1", 0, 0);
    }
    scene.pass(240);
    // The read and the layout. Rows are fetched only after the round trip.
    assertEquals(2, requests[0]);
  }

  private static void assertEveryPriceAndCityIsLocal(Scene scene, int node) {
    for (int hotel = 0; hotel < 100; hotel++) {
      assertLocal("[[%d]]".formatted(100 + hotel), scene.read(node, price(hotel, 50), 0));
    }
    for (int city = 0; city < 10; city++) {
      assertLocal(
          "[[%d, %d]]".formatted(city, 200 + 2 * city), scene.read(node, cheapest(city, 30), 0));
    }
  }

  @Test
  void rowsThatDoNotFitAreFetchedAtAnEvenPace() {
    // It replaces a twentieth of its rows a second, which is about one hotel's nights.
    Scene scene = warm(1, 32 << 10);
    List<Long> fetchedEachSecond = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      long before = scene.fetchedRanges();
      for (int hotel = 0; hotel < 100; hotel++) {
        scene.ask(0, price(hotel, 20 + second), 0, 0);
        scene.pass(10);
      }
      fetchedEachSecond.add(scene.fetchedRanges() - before);
    }
    assertTrue(fetchedEachSecond.stream().allMatch(ranges -> ranges <= 4), "" + fetchedEachSecond);
    assertTrue(
        fetchedEachSecond.stream().filter(ranges -> ranges > 0).count() >= 10,
        "" + fetchedEachSecond);
  }

  @Test
  void tablesCanBePinnedAndExcluded() {
    CacheSettings settings = new CacheSettings(ROOMY, Set.of("hotels"), Set.of("nights"), true);
    Scene scene = new Scene(2, settings, HomeLimits.DEFAULT);
    scene.loadHotels();
    assertLocal("[[7]]", scene.read(0, "SELECT city FROM hotels WHERE id = 17", 0));
    for (int night = 0; night < 30; night++) {
      assertEquals(Source.HOME, scene.read(0, price(7, night), 0).source());
    }
  }

  @Test
  void explainNamesRangesPartitionsAndTheRefill() {
    Scene scene = warm(1, ROOMY);
    Scene.Pending<List<String>> explained = new Scene.Pending<>();
    scene.cache(0).explain(Scene.call(price(7, 3)), explained);
    List<String> lines = scene.await(explained);
    assertEquals(
        List.of(
            "Scan of nights by nights_pkey",
            "  Range: [7, 3]",
            "  Partitions: [%d]".formatted(Keys.partition(Keys.of(7L))),
            "Owner: this node",
            "Result: not kept on this node",
            "Refill: locally, from held rows"),
        lines);
  }
}

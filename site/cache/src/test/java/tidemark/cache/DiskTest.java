package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.cache.Scene.cheapest;
import static tidemark.cache.Scene.price;
import static tidemark.cache.Scene.text;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Scheduler;
import tidemark.disk.DiskSettings;
import tidemark.disk.memory.MemoryDisk;
import tidemark.feed.FeedFault;
import tidemark.home.HomeLimits;
import tidemark.origin.ReadResult;
import tidemark.results.Source;
import tidemark.testkit.SimNode;

/** Caches with disks. The hotels' nights take about 130 KB. */
class DiskTest {
  private static final long AMPLE = 1 << 24;
  private static final long SCANT = 48 << 10;

  private final Map<String, MemoryDisk> disks = new HashMap<>();
  private final List<Runnable> stuck = new ArrayList<>();
  private long diskBytes = AMPLE;
  private boolean hangs;
  private Scene scene;

  private DiskSettings mount(SimNode process) {
    Executor thread =
        task ->
            process.execute(
                () -> {
                  if (hangs) {
                    stuck.add(task);
                  } else {
                    task.run();
                  }
                });
    MemoryDisk disk = disks.computeIfAbsent(process.self().name(), _ -> new MemoryDisk(diskBytes));
    return new DiskSettings(disk, thread, thread, thread, 1 << 20);
  }

  private static CacheSettings settings(long memoryBytes, String... excluded) {
    return new CacheSettings(memoryBytes, Set.of(), Set.of(excluded), true);
  }

  private void warm(int nodes, long memoryBytes) {
    scene = new Scene(nodes, nodes, settings(memoryBytes), HomeLimits.DEFAULT, this::mount);
    scene.loadHotels();
    for (int i = 0; i < 20; i++) {
      scene.read(i % nodes, cheapest(i % 10, i), 0);
      scene.pass(300);
    }
    scene.pass(8_000);
  }

  private MemoryDisk disk() {
    return disks.get("ap-0");
  }

  private double metric(String name) {
    return scene.metrics(0).value(name);
  }

  private void crash(int node) {
    scene.process(node).kill();
    disks.get("ap-" + node).crash(scene.world.newRandom());
  }

  private void restartWithNoBlockInMemory() {
    warm(1, SCANT);
    scene.pass(20_000);
    crash(0);
    scene.start(0);
    scene.pass(3_000);
  }

  /** Reads one night of every hotel, and gives how many of the reads went home. */
  private int readAll(int node, int night, int priceOfFirst) {
    int wentHome = 0;
    for (int hotel = 0; hotel < 100; hotel++) {
      ReadResult result = scene.read(node, price(hotel, night), 0);
      assertEquals("[[%d]]".formatted(priceOfFirst + hotel), text(result));
      wentHome += result.source() == Source.HOME ? 1 : 0;
    }
    return wentHome;
  }

  @Test
  void servesMoreThanItsMemoryWithoutGoingHome() {
    warm(1, SCANT);
    long databaseReads = scene.databaseReads();

    assertEquals(0, readAll(0, 40, 100));
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 93 AND night = 50");
    assertEquals("[[93, 194]]", text(scene.read(0, cheapest(3, 50), token)));
    String last =
        "SELECT hotel, night FROM nights WHERE hotel < 50 ORDER BY hotel DESC, night DESC";
    assertEquals("[[46, 59]]", text(scene.read(0, last + " LIMIT 1 OFFSET 180", token)));

    assertEquals(databaseReads, scene.databaseReads());
    assertTrue(metric("tidemark_held_bytes") < SCANT);
  }

  @Test
  void memoryGoesToRowsThatAreReadOften() {
    warm(1, SCANT);
    for (int night = 0; night < 10; night++) {
      scene.read(0, price(77, night), 0);
      scene.pass(500);
    }
    double diskReads = metric("tidemark_disk_reads_total");

    assertEquals("[[177]]", text(scene.read(0, price(77, 11), 0)));
    assertEquals(diskReads, metric("tidemark_disk_reads_total"));
  }

  @Test
  void aFewRowsThatAreLookedUpOnTheDiskGetAPageAndAJoinsDoNot() {
    restartWithNoBlockInMemory();
    double heldBytes = metric("tidemark_held_bytes");

    scene.read(0, cheapest(3, 50), 0);
    assertTrue(metric("tidemark_disk_reads_total") > 0);
    assertEquals(heldBytes, metric("tidemark_held_bytes"));
    crash(0);
    scene.start(0);
    scene.pass(3_000);
    scene.read(0, price(77, 11), 0);
    scene.pass(10);
    assertTrue(metric("tidemark_held_bytes") > heldBytes);

    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 77 AND night = 11");
    assertEquals("[[1]]", text(scene.read(0, price(77, 11), token)));
  }

  @Test
  void hotBlocksAreReadWhileTheDiskHangs() {
    warm(1, SCANT);
    readAll(0, 40, 100);
    hangs = true;
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 77 AND night = 11");

    assertEquals(0, readAll(0, 41, 100));
    assertEquals("[[1]]", text(scene.read(0, price(77, 11), token)));
  }

  @Test
  void leavesTheDiskAloneWhenAllIsInMemory() {
    warm(1, AMPLE);
    double diskReads = metric("tidemark_disk_reads_total");

    assertEquals(0, readAll(0, 40, 100));
    assertEquals(diskReads, metric("tidemark_disk_reads_total"));
  }

  @ParameterizedTest
  @ValueSource(longs = {SCANT, AMPLE})
  void aSiteCatchesUpOnWhatItMissedAndFetchesNothingAgain(long memoryBytes) {
    warm(2, memoryBytes);
    crash(0);
    crash(1);
    scene.write("UPDATE nights SET price = price + 1000");
    scene.pass(100_000);
    scene.write("UPDATE nights SET price = price + 1 WHERE night = 40");
    scene.write("DELETE FROM nights WHERE hotel = 5 AND night = 41");
    long databaseReads = scene.databaseReads();
    scene.start(0);
    scene.start(1);
    scene.pass(5_000);

    assertEquals(0, readAll(0, 40, 1101) + readAll(1, 42, 1100));
    assertEquals("[]", text(scene.read(1, price(5, 41), 0)));
    assertEquals(databaseReads, scene.databaseReads());
  }

  @Test
  void aNewNodeCopiesFromItsNeighboursDisk() {
    warm(1, SCANT);
    long fetched = scene.fetchedRanges();
    scene.start(1);
    scene.pass(5_000);
    scene.process(0).kill();
    scene.pass(3_000);

    assertEquals(0, readAll(1, 40, 100));
    assertEquals(fetched, scene.fetchedRanges());
  }

  @Test
  void aColdNodeLeavesClientsToAWarmNeighbourButNotToAColdOne() {
    warm(1, SCANT);
    hangs = true;
    scene.start(1);
    scene.pass(3_000);
    assertTrue(scene.cache(1).isReady() && scene.cache(1).isCold());
    assertFalse(scene.cache(0).isCold());
    assertEquals(1, metric("tidemark_warmth"));
    assertEquals(0, scene.metrics(1).value("tidemark_warmth"));

    scene.start(2);
    scene.process(0).kill();
    scene.pass(3_000);
    assertFalse(scene.cache(1).isCold() || scene.cache(2).isCold());
  }

  @Test
  void aNodeIsWarmOnceItHasCopiedItsRows() {
    warm(1, AMPLE);
    scene.start(1);

    assertTrue(
        scene.world.runUntil(
            () -> scene.cache(1).isReady() && !scene.cache(1).isCold(), 5 * Scheduler.SECONDS));
    assertEquals(Source.NODE, scene.read(1, cheapest(4, 44), 0).source());
  }

  @Test
  void aNewNodePractisesItsNeighboursReadsBeforeItTakesClients() {
    warm(1, AMPLE);
    for (int i = 0; i < 100; i++) {
      scene.read(0, cheapest(4, 44), 0);
    }

    scene.start(1);
    assertTrue(
        scene.world.runUntil(
            () -> scene.cache(1).isReady() && !scene.cache(1).isCold(), 5 * Scheduler.SECONDS));

    double recomputes = scene.metrics(1).value("tidemark_recomputes_total");
    assertEquals(Source.NODE, scene.read(1, cheapest(4, 44), 0).source());
    assertEquals(recomputes, scene.metrics(1).value("tidemark_recomputes_total"));
  }

  @Test
  void aNewSiteFetchesWhatSitesHaveHeldBeforeItsFirstRead() {
    warm(1, AMPLE);
    crash(0);
    scene.start(1);
    scene.pass(6_000);

    assertEquals(Source.NODE, scene.read(1, cheapest(4, 44), 0).source());
  }

  @Test
  void aNewSiteFetchesFirstWhatIsReadMostForItsSize() {
    HomeLimits slowCopies = new HomeLimits(200_000, 20 << 10, 1 << 20);
    scene = new Scene(1, 2, settings(AMPLE), slowCopies, this::mount);
    scene.write("CREATE TABLE notes (id int PRIMARY KEY, note text)");
    for (int id = 0; id < 500; id++) {
      scene.write("INSERT INTO notes VALUES (%d, '%s')".formatted(id, "n".repeat(200)));
    }
    scene.loadHotels();
    for (int i = 0; i < 2_000; i++) {
      scene.read(
          0, i % 50 == 0 ? "SELECT note FROM notes WHERE id = " + i : price(i % 100, i / 100), 0);
      scene.pass(20);
    }
    crash(0);
    scene.start(1);
    for (int i = 0; i < 1_000 && scene.metrics(1).value("tidemark_warmth") < 0.4; i++) {
      scene.pass(50);
    }

    assertEquals(Source.NODE, scene.read(1, "SELECT count(*) FROM nights", 0).source());
    assertEquals(Source.HOME, scene.read(1, "SELECT count(*) FROM notes", 0).source());
  }

  @Test
  void nodesShareWhatTheirDisksCannotEachHold() {
    diskBytes = 140 << 10;
    warm(3, SCANT);

    assertEquals(0, readAll(0, 40, 100));
    assertTrue(metric("tidemark_disk_bytes") <= diskBytes);
  }

  @Test
  void aLaggingPartitionsRowsReachTheDiskOnceItHeals() {
    warm(1, SCANT);
    scene.feedServer.setFault(Scene.SITE, new FeedFault(0, -1, false));
    scene.write("UPDATE nights SET price = price + 1 WHERE night = 40");
    scene.pass(3_000);
    scene.feedServer.setFault(Scene.SITE, FeedFault.NONE);
    scene.pass(3_000);

    assertEquals(0, readAll(0, 40, 101));
  }

  @Test
  void aRowThatNeverArrivesIsFetchedOnceAndThenKept() {
    warm(1, SCANT);
    scene.feedServer.setFault(Scene.SITE, new FeedFault(0, -1, false));
    scene.write("UPDATE nights SET price = price + 1 WHERE night = 40");
    scene.pass(2_500);
    readAll(0, 40, 101);
    scene.pass(20_000);
    crash(0);
    scene.start(0);
    scene.pass(3_000);

    assertEquals(0, readAll(0, 40, 101));
  }

  @Test
  void wideRowsThatChangeByPatchesStayWholeOnTheDisk() {
    warm(1, AMPLE);
    scene.write("CREATE TABLE doc (id int PRIMARY KEY, n int, body text)");
    long token = scene.write("INSERT INTO doc VALUES (1, 0, '%s')".formatted("x".repeat(5_000)));
    scene.read(0, "SELECT * FROM doc", token);
    scene.pass(5_000);
    scene.write("UPDATE doc SET n = n + 1");
    scene.write("UPDATE doc SET n = n + 1");
    scene.pass(1_000);
    crash(0);
    long databaseReads = scene.databaseReads();
    scene.start(0);
    scene.pass(3_000);

    assertEquals("[[2, 5000]]", text(scene.read(0, "SELECT n, length(body) FROM doc", 0)));
    assertEquals(databaseReads, scene.databaseReads());
  }

  @Test
  void aDamagedDiskIsEmptiedAndFilledAgain() {
    restartWithNoBlockInMemory();
    disk().damage(scene.world.newRandom(), 1);

    assertEquals("[[6000]]", text(scene.read(0, "SELECT count(*) FROM nights", 0)));
    assertEquals(1, metric("tidemark_disk_failures_total"));
    scene.pass(10_000);
    assertEquals(0, readAll(0, 40, 100));
  }

  /** Many changes are written at once, and a few wait for the next save. */
  @ParameterizedTest
  @CsvSource({"night >= 20, 0", "night = 40, 15000"})
  void aFullDiskCostsANodeWithEnoughMemoryNothing(String changed, int unnoticedMillis) {
    warm(1, AMPLE);
    disk().setFull(true);
    scene.write("UPDATE nights SET price = price + 1 WHERE " + changed);
    scene.pass(3_000);

    assertEquals(0, readAll(0, 40, 101));
    scene.pass(unnoticedMillis);
    assertEquals(0, readAll(0, 40, 101));
    assertTrue(metric("tidemark_disk_failures_total") > 0);
    disk().setFull(false);
    long fetched = scene.fetchedRanges();
    scene.pass(20_000);
    crash(0);
    scene.start(0);
    scene.pass(3_000);
    assertEquals(0, readAll(0, 40, 101));
    assertEquals(fetched, scene.fetchedRanges());
  }

  @Test
  void readsGoHomeWhileTheDiskHangs() {
    warm(1, SCANT);
    hangs = true;
    scene.write("UPDATE nights SET price = price + 1 WHERE night = 40");
    scene.pass(2_500);

    readAll(0, 40, 101);
    hangs = false;
    stuck.forEach(Runnable::run);
    scene.pass(10_000);
    assertEquals(0, readAll(0, 39, 100));
  }

  @Test
  void anExcludedTableLeavesTheDiskAndNeverReturns() {
    warm(1, AMPLE);
    scene.write("CREATE TABLE cards (id int PRIMARY KEY, number text)");
    long token = scene.write("INSERT INTO cards VALUES (1, 'secret')");
    scene.read(0, "SELECT * FROM cards", token);
    scene.pass(5_000);
    assertTrue(holdsSecret());

    crash(0);
    scene.start(0, settings(AMPLE, "cards"));
    scene.pass(3_000);
    for (int i = 2; i < 20; i++) {
      token = scene.write("INSERT INTO cards VALUES (%d, 'secret')".formatted(i));
      assertEquals("[[%d]]".formatted(i), text(scene.read(0, "SELECT count(*) FROM cards", token)));
      assertFalse(holdsSecret());
    }
  }

  private boolean holdsSecret() {
    return disk().slots().stream()
        .anyMatch(value -> new String(value, StandardCharsets.ISO_8859_1).contains("secret"));
  }
}

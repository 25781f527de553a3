package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Rows;
import tidemark.home.HomeLimits;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.testkit.KnownBug;

/** Sites that fetch the same table at about the same time. All times are simulated. */
class ColdSitesTest {
  private static final CacheSettings PINNED =
      new CacheSettings(16 << 20, Set.of("nights"), Set.of(), true);
  private static final String ALL = "SELECT count(*), sum(price), sum(rooms) FROM nights";

  private final Scene scene = Scene.withRows(0, 6, 64 << 20);
  private int nodes;
  private int writes;

  @BeforeEach
  void load() {
    scene.loadHotels();
  }

  private void startSite(String site, int roundTripMillis, int size) {
    scene.world.links().setRoundTrip(site, roundTripMillis * 1_000_000L);
    for (int i = 0; i < size; i++) {
      scene.start(nodes++, PINNED, site);
    }
  }

  /** Changes rows all the while, so that a shared block is out of date when it arrives. */
  private void pass(int millis) {
    for (int passed = 0; passed < millis; passed += 10, writes++) {
      scene.writeLater(
          "UPDATE nights SET price = price + 1 WHERE hotel = %d AND night = %d"
              .formatted(writes * 7 % 100, writes % 60));
      scene.pass(10);
    }
  }

  private void assertEveryNodeHoldsTheRows() {
    long token = scene.write("UPDATE nights SET rooms = rooms + 1 WHERE hotel = 1 AND night = 1");
    scene.pass(1_000);
    for (int node = 0; node < nodes; node++) {
      ReadResult result = scene.read(node, ALL, token);
      assertEquals(Source.NODE, result.source());
      assertEquals(Scene.text(scene.readAtHome(ALL)), Scene.text(result));
    }
  }

  @Test
  void theStoreIsReadOnceForSitesThatAreColdTogether() {
    long before = scene.databaseReads();
    startSite(Scene.SITE, 250, 3);
    startSite("eu", 240, 2);
    startSite("us", 245, 1);
    pass(8_000);
    long reads = scene.databaseReads() - before;
    assertTrue(scene.fetchedRanges() >= 100 && reads < 1.2 * scene.fetchedRanges(), "" + reads);
    assertEveryNodeHoldsTheRows();
  }

  @Test
  void readsForWhichHomeHasNoRoomWaitForTheRowsThatAreComing() {
    Scene tight = new Scene(0, 2, PINNED, new HomeLimits(200, 1 << 20, 1 << 20));
    tight.loadHotels();
    tight.start(0);
    tight.start(1);
    for (int i = 0; i < 500 && !tight.cache(0).isWarming(); i++) {
      tight.pass(10);
    }
    List<Scene.Pending<ReadResult>> reads = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      reads.add(tight.ask(0, Scene.price(i % 100, i / 100), 0, 0));
    }
    tight.pass(4_000);

    assertTrue(tight.readsShedByHome() > 0);
    for (int i = 0; i < reads.size(); i++) {
      assertNull(reads.get(i).error);
      assertEquals("[[%d]]".formatted(100 + i % 100), Scene.text(reads.get(i).value));
    }
  }

  @Test
  void readsThatWaitForRowsAreNotOvertakenUntilTheyFail() {
    Scene slow = new Scene(0, 1, PINNED, new HomeLimits(50, 500, 1 << 20));
    slow.loadHotels();
    slow.start(0);
    slow.pass(2_000);
    Shape shape = new Shape("SELECT price FROM nights WHERE hotel = $1 AND night = $2", List.of());
    List<Scene.Pending<ReadResult>> reads = new ArrayList<>();
    for (long i = 0; i < 600; i++) {
      Call call = new Call(shape, Rows.encode(new Object[] {99 - i % 50, i / 50}), "UTC", 0);
      reads.add(slow.ask(0, new Read(call, 0, Read.MAX_STALENESS_NANOS, 0)));
      slow.pass(16);
    }
    slow.pass(5_000);

    assertTrue(slow.rationedReads() > 0);
    assertEquals(0, reads.stream().filter(read -> read.value == null).count());
  }

  @Test
  void aWarmSiteTakesMoreReadsThanHomeCould() {
    assertEquals(0, failedReadsAfter(60_000));
  }

  @KnownBug(failsWith = "reads that failed")
  void aSiteWhoseRowsTakeLongerToComeThanAReadMayWaitStillTakesMoreReadsThanHomeCould() {
    assertEquals(0, failedReadsAfter(1_000), "reads that failed");
  }

  /**
   * A new site gets its rows slowly, and after so long 500 reads a second, of which home takes 50.
   */
  private static long failedReadsAfter(int millis) {
    Scene slow = new Scene(0, 1, PINNED, new HomeLimits(50, 5_000, 1 << 20));
    slow.loadHotels();
    slow.start(0);
    slow.pass(millis);
    List<Scene.Pending<ReadResult>> reads = new ArrayList<>();
    for (int i = 0; i < 6_000; i++) {
      reads.add(slow.ask(0, Scene.price(i % 100, i / 100), 0, 0));
      slow.pass(2);
    }
    slow.pass(5_000);
    assertTrue(reads.stream().allMatch(read -> read.value != null || read.error != null));
    return reads.stream().filter(read -> read.error != null).count();
  }

  @Test
  void aSiteIsNotSentBlocksFromBeforeItJoined() {
    startSite("eu", 20, 1);
    pass(2_000);
    long before = scene.databaseReads();
    startSite(Scene.SITE, 250, 1);
    pass(6_000);
    assertEquals(scene.fetchedRanges(), scene.databaseReads() - before);
    assertEveryNodeHoldsTheRows();
  }
}

package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.cache.Scene.price;
import static tidemark.cache.Scene.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.cache.Scene.Pending;
import tidemark.cache.fetch.CacheSettings;
import tidemark.feed.FeedFault;
import tidemark.home.HomeLimits;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.results.Source;

/** More reads than home allows a site, or than a node's thread can do. */
class OverloadTest {
  private static final int BUDGET = 300;

  private Scene scene = Scene.resultsOnly(3);
  private int nextNight;

  @Test
  void aSiteOverItsBudgetRefusesTheExcessWithoutAskingHome() {
    useATightBudget();
    List<Pending<ReadResult>> reads = missFor(1_000, 2);
    long forwardedBefore = scene.forwardedReads();
    long rationedBefore = scene.rationedReads();
    reads.addAll(missFor(5_000, 2));
    long forwarded = scene.forwardedReads() - forwardedBefore;
    assertEquals(forwarded, scene.rationedReads() - rationedBefore);
    scene.pass(400);

    assertEquals(0, scene.readsShedByHome());
    assertTrue(forwarded <= 5 * BUDGET && forwarded >= 4.5 * BUDGET, "forwarded " + forwarded);
    reads.stream()
        .filter(read -> read.value == null)
        .forEach(read -> assertEquals("53000", read.error.state()));
  }

  @Test
  void rationingEndsWithTheOverload() {
    useATightBudget();
    missFor(2_000, 2);
    missFor(1_000, 5);
    List<Pending<ReadResult>> reads = missFor(2_000, 5);
    scene.pass(400);
    reads.forEach(read -> assertNull(read.error));
  }

  @Test
  void aThreadThatKeepsRunningLateShedsMissesAndStillAnswersHits() {
    scene.loadHotels();
    for (int i = 0; i < 3; i++) {
      scene.read(0, price(1, 0), 0);
    }
    List<Pending<ReadResult>> first = missInALongTurn(300, 200);
    List<Pending<ReadResult>> last = first;
    for (int turn = 0; turn < 4; turn++) {
      last = missInALongTurn(300, 200);
    }
    Pending<ReadResult> earlyInATurn = scene.ask(0, miss(), 0, 0);
    scene.process(0).pause();
    scene.pass(50);
    assertEquals("[[101]]", text(scene.ask(0, price(1, 0), 0, 0).value));
    scene.process(0).resume();

    assertEquals("53000", last.getLast().error.state());
    assertEquals("[]", text(scene.await(first.getLast())));
    assertEquals("[]", text(scene.await(earlyInATurn)));
  }

  /** Proofs of freshness wait behind whatever it runs, and without them every read is refused. */
  @Test
  void aThreadThatIsLateLeavesAllButTheShortestRunsToWorkers() {
    scene = Scene.withRows(1, 1 << 26);
    scene.loadHotels();
    for (int i = 0; i < 100; i++) {
      scene.read(0, Scene.cheapest(i % 10, i / 10), 0);
      scene.pass(50);
    }
    assertEquals("[[6000]]", text(scene.read(0, "SELECT count(*) FROM nights", 0)));
    String search = "SELECT count(*) FROM nights WHERE hotel < 10 AND price > ";
    assertEquals("[[600]]", text(handOver(search + 0).value));
    scene.process(0).pause();
    scene.pass(200);
    Pending<ReadResult> costly = handOver(search + 100);
    assertNull(costly.value);
    assertEquals("[[101]]", text(handOver(price(1, 7)).value));
    scene.process(0).resume();
    assertEquals("[[540]]", text(scene.await(costly)));
    assertEquals(Source.NODE, costly.value.source());
  }

  /** As a loop does with a read that it has not answered. */
  private Pending<ReadResult> handOver(String sql) {
    Pending<ReadResult> answer = new Pending<>();
    scene.cache(0).read(new Read(Scene.call(sql), 0, Read.MAX_STALENESS_NANOS, 0), 0, answer);
    return answer;
  }

  @Test
  void aFewClientsAreNeverShed() {
    scene.loadHotels();
    List<Pending<ReadResult>> reads = new ArrayList<>();
    for (int turn = 0; turn < 10; turn++) {
      reads.addAll(missInALongTurn(10, 200));
    }
    reads.forEach(read -> assertEquals("[]", text(scene.await(read))));
  }

  @Test
  void onePauseShedsNothing() {
    scene.loadHotels();
    List<Pending<ReadResult>> reads = missInALongTurn(280, 1);
    reads.addAll(missInALongTurn(10, 700));
    reads.forEach(read -> assertEquals("[]", text(scene.await(read))));
  }

  @Test
  void afterAnOutageAFloodIsRefusedAtOnceUntilTheLogHasComeOrFiveSecondsHavePassed() {
    scene.loadHotels();
    Runnable heal = scene.world.links().cutSite(Scene.SITE);
    scene.feedServer.setFault(Scene.SITE, new FeedFault(0, 0, /* stalled= */ true));
    scene.pass(4_000);
    scene.ask(0, miss(), 0, 0);
    heal.run();
    scene.pass(1_500);

    List<Pending<ReadResult>> flood = missInALongTurn(1_000, 0);
    assertEquals("72000", flood.getLast().error.state());
    assertEquals(800, flood.stream().filter(read -> read.error != null).count());
    assertEquals("[]", text(scene.await(flood.getFirst())));

    scene.pass(4_000);
    missInALongTurn(1_000, 0).forEach(read -> assertEquals("[]", text(scene.await(read))));
  }

  @Test
  void duringAnOutageAFloodIsRefusedByTheLoopThatItCameTo() {
    scene.loadHotels();
    var _ = scene.world.links().cutSite(Scene.SITE);
    scene.pass(4_000);
    Backend.LoopReader loop = scene.cache(0).newLoopReader();
    int refused = 0;
    for (int i = 0; i < 1_000; i++) {
      Pending<ReadResult> reply = new Pending<>();
      if (loop.tryRead(new Read(Scene.call(miss()), 0, Read.MAX_STALENESS_NANOS, 0), reply)) {
        assertEquals("72000", reply.error.state());
        refused++;
      }
    }
    assertEquals(800, refused);
  }

  /** Node 0 runs no timer for a while, and then comes to these reads. */
  private List<Pending<ReadResult>> missInALongTurn(int count, int millis) {
    scene.process(0).pause();
    scene.pass(millis);
    List<Pending<ReadResult>> reads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      reads.add(scene.ask(0, miss(), 0, 0));
    }
    scene.process(0).resume();
    return reads;
  }

  private void useATightBudget() {
    CacheSettings settings = new CacheSettings(1 << 24, Set.of(), Set.of(), false);
    scene = new Scene(3, settings, new HomeLimits(BUDGET, 1 << 20, 1 << 20));
    scene.loadHotels();
  }

  private String miss() {
    return price(nextNight % 100, 1_000 + nextNight++);
  }

  private List<Pending<ReadResult>> missFor(int millis, int gapMillis) {
    List<Pending<ReadResult>> reads = new ArrayList<>();
    for (int i = 0; i < millis / gapMillis; i++) {
      reads.add(scene.ask(i % 3, miss(), 0, 0));
      scene.pass(gapMillis);
    }
    return reads;
  }
}

package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.cache.Scene.price;
import static tidemark.cache.Scene.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import tidemark.cache.Scene.Pending;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.home.HomeLimits;
import tidemark.origin.ReadResult;
import tidemark.origin.WriteOutcome;
import tidemark.results.Source;

/** What a node does with results alone, which is all it has when memory is short. */
class KeptResultsTest {
  private final Scene scene = Scene.resultsOnly(3);

  @BeforeEach
  void load() {
    scene.loadHotels();
  }

  @Test
  void aResultCrossesFromHomeOnceForTheWholeSite() {
    long before = scene.databaseReads();
    List<Pending<ReadResult>> reads = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      reads.add(scene.ask(i % 3, price(7, 3), 0, 0));
    }
    reads.forEach(read -> assertEquals("[[107]]", text(scene.await(read))));
    assertEquals(1, scene.databaseReads() - before);
    for (int node = 0; node < 3; node++) {
      assertNotEquals(Source.HOME, scene.read(node, price(7, 3), 0).source());
      assertEquals(Source.NODE, scene.read(node, price(7, 3), 0).source());
    }
  }

  @Test
  void aWriteDropsOnlyWhatItAffects() {
    String rooms = "SELECT rooms FROM nights WHERE hotel = 7 AND night = 3";
    List<String> spared = List.of(price(8, 3), price(7, 4), rooms);
    spared.forEach(sql -> scene.read(0, sql, 0));
    scene.read(0, price(7, 3), 0);
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 7 AND night = 3");
    spared.forEach(sql -> assertNotEquals(Source.HOME, scene.read(0, sql, token).source()));
    ReadResult affected = scene.read(0, price(7, 3), token);
    assertEquals("[[1]]", text(affected));
    assertTrue(affected.label() >= token);
  }

  @Test
  void anIdleResultIsDroppedOnlyIfAWriteHasClosedIt() {
    Scene site = Scene.withRows(1, 1 << 24);
    site.loadHotels();
    for (int i = 0; i < 5; i++) {
      site.read(0, price(7, 3), 0);
      site.read(0, price(8, 3), 0);
    }
    site.write("UPDATE nights SET price = 1 WHERE hotel = 7 AND night = 3");
    site.pass(10_000);
    assertEquals(2, site.metrics(0).value("tidemark_results"));
    site.pass(60_000);
    assertEquals(1, site.metrics(0).value("tidemark_results"));
  }

  @Test
  void aClosedResultServesThoseItSuitsWhileItIsRefilled() {
    scene.read(0, price(7, 3), 0);
    long token = scene.write("UPDATE nights SET price = 1 WHERE hotel = 7 AND night = 3");
    scene.pass(200);
    ReadResult old = scene.read(0, price(7, 3), 0);
    assertEquals("[[107]]", text(old));
    assertTrue(old.label() < token);
    scene.pass(300);
    ReadResult refilled = scene.read(0, price(7, 3), token);
    assertEquals("[[1]]", text(refilled));
    assertNotEquals(Source.HOME, refilled.source());
  }

  @Test
  void aCutOffSiteRefusesReadsAndSendsNoWrites() {
    scene.read(0, price(7, 3), 0);
    Runnable heal = scene.world.links().cutSite(Scene.SITE);
    scene.pass(2_500);
    assertState("72000", () -> scene.read(0, price(7, 3), 0));
    assertState("53000", () -> scene.await(scene.send(scene.cache(0), "DELETE FROM nights")));
    heal.run();
    scene.pass(3_000);
    ReadResult again = scene.read(0, price(7, 3), 0);
    assertEquals("[[107]]", text(again));
    assertNotEquals(Source.HOME, again.source());
  }

  @Test
  void aSilentLinkGetsOnlyATrickleOfReads() {
    scene.world.links().cutSite(Scene.SITE);
    scene.pass(3_000);
    assertOnlyATrickleIsSent();
  }

  @Test
  void aLinkThatBringsItsProofsTooLateGetsOnlyATrickleOfReads() {
    scene.world.links().setRoundTrip(Scene.SITE, 3 * Scheduler.SECONDS);
    scene.pass(10_000);
    assertOnlyATrickleIsSent();
  }

  private void assertOnlyATrickleIsSent() {
    int sent = 0;
    for (int i = 0; i < 5_000; i++) {
      SqlException error = scene.ask(0, price(i % 100, i / 100), 0, 0).error;
      sent += error == null ? 1 : 0;
      assertTrue(error == null || error.state().equals("72000"));
    }
    assertTrue(sent > 0 && sent <= 201, "sent " + sent);
  }

  @Test
  void aWriteWhoseAnswerIsLostIsRunOnce() {
    Runnable heal = scene.world.links().cut((from, _) -> from.site().equals("home"));
    Pending<WriteOutcome> write =
        scene.send(
            scene.cache(0), "UPDATE nights SET price = price + 1 WHERE hotel = 7 AND night = 3");
    scene.pass(2_000);
    heal.run();
    assertEquals("[[108]]", text(scene.read(1, price(7, 3), scene.await(write).label())));
  }

  @Test
  void aTokenFromTheFutureFailsOnlyItsOwnRead() {
    Pending<ReadResult> bad = scene.ask(0, price(7, 3), Long.MAX_VALUE / 2, 0);
    Pending<ReadResult> good = scene.ask(0, price(7, 3), 0, 0);
    assertState("22023", () -> scene.await(bad));
    assertEquals("[[107]]", text(scene.await(good)));
  }

  @Test
  void aDeadOrPausedOwnerCostsARetry() {
    scene.process(1).kill();
    scene.process(2).pause();
    for (int hotel = 0; hotel < 20; hotel++) {
      assertEquals("[[%d]]".formatted(100 + hotel), text(scene.read(0, price(hotel, 0), 0)));
    }
  }

  @Test
  void readsBeyondTheSitesBudgetAreShed() {
    CacheSettings settings = new CacheSettings(1 << 24, Set.of(), Set.of(), false);
    Scene tight = new Scene(1, settings, new HomeLimits(20, 1 << 20, 1 << 20));
    tight.loadHotels();
    List<Pending<ReadResult>> reads = new ArrayList<>();
    for (int hotel = 0; hotel < 100; hotel++) {
      reads.add(tight.ask(0, price(hotel, 0), 0, 0));
    }
    tight.pass(400);
    long answered = reads.stream().filter(read -> read.value != null).count();
    assertTrue(answered >= 20 && answered <= 22, "answered " + answered);
    reads.stream()
        .filter(read -> read.value == null)
        .forEach(read -> assertEquals("53000", read.error.state()));
    int sent = 0;
    for (int i = 0; i < 1_000; i++) {
      Pending<ReadResult> read = tight.ask(0, price(i % 100, 1 + i / 100), 0, 0);
      boolean refusedAtOnce = read.error != null;
      tight.pass(10);

      sent += refusedAtOnce ? 0 : 1;
    }
    assertTrue(sent <= 11 * 20 + 1, "sent " + sent);
  }

  private static void assertState(String state, Executable action) {
    assertEquals(state, assertThrows(SqlException.class, action).state());
  }
}

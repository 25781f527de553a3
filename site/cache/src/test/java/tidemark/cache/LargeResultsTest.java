package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.cache.Scene.Pending;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.home.HomeLimits;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.RowStream;
import tidemark.testkit.Weather;

/** Results that are too large for one message. */
class LargeResultsTest {
  private final Scene scene =
      new Scene(
          3,
          new CacheSettings(1 << 24, Set.of(), Set.of(), false),
          new HomeLimits(1_000, 1 << 20, 1 << 20, 4_000));

  @BeforeEach
  void load() {
    scene.loadHotels();
  }

  @Test
  void pagesComeInOrderFromOneSnapshotThoughSomeAreLostOrRepeated() {
    scene
        .world
        .links()
        .setWeather(Weather.CALM, new Weather(0.01, 0.002, 0.05, 20 * Scheduler.MILLIS));
    for (int node = 0; node < 3; node++) {
      long token = scene.write("UPDATE nights SET price = " + node);
      ReadResult first =
          scene.read(
              node,
              "SELECT hotel, night, price, '%s' FROM nights".formatted("x".repeat(1_000)),
              token);
      List<List<Object>> rows = new ArrayList<>(first.rows().decode());
      scene.write("UPDATE nights SET price = -1");
      RowStream.Page page;
      do {

        Pending<RowStream.Page> next = new Pending<>();
        first.rest().next(next);
        assertTrue(
            scene.world.runUntil(
                () -> next.value != null || next.error != null, 20 * Scheduler.SECONDS));
        assertNull(next.error);
        page = next.value;
        rows.addAll(page.rows().decode());
      } while (!page.isLast());

      assertEquals(6_000, rows.size());
      for (long i = 0; i < rows.size(); i++) {
        assertEquals(List.of(i / 60, i % 60, (long) node), rows.get((int) i).subList(0, 3));
      }
    }
  }

  @Test
  void onlySoManyAreOpenAndThoseGivenUpAreClosed() {
    String large = "SELECT '%s' FROM nights".formatted("x".repeat(200));
    AtomicBoolean isWanted = new AtomicBoolean(true);
    List<Pending<ReadResult>> reads = new ArrayList<>();
    for (int i = 0; i < 130; i++) {
      Pending<ReadResult> read = new Pending<>();
      scene
          .cache(0)
          .read(
              new Read(Scene.call(large), 0, Read.MAX_STALENESS_NANOS, 0),
              0,
              Reply.of(read::succeed, read::fail, isWanted::get));
      reads.add(read);
    }
    scene.pass(2_000);
    assertEquals(
        List.of("53000", "53000"),
        reads.stream().filter(read -> read.value == null).map(read -> read.error.state()).toList());

    isWanted.set(false);
    scene.pass(500);
    assertNotNull(scene.read(0, large, 0).rest());
  }
}

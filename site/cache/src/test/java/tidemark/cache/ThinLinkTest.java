package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.cache.Scene.Pending;
import tidemark.core.Scheduler;
import tidemark.net.Network.Service;
import tidemark.origin.ReadResult;
import tidemark.origin.RowStream;
import tidemark.protocol.HomeClient;
import tidemark.results.Source;

/** A site behind a link that carries 200 KB a second. All times are simulated. */
class ThinLinkTest {
  private static final int CAPACITY = 200_000;

  private final Scene scene = Scene.withRows(2, 256 << 20);
  private final Random random = new Random(1);
  private long sentBytes;
  private long logBytes;

  @BeforeEach
  void countWhatHomeSends() {
    countWhatHomeSends(scene);
  }

  private void countWhatHomeSends(Scene watched) {
    watched
        .world
        .links()
        .setTap(
            (from, to, service, _, message) -> {
              if (from.site().equals("home") && to.site().equals(Scene.SITE)) {
                sentBytes += message.length;
                logBytes += service == Service.FEED ? message.length : 0;
              }
            });
  }

  /** It compresses to half. */
  private String text(int length) {
    byte[] noise = new byte[length / 2];
    random.nextBytes(noise);
    return HexFormat.of().formatHex(noise);
  }

  private void load(String table, int rows, int width) {
    scene.write("CREATE TABLE %s (id int PRIMARY KEY, n int, body text)".formatted(table));
    for (int first = 0; first < rows; first += 10) {
      String values =
          IntStream.range(first, first + 10)
              .mapToObj(id -> "(%d, 0, '%s')".formatted(id, text(width)))
              .collect(Collectors.joining(", "));
      scene.write("INSERT INTO %s VALUES %s".formatted(table, values));
    }
    scene.pass(2_500);
  }

  private void cap() {
    scene.world.links().setCapacity(Scene.SITE, CAPACITY);
    sentBytes = 0;
    logBytes = 0;
  }

  /** A read that no kept result answers. */
  private String unseen(String select) {
    return select + " AND n <> -" + random.nextInt(1, 1 << 30);
  }

  private boolean isHeld(String table) {
    String sql = unseen("SELECT count(*) FROM %s WHERE id >= 0".formatted(table));
    return scene.read(0, sql, 0).source() != Source.HOME;
  }

  private void warm(String table) {
    for (int tries = 0; tries < 20; tries++) {
      scene.read(tries % 2, unseen("SELECT n FROM %s WHERE id = 1".formatted(table)), 0);
      isHeld(table);
      scene.pass(300);
    }
    assertTrue(isHeld(table));
  }

  /** Takes a step every 10 ms. */
  private void run(int seconds, IntConsumer step) {
    for (int i = 0; i < 100 * seconds; i++) {
      step.accept(i);
      scene.pass(10);
    }
  }

  private void writeHeavily(int step) {
    scene.writeLater("UPDATE doc SET body = '%s' WHERE id = %d".formatted(text(8_000), step % 100));
  }

  private static long local(List<Pending<ReadResult>> reads) {
    return reads.stream().filter(r -> r.value != null && r.value.source() != Source.HOME).count();
  }

  /** Rows as home has them, by way of the site's rows. */
  private void assertSiteAgrees(String select) {
    long token = scene.write("DELETE FROM doc WHERE id = -1");
    scene.pass(500);
    ReadResult result = scene.read(0, unseen(select), token);
    assertTrue(result.source() != Source.HOME);
    ReadResult atHome = scene.readAtHome(select);
    assertNull(atHome.rest(), "only a first page would be compared");
    assertEquals(Scene.text(atHome), Scene.text(result));
  }

  @Test
  void theLogIsNotLightenedForALinkThatHasJustCarriedFarMore() {
    load("doc", 100, 2_000);
    cap();
    scene.world.links().setCarried(100 * CAPACITY);
    run(5, this::writeHeavily);
    assertEquals(0, scene.summarizedTables());

    scene.world.links().setCarried(CAPACITY);
    run(5, this::writeHeavily);
    assertEquals(1, scene.summarizedTables());
  }

  @Test
  void aLinkThatChokesCostsNoTableUnlessItStaysThin() {
    load("doc", 100, 2_000);
    run(10, this::writeHeavily);
    cap();
    run(3, this::writeHeavily);
    assertEquals(0, scene.summarizedTables(), "its rows were given up");

    run(20, this::writeHeavily);
    assertEquals(1, scene.summarizedTables());
  }

  @Test
  void theRushAfterAStallCostsNoTable() {
    load("doc", 100, 2_000);
    scene.pass(60_000);
    run(10, this::writeHeavily);
    scene.pass(3_000);
    cap();
    run(5, this::writeHeavily);
    assertEquals(0, scene.summarizedTables());
  }

  @Test
  void aTableWarmsAtTheLinksSpeedWhileLargeRepliesGoFirst() {
    load("doc", 4_000, 2_000);
    cap();
    long startNanos = scene.world.nowNanos();
    while (!isHeld("doc")) {
      long askedNanos = scene.world.nowNanos();
      int first = random.nextInt(3_000);
      scene.read(1, "SELECT * FROM doc WHERE id >= %d ORDER BY id LIMIT 10".formatted(first), 0);
      assertTrue(scene.world.nowNanos() - askedNanos < Scheduler.SECONDS, "a reply queued");
      assertTrue(scene.world.nowNanos() - startNanos < 60 * Scheduler.SECONDS, "it never warms");
      scene.pass(1_000);
    }
    double seconds = (scene.world.nowNanos() - startNanos) / 1e9;
    assertTrue(4_000_000 / seconds > 0.7 * CAPACITY, "warm after " + seconds);
    assertTrue(sentBytes < 1.3 * 4_000_000, "sent " + sentBytes);
  }

  @Test
  void aReplyThatTakesLongerThanAReadsPatienceArrivesAndCrossesOnce() {
    Scene far = Scene.resultsOnly(1);
    far.write("CREATE TABLE doc (id int PRIMARY KEY, body text)");
    far.write("INSERT INTO doc VALUES (1, '%s')".formatted(text(900_000)));
    far.pass(2_500);
    far.world.links().setCapacity(Scene.SITE, CAPACITY / 2);
    Pending<ReadResult> read = far.ask(0, "SELECT * FROM doc", 0, 0);
    far.pass(HomeClient.PATIENCE_NANOS / Scheduler.MILLIS);
    assertNull(read.value, "the reply was not slow");
    far.pass(8_000);
    assertNull(read.error);
    assertNull(read.value.rest());
    assertTrue(read.value.rows().bytes().length > 900_000);
    assertEquals(1, far.forwardedReads());
  }

  @Test
  void aLongReplyThatComesInPagesArrivesAndCrossesOnce() {
    Scene far = Scene.resultsOnly(1);
    far.write("CREATE TABLE doc (id int PRIMARY KEY, body text)");
    String body = text(1_500_000);
    far.write("INSERT INTO doc VALUES (1, '%s')".formatted(body));
    far.pass(2_500);
    far.world.links().setCapacity(Scene.SITE, CAPACITY);
    countWhatHomeSends(far);
    Pending<ReadResult> read = far.ask(0, "SELECT body FROM doc", 0, 0);
    far.pass(HomeClient.PATIENCE_NANOS / Scheduler.MILLIS);
    assertNull(read.value, "the reply was not slow");
    far.pass(6_000);
    assertNull(read.error);
    assertEquals(List.of(List.of(body)), read.value.rows().decode());
    Pending<RowStream.Page> last = new Pending<>();
    read.value.rest().next(last);
    far.pass(1_000);
    assertNull(last.error);
    assertTrue(last.value.isLast());
    assertTrue(sentBytes < 1.1 * body.length(), "sent " + sentBytes);
  }

  @Test
  void anIntegerInWideRowsCrossesAloneAlsoWhereItMovesThemInAnIndex() {
    load("doc", 20, 100_000);
    scene.write("CREATE INDEX ON doc (n)");
    warm("doc");
    cap();
    List<Pending<ReadResult>> reads = new ArrayList<>();
    run(
        3,
        step -> {
          for (int i = 0; i < 4; i++) {
            scene.writeLater("UPDATE doc SET n = n + 1 WHERE id = " + random.nextInt(20));
          }
          reads.add(scene.ask(step % 2, unseen("SELECT n FROM doc WHERE id = " + step % 20), 0, 0));
        });
    scene.pass(500);
    assertEquals(reads.size(), local(reads));
    assertTrue(logBytes < 1_200 * 100, "the log took " + logBytes);
    for (int first = 0; first < 15; first += 5) {
      assertSiteAgrees("SELECT * FROM doc WHERE id >= %d AND id < %d".formatted(first, first + 5));
    }
    assertSiteAgrees("SELECT * FROM doc WHERE id >= 15");
  }

  /** Rows at twice and ten times the link's capacity, and then keys alone at twice. */
  @ParameterizedTest
  @CsvSource({"4000, 0, 1", "4000, 0, 5", "0, 800, 10"})
  void aTableThatOutrunsTheLinkCostsOnlyItsOwnReadsAndComesBack(int width, int keyWidth, int rows) {
    load("doc", 200, 20);
    load("heavy", 200, 20);
    if (keyWidth > 0) {
      scene.write("CREATE INDEX ON heavy (body)");
    }
    warm("doc");
    warm("heavy");
    cap();
    List<Pending<ReadResult>> reads = new ArrayList<>();
    Set<Long> summarized = new HashSet<>();
    run(
        25,
        step -> {
          for (int i = 0; i < (keyWidth > 0 && step % 2 == 0 ? 0 : rows); i++) {
            scene.writeLater(
                "UPDATE heavy SET body = '%s' WHERE id = %d"
                    .formatted(text(width + keyWidth), random.nextInt(200)));
          }
          scene.writeLater("UPDATE doc SET n = n + 1 WHERE id = " + random.nextInt(200));
          String sql = unseen("SELECT n FROM doc WHERE id = " + random.nextInt(200));
          reads.add(scene.ask(step % 2, sql, 0, 0));
          summarized.add(scene.summarizedTables());
        });
    assertEquals(Set.of(0L, 1L), summarized);
    scene.pass(15_000);
    assertTrue(local(reads) >= 0.99 * reads.size(), local(reads) + " of " + reads.size());
    assertEquals(0, scene.summarizedTables());
    assertSiteAgrees("SELECT * FROM doc WHERE id >= 0");
    assertSiteAgrees("SELECT * FROM heavy WHERE id >= 0");
  }

  @Test
  void aSiteThatWasOnlyCutOffIsSentEveryRow() {
    load("doc", 200, 20);
    cap();
    Runnable heal = scene.world.links().cutSite(Scene.SITE);
    run(
        20,
        step -> {
          if (step == 400) {
            heal.run();
          }
          scene.writeLater(
              "UPDATE doc SET body = '%s' WHERE id = %d".formatted(text(400), step % 200));
          assertEquals(0, scene.summarizedTables(), "at step " + step);
        });
  }
}

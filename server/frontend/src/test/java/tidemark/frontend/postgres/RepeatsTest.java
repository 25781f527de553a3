package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.frontend.FakeBackend;
import tidemark.frontend.clients.Clients;

/** Messages behind a Flush never take the fast path, and must get the very same answers. */
class RepeatsTest extends WireTest {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 300);
  private static final int ROUNDS = 25;

  private static final Map<String, String> STATEMENTS =
      Map.ofEntries(
          Map.entry("id", BY_ID),
          Map.entry("all", "SELECT * FROM hotels"),
          Map.entry("ratio", "SELECT 6 / ($1 - id) FROM hotels"),
          Map.entry("time", "SELECT $1::timestamptz, now() FROM hotels WHERE id = 1"),
          Map.entry("wide", "SELECT $1::text FROM hotels a, hotels b, hotels c, hotels d"),
          Map.entry("comment", "/* tidemark.token=101 */ " + BY_ID),
          Map.entry("token", "SELECT tidemark.use_token($1)"),
          Map.entry("set", "SELECT set_config($1, $2, $3)"),
          Map.entry("lock", BY_ID + " FOR UPDATE"),
          Map.entry("write", "UPDATE hotels SET name = $1 WHERE id = 2"),
          Map.entry("begin", "BEGIN"),
          Map.entry("commit", "COMMIT"));

  private static final List<Consumer<Wire>> QUERIES =
      List.of(
          wire -> wire.call("id", "1"),
          wire -> wire.call("id", "9"),
          wire -> wire.bind("", "id", "2").describe('P', "").execute("", 0),
          wire -> wire.call("all"),
          wire -> wire.bind("", "all").describe('P', "").execute("", 0),
          wire -> wire.bindBinaryRows("all").execute("", 0),
          wire -> wire.call("time", "2030-01-01 12:00"),
          wire -> wire.call("comment", "3"),
          wire -> wire.call("token", ""),
          wire -> wire.call("token", "101"),
          wire -> wire.call("set", "TimeZone", "Asia/Tokyo", "true"),
          wire -> wire.call("set", "TimeZone", "Europe/Oslo", "false"),
          wire -> wire.call("set", "tidemark.max_staleness", "0", "true"));

  private static final List<Consumer<Wire>> RARER =
      List.of(
          wire -> wire.call("id", "x"),
          wire -> wire.call("id"),
          wire -> wire.call("missing"),
          wire -> wire.call("ratio", "2"),
          wire -> wire.call("wide", "w".repeat(1000)),
          wire -> wire.call("token", "999"),
          wire -> wire.call("token", "x"),
          wire -> wire.call("set", "transaction_isolation", "serializable", "true"),
          wire -> wire.call("set", "default_transaction_isolation", "repeatable read", "false"),
          wire -> wire.call("lock", "1"),
          wire -> wire.call("write", "Dorchester"),
          wire -> wire.call("begin"),
          wire -> wire.call("commit"),
          wire -> wire.query("ROLLBACK; RESET ALL"),
          wire -> wire.close('S', "all").parse("all", "SELECT * FROM hotels"),
          wire -> wire.run(BY_ID, "1"),
          wire -> wire.bind("p", "id", "1").execute("p", 0),
          wire -> wire.bind("", "all").execute("", 1),
          wire -> wire.execute("", 0),
          Wire::flush);

  @Test
  void givesTheSameBytesAndSendsTheSameWritesAsTheUsualWay() {
    Set<String> errors = new TreeSet<>();
    int repeated = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Side direct = new Side(seed, /* flushesFirst= */ false);
      Side usual = new Side(seed, /* flushesFirst= */ true);
      for (int round = 0; round < ROUNDS; round++) {
        String where = "seed " + seed + ", round " + round;
        String transcript = usual.playRound();
        assertEquals(transcript, direct.playRound(), where);
        assertArrayEquals(usual.wire.takeHeard(), direct.wire.takeHeard(), where);
        Pattern.compile("E\\((\\w+)\\)")
            .matcher(transcript)
            .results()
            .forEach(error -> errors.add(error.group(1)));
      }
      assertEquals(usual.writes(), direct.writes(), "seed " + seed);
      assertEquals(0, usual.backend.readsAtOnce);
      repeated += direct.backend.readsAtOnce;
    }
    assertTrue(repeated > SEEDS, "calls were repeated");
    assertTrue(
        errors.containsAll(Set.of("0A000", "08P01", "22012", "22023", "22P02", "25001", "25P02")),
        errors.toString());
  }

  @Test
  void readsBehindOneThatWaitsAreIssuedWithIt() {
    client.parse("id", BY_ID).sync().send();
    backend.holding = true;
    assertEquals("", client.call("id", "1").call("id", "2").call("id", "3").sync().send());
    assertEquals(3, backend.announced);
    assertEquals(3, backend.held.size());

    backend.release();
    assertEquals(
        "2 D(Ritz) C(SELECT 1) 2 D(Savoy) C(SELECT 1) 2 D(Adlon) C(SELECT 1) Z(I)",
        client.receive());
    assertEquals(3, backend.reads.size());
  }

  /** A node and its client. Two with the same seed are sent the same. */
  private static final class Side {
    final FakeBackend backend = FakeBackend.withHotels();
    final Wire wire;
    final SplittableRandom random;
    final boolean flushesFirst;
    int addedColumns;

    Side(int seed, boolean flushesFirst) {
      this.flushesFirst = flushesFirst;
      random = new SplittableRandom(seed);
      Clients clients = new Clients(1, 1L << 30, Metrics.NONE);
      wire =
          Wire.connect(
                  new SqlPort(
                      new Sessions(backend, () -> 0, () -> 1, new SplittableRandom()),
                      clients,
                      null))
              .showLabels();
      STATEMENTS.forEach(wire::parse);
      assertEquals("1 ".repeat(STATEMENTS.size()) + "Z(I)", wire.sync().send());
      wire.takeHeard();
    }

    String playRound() {
      switch (random.nextInt(30)) {
        case 0 -> backend.commit("ALTER TABLE hotels ADD COLUMN c" + addedColumns++ + " int");
        case 1, 2, 3 -> backend.commit("UPDATE hotels SET name = name || '+' WHERE id = 1");
        case 4 -> backend.behind = !backend.behind;
        default -> {}
      }
      backend.holding = random.nextInt(4) == 0;
      if (flushesFirst) {
        wire.flush();
      }
      for (int left = 1 + random.nextInt(8); left > 0; left--) {
        List<Consumer<Wire>> kind = random.nextInt(8) == 0 ? RARER : QUERIES;
        kind.get(random.nextInt(kind.size())).accept(wire);
        if (left == 1 || random.nextInt(4) == 0) {
          wire.sync();
        }
      }
      String first = wire.send();
      backend.release();
      return (first + " " + wire.receive()).strip();
    }

    /** How many statements home ran or checked. */
    int writes() {
      return backend.writes.stream()
          .mapToInt(write -> write.steps().size() + write.earlierReads().size())
          .sum();
    }
  }
}

package tidemark.e2e.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** A transaction may fetch a portal's rows in parts, as JDBC does with a fetch size. */
@SharesCluster
class FetchedInPartsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, name varchar(20), code char(3), price numeric(8, 2),
        share float8, made timestamptz, tags text[], image bytea, facts jsonb, age interval, small real);
      INSERT INTO item SELECT g, nullif('é''\\\\' || g % 3, 'é''\\\\0'), 'c', g / 3.0, g / 7.0,
        timestamptz '2020-01-01' + g * interval '1 hour', ARRAY['a b', NULL], '\\x00ff', '{"a": 1.0}',
        interval '-1 day 2 hours', g / 7.0
      FROM generate_series(1, 8) g;
      CREATE TABLE visit (id serial PRIMARY KEY);
      CREATE TABLE counter (id int PRIMARY KEY, hits int); INSERT INTO counter VALUES (1, 0), (2, 0)
      """;

  private static final List<String> OTHERS =
      List.of(
          "SELECT name FROM item WHERE id = 1",
          "SELECT count(*) FROM item",
          "INSERT INTO visit DEFAULT VALUES",
          "SAVEPOINT s",
          "SAVEPOINT s; ROLLBACK TO s",
          "ROLLBACK TO s",
          "SET LOCAL TimeZone = 'Asia/Tokyo'",
          "FETCH 1 FROM a",
          "CLOSE b",
          "COMMIT; BEGIN");

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 6, 4, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM item");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @Test
  void aFetchSizeCostsNoTrip() throws Exception {
    try (Session far = fronted.far();
        PreparedStatement query = far.jdbc().prepareStatement("SELECT * FROM item ORDER BY id")) {
      far.jdbc().setAutoCommit(false);
      query.setFetchSize(2);
      Eventually.expect(
          "an answer in the site",
          () -> {
            List<Integer> ids = new ArrayList<>();
            try (ResultSet rows = query.executeQuery()) {
              while (rows.next()) {
                ids.add(rows.getInt(1));
              }
            }
            far.jdbc().commit();
            assertEquals(List.of(1, 2, 3, 4, 5, 6, 7, 8), ids);
            return far.source().equals("node");
          });
    }
  }

  @Test
  void aPortalOutlastsWhateverElseItsTransactionDoes() throws Exception {
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      int first = Integer.getInteger("seed", 0);
      for (int seed = first; seed < first + Integer.getInteger("seeds", 60); seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> history = new ArrayList<>(List.of("seed " + seed));
        assertEquals(direct.run("BEGIN"), far.run("BEGIN"));
        for (int step = 0; step < 7; step++) {
          FramedMessage[] group = groupOf(step == 0 ? 0 : random.nextInt(9), random);
          history.add(
              Arrays.stream(group)
                  .map(it -> new String(it.bytes(), ISO_8859_1).replaceAll("\\p{Cntrl}+", " "))
                  .toList()
                  .toString());
          List<String> expected = withCodesOnly(direct.exchange(group));
          assertEquals(expected, withCodesOnly(far.exchange(group)), history.toString());
        }
        assertEquals(direct.run("ROLLBACK"), far.run("ROLLBACK"));
      }
    }
  }

  /** Begins a transaction, and fetches the first row of a portal named a. */
  private static void open(RawClient client, String sql) throws IOException {
    client.run("BEGIN");
    client.exchange(
        RawClient.parse("", sql), bind("a", 0), RawClient.execute("a", 1), FramedMessage.SYNC);
  }

  private static String fetch(RawClient client) throws IOException {
    return RawClient.valuesIn(client.exchange(RawClient.execute("a", 1), FramedMessage.SYNC));
  }

  private static void assertAborted(String reply) {
    assertTrue(reply.startsWith("E 25P02"), reply);
  }

  @ParameterizedTest
  @CsvSource({
    "SAVEPOINT s, false",
    "INSERT INTO visit DEFAULT VALUES, false",
    "INSERT INTO visit DEFAULT VALUES, true"
  })
  void fetchingAStaleRowIsNoOverwrite(String handOver, boolean isPipelined) throws Exception {
    String read = "SELECT hits FROM counter ORDER BY id";
    fronted.awaitCached(read);
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      String stale = fronted.direct("SELECT hits FROM counter WHERE id = 2");
      try (Gate _ = fronted.gate().holdLog()) {
        fronted.direct("UPDATE counter SET hits = hits + 1 WHERE id = 2");
        open(far, read);
      }
      if (isPipelined) {
        far.send(RawClient.parse("", handOver), bind("", 0), RawClient.execute("", 0));
      } else {
        far.run(handOver);
      }
      assertEquals(stale, fetch(far));
      assertEquals(List.of("C COMMIT|", "Z I"), far.run("COMMIT"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT id FROM item", "SELECT id FROM item WHERE id = 0"})
  void aFetchInAFailedTransactionSaysSo(String sql) throws Exception {
    fronted.awaitLocal(sql);
    for (String portal : List.of("a", "b")) {
      try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
        open(far, sql);
        // The site refuses the name that is taken, and PostgreSQL the division.
        String failing = portal.equals("a") ? sql : "SELECT 1 / 0";
        far.exchange(
            RawClient.parse("", failing),
            bind(portal, 0),
            RawClient.execute(portal, 0),
            FramedMessage.SYNC);
        assertAborted(fetch(far));
        far.run("ROLLBACK TO missing");
        far.send(FramedMessage.about('C', 'P', "other"));
        assertAborted(fetch(far));
        assertEquals(List.of("C ROLLBACK|", "Z I"), far.run("COMMIT"));
      }
    }
  }

  @Test
  void aFetchAfterAFailedHandOverSaysSoToo() throws Exception {
    String sql = "SELECT id FROM item";
    fronted.awaitLocal(sql);
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      open(far, sql);
      fronted.cluster().fault("cut", "eu");
      try {
        assertEquals("Z E", far.run("SELECT random()").getLast());
      } finally {
        fronted.cluster().fault("heal");
      }
      fronted.awaitLocal(sql);
      assertAborted(fetch(far));
    }
  }

  @Test
  void aQueryIsAnsweredThoughPostgresRefusesThePortalBeforeIt() throws Exception {
    String sql = "SELECT code FROM item";
    String right = "EXECUTE ON FUNCTION bpchar(bpchar, int, bool)";
    fronted.awaitLocal(sql);
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      open(far, sql);
      // The rows that are handed over need this cast.
      fronted.direct("REVOKE " + right + " FROM PUBLIC");
      try {
        assertEquals("Z E", far.run("SELECT random() / 0").getLast());
      } finally {
        fronted.direct("GRANT " + right + " TO PUBLIC");
      }
      assertEquals(List.of("C ROLLBACK|", "Z I"), far.run("COMMIT"));
    }
  }

  @Test
  void sqlCanCloseAPortalWhoseRowsAllCameAtOnce() throws Exception {
    try (RawClient far = connectWithASpentPortal()) {
      assertEquals(List.of("C CLOSE CURSOR|", "Z T"), far.run("CLOSE a"));
      far.send(RawClient.execute("a", 0), FramedMessage.SYNC);
      assertEquals("34000", RawClient.valuesIn(far.until("Z")));
    }
  }

  @KnownBug(failsWith = "34000")
  void sqlCanMoveInAPortalWhoseRowsAllCameAtOnce() throws Exception {
    try (RawClient far = connectWithASpentPortal()) {
      assertEquals(List.of("C MOVE 0|", "Z T"), far.run("MOVE a"));
    }
  }

  @Test
  void closeAllClosesItToo() throws Exception {
    try (RawClient far = connectWithASpentPortal()) {
      assertEquals(List.of("C CLOSE CURSOR ALL|", "Z T"), far.run("CLOSE ALL"));
      far.send(RawClient.execute("a", 0), FramedMessage.SYNC);
      assertEquals("34000", RawClient.valuesIn(far.until("Z")));
    }
  }

  private static RawClient connectWithASpentPortal() throws Exception {
    RawClient far = new RawClient(fronted.port(Fronted.FAR), "app");
    Eventually.expect(
        "a portal in the site",
        () -> {
          far.run("ROLLBACK");
          open(far, "SELECT 1 WHERE false");
          return "node".equals(far.parameters.get("tidemark.source"));
        });
    return far;
  }

  @Test
  void aHalfFetchedPortalKeepsTheNumbersOfItsRows() throws Exception {
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      Eventually.expect(
          "a portal in the site",
          () -> {
            far.run("ROLLBACK");
            open(far, "SELECT id FROM item ORDER BY id");
            return "node".equals(far.parameters.get("tidemark.source"));
          });
      assertEquals("3", RawClient.valuesIn(far.run("FETCH ABSOLUTE 3 FROM a")));
    }
  }

  /** The site's own errors name no line of PostgreSQL's source. */
  private static List<String> withCodesOnly(List<String> replies) {
    return replies.stream()
        .map(line -> line.startsWith("E ") ? RawClient.valuesIn(List.of(line)) : line)
        .toList();
  }

  private static FramedMessage[] groupOf(int kind, SplittableRandom random) {
    String portal = random.nextInt(5) > 0 ? "a" : "b";
    FramedMessage fetch = RawClient.execute(portal, random.nextInt(5));
    FramedMessage sync = FramedMessage.SYNC;
    return switch (kind) {
      case 0 ->
          new FramedMessage[] {
            RawClient.parse("", "SELECT * FROM item ORDER BY id LIMIT " + random.nextInt(2, 9)),
            bind(portal, random.nextInt(2)),
            RawClient.execute(portal, random.nextInt(1, 3)),
            sync
          };
      case 1, 2, 3 -> new FramedMessage[] {fetch, sync};
      case 4 ->
          new FramedMessage[] {
            FramedMessage.about(random.nextBoolean() ? 'D' : 'C', 'P', portal), sync
          };
      case 5 ->
          new FramedMessage[] {
            RawClient.parse("", "SELECT random() < 2"),
            RawClient.bind("", ""),
            RawClient.execute("", 0),
            fetch,
            sync
          };
      default -> new FramedMessage[] {RawClient.query(OTHERS.get(random.nextInt(OTHERS.size())))};
    };
  }

  private static FramedMessage bind(String portal, int resultFormat) {
    return FramedMessage.of(
        'B',
        out ->
            FramedMessage.put(FramedMessage.put(out, portal), "")
                .bigEndian(0, 4)
                .bigEndian(1, 2)
                .bigEndian(resultFormat, 2));
  }
}

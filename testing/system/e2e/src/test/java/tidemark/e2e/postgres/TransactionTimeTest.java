package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/**
 * A site answers by the clock inside a transaction only if no time that it may get would differ.
 */
@SharesCluster
class TransactionTimeTest {
  private static final String SCHEMA =
      """
      CREATE TABLE pass (id int PRIMARY KEY, starts timestamptz, ends timestamptz, day date, local timestamp);
      CREATE INDEX ON pass (ends);
      INSERT INTO pass SELECT g, t - interval '1 day', t, t, t
        FROM generate_series(1, 40) g, LATERAL (SELECT now() + (g - 20.4) * interval '3 hours') s (t);
      CREATE VIEW valid AS SELECT id FROM pass WHERE now() BETWEEN starts AND ends;
      CREATE TABLE offer (id int PRIMARY KEY, starts timestamptz, ends timestamptz)
      """;
  private static final String READ = "SELECT id FROM pass WHERE id = 40 AND ends > now()";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 4, 8, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM pass, offer");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient far() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }

  private static boolean wasLocal(RawClient client) {
    return !"postgres".equals(client.parameters.get("tidemark.source"));
  }

  /**
   * Gives whether the site answered, and holds that against the time that PostgreSQL then chooses.
   */
  private static boolean agreesWithItsTransaction(RawClient client, String sql) throws IOException {
    client.run("BEGIN");
    String rows = RawClient.valuesIn(client.run(sql));
    boolean wasLocal = wasLocal(client);
    assertEquals(
        RawClient.valuesIn(client.run("SELECT * FROM (" + sql + ") q WHERE random() < 2")),
        rows,
        sql);
    client.run("COMMIT");
    return wasLocal;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        READ,
        "SELECT id FROM pass WHERE ends <= current_timestamp ORDER BY ends DESC LIMIT 1",
        "SELECT count(*) FROM pass WHERE NOT (now() - interval '1 day' < ends OR id = 3)",
        "SELECT id, ends >= now() + '6 hours' FROM pass ORDER BY id",
        "SELECT ends < now(), count(*) FROM pass GROUP BY ends < now() ORDER BY 1",
        "SELECT id % 25 FROM pass GROUP BY 1 HAVING min(ends) > now() ORDER BY 1",
        "SELECT count(b.id) FROM pass a LEFT JOIN pass b ON b.id = a.id + 1 AND b.ends > now()",
        "SELECT count(*) FROM pass WHERE local > now() AND starts + interval '3 hours' < now()",
        "SELECT count(*) FROM pass WHERE day = current_date",
        "SELECT id FROM valid ORDER BY id"
      })
  void aComparisonThatHoldsForAWhileIsAnsweredInTheSite(String sql) throws Exception {
    Eventually.expect(
        "an answer in the site",
        () -> {
          try (RawClient client = far()) {
            return agreesWithItsTransaction(client, sql);
          }
        });
  }

  @Test
  void noTransactionSeesTwoTimes() throws Exception {
    List<String> queries =
        List.of(
            "SELECT count(*) FROM offer WHERE ends > now() + interval '%d ms'",
            "SELECT count(*) FROM offer WHERE starts <= now() AND ends > now() - interval '%d us'",
            "SELECT id, now() < starts FROM offer WHERE id <> %d ORDER BY id",
            "SELECT now() FROM pass WHERE id = 1 + %d",
            "SELECT count(*) FROM offer WHERE ends - now() > interval '%d ms'");
    Random random = new Random(Integer.getInteger("seed", 0));
    for (int round = 0; round < 100; round++) {
      try (RawClient client = far()) {
        fronted.direct(
            """
            DELETE FROM offer; INSERT INTO offer SELECT g, t, t + g * interval '5 ms'
              FROM generate_series(1, 30) g, LATERAL (SELECT now() + g * interval '%d ms') s (t)
            """
                .formatted(List.of(-99_000, 3, 20, 99_000).get(random.nextInt(4))));
        client.run(
            "SET tidemark.max_staleness = 0; SELECT count(*) FROM offer; RESET tidemark.max_staleness");
        agreesWithItsTransaction(
            client, queries.get(round % queries.size()).formatted(random.nextInt(9)));
      }
    }
  }

  private static void beginByTheClock(RawClient client) throws Exception {
    Eventually.expect(
        "an answer in the site",
        () -> {
          client.run("BEGIN");
          client.run(READ);
          boolean wasLocal = wasLocal(client);
          if (!wasLocal) {
            client.run("COMMIT");
          }
          return wasLocal;
        });
  }

  @Test
  void theHandOverDoesNotRestartTheCountOfIdleTime() throws Exception {
    try (RawClient client = far()) {
      beginByTheClock(client);
      client.run("SET LOCAL idle_in_transaction_session_timeout = '11s'");
      String lastWord = client.until("E").toString();
      assertTrue(lastWord.contains("25P03"), lastWord);
      assertFalse(lastWord.contains("postgres.c"), "PostgreSQL counted from the hand-over");
    }
  }

  @Test
  void anIdleTransactionIsHandedOverInTimeAndUnseen() throws Exception {
    try (RawClient client = far()) {
      beginByTheClock(client);
      client.exchange(
          RawClient.parse("", "SELECT now() < statement_timestamp()"), FramedMessage.SYNC);
      Eventually.expect(
          "the hand-over",
          () ->
              fronted
                  .direct(
                      "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND query ~ 'earlier now'")
                  .equals("1"));
      assertEquals(
          List.of("2 ", "D |\1|||\1t", "C SELECT 1|", "Z T"),
          client.exchange(RawClient.bind("", ""), RawClient.execute("", 0), FramedMessage.SYNC));
      assertEquals(List.of("C COMMIT|", "Z I"), client.run("COMMIT"));
    }
  }
}

package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.passthrough.wire.FramedMessage.DESCRIBE;
import static tidemark.passthrough.wire.FramedMessage.EXECUTE;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;

/**
 * Has reads wait for the pool's only connection, so that they go together, and compares what each
 * client hears with what PostgreSQL tells a client of its own. No site has an unlogged table.
 */
@SharesCluster
class ConvoyTest {
  private static final String SCHEMA =
      """
      CREATE TABLE calm (id int PRIMARY KEY);
      CREATE UNLOGGED TABLE item AS SELECT g AS id, 'item ' || g AS name, to_timestamp(g) AS made
        FROM generate_series(1, 100) g;
      CREATE UNLOGGED TABLE locked AS SELECT 1 AS id;
      GRANT SELECT ON locked TO PUBLIC;
      CREATE UNLOGGED TABLE widened AS SELECT 1 AS id;
      CREATE VIEW shown AS SELECT false AS locks FROM locked;
      CREATE VIEW mode AS SELECT current_setting('transaction_read_only') FROM item WHERE id = 1;
      """;

  private static final FramedMessage[] NOTHING = {};

  private static Fronted fronted;

  /** What a client sends beforehand, while it waits with the others, and afterwards. */
  private record Client(FramedMessage[] before, FramedMessage[] read, FramedMessage... after) {
    static Client of(FramedMessage... read) {
      return new Client(NOTHING, read);
    }

    static Client prepared(String sql, String... values) {
      return new Client(
          all(parse("s", sql), FramedMessage.about('D', 'S', "s"), SYNC),
          all(bind("", "s", values), EXECUTE, SYNC));
    }
  }

  private interface Step {
    void run() throws Exception;
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 1, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM calm");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static FramedMessage[] all(FramedMessage... messages) {
    return messages;
  }

  private static Client named(int id) {
    return Client.of(query("SELECT name FROM item WHERE id = " + id));
  }

  @Test
  void eachKindOfReadGetsItsOwnRows() throws Exception {
    String sql = "SELECT name, made FROM item WHERE id <= $1 ORDER BY id";
    FramedMessage[] bindUnnamed = all(bind("", "", "3"), DESCRIBE, EXECUTE, SYNC);
    FramedMessage[] useUnnamed = all(parse("", sql), bind("", "", "2"), DESCRIBE, EXECUTE, SYNC);
    compare(
        7,
        named(1),
        new Client(all(parse("s", sql), SYNC), Client.prepared(sql, "6").read),
        Client.prepared(sql, "4"),
        Client.prepared(sql, "0"),
        new Client(NOTHING, useUnnamed, bindUnnamed),
        new Client(useUnnamed, named(2).read, bindUnnamed),
        new Client(
            NOTHING,
            all(
                parse("s", sql),
                FramedMessage.about('D', 'S', "s"),
                bind("", "s", "1"),
                EXECUTE,
                SYNC),
            Client.prepared(sql, "5").read));
  }

  @Test
  void aReadThatFailsOrIsLargeSpoilsNoOther() throws Exception {
    compare(
        6,
        named(1),
        Client.of(query("SELECT repeat(name, 1000) FROM item ORDER BY id")),
        Client.of(query("SELECT 1 / (3 - id) FROM item")),
        Client.prepared("SELECT id + 1 FROM item WHERE id = $1", "x"),
        Client.prepared("SELECT id + 2 FROM item WHERE id = $1", "2"),
        named(2));
  }

  @Test
  void whatCouldTellGoesByItself() throws Exception {
    FramedMessage[] made = all(query("SELECT made FROM item WHERE id = 1"));
    compare(
        2,
        named(1),
        new Client(all(query("SET timezone = 'Asia/Tokyo'")), made),
        Client.of(query("SELECT * FROM mode")),
        Client.of(query("SELECT setting FROM pg_settings, locked WHERE name = 'lock_timeout'")),
        Client.of(query("SELECT id FROM locked; SELECT 2")),
        Client.of(made));
  }

  @Test
  void aRoleThatOneReadTakesIsNotTheNextOnes() throws Exception {
    Client who = Client.of(query("SELECT current_user FROM locked"));
    compare(
        2,
        who,
        Client.of(query("SELECT set_config('role', 'pg_database_owner', true) FROM locked")),
        who);
  }

  @Test
  void aStatementWhoseColumnsHaveChangedIsRefused() throws Exception {
    String sql = "SELECT * FROM widened";
    compare(
        3,
        () -> fronted.direct("ALTER TABLE widened ADD c%d int".formatted(System.nanoTime())),
        List.of(named(1), Client.prepared(sql), Client.prepared(sql)));
  }

  @Test
  void aLockThatAReadHasJustComeToTakeIsItsSessions() throws Exception {
    Client slow =
        Client.of(query("SELECT count(*) FROM item a, item b, item c WHERE a.name < c.name"));
    Client locker =
        new Client(
            NOTHING, all(query("SELECT locks FROM shown")), query("SELECT pg_advisory_unlock(7)"));
    String view = "CREATE OR REPLACE VIEW shown AS SELECT %s AS locks FROM locked";
    Eventually.expect(
        "the view to change under a convoy",
        () -> {
          fronted.direct(view.formatted("false"));
          double before = carried();
          try (Session admin = fronted.admin()) {
            Step redefine =
                () -> {
                  awaitBriefly(() -> carried() > before);
                  admin.jdbc().createStatement().execute(view.formatted("pg_try_advisory_lock(7)"));
                };
            List<String> rows =
                hear(List.of(slow, locker), () -> {}, redefine).getLast().stream()
                    .filter(line -> line.startsWith("D"))
                    .toList();
            assertTrue(rows.size() < 2 || rows.getFirst().equals(rows.getLast()), rows::toString);
            return rows.size() == 2 && rows.getFirst().endsWith("t") && carried() > before;
          }
        });
  }

  @Test
  void aReadThatWaitsForALockStillGetsItsRows() throws Exception {
    Eventually.expect(
        "a convoy",
        () -> {
          try (Session locker = fronted.admin()) {
            double before = carried();
            return agree(
                    List.of(named(1), Client.of(query("SELECT id FROM locked")), named(2)),
                    () -> locker.jdbc().createStatement().execute("BEGIN; LOCK locked"),
                    () -> {
                      locker.read("SELECT pg_sleep(0.5)");
                      locker.jdbc().createStatement().execute("COMMIT");
                    })
                && carried() > before;
          }
        });
  }

  private static double carried() throws Exception {
    return fronted.cluster().metric("db-1", "tidemark_pool_convoy_reads_total");
  }

  private static void compare(int leastCarried, Client... clients) throws Exception {
    compare(leastCarried, () -> {}, List.of(clients));
  }

  private static void compare(int leastCarried, Step meanwhile, List<Client> clients)
      throws Exception {
    Eventually.expect(
        "a convoy",
        () -> {
          double before = carried();
          return agree(clients, meanwhile, () -> {}) && carried() - before >= leastCarried;
        });
  }

  /** Gives false if a busy machine had a read shed, and asserts that all else is PostgreSQL's. */
  private static boolean agree(List<Client> clients, Step whileWaiting, Step whileRunning)
      throws Exception {
    List<RawClient> direct = connect(fronted.server().port(), clients);
    try {
      List<List<String>> heard = hear(clients, whileWaiting, whileRunning);
      if (heard.toString().contains("C53000")) {
        return false;
      }
      for (int i = 0; i < clients.size(); i++) {
        List<String> expected = direct.get(i).exchange(clients.get(i).read);
        expected.addAll(direct.get(i).exchange(clients.get(i).after));
        assertEquals(expected, heard.get(i), "client " + i);
      }
      return true;
    } finally {
      close(direct);
    }
  }

  private static List<List<String>> hear(List<Client> clients, Step whileWaiting, Step whileRunning)
      throws Exception {
    List<RawClient> far = connect(fronted.port(Fronted.FAR), clients);
    try {
      try (RawClient holder = new RawClient(fronted.port(Fronted.FAR), "app")) {
        holder.run("BEGIN; DELETE FROM calm");
        for (int i = 0; i < clients.size(); i++) {
          far.get(i).send(clients.get(i).read);
        }
        awaitBriefly(
            () -> fronted.cluster().metric("db-1", "tidemark_pool_waiting") >= clients.size());
        whileWaiting.run();
      }
      whileRunning.run();
      List<List<String>> heard = new ArrayList<>();
      for (int i = 0; i < clients.size(); i++) {
        heard.add(far.get(i).until("Z"));
        heard.get(i).addAll(far.get(i).exchange(clients.get(i).after));
      }
      return heard;
    } finally {
      close(far);
    }
  }

  private static List<RawClient> connect(int port, List<Client> clients) throws IOException {
    List<RawClient> connected = new ArrayList<>();
    for (Client client : clients) {
      connected.add(new RawClient(port, "app"));
      connected.getLast().exchange(client.before);
    }
    return connected;
  }

  private static void close(List<RawClient> clients) throws IOException {
    for (RawClient each : clients) {
      each.close();
    }
  }

  /** If it does not come true, the round only shows less, and another follows. */
  private static void awaitBriefly(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; tries < 100 && !condition.call(); tries++) {
      Thread.sleep(5);
    }
  }
}

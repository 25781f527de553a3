package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.sql.catalog.Origin;
import tidemark.testkit.Postgres;

/** Connections that carry no token read each other's writes. */
class SharedWritesTest {
  private static final List<String> WRITES =
      List.of(
          "UPDATE orders SET total = total + 1 WHERE id = ?",
          "UPDATE orders SET customer = ?, total = ? WHERE id = ?",
          "UPDATE orders o SET total = ? WHERE o.customer = ? AND o.id > ?",
          "UPDATE orders SET total = total + 1 FROM (SELECT ?::int AS k) s WHERE id = s.k",
          "UPDATE orders SET total = total + 1 WHERE id IN (?, ?); DELETE FROM orders WHERE id = ?",
          "INSERT INTO orders VALUES (?, ?, ?) ON CONFLICT (id) DO UPDATE SET customer = ?",
          "INSERT INTO orders (id) VALUES (?), (10 + ?) ON CONFLICT DO NOTHING",
          "WITH gone AS (DELETE FROM orders WHERE id = 10 + ? RETURNING 1) SELECT * FROM gone",
          "UPDATE of_one SET total = total + 1 WHERE id = ?");
  private static final List<String> READS =
      List.of(
          "SELECT customer, total FROM orders WHERE id = ?",
          "SELECT parity FROM orders WHERE id = ?",
          "SELECT id, total FROM orders WHERE customer = ? ORDER BY id",
          "SELECT count(*) FROM orders WHERE customer = ?");
  private static final int VALUES = 4;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema =
        """
        CREATE TABLE orders (id int PRIMARY KEY, customer int DEFAULT 1, total int DEFAULT 0,
          parity int GENERATED ALWAYS AS (total % 2) STORED);
        CREATE INDEX ON orders (customer);
        CREATE VIEW of_one AS SELECT * FROM orders WHERE customer = 1;
        CREATE TABLE stock (id int PRIMARY KEY, shelf int, count int);
        CREATE INDEX ON stock (shelf);
        INSERT INTO stock VALUES (1, 1, 0), (2, 2, 0);
        CREATE TABLE pair (a int, b int, v int, PRIMARY KEY (a, b));
        INSERT INTO pair VALUES (1, 2, 0), (2, 1, 100);
        CREATE TABLE visit (id serial PRIMARY KEY);
        CREATE TABLE tally (id int PRIMARY KEY, visits int);
        INSERT INTO tally VALUES (1, 0);
        CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE tally SET visits = visits + 1; RETURN NULL; END'""";
    fronted =
        Fronted.start(dir, Postgres.versions().getLast(), "", 20, 4, schema, "--site-nodes=eu=2");
    for (String table : List.of("orders", "stock", "pair", "visit", "tally")) {
      fronted.awaitLocal("SELECT count(*) FROM " + table);
    }
  }

  @AfterAll
  static void stop() throws Exception {
    fronted.close();
  }

  @Test
  void aReadOnAnotherConnectionReflectsEveryWriteThatWasConfirmed() throws Exception {
    Random random = new Random(1);
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Session postgres = fronted.admin()) {
      for (int round = 0; round < 300; round++) {
        String write = WRITES.get(random.nextInt(WRITES.size()));
        List<Integer> values = random.ints(count(write), 0, VALUES).boxed().toList();
        String read = READS.get(random.nextInt(READS.size()));
        int key = random.nextBoolean() ? values.getLast() : random.nextInt(VALUES);
        run(writer, write, values, random.nextBoolean());
        String answer = reader.read(read, key);
        assertEquals(postgres.read(read, key), answer, write + values + ", then " + read + key);
      }
    }
  }

  @Test
  void theJavaClientNotesAReadOfAWriteThatCountsForEveryTable() throws Exception {
    PGSimpleDataSource manual =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            Connection connection = fronted.far().jdbc();
            connection.setAutoCommit(false);
            return connection;
          }
        };
    try (Session writer = fronted.far()) {
      for (int i = 0; i < 10; i++) {
        long written =
            writer.write("DO $$BEGIN EXECUTE format('UPDATE %I SET v = v', 'pair'); END$$");
        try (UserToken user = UserToken.open(null);
            Session reader = new Session(new TokenDataSource(manual).getConnection())) {
          reader.read("SELECT v FROM pair WHERE a = 1");
          assertTrue(Long.parseLong(user.value()) >= written, user.value());
        }
      }
    }
  }

  @Test
  void aReadOfOtherRowsIsLabelledBeyondTheWriteAndStaysInTheSite() throws Exception {
    try (Session writer = fronted.far();
        Session reader = fronted.far()) {
      Eventually.expect(
          "the site's own answer",
          () -> {
            String position =
                writer.read(
                    "UPDATE stock SET count = count + 1 WHERE id = 1 RETURNING pg_current_wal_insert_lsn() - '0/0'");
            long offset = writer.token() - writer.token() % Origin.LEAP;
            assertEquals("0", reader.read("SELECT count FROM stock WHERE id = 2"));
            assertTrue(reader.token() > offset + Long.parseLong(position) + 1);
            return reader.source().equals("node");
          });
    }
  }

  @Test
  void whatANewTriggerWritesIsSeenAtOnce() throws Exception {
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Session postgres = fronted.admin()) {
      for (int round = 1; round <= 10; round++) {
        writer.write("INSERT INTO visit DEFAULT VALUES");
        postgres
            .jdbc()
            .createStatement()
            .execute("CREATE TRIGGER counts AFTER INSERT ON visit EXECUTE FUNCTION count_visit()");
        writer.write("INSERT INTO visit DEFAULT VALUES");
        assertEquals("" + round, reader.read("SELECT visits FROM tally WHERE id = 1"));
        postgres.jdbc().createStatement().execute("DROP TRIGGER counts ON visit");
      }
    }
  }

  @Test
  void aWriteUnderNamesThatTheSiteHasNotHeardOfIsSeen() throws Exception {
    String swap =
        "ALTER TABLE pair RENAME a TO c; ALTER TABLE pair RENAME b TO a; ALTER TABLE pair RENAME c TO b";
    String read = "SELECT sum(v) FROM pair WHERE a = 2 AND b = 1";
    try (Session writer = fronted.far();
        Session reader = fronted.far();
        Session postgres = fronted.admin()) {
      for (int round = 1; round <= 10; round++) {
        postgres.jdbc().createStatement().execute(swap);
        writer.write("UPDATE pair SET v = v + 1 WHERE a = 1 AND b = 2");
        String answer = reader.read(read);
        assertEquals(postgres.read(read), answer);
      }
    }
  }

  @Test
  void aNodeThatIsCutOffShowsAWriteWhoseTokenItIsGivenOrNothing() throws Exception {
    String read = "SELECT count FROM stock WHERE id = 1";
    try (Session writer = fronted.far();
        Session reader = neighbourThatAnswers(read)) {
      fronted.cluster().fault("cut", "eu-2");
      try {
        long token = writer.write("UPDATE stock SET count = count + 1 WHERE id = 1");
        String withToken = "/* tidemark.token=" + token + " */" + read;
        assertEquals(
            "72000", assertThrows(SQLException.class, () -> reader.read(withToken)).getSQLState());
      } finally {
        fronted.cluster().fault("heal");
      }
      Eventually.expect("the other node to answer again", () -> isAnsweredByNode(reader, read));
      assertEquals(fronted.direct(read), reader.read(read));
    }
  }

  private static Session neighbourThatAnswers(String read) throws Exception {
    Session reader = new Session(Fronted.connect(fronted.port("eu-2"), "shop", "app", "secret"));
    Eventually.expect("the other node to answer", () -> isAnsweredByNode(reader, read));
    return reader;
  }

  private static boolean isAnsweredByNode(Session reader, String read) {
    try {
      return reader.read(read) != null && reader.source().equals("node");
    } catch (SQLException _) {
      return false;
    }
  }

  private static long count(String sql) {
    return sql.chars().filter(c -> c == '?').count();
  }

  private static void run(Session session, String sql, List<Integer> values, boolean isBound)
      throws SQLException {
    String text = sql;
    for (int value : isBound ? List.<Integer>of() : values) {
      text = text.replaceFirst("\\?", "" + value);
    }
    try (PreparedStatement statement = session.jdbc().prepareStatement(text)) {
      for (int i = 0; isBound && i < values.size(); i++) {
        statement.setInt(i + 1, values.get(i));
      }
      statement.execute();
    }
  }
}

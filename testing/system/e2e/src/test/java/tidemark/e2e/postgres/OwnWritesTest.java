package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/**
 * What a site answers in a transaction that has written. Each statement also goes straight to
 * PostgreSQL, on twins of its tables, for whose prefix {@code @} stands. {@code -Dseed} chooses the
 * programs, and {@code -Dtransactions} their length.
 */
class OwnWritesTest {
  private static final int PROGRAMS = 6;
  private static final String SCHEMA =
      """
      CREATE TABLE @cart (id int PRIMARY KEY, owner int, total int, code text UNIQUE);
      CREATE INDEX ON @cart (owner, total);
      CREATE TABLE @line (id int PRIMARY KEY, n int, cart int REFERENCES @cart ON DELETE CASCADE ON UPDATE CASCADE);
      CREATE INDEX ON @line (cart);
      CREATE TABLE @tag (id int PRIMARY KEY, n int) PARTITION BY HASH (id);
      CREATE TABLE @tag0 PARTITION OF @tag FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE @tag1 PARTITION OF @tag FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE VIEW @swapped AS SELECT id AS total, total AS id FROM @cart;
      CREATE FUNCTION @echo() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE @tag SET n = n + 1; NEW.n := 7; RETURN NEW; END';
      CREATE FUNCTION @open(c refcursor) RETURNS void LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT 1; END';
      INSERT INTO @cart SELECT g, g % 4, g, 'c' || g FROM generate_series(0, 9) g;
      INSERT INTO @line SELECT g, g, g FROM generate_series(0, 9) g;
      INSERT INTO @tag SELECT g, g FROM generate_series(0, 9) g;
      """;

  // Each # becomes a small number.
  private static final List<String> WRITES =
      """
      UPDATE @cart SET total = # WHERE id = #
      UPDATE @cart SET total = total + 1 WHERE id = #
      UPDATE @cart SET owner = # WHERE id = #
      UPDATE @cart SET owner = #, code = NULL WHERE code = 'c#'
      UPDATE @cart SET total = # WHERE owner = # AND id > #
      UPDATE @cart SET id = # WHERE id = #
      UPDATE @swapped SET id = # WHERE total = #
      INSERT INTO @cart VALUES (#, #, #) ON CONFLICT DO NOTHING
      INSERT INTO @cart VALUES (#, #, #) ON CONFLICT (id) DO UPDATE SET total = #
      INSERT INTO @cart VALUES (1#, #, #, 'c#') ON CONFLICT (code) DO UPDATE SET owner = #
      DELETE FROM @cart WHERE id = #
      UPDATE @line SET n = # WHERE id IN (#, #)
      UPDATE @line SET cart = (SELECT min(id) FROM @cart WHERE id >= #) WHERE id = #
      INSERT INTO @line VALUES (#, #, #) ON CONFLICT DO NOTHING
      DELETE FROM @line WHERE cart = #
      WITH moved AS (UPDATE @line SET n = # WHERE id = #) UPDATE @tag SET n = # WHERE id = #
      UPDATE @tag SET n = # WHERE id = #
      UPDATE @tag0 SET n = # WHERE id < #
      UPDATE @tag SET id = # WHERE id = #"""
          .lines()
          .toList();
  private static final List<String> READS =
      """
      SELECT * FROM @cart WHERE id = #
      SELECT owner FROM @cart WHERE id = #
      SELECT id, total FROM @cart WHERE code = 'c#'
      SELECT * FROM @cart WHERE owner = # ORDER BY id
      SELECT id FROM @cart WHERE owner = # AND total > # ORDER BY total, id LIMIT 1
      SELECT count(*), sum(owner) FROM @cart WHERE id < #
      SELECT max(id) FROM @cart
      SELECT id FROM @swapped WHERE total = #
      SELECT * FROM @line WHERE cart = # ORDER BY id
      SELECT l.n, c.total FROM @line l LEFT JOIN @cart c ON c.id = l.cart WHERE l.id = #
      SELECT id, EXISTS (SELECT FROM @line WHERE cart = c.id) FROM @cart c WHERE id = #
      SELECT n FROM @tag WHERE id = #
      SELECT to_tsvector('simple', code), total FROM @cart WHERE id = 1"""
          .lines()
          .toList();
  private static final List<String> SAVEPOINTS =
      List.of(
          "SAVEPOINT a",
          "SAVEPOINT b",
          "SAVEPOINT \"B\"",
          "SAVEPOINT b",
          "RELEASE b",
          "RELEASE a",
          "ROLLBACK TO a",
          "ROLLBACK WORK TO b");
  private static final List<String> MIGRATIONS =
      """
      CREATE TRIGGER echo BEFORE UPDATE ON @line FOR EACH ROW EXECUTE FUNCTION @echo()
      DROP TRIGGER echo ON @line
      CREATE INDEX @by_n ON @line (n)
      DROP INDEX @by_n
      ALTER TABLE @cart RENAME owner TO x; ALTER TABLE @cart RENAME total TO owner; ALTER TABLE @cart RENAME x TO total
      ALTER TABLE @tag ADD CONSTRAINT k FOREIGN KEY (n) REFERENCES @cart ON DELETE SET NULL ON UPDATE SET NULL
      ALTER TABLE @tag DROP CONSTRAINT k"""
          .lines()
          .toList();

  private static final String WRITE = "UPDATE @cart SET total = total + 1 WHERE id = 1";
  private static final String OTHER_ROW = "SELECT total FROM @cart WHERE id = 2";
  private static final Pattern HASH = Pattern.compile("#");

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema =
        IntStream.rangeClosed(0, PROGRAMS)
            .mapToObj(i -> SCHEMA.replace("@", "far" + i) + SCHEMA.replace("@", "twin" + i))
            .collect(Collectors.joining());
    fronted = Fronted.start(dir, 12, 20, schema);
    fronted.trustEveryone();
    for (int i = 0; i <= PROGRAMS; i++) {
      fronted.awaitLocal("SELECT count(*) FROM @cart, @line, @tag".replace("@", "far" + i));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @Test
  void randomTransactionsSeeWhatPostgresShows() throws Exception {
    List<Future<Integer>> programs = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(PROGRAMS)) {
      IntStream.rangeClosed(1, PROGRAMS).forEach(i -> programs.add(threads.submit(() -> play(i))));
    }
    for (Future<Integer> localReads : programs) {
      assertTrue(localReads.get() > 0);
    }
  }

  private static int play(int number) throws IOException {
    Random random = new Random(Long.getLong("seed", 1) * PROGRAMS + number);
    Function<List<String>, String> draw =
        all ->
            HASH.matcher(all.get(random.nextInt(all.size())))
                .replaceAll(_ -> "" + random.nextInt(12));
    int localReads = 0;
    try (Twins session = new Twins(number, fronted.port(Fronted.FAR));
        Twins other = new Twins(number, fronted.server().port())) {
      for (int i = 0; i < Integer.getInteger("transactions", 6); i++) {
        other.run(draw.apply(random.nextInt(3) == 0 ? MIGRATIONS : WRITES));
        session.run("BEGIN");
        session.run("SAVEPOINT a");
        for (int step = 0; step < 4; step++) {
          // The write's token covers this, so no read may miss it.
          other.run(
              draw.apply(
                  List.of(
                      "UPDATE @cart SET owner = # WHERE id = (SELECT id FROM @cart WHERE id = # FOR UPDATE SKIP LOCKED)")));
          session.run(draw.apply(WRITES));
          while (random.nextInt(3) == 0) {
            session.send(draw.apply(SAVEPOINTS), "");
          }
          if (session.far.status == 'E') {
            session.run("ROLLBACK TO a");
          }
          for (int read = 0; read < 8 && session.far.status == 'T'; read++) {
            session.send(draw.apply(READS), random.nextBoolean() ? "" : "p" + step + read);
            localReads += session.isLocal() ? 1 : 0;
          }
        }
        // A commit may rightly fail, for overwriting what the other session wrote after a read.
        session.run("ROLLBACK");
      }
    }
    return localReads;
  }

  @Test
  void otherRowsAndChildrenAreReadInTheSite() throws Exception {
    try (Twins session = new Twins(0, fronted.port(Fronted.FAR))) {
      for (String read :
          List.of(
              OTHER_ROW,
              "SELECT id FROM @line WHERE cart = 1",
              "SELECT total FROM @cart WHERE owner = 2 ORDER BY total")) {
        Eventually.expect(
            "the site to answer " + read,
            () -> {
              session.run("ROLLBACK");
              session.run("BEGIN");
              session.send(WRITE, "C_1");
              // So pgjdbc does with a fetch size.
              session.send(read, "C_2", FramedMessage.about('C', 'P', "C_1"));
              return session.isLocal();
            });
        session.send(WRITE, "C_1");
      }
    }
  }

  @Test
  void aPortalsNameIsStillTaken() throws Exception {
    try (Twins session = new Twins(0, fronted.port(Fronted.FAR))) {
      for (String portal : List.of("bound", "opened")) {
        session.run("BEGIN");
        session.send(portal.equals("bound") ? WRITE : "SELECT @open('opened')", "bound");
        session.send(OTHER_ROW, portal);
        assertEquals('E', session.far.status);
        session.run("ROLLBACK");
      }
    }
  }

  @Test
  void savepointsGoWithTheNextStatement() throws Exception {
    try (Twins session = new Twins(0, fronted.port(Fronted.FAR))) {
      for (String sql : List.of("BEGIN", WRITE, "SAVEPOINT a", "SAVEPOINT b", "RELEASE b")) {
        session.run(sql);
      }
      assertEquals(
          WRITE.replace("@", "far0"),
          fronted.direct(
              "SELECT query FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE relation = 'far0cart'::regclass AND mode = 'RowExclusiveLock'"));
      for (String sql :
          List.of(
              WRITE,
              "SAVEPOINT c",
              "no syntax",
              "RELEASE c",
              "ROLLBACK TO c",
              "ROLLBACK TO a",
              "RELEASE c",
              "ROLLBACK TO a",
              "RELEASE a",
              "COMMIT",
              "SELECT total FROM @cart WHERE id = 1")) {
        session.run(sql);
      }
    }
  }

  /** One session twice over, whose replies have to agree. */
  private static final class Twins implements AutoCloseable {
    final RawClient far;
    private final RawClient twin = new RawClient(fronted.server().port(), "app");
    private final int number;
    private final List<String> story = new ArrayList<>();

    Twins(int number, int port) throws IOException {
      this.number = number;
      far = new RawClient(port, "app");
    }

    boolean isLocal() {
      return !"postgres".equals(far.parameters.get("tidemark.source"));
    }

    void run(String sql) throws IOException {
      compare(sql, text -> List.of(RawClient.query(text)));
    }

    void send(String sql, String portal, FramedMessage... first) throws IOException {
      compare(
          sql,
          text -> {
            List<FramedMessage> all = new ArrayList<>(List.of(first));
            all.addAll(
                List.of(
                    RawClient.parse("", text),
                    RawClient.bind(portal, ""),
                    RawClient.execute(portal, 100),
                    FramedMessage.SYNC));
            return all;
          });
    }

    private void compare(String sql, Function<String, List<FramedMessage>> messages)
        throws IOException {
      if (far.status == 'I') {
        story.clear();
      }
      story.add(sql);
      assertEquals(
          replies(twin, messages.apply(sql.replace("@", "twin" + number))),
          replies(far, messages.apply(sql.replace("@", "far" + number))),
          () -> String.join("\n", story));
    }

    /** Descriptions and the words of errors name their tables. */
    private static List<String> replies(RawClient client, List<FramedMessage> messages)
        throws IOException {
      UnaryOperator<String> plain =
          line -> line.matches("(?s)[EN] .*") ? RawClient.valuesIn(List.of(line)) : line;
      return client.exchange(messages.toArray(FramedMessage[]::new)).stream()
          .filter(line -> !line.startsWith("T "))
          .map(plain)
          .toList();
    }

    @Override
    public void close() throws IOException {
      far.close();
      twin.close();
    }
  }
}

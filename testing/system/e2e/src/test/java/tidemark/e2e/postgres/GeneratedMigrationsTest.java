package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/**
 * Runs seeded {@link Migrations} in PostgreSQL while other sessions write, and after each compares
 * a far site with it. {@code -Dseed} and {@code -Dmigrations} choose others, and {@code
 * -Dpostgres=15} keeps to the versions with that in their path.
 */
class GeneratedMigrationsTest {
  private static final int WRITERS = 2;
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  private final List<String> history = new ArrayList<>();

  static Stream<Path> versions() throws IOException {
    String wanted = System.getProperty("postgres", "");
    return Postgres.versions().stream().filter(path -> path.toString().contains(wanted));
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aSiteHasPostgresRowsAfterEach(Path version, @TempDir Path dir) throws Exception {
    long seed = Long.getLong("seed", 1);
    int count = Integer.getInteger("migrations", 12);
    Migrations migrations = new Migrations(seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<Session> owners = new ArrayList<>();
    try (Fronted fronted = Fronted.start(dir, version, "", 5, 4, Migrations.SCHEMA);
        Session far = fronted.far()) {
      for (int i = 0; i <= WRITERS; i++) {
        owners.add(new Session(Fronted.connect(fronted.server().port(), "shop", "app", "secret")));
      }
      Session owner = owners.getLast();
      owner.jdbc().unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
      for (Session session : List.of(far, owner)) {
        session.jdbc().unwrap(PGConnection.class).setPrepareThreshold(0);
      }
      far.write("SET tidemark.max_staleness = 0");
      compare(owner, far);
      int unnoticed = 0;
      for (int i = 0; i < count; i++) {
        // While home stands still, several migrations fall between two readings of the catalog.
        boolean pauses = i % 4 == 3;
        signal(fronted, pauses ? "-STOP" : "-CONT");
        try {
          for (int left = pauses ? 3 : 1; left > 0; left--) {
            migrate(migrations.next(), owner, owners.subList(0, WRITERS), random);
          }
        } finally {
          signal(fronted, "-CONT");
        }
        unnoticed += compare(owner, far) ? 1 : 0;
      }
      double wrongRows = fronted.cluster().metric("db-1", "tidemark_postgres_wrong_rows_total");
      assertEquals(0, wrongRows, this::story);
      System.out.printf(
          "%s, seed %d: %d statements took effect; after %d of %d migrations no read left%n",
          version, seed, history.size(), unnoticed, count);
      assertTrue(unnoticed > 0, "copying everything again would be right, and useless");
    } finally {
      for (Session session : owners) {
        session.close();
      }
    }
  }

  private static void signal(Fronted fronted, String signal)
      throws IOException, InterruptedException {
    String pid = String.valueOf(fronted.cluster().node("db-1").pid());
    assertEquals(0, new ProcessBuilder("kill", signal, pid).start().waitFor());
  }

  private void migrate(
      List<String> statements, Session owner, List<Session> writers, SplittableRandom random)
      throws InterruptedException {
    AtomicBoolean isOver = new AtomicBoolean();
    List<CompletableFuture<Void>> writing = new ArrayList<>();
    for (Session writer : writers.subList(0, random.nextInt(WRITERS + 1))) {
      SplittableRandom own = random.split();
      Runnable write =
          () -> {
            while (!isOver.get()) {
              attempt(writer, Migrations.write(Migrations.TABLES.get(own.nextInt(2)), own));
            }
          };
      writing.add(CompletableFuture.runAsync(write, Thread.ofPlatform().daemon()::start));
    }
    Thread.sleep(random.nextInt(30));
    for (String sql : statements) {
      if (attempt(owner, sql)) {
        history.add(sql);
      }
    }
    Thread.sleep((long) random.nextInt(3) * random.nextInt(30));
    isOver.set(true);
    writing.forEach(CompletableFuture::join);
  }

  private static boolean attempt(Session session, String sql) {
    try (Statement statement = session.jdbc().createStatement()) {
      statement.execute(sql);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  /** Gives whether each query was answered without PostgreSQL at the first try. */
  private boolean compare(Session owner, Session far) throws SQLException, InterruptedException {
    List<String> queries =
        new ArrayList<>(
            List.of("SELECT * FROM calm ORDER BY id", "SELECT * FROM every_item ORDER BY id"));
    for (String table : Migrations.TABLES) {
      queries.add("SELECT * FROM " + table + " ORDER BY id");
      String numbers =
          owner.read(
              "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attname ~ '^c.$'"
                  + " AND atttypid IN ('int'::regtype, 'bigint'::regtype)",
              table);
      for (String column : numbers.isEmpty() ? new String[0] : numbers.split(";", -1)) {
        queries.add(
            "SELECT * FROM %s WHERE %s BETWEEN 5 AND 70 ORDER BY id".formatted(table, column));
        queries.add("SELECT count(*), sum(%2$s) FROM %1$s".formatted(table, column));
      }
    }
    boolean isLocal = true;
    for (String query : queries) {
      String expected = owner.read(query);
      for (long startNanos = System.nanoTime(); ; Thread.sleep(10)) {
        String actual = far.read(query);
        assertEquals(brief(expected), brief(actual), () -> query + story());
        if (!far.source().equals("postgres")) {
          break;
        }
        isLocal = false;
        assertTrue(System.nanoTime() - startNanos < PATIENCE_NANOS, () -> query + story());
      }
    }
    return isLocal;
  }

  private static String brief(String rows) {
    return rows.replace("x".repeat(6_000), "...");
  }

  private String story() {
    return "\nafter\n"
        + String.join(";\n", history.subList(Math.max(0, history.size() - 30), history.size()));
  }
}

package tidemark.bench.pages;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidemark.bench.BenchCommand;
import tidemark.bench.pages.Figures.Event;
import tidemark.bench.pages.Page.WrongAnswerException;
import tidemark.bench.pg.Login;
import tidemark.testkit.Postgres;

/** The pages and their checks, judged by PostgreSQL and a hot standby. */
class PagesTest {
  private static final Login LOGIN = new Login("tidemark", "postgres");

  private final Magazine magazine = new Magazine(45, 1);
  private final Figures figures = new Figures();
  private final AtomicLong nowNanos = new AtomicLong();
  private Postgres primary;
  private Pool home;

  @BeforeEach
  void start() throws IOException, SQLException {
    primary = Postgres.start();
    try (Connection connection = LOGIN.connect(address(primary))) {
      magazine.load(connection);
    }
    home = poolOfOne(primary);
  }

  @AfterEach
  void stop() throws IOException, SQLException {
    if (primary != null) {
      home.close();
      primary.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"request", "statement"})
  void aRunOnPostgresFindsNothingAmiss(String lending) {
    var out = new StringWriter();

    int status =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(out))
            .execute(
                "pages",
                "--site=home=127.0.0.1:" + primary.port(),
                "--database=postgres",
                "--lend=" + lending,
                "--articles=1001",
                "--pool-size=4",
                "--page-rate=100",
                "--edits=50",
                "--warm-up=0",
                "--duration=1");

    String report = out.toString();
    assertEquals(0, status, report);
    assertTrue(report.contains("view after an edit, same node"), report);
    assertTrue(report.contains("missed their own edit, same node: 0\n"), report);
    assertTrue(report.contains("undid another's edit: 0\n"), report);
    assertTrue(report.contains("round trip: 0 (0.000%)\n"), report);
  }

  @Test
  void aStandbyThatLagsMissesAndUndoesAnEditAndIsWrongAfterTwoSeconds() throws Exception {
    try (Postgres standby = primary.startStandby();
        Pool site = poolOfOne(standby);
        Page page = page(site, Lending.REQUEST)) {
      pauseReplay(standby);
      assertEquals(OptionalInt.of(1), page.edit(7));
      nowNanos.set(Duration.ofSeconds(2).toNanos() - 1);

      assertEquals(0, page.view(7));
      assertEquals(0, figures.count(Event.LOST_EDIT));
      assertEquals(OptionalInt.of(2), page.edit(7));
      assertEquals(1, figures.count(Event.LOST_EDIT));

      nowNanos.incrementAndGet();
      assertThrows(WrongAnswerException.class, () -> page.view(7));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE bench_articles SET title = 'other' WHERE id = 8",
        "DELETE FROM bench_articles WHERE id = 43",
        "UPDATE bench_authors SET name = 'other'"
      })
  void aViewNoticesAnyRowThatIsWrongOrMissing(String damage) throws Exception {
    try (Page page = page(home, Lending.STATEMENT)) {
      assertEquals(0, page.view(7));
      execute(damage);

      assertThrows(WrongAnswerException.class, () -> page.view(7));
    }
  }

  @Test
  void aRefusalAfterAFreshLoadIsCountedAsSuch() throws Exception {
    execute(
        """
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN RAISE serialization_failure; END';
        CREATE TRIGGER refuse BEFORE UPDATE ON bench_articles EXECUTE FUNCTION refuse()""");
    try (Page page = page(home, Lending.REQUEST)) {
      assertEquals(OptionalInt.empty(), page.edit(7));
    }

    assertEquals(1, figures.count(Event.FRESH_SAVE_REFUSED));
    assertEquals(0, figures.count(Event.STALE_SAVE_REFUSED));
  }

  @ParameterizedTest
  @CsvSource({"REQUEST, 1", "STATEMENT, 2"})
  void aPageKeepsItsConnectionOnlyIfThePoolLendsItForTheRequest(Lending lending, int used)
      throws Exception {
    try (var pool = new Pool(address(primary), LOGIN, 2);
        Page page = page(pool, lending)) {
      pool.grow();
      pool.grow();

      page.view(7);

      assertEquals(
          String.valueOf(used),
          ask(primary, "SELECT count(*) FROM pg_stat_activity WHERE query ~ 'FROM bench[_]a'"));
    }
  }

  private Page page(Pool reads, Lending lending) {
    return new Page(new Page.Server(reads, home, lending), magazine, figures, nowNanos::get);
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = LOGIN.connect(address(primary))) {
      connection.createStatement().execute(sql);
    }
  }

  private static void pauseReplay(Postgres standby) throws SQLException {
    String state;
    do {
      state = ask(standby, "SELECT pg_get_wal_replay_pause_state() FROM pg_wal_replay_pause()");
      assertNotEquals("not paused", state);
    } while (!state.equals("paused"));
  }

  private static String ask(Postgres server, String query) throws SQLException {
    try (Connection connection = LOGIN.connect(address(server));
        ResultSet row = connection.createStatement().executeQuery(query)) {
      assertTrue(row.next());
      return row.getString(1);
    }
  }

  private static Pool poolOfOne(Postgres server) throws SQLException {
    var pool = new Pool(address(server), LOGIN, 1);
    pool.grow();
    return pool;
  }

  private static InetSocketAddress address(Postgres server) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port());
  }
}

package tidemark.gateway.probe;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.passthrough.wire.StaleRows;
import tidemark.testkit.Postgres;

/** The probe's queries, on PostgreSQL itself. */
@ParameterizedClass
@MethodSource("tidemark.testkit.Postgres#versions")
class RowSearchTest {
  private static final String SCHEMA =
      """
      CREATE ROLE app;
      CREATE TABLE cart (id int PRIMARY KEY, n int);
      INSERT INTO cart SELECT g, 5 FROM generate_series(1, 9) g;
      CREATE TABLE side (v int);
      CREATE FUNCTION spread() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
        AS $$BEGIN EXECUTE 'UPDATE public.cart SET n = 6 WHERE id = ' || NEW.v; RETURN NEW; END$$;
      CREATE TRIGGER spread AFTER INSERT ON side FOR EACH ROW EXECUTE FUNCTION spread();
      CREATE TABLE part (id int, n int) PARTITION BY RANGE (id);
      CREATE TABLE mid PARTITION OF part DEFAULT PARTITION BY HASH (id);
      CREATE TABLE leaf PARTITION OF mid FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      INSERT INTO part VALUES (1, 0), (2, 0);
      GRANT ALL ON ALL TABLES IN SCHEMA public TO app""";

  private final Path programs;
  private Postgres server;
  private Connection connection;
  private boolean mayReadCatalog = true;

  /** What another session runs between the first reading and the write. */
  private String meanwhile = "";

  RowSearchTest(Path programs) {
    this.programs = programs;
  }

  @BeforeEach
  void start() throws Exception {
    server = Postgres.start(programs);
    connection = connect();
    run(SCHEMA);
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%s/postgres?preferQueryMode=simple".formatted(server.port()),
        "tidemark",
        "tidemark");
  }

  @AfterEach
  void stop() throws Exception {
    connection.close();
    server.close();
  }

  @Test
  void aRowIsHitByWhateverHasChangedIt() throws Exception {
    for (String write :
        List.of(
            "UPDATE cart SET n = n WHERE id = 1",
            "INSERT INTO side VALUES (1)",
            "DELETE FROM cart WHERE id = 1",
            "UPDATE cart SET id = 77 WHERE id = 1",
            "INSERT INTO cart VALUES (1.2, 6) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
            "SAVEPOINT a; UPDATE cart SET n = 6 WHERE id = 1; RELEASE a",
            "TRUNCATE cart")) {
      assertTrue(hits("SET LOCAL ROLE app", write, row("cart", true, "1")), write);
    }
    assertTrue(hits("", "INSERT INTO cart VALUES (77, 1)", row("cart", false, "77")));
    assertTrue(hits("", "UPDATE leaf SET n = 1 WHERE id = 1", row("part", true, "1")));
    assertTrue(hits("", "TRUNCATE leaf", whole("part")));
  }

  @Test
  void aRowIsSparedByWritesToOthers() throws Exception {
    for (String write :
        List.of(
            "UPDATE cart SET n = 6 WHERE id = 2",
            "INSERT INTO side VALUES (2)",
            "SELECT FROM cart WHERE id = 1 FOR UPDATE; DELETE FROM cart WHERE id = 2",
            "SAVEPOINT a; UPDATE cart SET n = 6 WHERE id = 1; ROLLBACK TO a")) {
      assertFalse(hits("SET LOCAL ROLE app", write, row("cart", true, "1")), write);
    }
    assertFalse(hits("", "UPDATE part SET n = 1 WHERE id = 2", row("part", true, "1")));
    assertFalse(hits("", "INSERT INTO cart VALUES (78, 1)", row("cart", true, "77")));
    assertFalse(hits("", "DELETE FROM cart WHERE id = 2", row("cart", false, "77")));
  }

  @Test
  void anEarlierStatementsWriteDoesNotCountForATable() throws Exception {
    assertFalse(hits("DELETE FROM cart", "UPDATE part SET n = 1", whole("cart")));
    assertTrue(hits("DELETE FROM cart", "UPDATE part SET n = 1", whole("part")));
  }

  @Test
  void aLaterTransactionsCommitIsNotTakenForOnesOwn() throws Exception {
    run("BEGIN; UPDATE cart SET n = 6 WHERE id = 3");
    try (Connection other = connect();
        Statement statement = other.createStatement()) {
      statement.execute("UPDATE cart SET n = 9 WHERE id = 1");
    }
    assertFalse(hits("", "UPDATE cart SET n = 6 WHERE id = 2", row("cart", true, "1")));
  }

  @Test
  void anotherSessionsNewFileIsNoChangeOfOnesOwn() throws Exception {
    for (String migration : List.of("VACUUM FULL leaf", "TRUNCATE leaf", "DROP TABLE leaf")) {
      meanwhile = migration;
      assertFalse(hits("", "UPDATE cart SET n = 6", whole("part")), migration);
    }
  }

  @Test
  void aTableCountsAsChangedWhileNothingIsCounted() throws Exception {
    String uncounted = "SET LOCAL track_counts = off";
    assertTrue(hits(uncounted, "UPDATE cart SET n = 6 WHERE id = 1", row("cart", true, "1")));
    assertFalse(hits(uncounted, "UPDATE cart SET n = 6 WHERE id = 2", row("cart", true, "1")));
    assertTrue(hits(uncounted, "SELECT", whole("cart")));
  }

  @Test
  void aRowThatCannotBeSoughtIsHitByAnyChangeOfItsTableAndFailsNoQuery() throws Exception {
    String asApp = "; SET LOCAL ROLE app";
    for (String prelude :
        List.of(
            "REVOKE ALL ON cart FROM app; GRANT SELECT (id, n) ON cart TO app" + asApp,
            "ALTER TABLE cart ENABLE ROW LEVEL SECURITY; SET LOCAL row_security = off" + asApp)) {
      assertTrue(hits(prelude, "INSERT INTO side VALUES (2)", row("cart", false, "1")), prelude);
    }
    for (String prelude :
        List.of(
            "ALTER TABLE cart DROP COLUMN id",
            "ALTER TABLE cart ALTER id TYPE uuid USING gen_random_uuid()",
            "ALTER TABLE cart ALTER id TYPE interval USING id * interval '1 s'")) {
      assertTrue(hits(prelude, "DELETE FROM cart", row("cart", true, "1")), prelude);
    }
    assertFalse(hits("DROP TABLE cart", "UPDATE part SET n = 1", row("cart", true, "1")));
  }

  @Test
  void aRoleThatMayNotReadTheCatalogIsJudgedByItsTables() throws Exception {
    mayReadCatalog = false;
    String hidden = "REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM PUBLIC; SET LOCAL ROLE app";
    assertTrue(hits(hidden, "UPDATE leaf SET n = 1 WHERE id = 2", row("part", true, "1")));
    assertFalse(hits(hidden, "UPDATE cart SET n = 1", row("part", true, "1")));
  }

  @Test
  void keysAreComparedAlikeUnderAnyNamesAndSettings() throws Exception {
    run("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN code AS text");
    String odd =
        """
        ALTER TABLE keyed RENAME id TO "i""d\\é"; ALTER TABLE keyed RENAME TO "tä%ble";
        SET LOCAL search_path = ''; SET LOCAL TimeZone = 'Asia/Tokyo';
        SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL standard_conforming_strings = off""";
    for (String[] key :
        new String[][] {
          {"int8", "-9000000000000000000", "1"},
          {"numeric", "1.50", "2"},
          {"float8", "1.5e-7", "2"},
          {"bool", "t", "f"},
          {"varchar(19)", "it's \\ é%s", "other"},
          {"char(4)", "ab  ", "a"},
          {"code", "a", "b"},
          {"mood", "sad", "glad"},
          {"uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "b0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
          {"bytea", "\\x00ff", "\\x01"},
          {"date", "2024-02-03", "2024-03-02"},
          {"time", "01:02:03.5", "01:02:03"},
          {"timestamp", "2024-02-03 01:02:03.25", "infinity"},
          {"timestamptz", "2024-02-03 01:02:03+00", "2024-02-02 16:02:03+00"}
        }) {
      run(
          """
          DROP TABLE IF EXISTS keyed; CREATE TABLE keyed (id %s PRIMARY KEY, n int);
          INSERT INTO keyed VALUES ($$%s$$, 1), ($$%s$$, 2)"""
              .formatted(key[0], key[1], key[2]));
      String write = "UPDATE public.\"tä%ble\" SET n = 0 WHERE n = ";
      assertTrue(hits(odd, write + 1, row("keyed", true, key[1])), key[0]);
      assertFalse(hits(odd, write + 2, row("keyed", true, key[1])), key[0]);
    }
  }

  @Test
  void theHitNamesTheRowsThatWereChanged() throws Exception {
    long cart = oidOf("cart");
    StaleRows pair =
        new StaleRows(cart, List.of(2, 1), List.of("7", "3"), StaleRows.Kind.WRITTEN, "the pair");
    List<StaleRows> all = List.of(row("cart", true, "1"), row("part", true, "1"), pair);
    assertEquals(
        pair, hit("", "UPDATE cart SET n = 7 WHERE id = 3; DELETE FROM part WHERE id = 2", all));
  }

  private StaleRows row(String table, boolean exists, String key) throws SQLException {
    return new StaleRows(
        oidOf(table),
        List.of(1),
        List.of(key),
        exists ? StaleRows.Kind.EXISTING : StaleRows.Kind.WRITTEN,
        key);
  }

  private StaleRows whole(String table) throws SQLException {
    return new StaleRows(oidOf(table), List.of(), List.of(), StaleRows.Kind.EXISTING, table);
  }

  private long oidOf(String table) throws SQLException {
    List<@Nullable String> values = new ArrayList<>();
    ask("SELECT '%s'::regclass::oid".formatted(table), values::addAll);
    return Long.parseLong(String.valueOf(values.getFirst()));
  }

  private boolean hits(String prelude, String write, StaleRows stale) throws SQLException {
    return hit(prelude, write, List.of(stale)) != null;
  }

  private @Nullable StaleRows hit(String prelude, String write, List<StaleRows> stale)
      throws SQLException {
    String oids = Counters.arrayOf(stale.stream().map(StaleRows::table).distinct().toList());
    String count = Counters.sql(mayReadCatalog).replace("$1", "'" + oids + "'");
    Counters before = new Counters();
    Counters after = new Counters();
    run("BEGIN;" + prelude);
    ask(count, before::add);
    try (Connection other = connect();
        Statement statement = other.createStatement()) {
      statement.execute(meanwhile);
    }
    run(write);
    ask(count, after::add);
    String refiled = after.locksSql(before, Map.of());
    if (refiled != null) {
      ask(refiled, after::onLocked);
    }
    RowSearch search = new RowSearch(stale, table -> after.since(before, table));
    String columns = search.columnsSql(mayReadCatalog, /* trustsPolicies= */ true);
    if (columns != null) {
      ask(columns, search::onColumn);
      String rows = search.rowsSql();
      if (rows != null) {
        ask(rows, search::onRow);
      }
    }
    run("ROLLBACK");
    return search.hit();
  }

  private void run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void ask(String sql, Consumer<List<@Nullable String>> onRow) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        List<@Nullable String> row = new ArrayList<>();
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
          row.add(rows.getString(i));
        }
        onRow.accept(row);
      }
    }
  }
}

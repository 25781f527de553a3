package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.StreamLimits;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.RowKey;
import tidemark.testkit.Postgres;

/**
 * Runs on each version of PostgreSQL that is installed. Each test has a database of its own, whose
 * owner {@code app} has {@code REPLICATION} and no other privilege, as on a managed service.
 */
@ParameterizedClass
@MethodSource("tidemark.testkit.Postgres#versions")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MirrorTest {
  static final String PASSWORD = "p@ss/w%rd";

  /** With no limit on the backlog, so that no test depends on the machine's speed. */
  static final StreamLimits LIMITS =
      new StreamLimits(
          StreamLimits.DEFAULT.tableRows(), StreamLimits.DEFAULT.heldBytes(), Long.MAX_VALUE);

  @Parameter Path programs;

  Postgres server;
  String database;
  Client app;
  Home home;

  private final List<AutoCloseable> opened = new ArrayList<>();
  private Path folder;
  private int databases;

  @BeforeEach
  void makeDatabase(@TempDir Path temporary) throws Exception {
    folder = temporary;
    if (server == null) {
      server = Postgres.startLogical(programs);
      administer("CREATE ROLE app LOGIN REPLICATION PASSWORD '" + PASSWORD + "'");
    }
    database = "shop " + ++databases;
    administer("CREATE DATABASE \"" + database + "\" OWNER app");
    app = connect("app");
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
    opened.clear();
    if (server != null) {
      Wait.until(
          "the slot to be dropped",
          () -> {
            administer("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
            return true;
          });
    }
  }

  @AfterParameterizedClassInvocation
  void stopServer() throws IOException {
    if (server != null) {
      server.close();
      server = null;
    }
  }

  /** For a test that changes the whole server. The next one gets another. */
  void discardServerAfterwards() {
    opened.addFirst(this::stopServer);
  }

  <T extends AutoCloseable> T closing(T resource) {
    opened.add(resource);
    return resource;
  }

  Client connect(String user) throws SQLException {
    return closing(new Client(server.port(), database, user));
  }

  /** As the superuser. */
  void administer(String... statements) throws SQLException {
    try (Client superuser = new Client(server.port(), "postgres", "tidemark")) {
      superuser.run(statements);
    }
  }

  void configure(String setting, String value) throws SQLException {
    administer("ALTER SYSTEM SET %s = '%s'".formatted(setting, value), "SELECT pg_reload_conf()");
    Wait.until(
        setting + " to be in force",
        () -> {
          try (Client fresh = new Client(server.port(), "postgres", "tidemark")) {
            return fresh.select("SHOW " + setting).equals(value);
          }
        });
  }

  PostgresUrl url(Postgres... hosts) {
    String list =
        Stream.concat(Stream.of(server), Stream.of(hosts))
            .map(host -> "127.0.0.1:" + host.port())
            .collect(Collectors.joining(","));
    return PostgresUrl.parse(
        "postgresql://app:p%40ss%2Fw%25rd@" + list + "/" + database.replace(" ", "%20"), _ -> null);
  }

  /** From version 18 that leaves the identity of a table with no primary key to its owner. */
  void setUp(String... withoutPrimaryKey) throws SQLException {
    for (String table : leavesIdentitiesAlone() ? withoutPrimaryKey : new String[0]) {
      app.run("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table));
    }
    Installation.setUp(closing(Link.open(url())), TableFilter.ALL, _ -> {});
  }

  boolean leavesIdentitiesAlone() throws SQLException {
    return Integer.parseInt(app.select("SHOW server_version_num")) >= 18_0000;
  }

  void startHome() throws IOException {
    startHome(1, new MirrorSettings(url(), TableFilter.ALL, LIMITS));
  }

  void startHome(int size, MirrorSettings settings) throws IOException {
    home = closing(new Home(folder, size, settings));
  }

  /** A table {@code t} with rows 1 to 3, served. */
  void serveSmallTable() throws Exception {
    makeSmallTable();
    startHome();
    assertMirrored("SELECT * FROM t ORDER BY id");
  }

  void makeSmallTable() throws SQLException {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)");
  }

  /** The very first answer that the mirror gives must be PostgreSQL's. */
  void assertMirrored(String sql) throws SQLException {
    assertEquals(app.select(sql), home.awaitServed(sql), sql);
  }

  /** It must be served now, and have been throughout, under this index. */
  void assertStillMirrored(int indexId, String sql) throws SQLException {
    assertEquals(app.select(sql), home.select(sql), sql);
    assertNotNull(home.catalog().index(indexId), "it was copied again");
  }

  /** What the last seal has for the first row of {@code t}, if a name leads to its table. */
  String sealedValue() {
    Catalog catalog = home.intake.catalog();
    if (!(catalog.origin().definitions().schemas().get("public").relations().get("t")
        instanceof Definitions.Mirrored)) {
      return "passed through";
    }
    Table table = catalog.requireTable("t");
    // A partitioned table's rows begin with their partition's number.
    int id = table.primaryKey().columns().getFirst();
    Object[] key = new Object[id + 2];
    key[id] = 1L;
    byte[] row = home.intake.row(table, new RowKey(table.key(table.primaryKey(), key)));
    return String.valueOf(table.decode(row, 0, row.length)[id + 1]);
  }

  int indexOf(String table) {
    return home.catalog().requireTable(table).primaryKey().id();
  }

  void awaitPassedThrough(String table, String reason) {
    Wait.until(
        table + " to be passed through: " + reason,
        () ->
            home.status().tables().stream()
                .anyMatch(
                    each ->
                        each.name().equals("public." + table)
                            && each.state() == MirrorStatus.State.PASSED_THROUGH
                            && each.detail().contains(reason)));
    assertNull(home.select("SELECT 1 FROM " + table));
  }

  void awaitTrouble(String part) {
    Wait.until(
        "trouble with " + part, () -> String.valueOf(home.status().trouble()).contains(part));
  }

  /** Gives an open transaction, for which the new slot waits. */
  Client loseTheSlot() throws SQLException {
    Client holder = connect("app");
    holder.run("BEGIN", "SELECT pg_current_xact_id()");
    Wait.forValue(
        "the slot to be dropped",
        () ->
            app.select(
                """
                SELECT pg_terminate_backend(active_pid, 5000), pg_drop_replication_slot(slot_name)
                FROM pg_replication_slots
                """));
    awaitTrouble("making the slot");
    return holder;
  }

  /** Until the rows that there are now count as old. */
  void awaitHorizon() throws InterruptedException {
    home.prove();
    Thread.sleep(150);
    home.prove();
    home.prove();
  }

  String published() throws SQLException {
    return app.select(
        "SELECT tablename FROM pg_publication_tables WHERE pubname = 'tidemark' ORDER BY 1");
  }

  static CompletableFuture<Void> inBackground(Callable<?> work) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            work.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  static CompletableFuture<Void> inBackground(Client client, String... statements) {
    return inBackground(
        () -> {
          client.run(statements);
          return null;
        });
  }
}

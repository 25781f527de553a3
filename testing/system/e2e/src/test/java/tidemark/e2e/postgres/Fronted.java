package tidemark.e2e.postgres;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tidemark.cli.dev.ClusterFile;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/**
 * A real PostgreSQL behind a dev cluster with one far node. The role {@code app} owns the database
 * {@code shop}, and is no superuser.
 */
record Fronted(Postgres server, DevCluster cluster) implements AutoCloseable {
  static final String FAR = "eu-1";

  /** A cache counts each proof as a little older than it is, in case its clock runs slow. */
  private static final Duration CLOCK_MARGIN = Duration.ofMillis(10);

  private interface Launcher {
    DevCluster start(Path dir, String... flags) throws IOException, InterruptedException;
  }

  /** See {@link DevCluster#startCramped}. */
  static Fronted startCramped(Path dir, String schema) throws Exception {
    return start(DevCluster::startCramped, dir, Postgres.versions().getLast(), "", 2, 8, schema);
  }

  static Fronted start(Path dir, int roundTripMillis, int poolSize, String schema)
      throws Exception {
    return start(dir, Postgres.versions().getLast(), "", roundTripMillis, poolSize, schema);
  }

  /** With the programs of one version, and options for {@code CREATE DATABASE}. */
  static Fronted start(
      Path dir,
      Path programs,
      String options,
      int roundTripMillis,
      int poolSize,
      String schema,
      String... more)
      throws Exception {
    return start(
        DevCluster::start, dir, programs, options, roundTripMillis, poolSize, schema, more);
  }

  private static Fronted start(
      Launcher launcher,
      Path dir,
      Path programs,
      String options,
      int roundTripMillis,
      int poolSize,
      String schema,
      String... more)
      throws Exception {
    Postgres server = Postgres.startLogical(programs);
    try (Connection admin = connect(server.port(), "postgres", "tidemark", "");
        Statement sql = admin.createStatement()) {
      sql.execute("CREATE ROLE app LOGIN REPLICATION PASSWORD 'secret'");
      sql.execute("CREATE DATABASE shop OWNER app TEMPLATE template0 " + options);
      try (Session owner = new Session(connect(server.port(), "shop", "app", "secret"))) {
        owner.jdbc().createStatement().execute(schema);
      }
      List<String> flags =
          List.of(
              "--postgres=postgresql://app:secret@127.0.0.1:" + server.port() + "/shop",
              "--sites=eu=" + roundTripMillis,
              "--nodes=1",
              "--memory=64m",
              "--db-flag=--pool-size=" + poolSize);
      return new Fronted(
          server,
          launcher.start(
              dir, Stream.concat(flags.stream(), Stream.of(more)).toArray(String[]::new)));
    } catch (Exception | AssertionError e) {
      server.close();
      throw e;
    }
  }

  static Connection connect(int port, String database, String user, String password)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?socketTimeout=60",
        user,
        password);
  }

  int port(String node) {
    return cluster.node(node).sqlPort();
  }

  /** A query over HTTP, at the far site. */
  HttpResponse<String> post(String login, String body) throws Exception {
    String basic = Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(cluster.url(Fronted.FAR, "/v1/query"))
              .header("Authorization", "Basic " + basic)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  Session far() throws SQLException {
    return new Session(connect(port(FAR), "shop", "app", "secret"));
  }

  /** As the superuser, straight at PostgreSQL. */
  Session admin() throws SQLException {
    return new Session(connect(server.port(), "shop", "tidemark", ""));
  }

  /** Runs statements as the superuser, and gives the rows of the last. */
  String direct(String sql) throws SQLException {
    try (Session admin = admin();
        Statement statement = admin.jdbc().createStatement()) {
      if (sql.startsWith("SELECT")) {
        return admin.read(sql);
      }
      statement.execute(sql);
      return "";
    }
  }

  /**
   * A token for every commit so far. It comes from home's cache, so the far site learns nothing.
   */
  long position() throws SQLException {
    return positionThrough("home-1");
  }

  private long positionThrough(String cache) throws SQLException {
    try (Session session = new Session(connect(port(cache), "shop", "app", "secret"))) {
      session.read("SELECT pg_current_wal_insert_lsn()");
      return session.token();
    }
  }

  /**
   * Waits until the pool is idle, home has read the catalog, and the far site has every commit so
   * far, knows its token and has closed its reads. Home looks at the catalog before it gives a
   * token.
   */
  void settle() throws Exception {
    awaitIdlePool();
    awaitProof("eu");
    AtomicLong token = new AtomicLong();
    Eventually.expect(
        "a statement to pass through",
        () -> {
          readClock();
          token.set(positionThrough(FAR));
          return true;
        });
    cluster.awaitLog("eu", token.get());
    awaitIdlePool();
  }

  private void awaitIdlePool() throws InterruptedException {
    for (ClusterFile.Entry node : cluster.nodes()) {
      if (node.isReplica() && node.isRunning()) {
        Eventually.expect(
            node.name() + "'s pool to be idle",
            () -> cluster.metric(node.name(), "tidemark_pool_connections{state=\"lent\"}") == 0);
      }
    }
  }

  /** Waits until that many sessions are in the queue of the only home node's pool. */
  void awaitQueued(int sessions) throws InterruptedException {
    Eventually.expect(
        sessions + " to wait for a connection",
        () -> cluster.metric("db-1", "tidemark_pool_waiting") >= sessions);
  }

  /**
   * Returns once the far site has every commit so far, and can tell what each read so far has
   * missed. Until then a read counts as having missed a later commit too, and a write of that row
   * through the site may rightly get {@code 40001}.
   */
  void closeReads() throws SQLException, InterruptedException {
    awaitProof("eu");
    cluster.awaitLog("eu", position());
  }

  /**
   * Waits for home's answer to a probe from after this call, so that no read so far counts as
   * having missed a later commit. It works while the site's log is held.
   */
  void awaitProof(String site) throws InterruptedException {
    long sinceNanos = System.nanoTime() + CLOCK_MARGIN.toNanos();
    for (String cache : cluster.runningCaches(site)) {
      Eventually.expect(
          cache + " to have a new proof",
          () -> {
            double seconds = (System.nanoTime() - sinceNanos) / 1e9;
            return cluster.metric(cache, "tidemark_proof_age_seconds") < seconds;
          });
    }
  }

  /** A trip to PostgreSQL. */
  private void readClock() throws SQLException {
    try (Session strong = far()) {
      strong.write("SET tidemark.max_staleness = 0");
      strong.read("SELECT now()");
    }
  }

  /** The far site's gate, which holds nothing yet. */
  Gate gate() {
    return new Gate(this, "eu");
  }

  /** For a {@link RawClient}, which has no SCRAM. */
  void trustEveryone() throws IOException, SQLException {
    Files.writeString(
        server.data().resolve("pg_hba.conf"), "host all,replication all 127.0.0.1/32 trust\n");
    direct("SELECT pg_reload_conf(), pg_sleep(0.5)");
  }

  /** Waits until the far node answers a query without PostgreSQL. */
  void awaitLocal(String sql) throws Exception {
    try (Session session = far()) {
      Eventually.expect(
          "the site to answer " + sql,
          () -> session.read(sql) != null && !session.source().equals("postgres"));
    }
  }

  /**
   * Waits until the far node answers a query from its own memory, with every commit so far. Until
   * then it would fetch the rows from home, and so get them fresh whatever a {@link Gate} holds.
   */
  void awaitCached(String sql) throws Exception {
    try (Session session = far().withToken(position())) {
      Eventually.expect(
          "the site to cache " + sql,
          () -> session.read(sql) != null && session.source().equals("node"));
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    server.close();
  }
}

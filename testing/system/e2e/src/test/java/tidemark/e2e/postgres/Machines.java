package tidemark.e2e.postgres;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/**
 * Nodes with certificates and a file each, as an operator starts them. Each has a machine number.
 */
final class Machines implements AutoCloseable {
  static final String PASSWORD = "secret";

  private final Path dir;
  private final int basePort = FreePorts.block();
  private final String statusPassword;
  private final HttpClient http;
  private final Map<Integer, Process> running = new HashMap<>();

  Machines(Path dir, String... names) throws Exception {
    this.dir = dir;
    List<String> init = new ArrayList<>(List.of("init", "--dir=" + dir.resolve("secrets")));
    Stream.of(names).forEach(name -> init.add(name + "=127.0.0.1"));
    String made = Programs.run(Programs.tidemark(init)).requireSuccess();
    statusPassword = made.replaceFirst("(?s).*password: (\\S+).*", "$1");
    SslContext tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(dir.resolve("secrets/ca.crt").toFile())
            .build();
    http = HttpClient.newBuilder().sslContext(((JdkSslContext) tls).context()).build();
  }

  /** Makes the table {@code t}, and the role {@code app}, which must give a password. */
  static void prepare(Postgres server) throws Exception {

    try (Session direct = direct(server)) {
      direct
          .jdbc()
          .createStatement()
          .execute(
              """
              CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1);
              CREATE ROLE app LOGIN PASSWORD '%s'; GRANT ALL ON t TO app; SELECT pg_reload_conf()"""
                  .formatted(PASSWORD));
    }
  }

  static Session direct(Postgres server) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres";
    return new Session(DriverManager.getConnection(url, "tidemark", ""));
  }

  static String url(Postgres... servers) {
    return Stream.of(servers)
        .map(server -> "127.0.0.1:" + server.port())
        .collect(Collectors.joining(",", "postgresql://tidemark@", "/postgres"));
  }

  String address(int machine) {
    return "127.0.0.1:" + (sqlPort(machine) + 2);
  }

  int sparePort(int machine) {
    return sqlPort(machine) + 3;
  }

  private int sqlPort(int machine) {
    return basePort + 5 * machine;
  }

  void startHome(int machine, String name, Postgres server, String db, String... more)
      throws IOException {
    startHome(machine, name, url(server), db, more);
  }

  void startHome(int machine, String name, String url, String db, String... more)
      throws IOException {
    start(
        "db",
        machine,
        name,
        "postgres = " + url,
        "db = " + db,
        disk(machine),
        String.join("\n", more));
  }

  void startCache(int machine, String name, String... settings) throws IOException {
    String own = "threads = 1\nsite = " + name.substring(0, name.indexOf('-'));
    start("cache", machine, name, own, String.join("\n", settings));
  }

  String disk(int machine) {
    return "data-dir = " + dir.resolve("data-" + machine);
  }

  private void start(String role, int machine, String name, String... settings) throws IOException {
    Files.write(
        file(machine),
        List.of(
            "name = " + name,
            "sql-port = " + sqlPort(machine),
            "http-port = " + (sqlPort(machine) + 1),
            "node-port = " + (sqlPort(machine) + 2),
            "memory = 64m",
            "secrets = " + dir.resolve("secrets/nodes/" + name),
            String.join("\n", settings)));
    ProcessBuilder node = Programs.tidemark(role, "--config=" + file(machine));
    running.put(machine, Programs.start(node, dir.resolve(machine + ".log")));
  }

  private Path file(int machine) {
    return dir.resolve(machine + ".conf");
  }

  /** Changes a running node's {@code db} setting. */
  void relist(int machine, String db) throws Exception {
    String text = Files.readString(file(machine)).replaceFirst("(?m)^db = .*", "db = " + db);
    Files.writeString(file(machine), text);
    Programs.run(new ProcessBuilder("kill", "-HUP", "" + running.get(machine).pid()))
        .requireSuccess();
  }

  void kill(int machine) {
    Process process = running.remove(machine);
    List<ProcessHandle> children = process.descendants().toList();
    Programs.kill(process);
    children.forEach(child -> child.onExit().join());
  }

  Session connect(int machine) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/postgres?socketTimeout=60&sslmode=require"
            .formatted(sqlPort(machine));
    return new Session(DriverManager.getConnection(url, "app", PASSWORD));
  }

  /** The status code, a space and the body. */
  String get(int machine, String path) throws Exception {
    return getAt(sqlPort(machine) + 1, path);
  }

  String getAt(int port, String path) throws Exception {
    byte[] login = ("tidemark:" + statusPassword).getBytes(StandardCharsets.UTF_8);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  void await(int machine, String path, String text) throws InterruptedException {
    Eventually.expect(
        "machine %d to say %s".formatted(machine, text),
        () -> {
          String said = get(machine, path);
          if (!said.contains(text)) {
            throw new IOException("it says " + said);
          }
          return true;
        });
  }

  void awaitReady(int... machines) throws InterruptedException {
    for (int machine : machines) {
      await(machine, "/readyz", "200 ");
    }
  }

  @Override
  public void close() {
    running.values().forEach(Programs::kill);
    http.shutdownNow();
  }
}

package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;

/**
 * Three replicas and a far cache started by hand, from config files, as docs/deployment.md has it.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecureClusterTest {
  @TempDir private static Path dir;
  private static final List<Process> NODES = new ArrayList<>();
  private static Path secrets;
  private static int basePort;
  private static String password;
  private static String readerPassword;

  @BeforeAll
  static void startCluster() throws Exception {
    basePort = FreePorts.block();
    secrets = dir.resolve("secrets");
    password =
        password(
            "init",
            "--dir=" + secrets,
            "db-1=127.0.0.1",
            "db-2=127.0.0.1",
            "db-3=localhost",
            "eu-1=127.0.0.1");
    readerPassword = password("user", "add", "reports", "--read-only", "--dir=" + secrets);
    start("db", "db-1", 0, secrets.resolve("nodes/db-1"), "data-dir = " + dir.resolve("db-1"));
    start("db", "db-2", 30, secrets.resolve("nodes/db-2"), "data-dir = " + dir.resolve("db-2"));
    start(
        "db",
        "db-3",
        40,
        secrets.resolve("nodes/db-3"),
        "data-dir = " + dir.resolve("db-3") + "\nhost = localhost");
    start("cache", "eu-1", 10, secrets.resolve("nodes/eu-1"), "site = eu");
    Eventually.within(
        DevCluster.READY_TIMEOUT,
        "the cache to reach the database",
        () ->
            status(password)
                .output()
                .matches("(?s).*(db-. +home +\\w+ +ready.*){3}eu-1 +eu +relay +ready.*"));
    try (Session eu = connect(10, secrets, "tidemark", password)) {
      eu.write("CREATE TABLE note (id int PRIMARY KEY)");
      eu.write("INSERT INTO note VALUES (1)");
    }
  }

  @AfterAll
  static void stopCluster() {
    NODES.forEach(Programs::kill);
  }

  @Test
  void aReadOnlyUserReadsAndCannotWrite() throws Exception {
    try (Session reader = connect(10, secrets, "reports", readerPassword)) {
      reader.write("SET tidemark.max_staleness = 0");
      assertThrows(SQLException.class, () -> reader.write("INSERT INTO note VALUES (2)"));
      assertEquals("1", reader.read("SELECT id FROM note"));
    }
  }

  @Test
  void statusTrustsEachOfTheJoinedAuthorities(@TempDir Path other) throws Exception {
    password("init", "--dir=" + other.resolve("old"), "db-1=127.0.0.1");
    Path joined =
        Files.writeString(
            other.resolve("joined.crt"),
            Files.readString(other.resolve("old/ca.crt"))
                + Files.readString(secrets.resolve("ca.crt")));
    ProcessBuilder status =
        Programs.tidemark("status", "--url=https://127.0.0.1:" + (basePort + 11), "--ca=" + joined);
    status.environment().put("PGPASSWORD", password);
    String output = Programs.run(status).output();
    assertTrue(output.matches("(?s).*eu-1 +eu +relay.*"), output);
  }

  @Test
  void benchLogsInOverTlsAndChecksItsAnswers() throws Exception {
    ProcessBuilder bench =
        Programs.tidemark(
            "bench",
            "--site=home=127.0.0.1:" + basePort,
            "--site=eu=127.0.0.1:" + (basePort + 10),
            "--ca=" + secrets.resolve("ca.crt"),
            "--scale=0.0002",
            "--connections=4",
            "--warm-up=3",
            "--duration=2");
    bench.environment().put("PGPASSWORD", password);
    Programs.Outcome run = Programs.run(bench);
    run.requireSuccess();
    assertTrue(run.output().matches("(?s).*answers: [1-9]\\d* right, 0 wrong.*"), run.output());
  }

  @Test
  void aWrongPasswordOrNoTlsGetsNothing() throws Exception {
    assertEquals(
        "28P01",
        assertThrows(SQLException.class, () -> connect(10, secrets, "tidemark", "wrong"))
            .getSQLState());
    String plain = "jdbc:postgresql://127.0.0.1:" + (basePort + 10) + "/tidemark?sslmode=disable";
    assertEquals(
        "28000",
        assertThrows(
                SQLException.class, () -> DriverManager.getConnection(plain, "tidemark", password))
            .getSQLState());
    assertTrue(status("wrong").output().contains("401"));
  }

  @Test
  void aNodeWithAnotherClustersSecretsIsToldNothing() throws Exception {
    Path other = dir.resolve("other");
    String otherPassword = password("init", "--dir=" + other, "eu-2=127.0.0.1");
    start("cache", "eu-2", 20, other.resolve("nodes/eu-2"), "site = eu");
    Eventually.expect(
        "the node to listen",
        () -> {
          connect(20, other, "tidemark", otherPassword).close();
          return true;
        });
    try (Session stranger = connect(20, other, "tidemark", otherPassword)) {
      assertEquals(
          "72000",
          assertThrows(SQLException.class, () -> stranger.read("SELECT id FROM note"))
              .getSQLState());
    }
    assertFalse(status(password).output().contains("eu-2"));
  }

  @Test
  void cachesShareTheirSitesSecretsAndOnlyOneThatDiesIsMissed() throws Exception {
    Programs.run(Programs.tidemark("init", "--dir=" + secrets, "--sites=ap", "ap=127.0.0.1"))
        .requireSuccess();
    Process leaving = start("cache", "", 50, secrets.resolve("nodes/ap"), "site = ap");
    Process dying = start("cache", "", 60, secrets.resolve("nodes/ap"), "site = ap");
    Eventually.expect(
        "both caches to be ready",
        () -> status(password).output().matches("(?s).*(ap\\.127\\S+ +ap +\\w+ +ready.*){2}"));
    try (Session ap = connect(50, secrets, "tidemark", password)) {
      assertEquals("1", ap.read("SELECT id FROM note"));
    }
    leaving.destroy();
    leaving.waitFor();
    Programs.kill(dying);
    String dead = "ap.127-0-0-1-" + (basePort + 62);
    Eventually.expect(
        "the dead cache to be missed",
        () -> status(password).output().matches("(?s).*" + dead + " +ap .*missing.*"));
    assertFalse(status(password).output().contains("ap.127-0-0-1-" + (basePort + 52)));
  }

  @Test
  void onlyAUserWhoMayWriteCanForgetANode() throws Exception {
    Programs.Outcome reader = status(readerPassword, "--user=reports", "--forget=eu-9");
    assertEquals(1, reader.exitCode());
    assertTrue(reader.output().contains("the user is read-only"), reader.output());
    assertTrue(status("wrong", "--forget=eu-9").output().contains("not the password"));
    Eventually.expect(
        "the leader's answer",
        () -> status(password, "--forget=eu-9").output().contains("never heard of a node"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sessions",
        "sessions --end=eu-1/1",
        "take-out --table=t",
        "take-out --put-back --statement=t"
      })
  void aReadOnlyUserIsNoAdministrator(String command) throws Exception {
    Programs.Outcome reader = ask(List.of(command.split(" ")), readerPassword, "--user=reports");
    assertEquals(1, reader.exitCode());
    assertTrue(reader.output().contains("the user is read-only"), reader.output());
  }

  @Test
  void aRemovedUserLosesAnOpenConnection() throws Exception {
    String secret = password("user", "add", "leaver", "--dir=" + secrets);
    Eventually.despite(
        Eventually.state("28P01"),
        "the new user",
        () -> {
          connect(10, secrets, "leaver", secret).close();
          return true;
        });
    try (Session leaver = connect(10, secrets, "leaver", secret)) {
      Programs.run(Programs.tidemark("user", "remove", "leaver", "--dir=" + secrets))
          .requireSuccess();
      Eventually.expect("the connection to end", () -> !leaver.jdbc().isValid(0));
    }
  }

  @Test
  void clientsSeeARenewedCertificateWithoutARestart() throws Exception {
    String url =
        "jdbc:postgresql://localhost:%d/tidemark?sslmode=verify-full&sslrootcert=%s"
            .formatted(basePort + 10, secrets.resolve("ca.crt"));
    assertThrows(SQLException.class, () -> DriverManager.getConnection(url, "tidemark", password));
    try (Session before = connect(10, secrets, "tidemark", password)) {
      Programs.run(
              Programs.tidemark("init", "--renew", "--dir=" + secrets, "eu-1=127.0.0.1,localhost"))
          .requireSuccess();
      Eventually.expect(
          "the certificate for the new name",
          () -> {
            DriverManager.getConnection(url, "tidemark", password).close();
            return true;
          });
      assertEquals("1", before.read("SELECT id FROM note"));
    }
  }

  @Test
  void nodesPublishWhatTheCertificateAlertsNeed() throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream in = Files.newInputStream(secrets.resolve("ca.crt"))) {
      trusted.setCertificateEntry(
          "ours", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    byte[] login = ("reports:" + readerPassword).getBytes(StandardCharsets.UTF_8);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + (basePort + 11) + "/metrics"))
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
            .build();
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      String published = client.send(request, HttpResponse.BodyHandlers.ofString()).body();
      assertEquals(
          List.of(),
          AlertsTest.missingFrom(published).stream()
              .filter(name -> name.startsWith(AlertsTest.ABOUT_CERTIFICATES))
              .toList());
    }
  }

  @Test
  void keysArePrivateAndAreNeverOverwritten() throws Exception {
    for (String file :
        List.of(
            "ca.key",
            "users",
            "nodes/eu-1/node.key",
            "nodes/eu-1/server.key",
            "nodes/eu-1/users")) {
      assertEquals(
          "rw-------",
          PosixFilePermissions.toString(Files.getPosixFilePermissions(secrets.resolve(file))),
          file);
    }
    String key = Files.readString(secrets.resolve("nodes/eu-1/node.key"));
    assertEquals(
        1,
        Programs.run(Programs.tidemark("init", "--dir=" + secrets, "eu-1=127.0.0.1")).exitCode());
    assertEquals(key, Files.readString(secrets.resolve("nodes/eu-1/node.key")));
  }

  /** It takes the steps of docs/operations.md, after which the others' secrets no longer work. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aNewAuthorityShutsOutALostKeyThatIsInUse() throws Exception {
    Programs.run(Programs.tidemark("init", "--dir=" + secrets, "ap-1=127.0.0.1")).requireSuccess();
    start("cache", "ap-1", 90, secrets.resolve("nodes/ap-1"), "site = ap");
    Eventually.within(
        DevCluster.READY_TIMEOUT, "the lost node to read", () -> readsFresh(90, secrets));

    Path next = dir.resolve("next");
    Map<String, Integer> offsets = Map.of("db-1", 0, "db-2", 30, "db-3", 40, "eu-1", 10);
    ProcessBuilder init = Programs.tidemark("init", "--dir=" + next);
    offsets.keySet().forEach(name -> init.command().add(name + "=127.0.0.1"));
    Programs.run(init).requireSuccess();
    String authority = Files.readString(next.resolve("ca.crt"));
    String both = Files.readString(secrets.resolve("ca.crt")) + authority;
    for (var node : offsets.entrySet()) {
      install(node, "node.crt", Map.of("ca.crt", both));
    }
    for (var node : offsets.entrySet()) {
      Path issued = next.resolve("nodes").resolve(node.getKey());
      for (String use : List.of("node", "server")) {
        String certificate = Files.readString(issued.resolve(use + ".crt"));
        String key = Files.readString(issued.resolve(use + ".key"));
        install(node, use + ".crt", Map.of(use + ".crt", certificate, use + ".key", key));
      }
    }
    for (var node : offsets.entrySet()) {
      install(node, "node.crt", Map.of("ca.crt", authority));
    }

    Eventually.expect("the lost node to be shut out", () -> !readsFresh(90, secrets));
    Eventually.expect("the others to go on", () -> readsFresh(10, next));
    assertFalse(readsFresh(90, secrets));
  }

  /** Writes files into a running node's folder, and waits until it says that it uses them. */
  private static void install(
      Map.Entry<String, Integer> node, String logged, Map<String, String> files) throws Exception {
    Path folder = secrets.resolve("nodes").resolve(node.getKey());
    Path log = dir.resolve((basePort + node.getValue()) + ".log");
    int before = Files.readString(log).length();
    for (var file : files.entrySet()) {
      Path draft = Files.writeString(folder.resolve("draft"), file.getValue());
      Files.move(draft, folder.resolve(file.getKey()), StandardCopyOption.ATOMIC_MOVE);
    }
    String line = "Now using the new " + folder.resolve(logged);
    Eventually.expect(line, () -> Files.readString(log).indexOf(line, before) >= 0);
  }

  private static boolean readsFresh(int offset, Path secretsDir) throws SQLException {
    try (Session session = connect(offset, secretsDir, "tidemark", password)) {
      session.write("SET tidemark.max_staleness = 0");
      try {
        return session.read("SELECT id FROM note").equals("1");
      } catch (SQLException refused) {
        return false;
      }
    }
  }

  private static String password(String... command) throws Exception {
    Matcher password =
        Pattern.compile("password: (\\S+)")
            .matcher(Programs.run(Programs.tidemark(command)).requireSuccess());
    assertTrue(password.find());
    return password.group(1);
  }

  /** A cache that is given no name finds one. */
  private static Process start(
      String role, String name, int offset, Path secretsDir, String setting) throws IOException {
    int port = basePort + offset;
    List<String> lines =
        List.of(
            name.isEmpty() ? "" : "name = " + name,
            "sql-port = " + port,
            "http-port = " + (port + 1),
            "node-port = " + (port + 2),
            "db = db-1=127.0.0.1:%d, db-2=127.0.0.1:%d, db-3=localhost:%d"
                .formatted(basePort + 2, basePort + 32, basePort + 42),
            "memory = 64m",
            "secrets = " + secretsDir,
            setting);
    Path config = Files.write(dir.resolve(port + ".conf"), lines);
    NODES.add(
        Programs.start(
            Programs.tidemark(role, "--config", config.toString()), dir.resolve(port + ".log")));
    return NODES.getLast();
  }

  private static Session connect(int offset, Path secretsDir, String user, String secret)
      throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:"
            + (basePort + offset)
            + "/tidemark?sslmode=verify-full&sslrootcert="
            + secretsDir.resolve("ca.crt");
    return new Session(DriverManager.getConnection(url, user, secret));
  }

  private static Programs.Outcome status(String secret, String... flags) throws Exception {
    return ask(List.of("status"), secret, flags);
  }

  private static Programs.Outcome ask(List<String> command, String secret, String... flags)
      throws Exception {
    ProcessBuilder program = Programs.tidemark(command);
    program.command().add("--url=https://127.0.0.1:" + (basePort + 11));
    program.command().add("--ca=" + secrets.resolve("ca.crt"));
    program.command().addAll(List.of(flags));
    program.environment().put("PGPASSWORD", secret);
    return Programs.run(program);
  }
}

package tidemark.pgclient.connection;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;

/** Logs in to a real PostgreSQL in each way that it offers. */
class DiallerTest {
  private static final String RULES =
      """
      host all tidemark,trusted 127.0.0.1/32 trust
      host all clear 127.0.0.1/32 password
      host all hashed 127.0.0.1/32 md5
      hostssl all sealed 127.0.0.1/32 scram-sha-256
      hostssl all certified 127.0.0.1/32 scram-sha-256 clientcert=verify-ca
      hostnossl all bare 127.0.0.1/32 scram-sha-256
      host all salted,odd 127.0.0.1/32 scram-sha-256
      """;

  private static Postgres server;
  private static EventLoopScheduler scheduler;
  private static EventLoopGroup sockets;
  private static Path folder;
  private static X509Bundle authority;
  private static X509Bundle own;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    folder = dir;
    server = Postgres.startLogical(Postgres.versions().getLast());
    try (Connection admin = admin();
        Statement sql = admin.createStatement()) {
      for (String role :
          List.of("trusted", "clear", "sealed", "salted", "certified", "odd", "bare")) {
        sql.execute("CREATE ROLE " + role + " LOGIN PASSWORD 'sécret'");
      }
      sql.execute("SET password_encryption = md5; CREATE ROLE hashed LOGIN PASSWORD 'sécret'");
      sql.execute("ALTER SYSTEM SET ssl = on");
      sql.execute("ALTER SYSTEM SET ssl_ca_file = 'authority.crt'");
    }
    authority = authority("right");
    Files.writeString(folder.resolve("edited"), "\uFEFF" + authority.getCertificatePEM());
    authority("wrong");
    own =
        new CertificateBuilder()
            .subject("CN=server")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    server.stop();
    Files.writeString(server.data().resolve("pg_hba.conf"), RULES);
    Files.writeString(server.data().resolve("server.crt"), own.getCertificatePEM());
    Files.writeString(server.data().resolve("authority.crt"), authority.getCertificatePEM());
    Files.writeString(folder.resolve("home.crt"), own.getCertificatePEM());
    Files.writeString(folder.resolve("home.key"), own.getPrivateKeyPEM());
    Files.writeString(
        folder.resolve("edited.key"), "\uFEFF" + own.getPrivateKeyPEM().replace("\n", "\r\n"));
    Files.write(folder.resolve("home.der"), own.getKeyPair().getPrivate().getEncoded());
    X509Bundle rsa = new CertificateBuilder().subject("CN=home").rsa2048().buildIssuedBy(authority);
    Files.writeString(folder.resolve("rsa.crt"), rsa.getCertificatePEM());
    try (JcaPEMWriter pkcs1 =
        new JcaPEMWriter(Files.newBufferedWriter(folder.resolve("rsa.key")))) {
      pkcs1.writeObject(rsa.getKeyPair().getPrivate());
    }
    Path key = Files.writeString(server.data().resolve("server.key"), own.getPrivateKeyPEM());
    Files.setOwner(key, Files.getOwner(server.data()));
    for (Path each :
        List.of(
            key,
            folder.resolve("home.key"),
            folder.resolve("home.der"),
            folder.resolve("edited.key"),
            folder.resolve("rsa.key"))) {
      Files.setPosixFilePermissions(each, PosixFilePermissions.fromString("rw-------"));
    }
    Files.setPosixFilePermissions(
        Files.writeString(folder.resolve("open.key"), own.getPrivateKeyPEM()),
        PosixFilePermissions.fromString("rw-r--r--"));
    server.resume();
    scheduler = new EventLoopScheduler("test");
    sockets = scheduler.newLoops("sockets", 1);
  }

  private static X509Bundle authority(String name) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=" + name)
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Files.writeString(folder.resolve(name), authority.getCertificatePEM());
    return authority;
  }

  @AfterAll
  static void stop() throws IOException {
    scheduler.close();
    SocketTypes.stop(sockets);
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "clear, sécret, 127.0.0.1, sslmode=disable, in",
    "hashed, sécret, 127.0.0.1, sslmode=disable, in",
    "hashed, wrong, 127.0.0.1, sslmode=disable, 28P01",
    "salted, sécret, 127.0.0.1, sslmode=disable, in",
    "salted, wrong, 127.0.0.1, sslmode=prefer, 28P01",
    "salted, '', 127.0.0.1, sslmode=prefer, 28T01",
    "trusted, any, 127.0.0.1, sslmode=prefer, 28000",
    "sealed, sécret, 127.0.0.1, sslmode=disable, 28000",
    "bare, wrong, 127.0.0.1, sslmode=prefer, 28P01",
    "nobody, any, 127.0.0.1, sslmode=prefer, 28000",
    "nobody, any, 127.0.0.1, sslmode=allow, 28000",
    "sealed, sécret, 127.0.0.1, sslmode=require&channel_binding=require, in",
    "certified, sécret, 127.0.0.1, sslmode=require&sslcert=$/home.crt&sslkey=$/home.key, 28000",
    "clear, sécret, 127.0.0.1, sslmode=require&channel_binding=require, 08004",
    "sealed, sécret, 127.0.0.1, sslmode=verify-full&sslrootcert=$/right, in",
    "sealed, sécret, 127.0.0.1, sslmode=verify-ca&sslrootcert=$/wrong, 57P03",
    "sealed, sécret, localhost, sslmode=verify-ca&sslrootcert=$/right, in",
    "sealed, sécret, localhost, sslmode=verify-full&sslrootcert=$/right, 57P03"
  })
  void logsInOnlyAsTheUrlAndPostgresAllow(
      String role, String password, String host, String parameters, String outcome)
      throws Exception {
    assertEquals(outcome, logIn(dialler(host, server.port(), parameters), role, password));
  }

  @ParameterizedTest
  @CsvSource({
    "home.crt, home.key, require, in",
    "home.crt, edited.key, verify-full&sslrootcert=$/right, in",
    "rsa.crt, rsa.key, verify-ca&sslrootcert=$/right, in",
    "rsa.crt, rsa.key, verify-ca&sslrootcert=$/wrong, SSL error",
    "rsa.crt, rsa.key, require&sslrootcert=system, SSL error",
    "rsa.crt, home.key, require, cannot use sslcert and sslkey: the key does not fit",
    "home.crt, open.key, require, cannot use sslcert and sslkey: private key file",
    "lost.crt, home.key, require, cannot use sslcert and sslkey: there is no file"
  })
  void homesOwnConnectionsTakeAKeyAsPeopleSaveIt(
      String certificate, String key, String mode, String outcome) {
    String url =
        "postgresql://certified:sécret@127.0.0.1:%d/postgres?sslcert=$/%s&sslkey=$/%s&sslmode=%s"
            .formatted(server.port(), certificate, key, mode);
    String found = openLink(url);
    assertTrue(found.startsWith(outcome), found);
  }

  @ParameterizedTest
  @CsvSource({
    "sealed, sslmode=require&sslrootcert=$/right, true",
    "sealed, sslmode=require&sslrootcert=$/wrong, false",
    "sealed, sslmode=require&sslrootcert=$/wrong&sslcert=$/home.crt&sslkey=$/home.key, false",
    "sealed, sslmode=require&sslrootcert=$/wrong&sslcert=$/home.crt&sslkey=$/home.der, false",
    "sealed, sslmode=require&sslrootcert=$/right&sslcert=$/home.crt&sslkey=$/home.der, true",
    "sealed, sslmode=require&sslrootcert=$/missing, true",
    "sealed, sslmode=verify-ca&sslrootcert=$/missing, false",
    "sealed, sslmode=verify-full&sslrootcert=$/edited, true",
    "sealed, sslrootcert=system, false",
    "sealed, sslmode=allow, true",
    "bare, sslmode=allow, true",
    "bare, sslmode=prefer, true",
    "bare, sslmode=require, false"
  })
  void thePoolAndHomesOwnConnectionsAgreeWithLibpq(String role, String parameters, boolean getsIn)
      throws Exception {
    assertBoth(getsIn, role, "127.0.0.1", parameters);
  }

  @ParameterizedTest
  @CsvSource({
    "CN=127.0.0.1, , , 127.0.0.1, true",
    "CN=127.0.0.1, db.example, , 127.0.0.1, true",
    "CN=server, 127.0.0.1, , 127.0.0.1, true",
    "CN=127.0.0.1, , 127.0.0.2, 127.0.0.1, false",
    "CN=localhost, , 127.0.0.2, localhost, true",
    "CN=localhost, db.example, , localhost, false"
  })
  void bothLookForTheHostInTheCertificateAsLibpqDoes(
      String subject, String name, String address, String host, boolean getsIn) throws Exception {
    CertificateBuilder certificate = new CertificateBuilder().subject(subject);
    if (name != null) {
      certificate.addSanDnsName(name);
    }
    if (address != null) {
      certificate.addSanIpAddress(address);
    }
    try {
      serveWith(certificate.buildIssuedBy(authority));
      assertBoth(getsIn, "sealed", host, "sslmode=verify-full&sslrootcert=$/right");
    } finally {
      serveWith(own);
    }
  }

  private static void serveWith(X509Bundle certificate) throws Exception {
    server.stop();
    Files.writeString(server.data().resolve("server.crt"), certificate.getCertificatePEM());
    Files.writeString(server.data().resolve("server.key"), certificate.getPrivateKeyPEM());
    server.resume();
  }

  private static void assertBoth(boolean getsIn, String role, String host, String parameters)
      throws Exception {
    String pool = logIn(dialler(host, server.port(), parameters), role, "sécret");
    String link =
        openLink(
            "postgresql://%s:sécret@%s:%d/postgres?%s"
                .formatted(role, host, server.port(), parameters));
    assertEquals(
        List.of(getsIn, getsIn), List.of(pool.equals("in"), link.equals("in")), pool + ", " + link);
  }

  private static String openLink(String url) {
    try {
      Link.open(PostgresUrl.parse(url.replace("$", folder.toString()), _ -> null)).close();
      return "in";
    } catch (SQLException e) {
      return Link.describe(e);
    }
  }

  /** Each is changed, or left alone, by another step of PostgreSQL's preparation. */
  @ParameterizedTest
  @ValueSource(
      strings = {"a\u200bb", "\u2c7c\u00aa", "\u00ad", "\u2168", "\u0627\u00aa", "\u00aa\u0007"})
  void takesEveryPasswordThatPostgresTakes(String password) throws Exception {
    try (Connection admin = admin();
        Statement sql = admin.createStatement()) {
      sql.execute("ALTER ROLE odd PASSWORD '" + password + "'");
    }
    assertEquals("in", logIn(dialler("127.0.0.1", server.port(), ""), "odd", password));
  }

  @Test
  void aCancelRequestHasTlsIfItsConnectionHas() throws Exception {
    try (ServerSocket relay = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      List<Integer> openingCodes = new CopyOnWriteArrayList<>();
      Thread.ofVirtual().start(() -> relayTwo(relay, openingCodes));
      Dialler dialler = dialler("127.0.0.1", relay.getLocalPort(), "sslmode=require");
      CompletableFuture<String> result = new CompletableFuture<>();
      Consumer<ServerConnection> sleepAndCancel =
          connection -> {
            connection.query(
                "SELECT pg_sleep(20)", outcome -> result.complete(outcome.error().state()));
            scheduler.schedule(Scheduler.SECONDS, () -> dialler.cancel(connection, () -> {}));
          };
      PostgresLogin login = new PostgresLogin("sealed", "postgres", "sécret", Map.of());
      scheduler.execute(
          () -> dialler.dial(login, Reply.of(sleepAndCancel, result::completeExceptionally)));
      assertEquals("57014", result.get(15, TimeUnit.SECONDS));
      assertEquals(List.of(80877103, 80877103), openingCodes);
    }
  }

  @Test
  void aClosingConnectionIsCancelledUntilItsProcessHasGone() throws Exception {
    String missesOneCancel =
        "DO 'BEGIN PERFORM pg_sleep(60); EXCEPTION WHEN query_canceled THEN PERFORM pg_sleep(60); END'";
    Dialler dialler = dialler("127.0.0.1", server.port(), "sslmode=disable");
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    Consumer<ServerConnection> sleepAndLeave =
        connection -> {
          connection.query(missesOneCancel, _ -> connection.leave(() -> closed.complete(true)));
          scheduler.schedule(Scheduler.SECONDS / 2, () -> dialler.cancelUntilClosed(connection));
        };
    PostgresLogin login = new PostgresLogin("salted", "postgres", "sécret", Map.of());
    scheduler.execute(
        () -> dialler.dial(login, Reply.of(sleepAndLeave, closed::completeExceptionally)));
    assertEquals(true, closed.get(30, TimeUnit.SECONDS));
  }

  private static void relayTwo(ServerSocket relay, List<Integer> openingCodes) {
    try {
      for (int i = 0; i < 2; i++) {
        Socket near = relay.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), server.port());
        byte[] opening = near.getInputStream().readNBytes(8);
        openingCodes.add(ByteBuffer.wrap(opening).getInt(4));
        far.getOutputStream().write(opening);
        Thread.ofVirtual().start(() -> copy(near, far));
        Thread.ofVirtual().start(() -> copy(far, near));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // The other direction has ended first.
    }
  }

  private static Connection admin() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres?user=tidemark");
  }

  private static Dialler dialler(String host, int port, String parameters) {
    String url =
        "postgresql://tidemark@%s:%d/postgres?%s"
            .formatted(host, port, parameters.replace("$", folder.toString()));
    return new Dialler(
        new GatewayLoop(scheduler, sockets), PostgresUrl.parse(url, _ -> null), true);
  }

  private static String logIn(Dialler dialler, String role, String password) throws Exception {
    CompletableFuture<String> result = new CompletableFuture<>();
    scheduler.execute(
        () ->
            dialler.dial(
                new PostgresLogin(role, "postgres", password, Map.of()),
                Reply.of(
                    connection -> connection.leave(() -> result.complete("in")),
                    error -> result.complete(error.state()))));
    return result.get(30, TimeUnit.SECONDS);
  }
}

package tidemark.frontend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import tidemark.core.Metrics;
import tidemark.frontend.security.Security;
import tidemark.frontend.security.UsersFile;

/** Real sockets and real clients, with TLS and passwords on. */
class SecurePortsTest {
  private static final String PASSWORD = "pässword";

  @TempDir Path folder;

  private final FakeBackend backend = FakeBackend.withHotels();
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private X509Bundle certificate;
  private Security security;
  private Frontend frontend;
  private int sqlPort;
  private int httpPort;

  @BeforeEach
  void start() throws Exception {
    certificate =
        new CertificateBuilder()
            .subject("CN=localhost")
            .addSanDnsName("localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path users = folder.resolve("users");
    Files.writeString(
        users, new UsersFile().put("writer", PASSWORD, true).put("reader", PASSWORD, false).text());
    Files.writeString(folder.resolve("cert.pem"), certificate.getCertificatePEM());
    security =
        new Security(
            certificate.getKeyPair().getPrivate(), certificate.getCertificatePath(), users);
    frontend =
        new Frontend(loop, NioServerSocketChannel.class, backend, null, Metrics.NONE, security);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    sqlPort = frontend.listenSql(anyPort);
    httpPort = frontend.listenHttp(anyPort, List.of(), List.of());
  }

  @AfterEach
  void stop() {
    security.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void pgjdbcBatchesCopiesAndReadsInTextAndBinary() throws Exception {
    try (Connection connection = connect("writer", PASSWORD, "verify-full");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO hotels VALUES (?, ?)");
        PreparedStatement select =
            connection.prepareStatement("SELECT id * 1.5, name FROM hotels WHERE id = ?")) {
      for (int id = 10; id < 20; id++) {
        insert.setInt(1, id);
        insert.setString(2, "hôtel " + id);
        insert.addBatch();
      }
      insert.executeBatch();
      PGConnection postgres = connection.unwrap(PGConnection.class);
      assertEquals("103", postgres.getParameterStatus("tidemark.token"));
      assertEquals(
          1,
          postgres
              .getCopyAPI()
              .copyIn("COPY hotels FROM STDIN", new StringReader("20\thôtel 20\n")));
      for (int id = 10; id <= 20; id++) {
        select.setInt(1, id);
        try (ResultSet row = select.executeQuery()) {
          assertTrue(row.next());
          assertEquals(BigDecimal.valueOf(id * 15L, 1), row.getBigDecimal(1));
          assertEquals("hôtel " + id, row.getString(2));
        }
      }
    }
  }

  @Test
  void onlyTheRightPasswordOverTlsLogsIn() {
    assertRefused("28P01", "writer", "wrong", "verify-full");
    assertRefused("28P01", "nobody", PASSWORD, "verify-full");
    assertRefused("28000", "writer", PASSWORD, "disable");
  }

  @Test
  void aReadOnlyUserCannotWriteWhateverItSets() throws SQLException {
    try (Connection connection = connect("reader", PASSWORD, "verify-full");
        Statement statement = connection.createStatement()) {
      assertTrue(statement.execute("SELECT * FROM hotels"));
      statement.execute("SET default_transaction_read_only = off");
      for (String write :
          List.of(
              "SELECT 1 FROM hotels; DELETE FROM hotels",
              "DROP TABLE hotels",
              "COPY hotels FROM STDIN")) {
        assertEquals(
            "42501",
            assertThrows(SQLException.class, () -> statement.execute(write)).getSQLState());
      }
    }
  }

  @Test
  void httpsHasTheSameUsers() throws Exception {
    try (HttpClient client = https()) {
      assertEquals(200, status(client, request("/healthz")));
      assertEquals(401, status(client, delete()));
      assertEquals(403, status(client, as("reader:" + PASSWORD)));
      assertEquals(200, status(client, as("writer:" + PASSWORD)));
      assertEquals(401, status(client, as("writer:wrong")));
      assertEquals(401, status(client, as("nobody:" + PASSWORD)));
    }
  }

  @Test
  void aRemovedOrDemotedUserLosesOpenConnectionsAndOthersKeepTheirs() throws Exception {
    Path users = folder.resolve("users");
    try (Connection writer = connect("writer", PASSWORD, "verify-full");
        Connection reader = connect("reader", PASSWORD, "verify-full");
        HttpClient client = https()) {
      assertEquals(403, status(client, as("reader:" + PASSWORD)));
      writer.setAutoCommit(false);
      writer.createStatement().execute("SELECT * FROM hotels");
      Files.writeString(
          users, Files.readString(users).replace("writer read-write", "writer read-only"));
      await(() -> !writer.isValid(0));
      assertEquals(403, status(client, as("writer:" + PASSWORD)));
      assertTrue(reader.isValid(0));

      Files.writeString(users, Files.readString(users).replace("reader ", "# "));
      await(() -> !reader.isValid(0));
      assertEquals(401, status(client, as("reader:" + PASSWORD)));
      assertRefused("28P01", "reader", PASSWORD, "verify-full");
    }
  }

  @Test
  void nobodyHasRightsWhileTheUsersFileCannotBeRead() throws Exception {
    Path users = folder.resolve("users");
    try (Connection writer = connect("writer", PASSWORD, "verify-full");
        HttpClient client = https()) {
      Files.move(users, folder.resolve("aside"));
      await(() -> !writer.isValid(0));
      assertRefused("57P03", "writer", PASSWORD, "verify-full");
      assertEquals(503, status(client, as("writer:" + PASSWORD)));
      assertEquals(503, status(client, request("/readyz")));
      Files.move(folder.resolve("aside"), users);
      await(() -> status(client, request("/readyz")) == 200);
      connect("writer", PASSWORD, "verify-full").close();
    }
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertTrue(tries < 600, "still not so after 30 s");
      Thread.sleep(50);
    }
  }

  private HttpClient https() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
    return HttpClient.newBuilder().sslContext(tls).build();
  }

  @Test
  void aDrainedNodeTellsItsClientsToGoElsewhere() throws Exception {
    try (Connection connection = connect("writer", PASSWORD, "verify-full");
        Statement statement = connection.createStatement()) {
      frontend.drain().get(30, TimeUnit.SECONDS);
      assertThrows(SQLException.class, () -> statement.execute("DELETE FROM hotels"));
      assertEquals("", backend.parts());
    }
    assertRefused("08001", "writer", PASSWORD, "verify-full");
  }

  @Test
  void theUsersFileKeepsNoPasswordAndNamesAFaultyLine() throws IOException {
    Path users = folder.resolve("users");
    assertFalse(Files.readString(users).contains(PASSWORD));
    UsersFile content = UsersFile.read(users);
    assertTrue(content.remove("writer"));
    Files.writeString(users, "\uFEFF" + content.text().replace("\n", "\r\n"));
    assertEquals(Map.of("reader", false), UsersFile.read(users).rights());
    Files.writeString(users, Files.readString(users) + "eve read-write secret\n");
    String message = assertThrows(IOException.class, () -> UsersFile.read(users)).getMessage();
    assertTrue(message.endsWith("line 3: not a SCRAM-SHA-256 verifier"), message);
  }

  private Connection connect(String user, String password, String sslMode) throws SQLException {

    return DriverManager.getConnection(
        "jdbc:postgresql://localhost:%d/tidemark?sslmode=%s&sslrootcert=%s"
            .formatted(sqlPort, sslMode, folder.resolve("cert.pem")),
        user,
        password);
  }

  private void assertRefused(String state, String user, String password, String sslMode) {
    assertEquals(
        state,
        assertThrows(SQLException.class, () -> connect(user, password, sslMode)).getSQLState());
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("https://localhost:" + httpPort + path));
  }

  private HttpRequest.Builder delete() {
    return request("/v1/query")
        .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"DELETE FROM hotels\"}"));
  }

  private HttpRequest.Builder as(String login) {
    byte[] pair = login.getBytes(StandardCharsets.UTF_8);
    return delete().header("Authorization", "Basic " + Base64.getEncoder().encodeToString(pair));
  }

  private static int status(HttpClient client, HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}

package tidemark.pool;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.Reply;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;
import tidemark.transport.loop.EventLoopScheduler;

/** Logs in to a real PostgreSQL in each way that it offers. */
class DiallerTest {
  private static final String RULES =
      """
      host all tidemark,trusted 127.0.0.1/32 trust
      host all clear 127.0.0.1/32 password
      host all hashed 127.0.0.1/32 md5
      hostssl all sealed 127.0.0.1/32 scram-sha-256
      host all salted 127.0.0.1/32 scram-sha-256
      """;

  private static Postgres server;
  private static EventLoopScheduler scheduler;
  private static Path folder;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    folder = dir;
    server = Postgres.startLogical(Postgres.versions().getLast());
    try (Connection admin =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres?user=tidemark");
        Statement sql = admin.createStatement()) {
      for (String role : List.of("trusted", "clear", "sealed", "salted")) {
        sql.execute("CREATE ROLE " + role + " LOGIN PASSWORD 'sécret'");
      }
      sql.execute("SET password_encryption = md5; CREATE ROLE hashed LOGIN PASSWORD 'sécret'");
      sql.execute("ALTER SYSTEM SET ssl = on");
    }
    X509Bundle authority = authority("right");
    authority("wrong");
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=server")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    server.stop();
    Files.writeString(server.data().resolve("pg_hba.conf"), RULES);
    Files.writeString(server.data().resolve("server.crt"), own.getCertificatePEM());
    Path key = Files.writeString(server.data().resolve("server.key"), own.getPrivateKeyPEM());
    Files.setOwner(key, Files.getOwner(server.data()));
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
    server.resume();
    scheduler = new EventLoopScheduler("test");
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
    "sealed, sécret, 127.0.0.1, sslmode=require&channel_binding=require, in",
    "clear, sécret, 127.0.0.1, sslmode=require&channel_binding=require, 08004",
    "sealed, sécret, 127.0.0.1, sslmode=verify-full&sslrootcert=$/right, in",
    "sealed, sécret, 127.0.0.1, sslmode=verify-ca&sslrootcert=$/wrong, 57P03",
    "sealed, sécret, localhost, sslmode=verify-ca&sslrootcert=$/right, in",
    "sealed, sécret, localhost, sslmode=verify-full&sslrootcert=$/right, 57P03"
  })
  void logsInOnlyAsTheUrlAndPostgresAllow(
      String role, String password, String host, String parameters, String outcome)
      throws Exception {
    String url =
        "postgresql://tidemark@%s:%d/postgres?%s"
            .formatted(host, server.port(), parameters.replace("$", folder.toString()));
    Dialler dialler = new Dialler(scheduler, PostgresUrl.parse(url, _ -> null), true);
    CompletableFuture<String> result = new CompletableFuture<>();
    scheduler.execute(
        () ->
            dialler.dial(
                new PostgresLogin(role, "postgres", password, Map.of()),
                Reply.of(
                    connection -> connection.leave(() -> result.complete("in")),
                    error -> result.complete(error.state()))));
    assertEquals(outcome, result.get(30, TimeUnit.SECONDS));
  }
}

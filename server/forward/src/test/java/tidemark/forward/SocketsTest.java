package tidemark.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Metrics;
import tidemark.forward.floor.SiteFloors.Reach;
import tidemark.forward.home.AppAddress;
import tidemark.forward.link.Failure;
import tidemark.net.Peer;
import tidemark.testkit.FreePorts;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** Both ends on real sockets, with TLS to the client and to the application. */
class SocketsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path dir;

  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private final CompletableFuture<HttpExchange> call =
      new CompletableFuture<HttpExchange>().orTimeout(1, TimeUnit.MINUTES);

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void theApplicationLearnsTheClientsAddressAndScheme() throws Exception {
    CompletableFuture<HttpResponse<String>> response = forwardTo(certificateOf("127.0.0.1"));
    try (HttpExchange exchange = call.get()) {
      assertThat(exchange.getRequestHeaders().get("X-Forwarded-For"))
          .containsExactly("user, 127.0.0.1");
      assertThat(exchange.getRequestHeaders().get("X-Forwarded-Proto")).containsExactly("https");
      exchange.sendResponseHeaders(204, -1);
    }

    assertThat(response.get().statusCode()).isEqualTo(204);
  }

  @Test
  void nothingIsSentToAServerWithAnothersCertificate() throws Exception {
    assertThat(forwardTo(certificateOf("127.0.0.2")).get().body())
        .contains(Failure.NO_APPLICATION.message);
    assertThat(call).isNotDone();
  }

  @Test
  void theKernelHoldsLittleForAReaderThatIsSlow() throws Exception {
    ServerSocket application = open(new ServerSocket());
    application.setReceiveBufferSize(16 << 10);
    application.bind(new InetSocketAddress(LOOPBACK, FreePorts.one()));
    EventLoopScheduler thread = open(new EventLoopScheduler("forward"));
    CompletableFuture<Channel> dialled = new CompletableFuture<>();
    new AppDialler(thread, AppAddress.parse("http://127.0.0.1:" + application.getLocalPort(), null))
        .connect(dialled::complete);
    Channel channel = dialled.get(1, TimeUnit.MINUTES);

    int writes = 0;
    while (channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 10])).await(500)) {
      assertThat(++writes).isLessThan(10);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "app:80",
        "ftp://app",
        "http://app/shop",
        "http://me@app",
        "http://app:0",
        "http://app:x",
        "http://app?a",
        "http://:80"
      })
  void anAddressWithMoreThanAHostAndAPortIsRefused(String url) {
    assertThatThrownBy(() -> AppAddress.parse(url, null)).hasMessageStartingWith("--app takes");
  }

  private static X509Bundle certificateOf(String address) throws Exception {
    return new CertificateBuilder()
        .subject("CN=test")
        .addSanIpAddress(address)
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private CompletableFuture<HttpResponse<String>> forwardTo(X509Bundle certificate)
      throws Exception {
    Peer home = new Peer("db-1", "home", "127.0.0.1:" + FreePorts.one());
    ClusterNetwork atHome = networkOf(home);
    open(
        new AppServer(
            atHome::on, startApplication(certificate), (_, then) -> then.accept(1), Metrics.NONE));
    atHome.start(Addresses.lookUp(home.address()), false);

    X509Bundle own = certificateOf("127.0.0.1");
    SslContext tls = SslContextBuilder.forServer(own.toKeyManagerFactory()).build();
    int port = FreePorts.one();
    ClusterNetwork atCache = networkOf(new Peer("home-1", "home", "127.0.0.1:" + FreePorts.one()));
    open(
        new ForwardServer(
            new InetSocketAddress(LOOPBACK, port),
            atCache::on,
            List.of(home),
            (_, then) -> then.accept(Reach.ALL_READS),
            tls::newHandler,
            Metrics.NONE));

    HttpClient client =
        open(
            HttpClient.newBuilder()
                .sslContext(jdk(SslContextBuilder.forClient().trustManager(own.getCertificate())))
                .build());
    return sendOnceLinked(
        client,
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port))
            .timeout(Duration.ofMinutes(1))
            .header("X-Forwarded-For", "user")
            .DELETE()
            .build());
  }

  private static CompletableFuture<HttpResponse<String>> sendOnceLinked(
      HttpClient client, HttpRequest request) {
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenCompose(
            response ->
                response.body().contains(Failure.NO_GATEWAY.message)
                    ? sendOnceLinked(client, request)
                    : CompletableFuture.completedFuture(response))
        .orTimeout(1, TimeUnit.MINUTES);
  }

  private AppAddress startApplication(X509Bundle certificate) throws Exception {
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress(LOOPBACK, FreePorts.one()), 0, "/", call::complete);
    server.setHttpsConfigurator(
        new HttpsConfigurator(jdk(SslContextBuilder.forServer(certificate.toKeyManagerFactory()))));
    server.start();
    open(() -> server.stop(0));
    Path authority = Files.writeString(dir.resolve("ca.crt"), certificate.getCertificatePEM());
    return AppAddress.parse("https://127.0.0.1:" + server.getAddress().getPort(), authority);
  }

  private static SSLContext jdk(SslContextBuilder builder) throws IOException {
    return ((JdkSslContext) builder.build()).context();
  }

  private ClusterNetwork networkOf(Peer node) {
    return new ClusterNetwork(
        open(new EventLoopScheduler(node.name())), node, Credentials.insecure(), Metrics.NONE);
  }

  private <T extends AutoCloseable> T open(T resource) {
    opened.push(resource);
    return resource;
  }
}

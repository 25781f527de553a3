package tidemark.e2e.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.e2e.AlertsTest;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.harness.StatusPage;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/**
 * Requests that a far site sends to the application at home, which writes straight to PostgreSQL.
 */
class ForwardingTest {
  private static final String COUNT = "SELECT n FROM tally";
  private static final String HOME_COOKIE = "tidemark_home=1";
  private static final List<String> CACHES = List.of("eu-1", "eu-2");
  private static final AtomicInteger BROKEN_RUNS = new AtomicInteger();
  private static final List<String> ORDER_METHODS = new CopyOnWriteArrayList<>();

  @TempDir static Path dir;

  private static HttpServer home;
  private static HttpServer far;
  private static Fronted fronted;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeAll
  static void start() throws Exception {
    home = serve(ForwardingTest::answerAtHome);
    far = serve(exchange -> reply(exchange, "site"));
    fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "",
            40,
            8,
            "CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0)",
            "--site-nodes=eu=2",
            "--app=http://127.0.0.1:" + home.getAddress().getPort());
    fronted.awaitLocal(COUNT);
  }

  @AfterAll
  static void stop() throws IOException {
    home.stop(0);
    far.stop(0);
    fronted.close();
  }

  @AfterEach
  void hangUp() {
    http.close();
  }

  private static HttpServer serve(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()),
            0,
            "/",
            handler);
    server.start();
    return server;
  }

  private static void answerAtHome(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
    try {
      switch (exchange.getRequestURI().getPath()) {
        case "/count" -> {
          fronted.direct("UPDATE tally SET n = n + 1");
          reply(exchange, fronted.direct(COUNT));
        }
        case "/broken" -> {
          BROKEN_RUNS.incrementAndGet();
          restartTheCacheThatWaits();
          reply(exchange, "too late");
        }
        case "/order" -> {
          ORDER_METHODS.add(exchange.getRequestMethod());
          if (ORDER_METHODS.size() < 3) {
            exchange.getResponseHeaders().add("X-Accel-Redirect", "/order");
          }
          reply(exchange, "ordered");
        }
        case "/cookie" -> {
          exchange
              .getResponseHeaders()
              .add("Set-Cookie", exchange.getRequestHeaders().getFirst("Cookie"));
          reply(exchange, exchange.getRequestMethod());
        }
        default -> reply(exchange, "home" + body);
      }
    } catch (SQLException | InterruptedException e) {
      throw new IOException(e);
    }
  }

  private static void restartTheCacheThatWaits() throws IOException, InterruptedException {
    for (String cache : CACHES) {
      if (fronted.cluster().metric(cache, "tidemark_forward_open_requests") > 0) {
        fronted.cluster().fault("kill", cache);
        fronted.cluster().fault("start", cache);
        fronted.cluster().awaitReady(cache);
        return;
      }
    }
  }

  private static void reply(HttpExchange exchange, String text) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, text.length());
      exchange.getResponseBody().write(text.getBytes(ISO_8859_1));
    }
  }

  private HttpResponse<String> send(int port, String method, String path, String body)
      throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .timeout(Duration.ofMinutes(1))
            .method(method, BodyPublishers.ofString(body))
            .build(),
        BodyHandlers.ofString());
  }

  private static int portOf(String cache) {
    return Objects.requireNonNull(fronted.cluster().node(cache).forwardPort());
  }

  private static boolean sendsHome(HttpResponse<String> response) {
    return response.headers().allValues("Set-Cookie").stream()
        .anyMatch(cookie -> cookie.startsWith("tidemark_home="));
  }

  @Test
  void aReadWithNoTokenShowsTheWriteUnlessItsUserIsSentHome() throws Exception {
    try (Session reader = fronted.far()) {
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      for (int checked = 0; checked < 10; ) {
        assertTrue(System.nanoTime() < deadlineNanos, "every user is sent home");
        HttpResponse<String> count = send(portOf(CACHES.get(checked % 2)), "POST", "/count", "");
        if (!sendsHome(count)) {
          assertEquals(count.body(), reader.read(COUNT));
          checked++;
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"eu-1", "eu-2"})
  void aUserIsSentHomeWhileTheSitesLogStandsStill(String cache) throws Exception {
    fronted.gate().holdLog();
    try {
      assertTrue(sendsHome(send(portOf(cache), "POST", "/count", "")));
    } finally {
      fronted.cluster().fault("heal");
    }
  }

  @Test
  void theStatusPageCountsEachCachesRequests() throws Exception {
    try (StatusPage page = new StatusPage()) {
      page.visit(fronted.cluster(), "db-1");
      Eventually.expect(
          "the page to count them",
          () ->
              send(portOf("eu-2"), "POST", "/", "").statusCode() == 200
                  && page.text("#requests").matches("(?s).*eu-2\t\\d+\t[1-9].*"));
    }
  }

  @Test
  void theBookingExampleRunsWithOneCommand() throws Exception {
    Path examples = Path.of("../../../clients/examples");
    assumeTrue(
        Files.isDirectory(examples.resolve("node_modules")), "needs `npm ci` in clients/examples/");
    fronted.direct("CREATE DATABASE booking OWNER app");
    String launch = String.join("' '", Programs.tidemark().command());
    Path launcher =
        Files.writeString(dir.resolve("tidemark"), "#!/bin/sh\nexec '" + launch + "' \"$@\"");
    assertTrue(launcher.toFile().setExecutable(true));
    int port = FreePorts.block();
    ProcessBuilder example =
        Programs.tidemark()
            .command(
                "node",
                examples.resolve("booking/forwarded.js").toString(),
                "postgresql://app:secret@127.0.0.1:" + fronted.server().port() + "/booking",
                Integer.toString(port));
    example.environment().put("TIDEMARK", launcher.toString());
    Process running = Programs.start(example, dir.resolve("booking.log"));
    try {
      Eventually.within(
          DevCluster.READY_TIMEOUT,
          "the page",
          () -> send(port, "GET", "/", "").statusCode() == 200);
      HttpResponse<String> booked =
          send(port, "POST", "/", "inn=3&guest=Ada&stay=" + UUID.randomUUID());

      assertEquals(303, booked.statusCode());
      for (String cookie : List.of(sendsHome(booked) ? HOME_COOKIE : "a=b", HOME_COOKIE)) {
        HttpRequest next =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"))
                .header("Cookie", cookie)
                .build();
        String page = http.send(next, BodyHandlers.ofString()).body();
        assertTrue(page.contains("class=\"free\">0<"), cookie + " gives " + page);
      }
    } finally {
      running.destroy();
      running.waitFor();
    }
  }

  @Test
  void bodiesBeyondEveryWindowArriveWhole() throws Exception {
    String body = IntStream.range(0, 1_200_000).boxed().toList().toString();

    assertTrue(send(portOf("eu-1"), "PUT", "/", body).body().equals("home" + body));
  }

  @ParameterizedTest
  @ValueSource(strings = {"nginx", "haproxy"})
  void aBalancerRoutesByTheGivenRulesAndSendsNothingTwice(String name) throws Exception {
    Path program = Path.of("/usr/sbin", name);
    assumeTrue(Files.isExecutable(program), name + " is not installed");
    int port = FreePorts.one();
    Process balancer =
        Programs.start(
            name.equals("nginx") ? nginx(program, port) : haproxy(program, port),
            dir.resolve(name + ".log"));
    try {
      Eventually.expect(name, () -> send(port, "GET", "/", "").body().equals("site"));
      Eventually.expect("the caches", () -> send(port, "POST", "/", "!").body().equals("home!"));
      assertEquals("home", send(port, "DELETE", "/", "").body());
      assertEquals("home", send(port, "GET", "/oauth/back", "").body());
      assertEquals("site", send(port, "POST", "/search", "").body());
      HttpRequest sentHome =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"))
              .header("Cookie", "a=b; " + HOME_COOKIE)
              .build();
      assertEquals("home", http.send(sentHome, BodyHandlers.ofString()).body());
      HttpRequest longHead =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/cookie"))
              .header("Cookie", "a=" + "b".repeat(60_000))
              .DELETE()
              .build();
      assertEquals("DELETE", http.send(longHead, BodyHandlers.ofString()).body());

      ORDER_METHODS.clear();
      send(port, "POST", "/order", "!");
      assertEquals(
          name.equals("nginx") ? List.of("POST", "GET", "GET") : List.of("POST"), ORDER_METHODS);

      BROKEN_RUNS.set(0);
      assertEquals(502, send(port, "DELETE", "/broken", "").statusCode());
      // The application has one thread, so this waits for the restart and for any second run.
      send(home.getAddress().getPort(), "GET", "/", "");
      assertEquals(1, BROKEN_RUNS.get());
      expectADeadCacheToBePassedBy(port);
    } finally {
      balancer.destroy();
      balancer.waitFor();
    }
  }

  private void expectADeadCacheToBePassedBy(int port) throws Exception {
    fronted.cluster().fault("kill", "eu-2");
    try {
      // The other may have been restarted just now, and not have passed its checks yet.
      List<Integer> statuses = new ArrayList<>();
      Eventually.expect(
          "four answers",
          () -> {
            statuses.add(send(port, "PUT", "/", "!").statusCode());
            statuses.removeIf(status -> status == 503);
            return statuses.size() == 4;
          });
      assertEquals(List.of(200, 200, 200, 200), statuses);
    } finally {
      fronted.cluster().fault("start", "eu-2");
      fronted.cluster().awaitReady("eu-2");
    }
  }

  private static ProcessBuilder nginx(Path program, int port) throws IOException {
    StringBuilder config =
        new StringBuilder(
            "daemon off; master_process off; pid pid; events {} http { access_log off;");
    for (String kind : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
      config.append(" %s_temp_path %s;".formatted(kind, kind));
    }
    Path file =
        Files.writeString(dir.resolve("nginx.conf"), config + rules("nginx.conf", port) + "}");
    return new ProcessBuilder(
        program.toString(), "-e", "stderr", "-p", dir.toString(), "-c", file.toString());
  }

  private static ProcessBuilder haproxy(Path program, int port) throws IOException {
    Path file = Files.writeString(dir.resolve("haproxy.cfg"), rules("haproxy.cfg", port));
    return new ProcessBuilder(program.toString(), "-n", "100", "-f", file.toString());
  }

  /** With nothing changed but the addresses. */
  private static String rules(String file, int port) throws IOException {
    String rules =
        Files.readString(Path.of("../../../deploy", file))
            .replace("abns@", "abns@" + port)
            .replace(":7491", ":" + FreePorts.one())
            .replace("10.1.0.8:80", "127.0.0.1:" + port)
            .replace("10.1.0.9:8080", "127.0.0.1:" + far.getAddress().getPort());
    for (int i = 0; i < CACHES.size(); i++) {
      rules =
          rules
              .replace("10.1.0.%d:7490".formatted(i + 1), "127.0.0.1:" + portOf(CACHES.get(i)))
              .replaceFirst(
                  "port 7480", "port " + fronted.cluster().node(CACHES.get(i)).httpPort());
    }
    assertFalse(rules.contains("10.1.") || rules.contains("port 7480\n"), rules);
    return rules;
  }

  @Test
  void theManualNamesOnlyMetricsThatArePublished() throws Exception {
    assertEquals(
        List.of(),
        AlertsTest.missingFrom(
            fronted.cluster().get(Fronted.FAR, "/metrics").body(), "tidemark_forward_"));
  }
}

package tidemark.frontend.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.FakeBackend;
import tidemark.frontend.clients.Clients;
import tidemark.session.base.Routing;
import tidemark.session.uplink.RehearsalUplink;
import tidemark.session.uplink.Uplink;

class HttpPortTest {
  private final FakeBackend backend = FakeBackend.withHotels();
  private final HttpRoute echo =
      new HttpRoute(
          "GET",
          "/echo",
          false,
          (request, respond) ->
              respond.accept(HttpRoute.Response.text(200, request.query().get("say"))));
  private final HttpPort port =
      new HttpPort(
          new Sessions(backend, () -> 0, () -> 1, new SplittableRandom()),
          new Clients(10, 1L << 30, Metrics.NONE),
          null,
          List.of("node"),
          backend,
          List.of(echo));
  private final EmbeddedChannel channel = new EmbeddedChannel(port);

  @Test
  void probesFollowTheBackend() {
    assertEquals("200 ok\n", send("GET /readyz HTTP/1.1\r\n\r\n"));
    backend.ready = false;
    assertTrue(send("GET /readyz HTTP/1.1\r\n\r\n").startsWith("503"));
    assertEquals("200 ok\n", send("GET /healthz HTTP/1.1\r\n\r\n"));
  }

  @Test
  void aFullNodeAnswersProbesButNoQuery() {
    Stream.generate(() -> new EmbeddedChannel(port))
        .limit(9)
        .forEach(it -> assertTrue(it.isOpen()));
    for (int i = 0; i < 200; i++) {
      assertEquals("200 ok\n", sendOnce("GET /healthz HTTP/1.1\r\n\r\n"));
    }
    String refusal = sendOnce(post("", "{\"sql\": \"SELECT 1\"}"));
    assertTrue(refusal.startsWith("503 {\"code\":\"53300\""), refusal);
    assertTrue(
        Stream.generate(() -> new EmbeddedChannel(port)).limit(200).anyMatch(it -> !it.isOpen()));
  }

  private String sendOnce(String request) {
    EmbeddedChannel extra = new EmbeddedChannel(port);
    assertTrue(extra.isOpen());
    extra.writeInbound(Unpooled.copiedBuffer(request, StandardCharsets.UTF_8));
    String response = receive(extra);
    assertFalse(extra.isOpen());
    return response;
  }

  private void passMinute() {
    channel.advanceTimeBy(1, TimeUnit.MINUTES);
    channel.runPendingTasks();
  }

  /** The connection has been idle for a minute by then. */
  private void beginUpload() {
    channel.freezeTime();
    channel.runPendingTasks();
    assertEquals("200 ok\n", send("GET /healthz HTTP/1.1\r\n\r\n"));
    passMinute();
    assertEquals("", send("GET /healthz HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n"));
  }

  @Test
  void aSteadyUploadMayTakeManyMinutes() {
    beginUpload();
    for (int minute = 1; minute <= 10; minute++) {
      passMinute();
      assertTrue(channel.isOpen(), "closed in minute " + minute);
      assertEquals(minute < 10 ? "" : "200 ok\n", send("x".repeat(200_000)));
    }
  }

  @Test
  void aTricklingUploadMayNotTakeManyMinutes() {
    beginUpload();
    passMinute();
    assertEquals("", send("x".repeat(1_000)));
    passMinute();
    assertFalse(channel.isOpen());
  }

  @ParameterizedTest
  @ValueSource(strings = {"keep-alive", "close"})
  void aDownloadHasTimeInProportionToItsSize(String connection) {
    port.routes.add(
        new HttpRoute(
            "GET",
            "/long",
            true,
            (_, respond) -> respond.accept(HttpRoute.Response.text(200, "x".repeat(2_000_000)))));
    channel.freezeTime();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    assertEquals("", send("GET /long HTTP/1.1\r\nConnection: " + connection + "\r\n\r\n"));
    for (int minute = 1; minute <= 10; minute++) {
      passMinute();
      assertTrue(channel.isOpen(), "closed in minute " + minute);
    }
    for (int minute = 0; minute < 3; minute++) {
      passMinute();
    }
    assertFalse(channel.isOpen());
  }

  @Test
  void routesGetTheirParameters() {
    assertEquals("200 a b\n", send("GET /echo?say=a%20b HTTP/1.1\r\n\r\n"));
    assertTrue(send("GET /other HTTP/1.1\r\n\r\n").startsWith("404"));
    assertTrue(send("GET /v1/query HTTP/1.1\r\n\r\n").startsWith("405"));
    assertTrue(send("GET /%zz HTTP/1.1\r\n\r\n").startsWith("400"));
  }

  @Test
  void aQueryGivesRowsAndLabels() {
    assertEquals(
        """
        200 {"columns":["id","name","price","ok"],"rows":[[2,"Savoy","1.50",true]],"row_count":1,\
        "snapshot":"102","token":"102","source":"node"}\
        """,
        query(
            """
            {"sql": "SELECT id, name, $2::numeric AS price, true AS ok FROM hotels WHERE id = ANY($1)",
             "params": [[2], 1.50], "token": "7", "max_staleness": "0"}
            """));
    assertEquals(7, backend.reads.getFirst().token());
    assertEquals(0, backend.reads.getFirst().maxStalenessNanos());
  }

  @Test
  void aLongTextIsParsedElsewhereWhileLaterRequestsWait() {
    ArrayDeque<Runnable> parsers = new ArrayDeque<>();
    port.parseOn((_, work) -> parsers.add(work));
    String count = "{\"sql\": \"SELECT count(*) FROM hotels WHERE id IN (" + "7, ".repeat(20_000);
    assertEquals("", send(post("", count + "1)\"}") + post("", count + ")\"}")));
    // Its JSON is read there first, and then its SQL.
    parsers.remove().run();
    assertEquals("", receive());
    parsers.remove().run();
    assertTrue(receive().matches("200 .*\"rows\":\\[\\[1]].*"));
    parsers.remove().run();
    assertEquals("", receive());
    parsers.remove().run();
    assertTrue(receive().matches("400 .*42601.*"));
  }

  @Test
  void aQueryWaitsUntilTheNodeKnowsItsDatabase() {
    AtomicReference<Uplink.Mode> mode = new AtomicReference<>(Uplink.Mode.UNKNOWN);
    port.routeWith(
        Routing.rehearsalUplink(channel.eventLoop(), backend, RehearsalUplink.uplink(mode::get)));
    channel.freezeTime();
    assertEquals("", query("{\"sql\": \"SELECT 1\"}"));
    assertTrue(receiveAfterMillis(3_100).startsWith("503 {\"code\":\"53000\""));

    assertEquals("", query("{\"sql\": \"SELECT 1\"}"));
    mode.set(Uplink.Mode.BUILT_IN);
    assertTrue(receiveAfterMillis(100).startsWith("200"));
  }

  private String receiveAfterMillis(int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
    return receive();
  }

  @Test
  void aTextIsOneTransaction() {
    String response =
        query("{\"sql\": \"BEGIN; DELETE FROM hotels; SELECT count(*) FROM hotels; COMMIT\"}");
    assertTrue(response.contains("\"rows\":[[0]]"), response);
    assertTrue(response.contains("\"token\":\"" + backend.lastTs()), response);
    assertEquals("2:COMMIT", backend.parts());
  }

  @Test
  void errorsHaveACodeAndAStatus() {
    assertError(400, "08P01", "{\"sql\": ");
    assertError(400, "08P01", "");
    assertError(400, "08P01", "{\"sql\": \"SELECT 1\", \"tokn\": \"5\"}");
    assertError(400, "08P01", "{\"sql\": \"SELECT $1\", \"params\": [1, 2]}");
    assertError(400, "22023", "{\"sql\": \"SELECT 1\", \"token\": \"x\"}");
    assertError(400, "22021", "{\"sql\": \"SELECT $1\", \"params\": [\"\\u0000\"]}");
    assertError(400, "22003", "{\"sql\": \"SELECT $1::numeric\", \"params\": [1e999999999]}");
    assertError(400, "42P01", "{\"sql\": \"SELECT * FROM missing\"}");
    assertError(400, "0A000", "{\"sql\": \"BEGIN; DELETE FROM hotels\"}");
    assertError(409, "23505", "{\"sql\": \"INSERT INTO hotels VALUES (1, 'x')\"}");
    backend.writeFailure = new SqlException(SqlState.OVERLOADED, "shed");
    assertError(503, "53000", "{\"sql\": \"DELETE FROM hotels\"}");
  }

  @Test
  void anErrorNamesWhatWasViolated() {
    String response = query("{\"sql\": \"INSERT INTO hotels VALUES (1, 'x')\"}");
    assertTrue(response.contains("\"detail\":\"Key (id)=(1) already exists.\""), response);
    assertTrue(response.contains("\"constraint\":\"hotels_pkey\""), response);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() {
    backend.holding = true;
    assertEquals(
        "",
        send(post("", "{\"sql\": \"SELECT name FROM hotels\"}") + "GET /healthz HTTP/1.1\r\n\r\n"));
    backend.release();
    assertTrue(receive().matches("(?s)200 .*Ritz.*200 ok\n"));
  }

  @Test
  void anotherSitesPageMayNotPost() {
    String delete = "{\"sql\": \"DELETE FROM hotels\"}";
    assertTrue(send(post("Origin: https://elsewhere.example\r\n", delete)).startsWith("403"));
    assertEquals("", backend.parts());
    assertTrue(send(post("Origin: http://node:80\r\n", delete)).startsWith("200"));
  }

  @Test
  void aPageOnANameThatWasPointedHereGetsNothing() {
    for (String host : List.of("other.example:80", "localhost.example", "127.0.0.1.example", "")) {
      String delete = post("Origin: http://node:80\r\n", "{\"sql\": \"DELETE FROM hotels\"}");
      assertTrue(send(delete.replace("node:80", host)).startsWith("403"), host);
      assertTrue(get("/echo?say=a", host).startsWith("403"), host);
      assertEquals("200 ok\n", get("/readyz", host));
    }
    assertEquals("", backend.parts());
    for (String host :
        List.of("NODE.", "localhost:9", "127.0.0.1:7480", "10.0.0.1", "[::1]", "[::1]:7480")) {
      assertEquals("200 a\n", get("/echo?say=a", host), host);
    }
  }

  private String get(String path, String host) {
    return send("GET %s HTTP/1.1\r\nHost: %s\r\n\r\n".formatted(path, host));
  }

  @Test
  void anOversizedBodyIsRefusedBeforeItComes() {
    assertTrue(
        send("POST /v1/query HTTP/1.1\r\nContent-Length: 9999999\r\n\r\n").startsWith("413"));
    assertFalse(channel.isOpen());
  }

  @Test
  void damagedRequestsGetAnErrorOrAwaitTheirRest() {
    String valid =
        post(
            "", "{\"sql\": \"SELECT $1::int[], $2::date\", \"params\": [[1], null], \"token\": 1}");
    for (int seed = 0; seed < 3000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes = valid.getBytes(StandardCharsets.UTF_8);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      EmbeddedChannel fresh = new EmbeddedChannel(port);
      fresh.writeInbound(Unpooled.wrappedBuffer(bytes));
      String response = receive(fresh);
      assertTrue(
          response.isEmpty() ? fresh.isOpen() : response.matches("(?s)[24]\\d\\d .*"),
          "seed " + seed + ": " + response);
      var _ = fresh.close();
    }
  }

  private void assertError(int status, String code, String body) {
    String response = query(body);
    assertTrue(response.startsWith(status + " {\"code\":\"" + code + "\",\"message\":"), response);
  }

  private String query(String body) {
    return send(post("", body));
  }

  private static String post(String headers, String body) {
    return "POST /v1/query HTTP/1.1\r\nHost: node:80\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(headers, body.length(), body);
  }

  private String send(String request) {
    channel.writeInbound(Unpooled.copiedBuffer(request, StandardCharsets.UTF_8));
    return receive();
  }

  private String receive() {
    return receive(channel);
  }

  /** Each response as its status and its body. */
  private static String receive(EmbeddedChannel from) {
    from.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf next = from.readOutbound(); next != null; next = from.readOutbound()) {
      text.append(next.toString(StandardCharsets.UTF_8));
      next.release();
    }
    return text.toString().replaceAll("(?s)HTTP/1.1 (\\d+) .*?\r\n\r\n", "$1 ");
  }
}

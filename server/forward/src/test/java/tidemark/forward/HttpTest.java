package tidemark.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.forward.site.ForwardPort;
import tidemark.net.Network;

/** What the application and the client see of each other. */
class HttpTest {
  private static final String POST = "POST / HTTP/1.1|Host: a|";
  private static final String OK = "HTTP/1.1 200 OK|Content-Length: 2||ok";
  private static final String COOKIE =
      "Set-Cookie: tidemark_token=1; Max-Age=10; Path=/; HttpOnly; SameSite=Lax|";
  private static final String UPGRADE = "Connection: Upgrade|Upgrade: websocket|";

  private final ForwardWorld site = new ForwardWorld(1);

  private void keepToOneGateway() {
    site.gateways.getFirst().gateway.leave();
    site.run(SECONDS);
  }

  private String seen() {
    return site.calls.getLast().text();
  }

  @Test
  void onlyWhatBelongsToAConnectionIsLeftOut() {
    Wire client =
        site.request(
            "PUT //b/\u00e9?x=%20 HTTP/1.1|Host: shop|Connection: X-Hop, Content-Length, Host|X-Hop: 1|"
                + "Upgrade: h2c|Cookie: a=\u00e9|Content-Length: 3||abc");
    site.respond(
        "HTTP/1.1 303 Look|Location: http://b/|Set-Cookie: a=1|Keep-Alive: max=2|Content-Length: 0||");

    assertThat(seen())
        .isEqualTo(
            "PUT //b/\u00e9?x=%20 HTTP/1.1|Host: shop|Cookie: a=\u00e9|Content-Length: 3|X-Forwarded-Proto: http||abc");
    assertThat(client.text())
        .isEqualTo(
            "HTTP/1.1 303 Look|Location: http://b/|Set-Cookie: a=1|Content-Length: 0|"
                + COOKIE
                + "|");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET http://other/ HTTP/1.1|Host: a||",
        "CONNECT other:80 HTTP/1.1|Host: a||",
        "CONNECT / HTTP/1.1|Host: a||",
        "PRI * HTTP/2.0||SM||",
        "GET / HTTP/1.2|Host: a||",
        "GET /\1 HTTP/1.1|Host: a||",
        "GET / HTTP/1.1||",
        "GET / HTTP/1.1\nHost: a\n\n",
        "nonsense||",
        "GET / HTTP/1.1|Host: a|Sec-WebSocket-Key1: 1|Sec-WebSocket-Key2: 2||DELETE /",
        POST + "Host: b||",
        POST + "Content-Length: 1|Content-Length: 2||ab",
        POST + "Content-Length: +1||a",
        POST + "Content-Length : 1||a",
        POST + "Content-Length: 5|Transfer-Encoding: chunked||0||",
        POST + "Transfer-Encoding: gzip, chunked||0||",
        POST + "Transfer-Encoding: xchunked||0||",
        POST + "Transfer-Encoding: chunked|Transfer-Encoding: chunked||0||",
        POST + "Transfer-Encoding: chunked||zz|",
        "POST / HTTP/1.0|Transfer-Encoding: chunked||0||",
        "POST / HTTP/1.0|Content-Length: 1|Content-Length: 2||ab",
      })
  void whatCouldBeReadInTwoWaysNeverLeavesTheSite(String request) {
    Wire client = site.request(request + POST + "|");

    assertThat(client.text()).startsWith("HTTP/1.1 400").containsOnlyOnce("HTTP/1.1");
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(site.calls).isEmpty();
  }

  @Test
  void longAndSlowHeadsAreRefused() {
    assertThat(site.request("GET /" + "a".repeat(20_000)).text()).startsWith("HTTP/1.1 414");
    assertThat(site.request(POST + "A: " + "a".repeat(70_000)).text()).startsWith("HTTP/1.1 431");
    Wire slow = site.request(POST);
    site.run(12 * SECONDS);
    assertThat(slow.text()).startsWith("HTTP/1.1 408");
  }

  @Test
  void pipelinedRequestsRunInTurnOnOneConnection() {
    keepToOneGateway();
    Wire client =
        site.request(
            "HEAD /1 HTTP/1.1|Host: a||" + POST + "Transfer-Encoding: chunked||1|a|0|Sum: 1||");
    assertThat(seen()).doesNotContain("POST");

    site.respond("HTTP/1.1 200 OK|Content-Length: 9||");
    assertThat(seen()).endsWith("||1|a|0|Sum: 1||");
    site.respond(OK);

    assertThat(client.text())
        .contains("Content-Length: 9|" + COOKIE + "|HTTP/1.1 200")
        .endsWith("||ok");
    assertThat(site.calls).hasSize(1);
    site.run(SECONDS);
    assertThat(site.calls.getFirst().channel.isOpen()).isFalse();
  }

  @Test
  void whatFollowsAResponseReachesNoOtherClient() {
    keepToOneGateway();
    site.request(POST + "|");
    site.respond(OK + "HTTP/1.1 200 OK|Secret: ");

    site.request(POST + "|");

    assertThat(site.calls).hasSize(2);
  }

  @Test
  void theApplicationDecidesWhetherABodyIsWanted() {
    String head = POST + "Expect: 100-continue|Content-Length: 1||";
    Wire client = site.request(head);
    site.respond("HTTP/1.1 100 Continue||");
    assertThat(client.text()).isEqualTo("HTTP/1.1 100 Continue||");
    client.send("a");
    site.run(SECONDS);
    site.respond(OK);
    assertThat(client.text()).endsWith("||ok");

    client.send(head);
    site.run(SECONDS);
    site.respond("HTTP/1.1 413 No|Content-Length: 0||");
    assertThat(client.text()).contains("413 No").endsWith("Connection: close||");
    assertThat(site.calls.getLast().channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1.1, ||2|ok|0||, true", "1.0, ||ok, false"})
  void aBodyThatEndsWithItsConnectionIsFramedForTheClient(
      String version, String end, boolean staysOpen) {
    Wire client = site.request("POST / HTTP/" + version + "|Host: a||");
    site.respond("HTTP/1.0 200 OK||ok");
    site.calls.getLast().hangUp();
    site.run(SECONDS);

    assertThat(client.text()).endsWith(end);
    assertThat(client.channel.isOpen()).isEqualTo(staysOpen);
  }

  @Test
  void aBodyThatBreaksOffDoesNotSeemWholeEitherWay() {
    Wire reader = site.request(POST + "|");
    site.respond("HTTP/1.1 200 OK|Transfer-Encoding: chunked||1|a|");
    site.calls.getLast().hangUp();
    site.request(POST + "Transfer-Encoding: chunked||1|b|").hangUp();
    site.run(SECONDS);

    assertThat(reader.text()).endsWith("||1|a|");
    assertThat(seen()).endsWith("||1|b|");
    assertThat(List.of(reader, site.calls.getLast())).noneMatch(wire -> wire.channel.isOpen());
  }

  @Test
  void anApplicationThatAnswersFirstStillGetsTheBody() {
    Wire client = site.request(POST + "Content-Length: 3||");
    Wire call = site.calls.getLast();
    site.respond(OK);
    assertThat(client.text()).endsWith("||ok");

    client.send("abc" + POST + "|");
    site.run(SECONDS);

    assertThat(call.text()).endsWith("||abc");
    assertThat(call.channel.isOpen()).isFalse();
    assertThat(site.calls).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBodyThatNeverFollowsItsResponseIsGivenUp(boolean applicationHangsUp) {
    Wire client = site.request(POST + "Content-Length: 3||");
    site.respond(OK);
    if (applicationHangsUp) {
      site.calls.getLast().hangUp();
    }

    site.run((applicationHangsUp ? 1 : 62) * SECONDS);

    assertThat(client.text()).endsWith("||ok");
    assertThatNothingIsLeftOpen();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", OK})
  void aWholeRequestArrivesWholeThoughItsClientHasLeft(String response) {
    site.world.links().setCapacity("eu", 1_000_000);
    Wire client = site.request(POST + "Content-Length: 2000001||");
    client.send("x".repeat(2_000_000) + "!");
    site.respond(response);

    client.hangUp();
    site.run(10 * SECONDS);

    assertThat(seen().length() - seen().indexOf("||xx") - 2).isEqualTo(2_000_001);
    assertThatNothingIsLeftOpen();
  }

  @Test
  void aWebSocketsLastMessageArrivesBeforeItsEnd() {
    Wire client = site.request("GET / HTTP/1.1|Host: a|" + UPGRADE + "|");
    site.respond("HTTP/1.1 101 Switching|" + UPGRADE + "Sec-WebSocket-Accept: x||");

    client.send("bye").hangUp();
    site.run(SECONDS);

    assertThat(seen()).endsWith("||bye");
    assertThatNothingIsLeftOpen();
  }

  @Test
  void theEndOfTlsIsAHangUpAtEitherEnd() {
    Wire client = site.request(POST + "|");
    site.calls.getLast().send("HTTP/1.0 200 OK||ok").endTls();
    site.run(SECONDS);
    assertThat(client.text()).endsWith("||2|ok|0||");

    client.endTls();
    site.run(SECONDS);

    assertThatNothingIsLeftOpen();
  }

  private void assertThatNothingIsLeftOpen() {
    assertThat(site.calls).noneMatch(call -> call.channel.isOpen());
    assertThat(site.caches).noneMatch(cache -> cache.port.isBusy());
    assertThat(site.gateways).noneMatch(home -> home.gateway.isBusy());
  }

  @Test
  void aWebSocketIsCarriedUntilAnEndClosesIt() {
    Wire client = site.request("GET / HTTP/1.1|Host: a|" + UPGRADE + "|");
    site.respond("HTTP/1.1 101 Switching|" + UPGRADE + "Sec-WebSocket-Accept: x||hello");
    client.send("\0ping");
    site.respond("\0pong");
    site.calls.getLast().hangUp();
    site.run(SECONDS);

    assertThat(seen()).contains(UPGRADE).endsWith("||\0ping");
    assertThat(client.text()).contains(UPGRADE).endsWith("||hello\0pong");
    assertThat(client.channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "HTTP/1.1 200",
        "HTTP/1.1 101 Unasked|" + UPGRADE + "|",
        "HTTP/1.1 200 OK|Transfer-Encoding: gzip||"
      })
  void aRequestWithNoValidResponseIsNotSentAgain(String response) {
    Wire client = site.request("GET / HTTP/1.1|Host: a||");
    site.calls.getLast().send(response).hangUp();
    site.run(5 * SECONDS);

    assertThat(client.text()).startsWith("HTTP/1.1 502").contains("Tidemark-Outcome: unknown");
    assertThat(site.calls).hasSize(1);
  }

  @Test
  void aSilentApplicationGetsFiveMinutes() {
    Wire client = site.request(POST + "|");
    site.run(299 * SECONDS);
    assertThat(client.text()).isEmpty();
    site.run(3 * SECONDS);
    assertThat(client.text()).startsWith("HTTP/1.1 504");
  }

  @Test
  void aRequestThatCannotBeSentSaysSo() {
    site.isApplicationUp = false;
    Wire first = site.request(POST + "|");
    site.run(SECONDS);
    site.isApplicationUp = true;
    Runnable heal = site.world.links().cutSite("eu");
    site.run(2 * SECONDS);
    Wire second = site.request(POST + "|");
    site.run(3 * SECONDS);
    heal.run();
    site.run(3 * SECONDS);

    assertThat(List.of(first.text(), second.text()))
        .allMatch(text -> text.startsWith("HTTP/1.1 503"));
    assertThat(site.calls).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReaderThatStallsHoldsBackItsWriter(boolean isUpload) {
    Wire client = site.request(POST + "Content-Length: 99000000||");
    site.respond("HTTP/1.1 200 OK|Content-Length: 99000000||");
    Wire writer = isUpload ? client : site.calls.getLast();
    Wire reader = isUpload ? site.calls.getLast() : client;
    reader.setStalled(true);
    for (int i = 0; i < 200 && writer.channel.config().isAutoRead(); i++) {
      writer.send("x".repeat(50_000));
      site.run(10 * MILLIS);
    }
    site.run(SECONDS);
    assertThat(reader.received.length()).isBetween(3 << 20, 4 << 20);

    reader.setStalled(false);
    site.run(SECONDS);
    assertThat(writer.channel.config().isAutoRead()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"'', 60", "X-Forwarded-For: 10.0.0.1|, 3600"})
  void aClientMayStallForAMinuteAndAProxyForAnHour(String header, int seconds) {
    Wire client = site.request(POST + header + "|");
    client.setStalled(true);
    site.respond("HTTP/1.1 200 OK|Content-Length: 99000000||xxx");
    site.run((seconds - 5) * SECONDS);
    assertThat(client.channel.isOpen()).isTrue();
    site.run(10 * SECONDS);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void tinyChunksCountForTheMemoryThatTheyTake() {
    Wire client = site.request(POST + "Transfer-Encoding: chunked||");
    site.calls.getLast().setStalled(true);

    client.send("1|x|".repeat(20_000));
    site.run(SECONDS);

    assertThat(client.channel.config().isAutoRead()).isFalse();
  }

  @Test
  void longHeadsShareABudgetThatShortOnesDoNotNeed() {
    List<Wire> clients =
        IntStream.range(0, 20).mapToObj(_ -> site.request(POST + "a:|".repeat(15_000))).toList();
    site.request(POST + "|");

    assertThat(clients.getFirst().text()).isEmpty();
    assertThat(clients.getLast().text()).startsWith("HTTP/1.1 503");
    assertThat(site.calls).hasSize(1);
  }

  @Test
  void manyMiddlingBodiesArePacedLikeOneLongOne() {
    AtomicLong unpacedBytes = new AtomicLong();
    site.world
        .links()
        .setTap(
            (_, _, service, lane, message) ->
                unpacedBytes.addAndGet(
                    service == Network.Service.APP && lane == Network.Lane.REQUEST
                        ? message.length
                        : 0));

    for (int i = 0; i < 20; i++) {
      site.caches
          .getFirst()
          .connect()
          .send(POST + "Content-Length: 100000||" + "x".repeat(100_000));
    }
    site.run(SECONDS);

    assertThat(site.calls).hasSize(20).allMatch(call -> call.received.length() > 100_000);
    assertThat(unpacedBytes).hasValueBetween(200_000, 300_000);
  }

  @Test
  void anUploadThatWaitsBehindAnAbandonedOneCrossesOnlyOnce() {
    site.world.links().setCapacity("eu", 1_000_000);
    AtomicLong sentBytes = new AtomicLong();
    site.request(POST + "Content-Length: 9000000||" + "x".repeat(3_000_000)).hangUp();
    site.run(MILLIS);
    site.world
        .links()
        .setTap(
            (_, _, service, _, message) ->
                sentBytes.addAndGet(service == Network.Service.APP ? message.length : 0));

    site.request(POST + "Content-Length: 1000000||" + "x".repeat(1_000_000));
    site.run(10 * SECONDS);

    assertThat(sentBytes).hasValueBetween(1_000_000, 1_100_000);
  }

  @Test
  void requestsSpreadOverTheGatewaysThatStay() {
    IntStream.range(0, 4).forEach(_ -> site.request(POST + "|"));
    keepToOneGateway();
    IntStream.range(0, 2).forEach(_ -> site.request(POST + "|"));

    assertThat(site.calls)
        .map(call -> call.node.self().name())
        .containsExactly("db-2", "db-1", "db-2", "db-1", "db-2", "db-2");
  }

  @Test
  void aDrainingCacheFinishesItsRequestsAndFailsThoseThatOutlastIt() {
    ForwardPort port = site.caches.getFirst().port;
    site.caches.getFirst().connect();
    Wire slow = site.request(POST + "|");
    Wire quick = site.request(POST + "|");
    port.drain();
    site.respond(OK);
    site.run(SECONDS);
    port.abort();
    site.run(SECONDS);

    assertThat(quick.text()).endsWith("Connection: close||ok");
    assertThat(slow.text()).startsWith("HTTP/1.1 502");
    assertThat(port.isBusy()).isFalse();
  }
}

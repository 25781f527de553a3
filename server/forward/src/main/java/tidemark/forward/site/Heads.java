package tidemark.forward.site;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.forward.link.Failure;
import tidemark.forward.link.Hop;
import tidemark.forward.link.Outcome;
import tidemark.forward.link.Piece;

/** What a cache checks and changes in the heads that pass through it. */
final class Heads {
  private static final String FORWARDED_FOR = "X-Forwarded-For";
  private static final String FORWARDED_PROTO = "X-Forwarded-Proto";

  private Heads() {}

  /** Null if the request may be sent. */
  static @Nullable Failure objectionTo(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      return switch (head.decoderResult().cause()) {
        case TooLongHttpLineException _ -> Failure.LONG_TARGET;
        case TooLongHttpHeaderException _ -> Failure.LONG_HEAD;
        default -> Failure.MALFORMED;
      };
    }
    String target = head.uri();
    boolean isPath =
        target.startsWith("/") || (target.equals("*") && head.method().equals(HttpMethod.OPTIONS));
    if (!isPath || head.method().asciiName().contentEqualsIgnoreCase("CONNECT")) {
      return Failure.NOT_A_PATH;
    }
    int hosts = head.headers().getAll(HttpHeaderNames.HOST).size();
    boolean isSound =
        (isOld(head)
                ? hosts <= 1
                : hosts == 1 && head.protocolVersion().equals(HttpVersion.HTTP_1_1))
            && target.chars().allMatch(c -> c > ' ' && c != 0x7F)
            && Hop.isPlainlyFramed(head)
            && !hasUnstatedBody(head);
    return isSound ? null : Failure.MALFORMED;
  }

  /**
   * Netty gives the handshake of an early draft of WebSockets a body, which an application would
   * take for the start of the next client's request.
   */
  private static boolean hasUnstatedBody(HttpRequest head) {
    return !HttpUtil.isContentLengthSet(head) && HttpUtil.getContentLength(head, 0L) != 0;
  }

  /** Whether its client knows neither chunks nor interim responses. */
  static boolean isOld(HttpRequest head) {
    return head.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  static boolean isProxied(HttpRequest head) {
    return head.headers().contains(FORWARDED_FOR);
  }

  static Piece.Request forHome(HttpRequest head, Channel client) {
    boolean upgrades =
        Hop.upgradesToWebSocket(head.headers())
            && head.method().equals(HttpMethod.GET)
            && !isOld(head)
            && !HttpUtil.isTransferEncodingChunked(head)
            && HttpUtil.getContentLength(head, 0L) == 0;
    HttpHeaders headers = Hop.passOn(head.headers(), upgrades);
    if (client.remoteAddress() instanceof InetSocketAddress address) {
      List<String> hops = new ArrayList<>(headers.getAll(FORWARDED_FOR));
      hops.add(NetUtil.toAddressString(address.getAddress()));
      headers.set(FORWARDED_FOR, String.join(", ", hops));
    }
    if (!headers.contains(FORWARDED_PROTO)) {
      headers.add(
          FORWARDED_PROTO, client.pipeline().get(SslHandler.class) == null ? "http" : "https");
    }
    return new Piece.Request(head.method().name(), head.uri(), headers);
  }

  static HttpResponse forClient(Piece.Response head) {
    return new DefaultHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(head.status(), head.reason()),
        head.headers());
  }

  /** It has one name, since an application that knows nothing of tokens would delete none. */
  static void addTokenCookie(HttpResponse head, long token) {
    if (token != 0) {
      head.headers()
          .add(
              "Set-Cookie",
              "tidemark_token=" + token + "; Max-Age=10; Path=/; HttpOnly; SameSite=Lax");
    }
  }

  /**
   * Has the site's balancer send all the client's requests home, until the bound on staleness
   * covers what this one wrote. Some clients count a cookie's age in whole seconds.
   */
  static void addHomeCookie(HttpResponse head) {
    head.headers().add("Set-Cookie", "tidemark_home=1; Max-Age=3; Path=/; HttpOnly; SameSite=Lax");
  }

  /** Whether a body follows whose length the head does not give. */
  static boolean isOpenEnded(HttpResponse head) {
    return !HttpUtil.isContentLengthSet(head)
        && !head.status().equals(HttpResponseStatus.NO_CONTENT)
        && !head.status().equals(HttpResponseStatus.NOT_MODIFIED);
  }

  static FullHttpResponse responseTo(Failure failure) {
    ByteBuf text = Unpooled.copiedBuffer(failure.message + "\n", ISO_8859_1);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(failure.status), text);
    response
        .headers()
        .add("Content-Type", "text/plain")
        .add("Content-Length", text.readableBytes())
        .add("Cache-Control", "no-store")
        .add("Connection", "close")
        .add("Tidemark-Outcome", failure.outcome().label());
    if (failure.outcome() == Outcome.UNKNOWN) {
      addHomeCookie(response);
    }
    return response;
  }
}

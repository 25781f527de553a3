package tidemark.forward.link;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What belongs to one HTTP connection, and must not be passed on to the next (RFC 9110, 7.6.1). */
public final class Hop {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final int PIECE_BYTES = 56 << 10;

  private static final List<String> OWN_HEADERS =
      List.of(
          "connection",
          "keep-alive",
          "proxy-connection",
          "proxy-authenticate",
          "proxy-authorization",
          "te",
          "upgrade");

  /** A {@code Connection} header that took one of these away would change what the message is. */
  private static final Set<String> ESSENTIAL =
      Set.of("content-length", "transfer-encoding", "host");

  private Hop() {}

  public static HttpDecoderConfig limits() {
    return new HttpDecoderConfig()
        .setMaxInitialLineLength(MAX_LINE_BYTES)
        .setMaxHeaderSize(MAX_HEADER_BYTES)
        .setMaxChunkSize(PIECE_BYTES);
  }

  /** Whether every parser would find the same end of its body. */
  public static boolean isPlainlyFramed(HttpMessage head) {
    List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
    return codings.isEmpty()
        || (codings.size() == 1
            && HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(codings.getFirst())
            && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
            && !HttpUtil.isContentLengthSet(head));
  }

  /** Any other protocol, such as HTTP/2, could carry requests past the checks of this one. */
  public static boolean upgradesToWebSocket(HttpHeaders headers) {
    return headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
        && headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
  }

  /** A copy for the next connection. */
  public static HttpHeaders passOn(HttpHeaders given, boolean upgrades) {
    HttpHeaders headers = given.copy();
    given.getAll(HttpHeaderNames.CONNECTION).stream()
        .flatMap(names -> Arrays.stream(names.split(",", -1)))
        .map(name -> name.strip().toLowerCase(Locale.ROOT))
        .filter(name -> !ESSENTIAL.contains(name))
        .forEach(headers::remove);
    OWN_HEADERS.forEach(headers::remove);
    return upgrades ? headers.add("Connection", "Upgrade").add("Upgrade", "websocket") : headers;
  }
}

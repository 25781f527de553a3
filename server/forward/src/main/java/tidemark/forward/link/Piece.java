package tidemark.forward.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.passthrough.wire.FramedMessage;

/** A part of a request or a response, or a word about those, as it crosses between sites. */
public sealed interface Piece {
  /** A request's head. */
  record Request(String method, String target, HttpHeaders headers) implements Piece {}

  /** A response's head. */
  record Response(int status, String reason, HttpHeaders headers) implements Piece {
    public boolean switchesProtocols() {
      return status == HttpResponseStatus.SWITCHING_PROTOCOLS.code();
    }

    /** Whether the rest of the request is of no use after it. */
    public boolean refuses() {
      return status >= HttpResponseStatus.BAD_REQUEST.code();
    }

    /** Whether another head follows it. */
    public boolean isInterim() {
      return status < HttpResponseStatus.OK.code() && !switchesProtocols();
    }
  }

  /** Some of a body, or of what a WebSocket carries. */
  record Body(byte[] bytes, boolean needsToken) implements Piece {}

  /** The last of a body. */
  record End(byte[] bytes, HttpHeaders trailers) implements Piece {}

  /** Stands in the place of a response, or of its rest. */
  record Failed(Failure failure) implements Piece {}

  /**
   * Covers all that the application had committed when it sent the first so many pieces.
   *
   * @param token 0 if the bound on staleness covers that by now
   */
  record Covered(long pieces, long token) implements Piece {}

  /** Pieces of so much more weight have left the receiver's memory. */
  record Taken(long count) implements Piece {}

  /** The response is about to end, but the application may still read the rest of the request. */
  record RestWanted() implements Piece {}

  /**
   * From a site: the client has left. From home, after that or {@link RestWanted}: nothing more
   * will reach the application. Closing the stream instead would drop what is on its way.
   */
  record HangUp() implements Piece {}

  /** What it has of a body. */
  default byte[] bytes() {
    return new byte[0];
  }

  /**
   * Whether a client that gets this piece of a response may act on it, and read what was written.
   */
  default boolean needsToken() {
    return switch (this) {
      case Response head -> !head.isInterim();
      case Failed failed -> failed.failure.outcome() == Outcome.UNKNOWN;
      default -> true;
    };
  }

  /** About the memory that it takes while it waits for a socket. */
  default int weight() {
    return switch (this) {
      case Covered _, Taken _, RestWanted _, HangUp _ -> 0;
      default -> BodyRoom.PART_BYTES + bytes().length;
    };
  }

  /** Copies some of a body. */
  static Piece of(HttpContent content, boolean needsToken) {
    byte[] bytes = ByteBufUtil.getBytes(content.content());
    return content instanceof LastHttpContent last
        ? new End(bytes, last.trailingHeaders())
        : new Body(bytes, needsToken);
  }

  /** The reverse of {@link #of}. */
  default HttpContent toContent() {
    ByteBuf content = Unpooled.wrappedBuffer(bytes());
    return this instanceof End end
        ? new DefaultLastHttpContent(content, end.trailers)
        : new DefaultHttpContent(content);
  }

  default FramedMessage encode() {
    return switch (this) {
      case Request head ->
          FramedMessage.of('q', out -> put(put(put(out, head.method), head.target), head.headers));
      case Response head ->
          FramedMessage.of(
              'r', out -> put(put(out.varLong(head.status), head.reason), head.headers));
      case Body body -> FramedMessage.of('b', out -> out.bytes(body.bytes).bool(body.needsToken));
      case End end -> FramedMessage.of('e', out -> put(out.bytes(end.bytes), end.trailers));
      case Failed failed -> FramedMessage.of('f', out -> out.string(failed.failure.name()));
      case Covered covered ->
          FramedMessage.of('c', out -> out.varLong(covered.pieces).varLong(covered.token));
      case Taken taken -> FramedMessage.of('t', out -> out.varLong(taken.count));
      case RestWanted _ -> FramedMessage.of('w', _ -> {});
      case HangUp _ -> FramedMessage.of('h', _ -> {});
    };
  }

  static Piece decode(FramedMessage message) {
    ByteReader in = new ByteReader(message.bytes());
    in.skip(FramedMessage.HEADER_BYTES);
    return switch (message.type()) {
      case 'q' -> new Request(text(in), text(in), headers(in));
      case 'r' -> new Response(in.varInt(), text(in), headers(in));
      case 'b' -> new Body(in.bytes(), in.bool());
      case 'e' -> new End(in.bytes(), headers(in));
      case 'f' -> new Failed(Failure.valueOf(in.string()));
      case 'c' -> new Covered(in.varLong(), in.varLong());
      case 't' -> new Taken(in.varLong());
      case 'w' -> new RestWanted();
      case 'h' -> new HangUp();
      default -> throw ByteReader.malformed();
    };
  }

  /** Netty reads a head a byte to a character. */
  private static ByteWriter put(ByteWriter out, String text) {
    return out.bytes(text.getBytes(ISO_8859_1));
  }

  private static void put(ByteWriter out, HttpHeaders headers) {
    out.list(headers.entries(), (header, to) -> put(put(to, header.getKey()), header.getValue()));
  }

  private static String text(ByteReader in) {
    return new String(in.bytes(), ISO_8859_1);
  }

  private static HttpHeaders headers(ByteReader in) {
    HttpHeaders headers = new DefaultHttpHeaders();
    in.list(from -> headers.add(text(from), text(from)));
    return headers;
  }
}

package tidemark.forward.home;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.forward.link.CloseAfterTls;
import tidemark.forward.link.Hop;
import tidemark.forward.link.Piece;

/** A connection to the application, which serves one {@link AppCall} at a time. */
final class AppConnection extends ChannelInboundHandlerAdapter {
  private final Channel channel;
  private final Encoder encoder = new Encoder();
  private @Nullable AppCall call;
  private boolean isWebSocket;
  long idleSinceNanos;

  AppConnection(Channel channel) {
    this.channel = channel;
    channel.pipeline().addLast(new CloseAfterTls(), encoder, new Decoder(), this);
  }

  /** Null while it is idle, when anything that the application sends closes it. */
  void serve(@Nullable AppCall next) {
    call = next;
    setReading(true);
  }

  boolean isOpen() {
    return channel.isActive();
  }

  void setReading(boolean reads) {
    channel.config().setAutoRead(reads);
  }

  void becomeWebSocket() {
    isWebSocket = true;
    channel.pipeline().remove(encoder);
  }

  ChannelFuture write(Piece piece) {
    return channel.writeAndFlush(
        piece instanceof Piece.Request head
            ? new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(head.method()),
                head.target(),
                head.headers())
            : isWebSocket ? Unpooled.wrappedBuffer(piece.bytes()) : piece.toContent());
  }

  /** Runs the task once all that has been written has left, or has failed to. */
  void afterWrites(Runnable then) {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> then.run());
  }

  void close() {
    call = null;
    var _ = channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (call == null) {
        close();
      } else {
        call.onResponsePart(message);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null) {
      call.onHangUp();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channelInactive(context);
    close();
  }

  private static final class Encoder extends HttpRequestEncoder {
    /** Netty's own would encode a target's bytes beyond ASCII a second time. */
    @Override
    protected void encodeInitialLine(ByteBuf out, HttpRequest head) {
      out.writeCharSequence(head.method() + " " + head.uri() + " HTTP/1.1\r\n", ISO_8859_1);
    }
  }

  private final class Decoder extends HttpResponseDecoder {
    Decoder() {
      super(Hop.limits());
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> parts)
        throws Exception {
      if (call == null) {
        // These would become the start of another client's response.
        bytes.skipBytes(bytes.readableBytes());
        close();
      } else {
        super.decode(context, bytes, parts);
      }
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage head) {
      return (call != null && call.wantsOnlyHead()) || super.isContentAlwaysEmpty(head);
    }
  }
}

package tidemark.forward.site;

import static tidemark.core.Scheduler.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.forward.link.BodyRoom;
import tidemark.forward.link.CloseAfterTls;
import tidemark.forward.link.Failure;
import tidemark.forward.link.Hop;
import tidemark.forward.link.Piece;

/** A connection to the forwarding port. Its requests go home one after another. */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  /** What it waits for, and for how many seconds. */
  private enum Stage {
    /** Longer than load balancers keep an idle connection, so that it is they who close it. */
    IDLE(620),
    IN_HEAD(10),
    /** The request has limits of its own. */
    FORWARDING(Integer.MAX_VALUE),
    WEB_SOCKET(Integer.MAX_VALUE),
    /** Closing while the client still sends would destroy the response on its way. */
    LINGERING(2);

    final long limitNanos;

    Stage(int seconds) {
      limitNanos = seconds * SECONDS;
    }
  }

  private final ForwardPort port;
  private final Channel channel;
  private final Decoder decoder = new Decoder();
  private final Encoder encoder = new Encoder();

  /** What came behind the present request. Nothing more is read while there is any. */
  private final ArrayDeque<Object> pipelined = new ArrayDeque<>();

  private Stage stage = Stage.IDLE;
  private long sinceNanos;
  private @Nullable ForwardedRequest request;
  private boolean wantsOnlyHead;
  private boolean isFlushDue;

  /** What the present request's head takes, with all that is pipelined behind it. */
  private long headBytes;

  /** The most that it has been, since the decoder keeps its buffer. */
  private long claimedBytes;

  ClientConnection(ForwardPort port, Channel channel) {
    this.port = port;
    this.channel = channel;
    sinceNanos = port.scheduler.nowNanos();
    channel.pipeline().addLast(new CloseAfterTls(), decoder, encoder, this);
  }

  private void enter(Stage next) {
    stage = next;
    sinceNanos = port.scheduler.nowNanos();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    pipelined.add(part);
    proceed();
    headBytes += pipelined.isEmpty() ? 0 : BodyRoom.PART_BYTES;
  }

  private void claimRoomForHead() {
    if (headBytes > claimedBytes && stage != Stage.LINGERING) {
      boolean fits = port.claimForHead(claimedBytes, headBytes);
      claimedBytes = headBytes;
      if (!fits && request == null) {
        refuseUnread(Failure.BUSY);
      } else if (!fits && request != null) {
        request.onNoRoom();
      }
    }
  }

  private void refuseUnread(Failure failure) {
    port.onBegin();
    port.onEnd(failure.outcome());
    refuse(failure);
  }

  private void proceed() {
    while (!pipelined.isEmpty()
        && !(stage == Stage.FORWARDING && request != null && request.isRead())) {
      Object part = pipelined.remove();
      try {
        take(part);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    adjustReading();
  }

  void adjustReading() {
    channel.config().setAutoRead(pipelined.isEmpty() && (request == null || request.hasRoom()));
  }

  private void take(Object part) {
    if (request == null) {
      if (stage != Stage.LINGERING && part instanceof HttpRequest head) {
        begin(head);
      }
    } else if (part instanceof ByteBuf bytes) {
      request.send(new Piece.Body(ByteBufUtil.getBytes(bytes), false));
    } else if (part instanceof HttpContent content && content.decoderResult().isSuccess()) {
      // It may have come in one read with the head.
      headBytes = Math.max(0, headBytes - content.content().readableBytes());
      request.send(Piece.of(content, false));
    } else {
      request.onMalformedBody();
    }
  }

  private void begin(HttpRequest head) {
    wantsOnlyHead = head.method().equals(HttpMethod.HEAD);
    Failure objection = port.isFull() ? Failure.BUSY : Heads.objectionTo(head);
    if (objection == null) {
      port.onBegin();
      enter(Stage.FORWARDING);
      request = new ForwardedRequest(port, this, head);
      request.start(channel);
    } else {
      refuseUnread(objection);
    }
  }

  ChannelFuture writeWithoutBody(HttpResponse head) {
    var _ = writeSoon(head);
    return writeSoon(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  ChannelFuture write(Piece piece) {
    return writeSoon(
        stage == Stage.WEB_SOCKET ? Unpooled.wrappedBuffer(piece.bytes()) : piece.toContent());
  }

  /** A head and its body leave in one packet. */
  ChannelFuture writeSoon(Object part) {
    if (!isFlushDue) {
      isFlushDue = true;
      port.scheduler.execute(
          () -> {
            isFlushDue = false;
            channel.flush();
          });
    }
    return channel.write(part).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  void becomeWebSocket() {
    if (channel.isActive()) {
      enter(Stage.WEB_SOCKET);
      channel.pipeline().remove(encoder).remove(decoder);
      proceed();
    }
  }

  void onAnswered(boolean staysOpen) {
    request = null;
    if (staysOpen) {
      enter(Stage.IDLE);
      wantsOnlyHead = false;
      headBytes = 0;
      proceed();
    } else {
      closeAfter(Unpooled.EMPTY_BUFFER);
    }
  }

  void refuse(Failure failure) {
    request = null;
    closeAfter(Heads.responseTo(failure));
  }

  private void closeAfter(Object last) {
    enter(Stage.LINGERING);
    channel.writeAndFlush(last).addListener(_ -> shutOutput());
    proceed();
  }

  private void shutOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    var _ =
        tls != null
            ? tls.closeOutbound()
            : channel instanceof DuplexChannel socket ? socket.shutdownOutput() : channel.close();
  }

  /** Ends a response that has begun, so that no client can take it for whole. */
  void reset() {
    request = null;
    enter(Stage.LINGERING);
    channel.flush();
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      // From the first handler on, so that TLS announces no orderly end.
      var _ = channel.pipeline().firstContext().close();
    }
  }

  void tick() {
    long spentNanos = port.scheduler.nowNanos() - sinceNanos;
    if (request != null) {
      request.tick();
    } else if (stage == Stage.IN_HEAD && spentNanos > stage.limitNanos) {
      refuseUnread(Failure.SLOW_HEAD);
    } else if (spentNanos > stage.limitNanos) {
      var _ = channel.close();
    }
  }

  /** One that is in use is left to learn from its next response, lest a request meet the close. */
  void closeIfIdleFor(long nanos) {
    if (stage == Stage.IDLE && port.scheduler.nowNanos() - sinceNanos >= nanos) {
      var _ = channel.close();
    }
  }

  void stop() {
    if (request != null) {
      request.stop();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (request != null) {
      request.onClientLeft();
      request = null;
    }
    enter(Stage.LINGERING);
    proceed();
    port.forget(this, claimedBytes);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = channel.close();
  }

  private final class Decoder extends HttpRequestDecoder {
    Decoder() {
      super(Hop.limits());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
      if (stage == Stage.LINGERING) {
        ReferenceCountUtil.release(bytes);
        return;
      }
      if (stage == Stage.IDLE) {
        enter(Stage.IN_HEAD);
      }
      headBytes += request == null || request.isRead() ? ((ByteBuf) bytes).readableBytes() : 0;
      super.channelRead(context, bytes);
      claimRoomForHead();
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
      headBytes += BodyRoom.PART_BYTES;
      return super.splitHeaderName(line, start, length);
    }
  }

  private final class Encoder extends HttpResponseEncoder {
    @Override
    protected boolean isContentAlwaysEmpty(HttpResponse head) {
      return wantsOnlyHead || super.isContentAlwaysEmpty(head);
    }
  }
}

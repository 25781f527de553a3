package tidemark.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionCloseEvent;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.Arrays;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.FrameReader;
import tidemark.transport.wire.NodeContext;

/** One QUIC connection, and what arrives on it. Runs on its QUIC thread. */
final class QuicSession extends ChannelInboundHandlerAdapter {
  /** Reads each stream that the peer opens. */
  static final ChannelHandler STREAM_INITIALIZER =
      new ChannelInitializer<QuicStreamChannel>() {
        @Override
        protected void initChannel(QuicStreamChannel stream) {
          QuicSession session = stream.parent().pipeline().get(QuicSession.class);
          stream.pipeline().addLast(session.new StreamReader());
        }
      };

  /** Whoever the session works for. */
  interface Owner {
    void onEstablished(QuicSession session);

    /** Throws {@code SqlException} to end the session. */
    void onEnvelope(QuicSession session, Envelope envelope);

    void onClosed(QuicSession session);
  }

  /** Null if it takes this node's own link. */
  final @Nullable Transit transit;

  final WidthCheck width = new WidthCheck();

  private final NodeContext node;
  private final QuicChannel channel;
  private final Owner owner;
  private final Executor thread;
  private final QueuedBodies queuedBodies;
  private final ParcelReceiver parcels = new ParcelReceiver(this::onEnvelope);
  private @Nullable QuicSender sender;
  private boolean proven;
  private boolean closed;

  QuicSession(
      NodeContext node,
      QuicChannel channel,
      Owner owner,
      QueuedBodies queuedBodies,
      @Nullable Transit transit) {
    this.transit = transit;
    this.queuedBodies = queuedBodies;
    this.node = node;
    this.channel = channel;
    this.owner = owner;
    this.thread = node.scheduler().guarding(channel.eventLoop());
  }

  Executor thread() {
    return thread;
  }

  /** Throws {@code SqlException} unless the other end's certificate is that node's. */
  void requirePeer(Peer peer) {
    node.credentials().requirePeer(channel, channel.sslEngine(), peer);
    proven = true;
  }

  boolean isProven() {
    return proven;
  }

  QuicSender startSending(SitePath path) {
    sender = new QuicSender(channel, path, node.traffic(), queuedBodies);
    return sender;
  }

  /** Null once the connection has closed. */
  @Nullable QuicConnectionPathStats stats() {
    return channel.collectPathStats(0).getNow();
  }

  /** May be called from any thread. */
  void closeSoon() {
    thread.execute(this::close);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    owner.onEstablished(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf datagram) {
      byte[] bytes = ByteBufUtil.getBytes(datagram);
      datagram.release();
      onDatagram(bytes);
    } else {
      context.fireChannelRead(message);
    }
  }

  private void onDatagram(byte[] datagram) {
    if (Arrays.equals(datagram, WidthCheck.ANSWER)) {
      width.onAnswer();
    } else if (!Arrays.equals(datagram, WidthCheck.QUESTION)) {
      parcels.onDatagram(datagram);
    } else if (sender != null && !closed) {
      sender.signal(WidthCheck.ANSWER);
    }
  }

  private void onEnvelope(Envelope envelope) {
    if (!closed) {
      owner.onEnvelope(this, envelope);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof QuicConnectionCloseEvent close) {
      if (close.isTlsError()) {
        node.complaints()
            .report(
                "refused by " + channel.remoteSocketAddress(),
                new SSLException("it does not accept this node's certificate"));
      }
      closeSoon();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  private void fail(Throwable cause) {
    if (cause instanceof Error) {
      node.scheduler().reportBug(cause);
    }
    if (!closed) {
      node.complaints()
          .report("closed the connection with " + channel.remoteSocketAddress(), cause);
      close();
    }
  }

  private void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (sender != null) {
      sender.stop();
    }
    // Not in the middle of the library's reading, which may be what called.
    thread.execute(
        () -> {
          var _ = channel.close();
        });
    owner.onClosed(this);
  }

  private final class StreamReader extends SimpleChannelInboundHandler<ByteBuf> {
    private final FrameReader frames = new FrameReader(Network.MAX_MESSAGE_BYTES);

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
      Envelope envelope;
      while (!closed && (envelope = frames.next(in)) != null) {
        if (envelope.tag() == Envelope.PARCEL) {
          parcels.onWholeParcel(envelope.body());
        } else {
          onEnvelope(envelope);
        }
      }
    }

    /** The library keeps a stream that has ended until this side closes it too. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownReadComplete) {
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }
  }
}

package tidemark.transport.tcp;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.transport.loop.AcceptLimit;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.FrameReader;
import tidemark.transport.wire.Hello;
import tidemark.transport.wire.Namesakes;
import tidemark.transport.wire.NetworkCounters;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * A connection inside the site, or to another that UDP does not reach. It is on the thread of the
 * node or of one service. Messages gather in a buffer that is written when the loop has handled its
 * ready sockets, so one system call carries a turn's worth.
 */
public final class TcpConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements PeerConnection {
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final int GATHER_BYTES = 64 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final long HELLO_TIMEOUT_NANOS = 10 * Scheduler.SECONDS;

  /** Giving up soon beats TCP's back-off, which would outlast a healed partition. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 2000;

  private static final int KEEP_ALIVE_IDLE_SECONDS = 5;

  /** Closing at once, with input unread, could lose a refusal on its way. */
  private static final long REFUSAL_NANOS = Scheduler.SECONDS;

  private final FrameReader frames;
  private final List<Envelope> unsent = new ArrayList<>();
  private final Runnable flushTask = this::flush;

  /** It changes once, if a connection that has been accepted turns out to be a service's own. */
  private volatile NodeContext node;

  private @Nullable Service side;

  /** What has been read while it moves to that service's thread. Null at other times. */
  private @Nullable List<Envelope> early;

  private @Nullable Peer peer;
  private @Nullable Channel channel;
  private @Nullable SSLEngine tlsEngine;

  /** Whether the other end has shown that it is the peer. Nothing passes before that. */
  private volatile boolean proven;

  private boolean isForBulk;
  private boolean isSeeking;
  private Namesakes.@Nullable Run peersRun;

  /** Null unless both ends may be home nodes. */
  private Namesakes.@Nullable Claim claim;

  private long queuedBytes;
  private boolean closed;

  private TcpConnection(NodeContext node, @Nullable Peer peer) {
    this.node = node;
    this.peer = peer;
    this.frames = new FrameReader(peer == null ? Hello.MAX_BYTES : Network.MAX_MESSAGE_BYTES);
  }

  public static ChannelFuture listen(NodeContext node, InetSocketAddress address) {
    return new ServerBootstrap()
        .group(node.scheduler().eventLoop())
        .channel(SocketTypes.TCP_SERVER)
        .handler(AcceptLimit.forNodes())
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel accepted) {
                TcpConnection connection = new TcpConnection(node, null);
                connection.install(accepted, node.credentials().tcpServer());
                node.scheduler().schedule(HELLO_TIMEOUT_NANOS, connection::closeIfAnonymous);
              }
            })
        .bind(address);
  }

  /**
   * Takes messages at once, and starts to connect after the delay.
   *
   * @param side the service whose thread is to take it at the peer; null for the node's
   */
  public static TcpConnection dial(
      NodeContext node, Peer peer, @Nullable Service side, long delayNanos) {
    return dialWith(side == null ? null : Envelope.side(side), node, peer, delayNanos);
  }

  /** A second connection to a peer, so that large messages hold up no others. */
  public static TcpConnection dialForBulk(NodeContext node, Peer peer) {
    return dialWith(new Envelope(Envelope.FOR_BULK, new byte[0]), node, peer, 0);
  }

  private static TcpConnection dialWith(
      @Nullable Envelope purpose, NodeContext node, Peer peer, long delayNanos) {
    TcpConnection connection = new TcpConnection(node, peer);
    if (purpose != null) {
      connection.send(purpose);
    }
    if (peer.site().equals(node.self().site())) {
      connection.send(
          Peer.isUnnamed(peer.name())
              ? new Envelope(Envelope.SEEKING, new byte[0])
              : node.namesakes().own().inEnvelope(Envelope.RUN));
    }
    connection.send(Hello.write(node.self(), peer, node.listing()));
    node.scheduler()
        .schedule(
            delayNanos,
            () -> Addresses.resolve(peer, node.scheduler(), connection::connect, connection::fail));
    return connection;
  }

  private void connect(InetSocketAddress address) {
    new Bootstrap()
        .group(node.scheduler().eventLoop())
        .channel(SocketTypes.TCP)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel dialled) {
                install(dialled, node.credentials().tcpClient());
              }
            })
        .connect(address)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                fail(connected.cause());
              }
            });
  }

  private void install(Channel socket, @Nullable SslContext tls) {
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    // A channel that is not epoll's ignores these.
    socket.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
    socket.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_SECONDS);
    socket.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    if (tls != null) {
      SslHandler handler = tls.newHandler(socket.alloc());
      tlsEngine = handler.engine();
      socket.pipeline().addLast(handler);
    }
    socket.pipeline().addLast(this);
  }

  @Override
  public Peer peer() {
    return Objects.requireNonNull(peer);
  }

  /** Any thread may ask. */
  public boolean isProven() {
    return proven;
  }

  /** Whether it was accepted from {@link #dialForBulk}. */
  public boolean isForBulk() {
    return isForBulk;
  }

  @Override
  public boolean send(Envelope message) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      return false;
    }
    if (unsent.isEmpty()) {
      node.scheduler().execute(flushTask);
    }
    unsent.add(message);
    queuedBytes += message.framedBytes();
    return true;
  }

  private void flush() {
    if (channel == null || !proven || closed) {
      return;
    }
    Envelope[] batch = unsent.toArray(new Envelope[0]);
    unsent.clear();
    for (int next = 0; next < batch.length; ) {
      int end = next;
      int bytes = 0;
      while (end < batch.length && bytes < GATHER_BYTES) {
        bytes += batch[end++].framedBytes();
      }
      ByteBuf buffer = channel.alloc().ioBuffer(bytes);
      while (next < end) {
        batch[next++].writeFrame(buffer);
      }
      int written = bytes;
      channel.write(buffer).addListener(_ -> queuedBytes -= written);
    }
    channel.flush();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (closed) {
      var _ = channel.close();
    } else if (tlsEngine == null && peer != null) {
      prove(context.channel(), peer);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && peer != null) {
      prove(context.channel(), peer);
    }
  }

  private void prove(Channel socket, Peer claimed) {
    node.credentials().requirePeer(socket, tlsEngine, claimed);
    proven = true;
    flush();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    checkNames();
    Envelope envelope;
    while (!closed && (envelope = frames.next(in)) != null) {
      if (peer == null && side == null && envelope.tag() == Envelope.SIDE) {
        side = envelope.sideService();
      } else if (peer == null && envelope.tag() == Envelope.FOR_BULK) {
        isForBulk = true;
      } else if (peer == null && envelope.tag() == Envelope.SEEKING) {
        isSeeking = true;
      } else if (peersRun == null && envelope.tag() == Envelope.RUN) {
        peersRun = Namesakes.Run.read(envelope);
        if (proven) {
          claimName(peer());
        }
      } else if (proven && envelope.tag() == Envelope.NAME_TAKEN && isAmongHomeNodes(peer())) {
        node.namesakes().standAsideFor(Namesakes.Run.read(envelope));
        close();
      } else if (peer == null) {
        onHello(envelope, context.channel());
      } else if (!proven || !envelope.isMessage()) {
        throw ByteReader.malformed();
      } else if (early != null) {
        early.add(envelope);
      } else {
        node.events().onMessage(this, envelope);
      }
    }
  }

  private void onHello(Envelope hello, Channel socket) {
    Peer caller = Hello.read(hello, node.self(), node.listing());
    prove(socket, caller);
    claimName(caller);
    if (closed) {
      return;
    }
    if (peersRun != null) {
      send(node.namesakes().own().inEnvelope(Envelope.RUN));
    }
    // Under its name, it would take the place of that node's own connection.
    peer = isSeeking ? Peer.unnamed(caller.site(), caller.address()) : caller;
    frames.allow(Network.MAX_MESSAGE_BYTES);
    accept(socket);
  }

  private boolean isAmongHomeNodes(Peer other) {
    return node.credentials().mayBeHomeNode(other.name())
        && node.credentials().mayBeHomeNode(node.self().name());
  }

  private void claimName(Peer other) {
    if (peersRun != null && isAmongHomeNodes(other)) {
      claim = node.namesakes().claim(other.name(), peersRun);
      checkNames();
    }
  }

  /** Ends the connection if the name of either end belongs to another process. */
  private void checkNames() {
    Peer ownHolder = node.namesakes().holder();
    if (ownHolder != null && !ownHolder.equals(peer)) {
      close();
    }
    Namesakes.Run holder = claim == null || closed ? null : claim.renew();
    if (holder != null) {
      Channel socket = Objects.requireNonNull(channel);
      var _ =
          socket.writeAndFlush(
              holder.inEnvelope(Envelope.NAME_TAKEN).writeFrame(socket.alloc().ioBuffer()));
      node.scheduler()
          .schedule(
              REFUSAL_NANOS,
              () -> {
                var _ = socket.close();
              });
      channel = null;
      close();
    }
  }

  private void accept(Channel socket) {
    NodeContext owner = side == null ? null : node.events().sideFor(side);
    if (side == null) {
      node.events().onAccepted(this);
    } else if (owner == null || owner.scheduler().eventLoop().isShuttingDown()) {
      close();
    } else {
      early = new ArrayList<>();
      socket.deregister().addListener(_ -> moveTo(owner, socket));
    }
  }

  private void moveTo(NodeContext owner, Channel socket) {
    node = owner;
    owner
        .scheduler()
        .eventLoop()
        .register(socket)
        .addListener(moved -> owner.scheduler().execute(() -> onMoved(moved.isSuccess())));
  }

  private void onMoved(boolean isRegistered) {
    List<Envelope> messages = Objects.requireNonNull(early);
    early = null;
    if (!isRegistered) {
      close();
    } else if (!closed) {
      node.events().onAccepted(this);
      messages.forEach(message -> node.events().onMessage(this, message));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      node.scheduler().reportBug(cause);
    }
    fail(cause);
  }

  private void fail(Throwable cause) {
    if (!closed) {
      Object other = peer != null ? peer.name() : Objects.requireNonNull(channel).remoteAddress();
      node.complaints().report("no connection with " + other, cause);
      close();
    }
  }

  private void closeIfAnonymous() {
    if (peer == null) {
      close();
    }
  }

  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (claim != null) {
      claim.end();
    }
    node.traffic()
        .dropped(
            NetworkCounters.Drop.UNREACHABLE,
            (int) unsent.stream().filter(Envelope::isMessage).count());
    unsent.clear();
    if (channel != null) {
      var _ = channel.close();
    }
    if (peer != null) {
      node.events().onClosed(this);
    }
  }
}

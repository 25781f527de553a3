package tidemark.transport.quic;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.quic.EpollQuicUtils;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicChannelOption;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.SegmentedDatagramPacketAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/**
 * A node's QUIC sockets and threads: several that listen on a replica, one that dials on a cache.
 */
public final class QuicEndpoint implements AutoCloseable {
  /** The least that QUIC allows. With its headers it fits the 1,280 bytes of a narrow tunnel. */
  private static final int MAX_UDP_PAYLOAD_BYTES = 1200;

  /**
   * The library's BBR never shrinks below its initial window, so this takes it out of play. It
   * would mistake random loss for congestion, and Netty does not pace it. {@link SitePath} decides
   * instead.
   */
  private static final int WINDOW_PACKETS = 16_384;

  /**
   * A receiver reads at once, so flow control would only stall a stream behind each lost packet.
   */
  private static final long UNLIMITED_BYTES = 1L << 60;

  private static final int MAX_OPEN_STREAMS = 131_072;
  private static final int MAX_QUEUED_DATAGRAMS = 2048;
  private static final int MAX_SESSIONS = 8192;

  /** How a replica finds that a cache has gone. Longer than a cache's own {@link Silence} lasts. */
  private static final int IDLE_TIMEOUT_SECONDS = 6;

  private static final int PACKETS_PER_SEND = 32;
  private static final int LISTENING_THREADS =
      SocketTypes.EPOLL ? Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4) : 1;

  private final NodeContext node;
  private final Map<String, SitePath> paths = new ConcurrentHashMap<>();
  private final Set<QuicSession> sessions = ConcurrentHashMap.newKeySet();
  private final QueuedBodies queuedBodies = new QueuedBodies();
  private final List<QuicDialler> diallers = new CopyOnWriteArrayList<>();
  private final EventLoopGroup loops;
  private final EventLoop diallingLoop;
  private @Nullable ChannelFuture diallingSocket;
  private boolean isTicking;
  private volatile List<String> transits = List.of();
  private volatile boolean closed;

  public QuicEndpoint(NodeContext node) {
    this.node = node;
    loops = SocketTypes.newLoops("quic-" + node.self().name(), LISTENING_THREADS);
    diallingLoop = loops.next();
  }

  /** One socket a thread. The kernel keeps each remote address on the same socket. */
  public void listen(InetSocketAddress address) throws IOException {
    // Made here, or the first caller would wait for it.
    var _ = node.credentials().quicServer();
    for (int i = 0; i < LISTENING_THREADS; i++) {
      ChannelHandler codec =
          configure(new QuicServerCodecBuilder())
              .sslEngineProvider(quic -> node.credentials().quicServer().newEngine(quic.alloc()))
              .option(QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR, segmenter())
              .handler(
                  new ChannelInitializer<QuicChannel>() {
                    @Override
                    protected void initChannel(QuicChannel channel) {
                      accept(channel);
                    }
                  })
              .streamHandler(QuicSession.STREAM_INITIALIZER)
              .build();
      Bootstrap socket = SocketTypes.udp(loops.next(), codec);
      // A socket for one address may stand beside a wildcard one.
      socket.option(ChannelOption.SO_REUSEADDR, true);
      if (LISTENING_THREADS > 1) {
        socket.option(EpollChannelOption.SO_REUSEPORT, true);
      }
      SocketTypes.bound(socket.bind(address), "UDP", address);
    }
  }

  private void accept(QuicChannel channel) {
    if (sessions.size() >= MAX_SESSIONS || node.namesakes().holder() != null) {
      var _ = channel.close();
    } else {
      install(channel, new QuicCaller(node, this), /* transit= */ null);
    }
  }

  /** Gives the addresses of {@link TransitServer}s, for the connections that are dialled later. */
  public void setTransits(List<String> addresses) {
    transits = List.copyOf(addresses);
  }

  /** The other sites through which some home node is reached now. */
  public List<String> transitSites() {
    return diallers.stream().flatMap(dialler -> dialler.transitSite().stream()).distinct().toList();
  }

  /** The addresses of the transits that lead to no home node. */
  public List<String> silentTransits() {
    List<Transit> all = diallers.stream().flatMap(dialler -> dialler.transits.stream()).toList();
    return all.stream()
        .map(transit -> transit.address)
        .distinct()
        .filter(
            address -> all.stream().allMatch(it -> it.isSilent() || !it.address.equals(address)))
        .toList();
  }

  /** A connection that dials again by itself until it is stopped. */
  public PeerConnection dial(Peer replica) {
    QuicDialler dialler = new QuicDialler(node, this, diallingLoop, replica, transits);
    node.scheduler().guarding(diallingLoop).execute(() -> startTicking(dialler));
    return dialler.connection();
  }

  public void stopDialling(String name) {
    node.scheduler()
        .guarding(diallingLoop)
        .execute(
            () -> diallers.removeIf(dialler -> dialler.connection().peer().name().equals(name)));
  }

  /** The diallers share one timer, so that an idle thread wakes once for them all. */
  private void startTicking(QuicDialler dialler) {
    if (!isTicking) {
      isTicking = true;
      var _ =
          diallingLoop.scheduleWithFixedDelay(
              () -> node.scheduler().guarded(() -> diallers.forEach(QuicDialler::tick)),
              Silence.TICK_NANOS,
              Silence.TICK_NANOS,
              TimeUnit.NANOSECONDS);
    }
    diallers.add(dialler);
    dialler.tick();
  }

  /** Starts one handshake. Called on the dialling thread. */
  void connect(InetSocketAddress address, QuicSession.Owner owner) {
    if (diallingSocket == null || diallingSocket.cause() != null) {
      diallingSocket = newDiallingSocket();
    }
    connect(diallingSocket, address, owner, /* transit= */ null);
  }

  ChannelFuture newDiallingSocket() {
    ChannelHandler codec =
        configure(new QuicClientCodecBuilder())
            .sslEngineProvider(quic -> node.credentials().quicClient().newEngine(quic.alloc()))
            .build();
    return SocketTypes.udp(diallingLoop, codec).bind(0);
  }

  void connect(
      ChannelFuture socket,
      InetSocketAddress address,
      QuicSession.Owner owner,
      @Nullable Transit transit) {
    socket.addListener(
        _ -> {
          if (!socket.isSuccess()) {
            node.complaints().report("cannot open a UDP socket", socket.cause());

            return;
          }
          var _ =
              QuicChannel.newBootstrap(socket.channel())
                  .option(QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR, segmenter())
                  .handler(
                      new ChannelInitializer<QuicChannel>() {
                        @Override
                        protected void initChannel(QuicChannel channel) {
                          install(channel, owner, transit);
                        }
                      })
                  .streamHandler(QuicSession.STREAM_INITIALIZER)
                  .remoteAddress(address)
                  .connect()
                  .addListener(
                      connected -> {
                        if (connected.cause() instanceof SSLException e) {
                          node.complaints().report("no TLS handshake with " + address, e);
                        }
                      });
        });
  }

  private void install(QuicChannel channel, QuicSession.Owner owner, @Nullable Transit transit) {
    QuicSession session = new QuicSession(node, channel, owner, queuedBodies, transit);
    sessions.add(session);
    channel.closeFuture().addListener(_ -> sessions.remove(session));
    channel.pipeline().addLast(session);
  }

  /** All of this node's connections to a site share one path, as they share one link. */
  SitePath pathTo(String site) {
    return paths.computeIfAbsent(
        site,
        _ -> {
          SitePath path = new SitePath(System.nanoTime());
          node.scheduler().execute(() -> path.publish(site, node.traffic().metrics()));
          return path;
        });
  }

  public boolean isQueued(byte[] body) {
    return queuedBodies.contains(body);
  }

  public void withdraw(byte[] body) {
    queuedBodies.withdraw(body);
  }

  public double carriedBytesPerSecond(String site) {
    SitePath path = paths.get(site);
    return path == null ? 0 : path.carriedBytesPerSecond();
  }

  public boolean isFull(String site) {
    SitePath path = paths.get(site);
    return path != null && path.isFull(System.nanoTime());
  }

  public void hurryBulk(String site) {
    SitePath path = paths.get(site);
    if (path != null) {
      path.hurry(System.nanoTime());
    }
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    sessions.forEach(QuicSession::closeSoon);
    SocketTypes.stop(loops);
  }

  private static SegmentedDatagramPacketAllocator segmenter() {
    return SocketTypes.EPOLL
        ? EpollQuicUtils.newSegmentedAllocator(PACKETS_PER_SEND)
        : SegmentedDatagramPacketAllocator.NONE;
  }

  private static <B extends QuicCodecBuilder<B>> B configure(B builder) {
    return builder
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        .initialCongestionWindowPackets(WINDOW_PACKETS)
        .maxSendUdpPayloadSize(MAX_UDP_PAYLOAD_BYTES)
        .maxRecvUdpPayloadSize(MAX_UDP_PAYLOAD_BYTES)
        .initialMaxData(UNLIMITED_BYTES)
        .initialMaxStreamDataUnidirectional(UNLIMITED_BYTES)
        .initialMaxStreamsUnidirectional(MAX_OPEN_STREAMS)
        .datagram(MAX_QUEUED_DATAGRAMS, MAX_QUEUED_DATAGRAMS)
        .maxIdleTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .activeMigration(false);
  }
}

package tidemark.transport.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import tidemark.transport.loop.SocketTypes;

/**
 * One emulated link. All that it forwards shares its delay, loss and bandwidth. Its methods may be
 * called from any thread but its own, and return once they have taken effect.
 */
public final class EmulatedLink {
  private static final int MAX_CLIENTS_PER_PORT = 4096;
  private static final long CLIENT_IDLE_SECONDS = 60;
  private static final int MAX_PACKETS_IN_FLIGHT = 200_000;

  /** Packets that fall due within this of each other leave in one system call. */
  private static final long GRAIN_NANOS = 100_000;

  private static final int MAX_RUN = SocketTypes.EPOLL ? 32 : 1;

  private record Packet(
      long dueNanos, Channel socket, InetSocketAddress recipient, byte[] payload) {
    boolean isLike(Packet other) {
      return payload.length == other.payload.length
          && socket.equals(other.socket)
          && recipient.equals(other.recipient);
    }
  }

  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Direction towardsHome;
  private final Direction fromHome;
  private boolean isCut;
  private int maxDatagramBytes = Integer.MAX_VALUE;

  EmulatedLink(String site, LinkConditions conditions) {
    group = SocketTypes.newLoops("link-" + site, 1);
    loop = group.next();
    towardsHome = new Direction(conditions);
    fromHome = new Direction(conditions);
  }

  /** Passes datagrams that arrive at {@code listen} on to {@code target}, and its replies back. */
  public void forward(InetSocketAddress listen, InetSocketAddress target) throws IOException {
    SocketTypes.bound(SocketTypes.udp(loop, new Entrance(target)).bind(listen), "UDP", listen);
  }

  public void set(LinkConditions conditions) {
    onLoop(
        () -> {
          towardsHome.model = newModel(conditions);
          fromHome.model = newModel(conditions);
        });
  }

  /** Loses every packet, those on their way included, until {@link #heal}. */
  public void cut() {
    onLoop(() -> isCut = true);
  }

  /** Loses every datagram that is longer. */
  public void narrow(int bytes) {
    onLoop(() -> maxDatagramBytes = bytes);
  }

  public void heal() {
    onLoop(() -> isCut = false);
  }

  /** The bytes that home has put on the link, with their IP and UDP headers, lost ones too. */
  public long bytesFromHome() {
    return fromHome.offeredBytes.sum();
  }

  void close() {
    SocketTypes.stop(group);
  }

  private void onLoop(Runnable change) {
    loop.submit(change).syncUninterruptibly();
  }

  private static LinkModel newModel(LinkConditions conditions) {
    return new LinkModel(conditions, new SplittableRandom(), System.nanoTime());
  }

  /** The packets on their way in one direction, in the order in which they entered. */
  private final class Direction {
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private final Set<Channel> written = new HashSet<>();
    private final LongAdder offeredBytes = new LongAdder();
    private LinkModel model;

    Direction(LinkConditions conditions) {
      model = newModel(conditions);
    }

    void carry(ByteBuf payload, Channel socket, InetSocketAddress recipient) {
      long nowNanos = System.nanoTime();
      int bytes = payload.readableBytes();
      offeredBytes.add(bytes + LinkModel.HEADER_BYTES);
      long transitNanos = model.transitNanos(nowNanos, bytes);
      if (isCut
          || bytes > maxDatagramBytes
          || transitNanos == LinkModel.DROPPED
          || inFlight.size() >= MAX_PACKETS_IN_FLIGHT) {
        return;
      }
      if (inFlight.isEmpty()) {
        releaseAfter(transitNanos);
      }
      inFlight.add(
          new Packet(nowNanos + transitNanos, socket, recipient, ByteBufUtil.getBytes(payload)));
    }

    private void release() {
      long nowNanos = System.nanoTime();
      while (!inFlight.isEmpty() && inFlight.getFirst().dueNanos() - nowNanos <= 0) {
        Packet packet = inFlight.removeFirst();
        if (!isCut) {
          var _ = packet.socket().write(withFollowers(packet, nowNanos));
          written.add(packet.socket());
        }
      }
      written.forEach(Channel::flush);
      written.clear();
      if (!inFlight.isEmpty()) {
        long dueNanos = Math.max(inFlight.getFirst().dueNanos() - nowNanos, GRAIN_NANOS) + nowNanos;
        releaseAfter(dueNanos - System.nanoTime());
      }
    }

    /** A run of like packets goes through the kernel as one, which is several times cheaper. */
    private DatagramPacket withFollowers(Packet first, long nowNanos) {
      int size = first.payload().length;
      List<byte[]> run = new ArrayList<>(List.of(first.payload()));
      while (run.size() < MAX_RUN && size > 0 && !inFlight.isEmpty()) {
        Packet next = inFlight.getFirst();
        if (next.dueNanos() - nowNanos > 0 || !next.isLike(first)) {
          break;
        }
        run.add(inFlight.removeFirst().payload());
      }
      ByteBuf bytes = first.socket().alloc().directBuffer(size * run.size());
      run.forEach(bytes::writeBytes);
      return run.size() == 1
          ? new DatagramPacket(bytes, first.recipient())
          : new SegmentedDatagramPacket(bytes, size, first.recipient());
    }

    private void releaseAfter(long delayNanos) {
      var _ = loop.schedule(this::release, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** A listening port. Each client gets its own socket towards the target, as behind a NAT. */
  private final class Entrance extends SimpleChannelInboundHandler<DatagramPacket> {
    private final InetSocketAddress target;
    private final Map<InetSocketAddress, Channel> exits = new HashMap<>();
    private final Set<InetSocketAddress> recentClients = new HashSet<>();

    Entrance(InetSocketAddress target) {
      this.target = target;
      var _ =
          loop.scheduleWithFixedDelay(
              this::closeIdleExits, CLIENT_IDLE_SECONDS, CLIENT_IDLE_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      InetSocketAddress client = packet.sender();
      Channel exit = exits.get(client);
      if (exit == null) {
        if (exits.size() >= MAX_CLIENTS_PER_PORT) {
          return;
        }
        exit = openExit(context.channel(), client);
        exits.put(client, exit);
      }
      recentClients.add(client);
      towardsHome.carry(packet.content(), exit, target);
    }

    private Channel openExit(Channel entrance, InetSocketAddress client) {
      ChannelHandler replies =
          new SimpleChannelInboundHandler<DatagramPacket>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, DatagramPacket reply) {
              fromHome.carry(reply.content(), entrance, client);
            }
          };
      InetAddress host = ((InetSocketAddress) entrance.localAddress()).getAddress();
      return SocketTypes.udp(loop, replies).bind(host, 0).channel();
    }

    private void closeIdleExits() {
      for (InetSocketAddress client : List.copyOf(exits.keySet())) {
        if (!recentClients.remove(client)) {
          var _ = Objects.requireNonNull(exits.remove(client)).close();
        }
      }
    }
  }
}

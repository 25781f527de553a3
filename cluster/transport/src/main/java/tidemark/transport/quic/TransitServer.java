package tidemark.transport.quic;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import javax.crypto.KeyGenerator;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.wire.NodeContext;

/**
 * Carries the QUIC packets of other sites' caches to home and back, unopened. It does so only for
 * an address from which a node of the cluster has signed its challenge, and only to a home node
 * that this node itself dials. It has a thread of its own. See journal/through-another-site.md.
 */
public final class TransitServer implements AutoCloseable {
  private static final int MAX_PASSAGES = 2048;
  private static final int MAX_CHECKS_A_SECOND = 200;
  private static final long LAPSE_NANOS = 10 * Scheduler.SECONDS;

  private final NodeContext node;
  private final Function<String, @Nullable Peer> homeNodes;
  private final EventLoopGroup loops = SocketTypes.newLoops("transit", 1);
  private final EventLoop loop = loops.next();
  private final Mac cookies = newCookieKey();
  private final Map<InetSocketAddress, Passage> passages = new HashMap<>();
  private final LongAdder carriedBytes;
  private int checks;

  /**
   * It blocks until it listens.
   *
   * @param homeNodes gives null for any other name, on any thread
   */
  public TransitServer(
      NodeContext node, Function<String, @Nullable Peer> homeNodes, InetSocketAddress address)
      throws IOException {
    this.node = node;
    this.homeNodes = homeNodes;
    carriedBytes =
        node.traffic()
            .metrics()
            .counter("tidemark_transit_bytes_total", "Bytes carried between other caches and home");
    SocketTypes.bound(SocketTypes.udp(loop, new Entrance()).bind(address), "UDP", address);
    var _ = loop.scheduleWithFixedDelay(this::sweep, 1, 1, TimeUnit.SECONDS);
  }

  private static Mac newCookieKey() {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(KeyGenerator.getInstance("HmacSHA256").generateKey());
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private void sweep() {
    checks = 0;
    for (Passage passage : List.copyOf(passages.values())) {
      if (System.nanoTime() - passage.knockedNanos > LAPSE_NANOS) {
        passage.close();
      }
    }
  }

  private void onKnock(Channel entrance, InetSocketAddress caller, TransitNote.Knock knock) {
    byte[] cookie =
        cookies.doFinal(
            new ByteWriter()
                .bytes(caller.getAddress().getAddress())
                .varLong(caller.getPort())
                .toBytes());
    if (!MessageDigest.isEqual(cookie, knock.cookie())) {
      pass(entrance, new TransitNote.Challenge(cookie).to(caller));
      return;
    }
    Peer home = homeNodes.apply(knock.homeNode());
    if (home == null || !(passages.containsKey(caller) || admits(knock))) {
      return;
    }
    Passage passage =
        passages.computeIfAbsent(caller, _ -> new Passage(entrance, caller, knock.homeNode()));
    if (passage.homeNode.equals(knock.homeNode())) {
      passage.renew(home);
    }
  }

  private boolean admits(TransitNote.Knock knock) {
    return passages.size() < MAX_PASSAGES
        && checks++ < MAX_CHECKS_A_SECOND
        && node.credentials()
            .isSignedByMember(
                TransitNote.claim(knock.homeNode(), knock.cookie()), knock.signature());
  }

  /** Drops what the socket has no room for, as a router would. */
  private static void pass(Channel socket, DatagramPacket packet) {
    if (socket.isActive() && socket.isWritable()) {
      var _ = socket.writeAndFlush(packet);
    } else {
      packet.release();
    }
  }

  private void carry(DatagramPacket packet, Channel socket, InetSocketAddress to) {
    carriedBytes.add(packet.content().readableBytes());
    pass(socket, new DatagramPacket(packet.content().retain(), to));
  }

  @Override
  public void close() {
    SocketTypes.stop(loops);
  }

  private abstract class Reader extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      node.complaints().report("dropped a packet in transit", cause);
    }
  }

  private final class Entrance extends Reader {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      if (!TransitNote.isOne(packet.content())) {
        Passage passage = passages.get(packet.sender());
        if (passage != null && passage.target != null) {
          carry(packet, passage.exit, passage.target);
        }
      } else if (TransitNote.read(packet.content()) instanceof TransitNote.Knock knock) {
        onKnock(context.channel(), packet.sender(), knock);
      }
    }
  }

  /** One caller's way to one home node. Its own socket tells whom home's packets are for. */
  private final class Passage extends Reader {
    private final Channel entrance;
    private final InetSocketAddress caller;
    private final String homeNode;
    private final Channel exit;
    private @Nullable InetSocketAddress target;
    private boolean isResolving;
    private long knockedNanos = System.nanoTime();

    Passage(Channel entrance, InetSocketAddress caller, String homeNode) {
      this.entrance = entrance;
      this.caller = caller;
      this.homeNode = homeNode;
      exit = SocketTypes.udp(loop, this).bind(0).channel();
    }

    /** The home node may have moved since the last knock. */
    void renew(Peer home) {
      if (isResolving || !exit.isOpen()) {
        return;
      }
      knockedNanos = System.nanoTime();
      isResolving = true;
      Addresses.resolve(
          home, node.scheduler().guarding(loop), this::onResolved, _ -> isResolving = false);
    }

    private void onResolved(InetSocketAddress address) {
      isResolving = false;
      target = address;
      pass(entrance, new TransitNote.Welcome(node.self().site()).to(caller));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      if (packet.sender().equals(target)) {
        carry(packet, entrance, caller);
      }
    }

    void close() {
      passages.remove(caller);
      if (exit.isOpen()) {
        var _ = exit.close();
      }
    }
  }
}

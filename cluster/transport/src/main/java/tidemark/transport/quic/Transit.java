package tidemark.transport.quic;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.net.Peer;
import tidemark.transport.loop.Addresses;
import tidemark.transport.wire.NodeContext;

/**
 * A cache's way to one home node through one {@link TransitServer}. It is kept open while it is not
 * needed, so that it costs no time when it is, and a broken one shows beforehand. Runs on the
 * dialling thread.
 */
final class Transit extends ChannelInboundHandlerAdapter {
  private static final int KNOCK_TICKS = 8;
  private static final int SILENT_TICKS = 5 * KNOCK_TICKS;

  final String address;
  private final NodeContext node;
  private final QuicEndpoint endpoint;
  private final Executor thread;
  private final ChannelFuture socket;
  private TransitNote.Knock knock;
  private @Nullable InetSocketAddress server;
  private boolean isResolving;
  private boolean mayAnswerChallenge;
  private long ticks;
  private long welcomedTick;
  private volatile boolean isSilent;
  private @Nullable String site;

  Transit(NodeContext node, QuicEndpoint endpoint, Executor thread, String address, Peer home) {
    this.node = node;
    this.endpoint = endpoint;
    this.thread = thread;
    this.address = address;
    knock = new TransitNote.Knock(home.name(), new byte[TransitNote.COOKIE_BYTES], new byte[0]);
    socket = endpoint.newDiallingSocket();
    socket.channel().pipeline().addFirst(this);
  }

  /** The server's; null until it has let this node in. */
  @Nullable String site() {
    return site;
  }

  /** Any thread may ask. */
  boolean isSilent() {
    return isSilent;
  }

  void tick() {
    isSilent = ticks - welcomedTick > SILENT_TICKS;
    if (ticks++ % KNOCK_TICKS == 0 && !isResolving) {
      isResolving = true;
      Addresses.resolve(
          Peer.unnamed("", address), thread, this::onResolved, _ -> isResolving = false);
    }
  }

  private void onResolved(InetSocketAddress found) {
    isResolving = false;
    mayAnswerChallenge = true;
    server = found;
    var _ = socket.channel().writeAndFlush(knock.to(found));
  }

  void maybeConnect(QuicSession.Owner owner) {
    if (site != null && server != null) {
      endpoint.connect(socket, server, owner, this);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof DatagramPacket packet && TransitNote.isOne(packet.content()))) {
      context.fireChannelRead(message);
      return;
    }
    try {
      if (packet.sender().equals(server)) {
        onNote(TransitNote.read(packet.content()), packet.sender());
      }
    } catch (SqlException e) {
      node.complaints().report("dropped a packet from " + address, e);
    } finally {
      packet.release();
    }
  }

  private void onNote(TransitNote note, InetSocketAddress from) {
    if (note instanceof TransitNote.Welcome welcome) {
      site = welcome.site();
      welcomedTick = ticks;
    } else if (note instanceof TransitNote.Challenge(byte[] cookie) && mayAnswerChallenge) {
      mayAnswerChallenge = false;
      byte[] signature = node.credentials().sign(TransitNote.claim(knock.homeNode(), cookie));
      knock = new TransitNote.Knock(knock.homeNode(), cookie, signature);
      var _ = socket.channel().writeAndFlush(knock.to(from));
    }
  }
}

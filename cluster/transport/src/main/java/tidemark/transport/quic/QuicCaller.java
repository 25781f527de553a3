package tidemark.transport.quic;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.Hello;
import tidemark.transport.wire.NetworkCounters;
import tidemark.transport.wire.NodeContext;

/** A replica's side of a session that a far cache opened. */
final class QuicCaller implements QuicSession.Owner {
  /** Messages can overtake the hello. More than this many bytes of them are dropped. */
  private static final int MAX_EARLY_BYTES = 4 << 20;

  private final NodeContext node;
  private final QuicEndpoint endpoint;
  private final List<Envelope> early = new ArrayList<>();
  private long earlyBytes;
  private @Nullable FarConnection connection;

  QuicCaller(NodeContext node, QuicEndpoint endpoint) {
    this.node = node;
    this.endpoint = endpoint;
  }

  @Override
  public void onEstablished(QuicSession session) {}

  @Override
  public void onEnvelope(QuicSession session, Envelope envelope) {
    if (node.namesakes().holder() != null) {
      session.closeSoon();
    } else if (connection != null) {
      connection.receive(envelope);
    } else if (envelope.tag() == Envelope.HELLO) {
      Peer peer = Hello.read(envelope, node.self(), node.listing());
      session.requirePeer(peer);
      QuicSender sender = session.startSending(endpoint.pathTo(peer.site()));
      FarConnection accepted = new FarConnection(node, peer, session.thread(), sender::send);
      connection = accepted;
      node.scheduler().execute(() -> node.events().onAccepted(accepted));
      early.forEach(accepted::receive);
      early.clear();
    } else if (earlyBytes + envelope.framedBytes() <= MAX_EARLY_BYTES) {
      earlyBytes += envelope.framedBytes();
      early.add(envelope);
    } else {
      node.traffic().dropped(NetworkCounters.Drop.QUEUE_FULL, 1);
    }
  }

  @Override
  public void onClosed(QuicSession session) {
    FarConnection ended = connection;
    if (ended != null) {
      // By way of this thread's queue, so that its last messages reach the node first.
      session.thread().execute(() -> node.scheduler().execute(() -> node.events().onClosed(ended)));
    }
  }
}

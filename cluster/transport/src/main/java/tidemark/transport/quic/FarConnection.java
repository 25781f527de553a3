package tidemark.transport.quic;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import tidemark.core.ByteReader;
import tidemark.net.Peer;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.NetworkCounters;
import tidemark.transport.wire.NodeContext;
import tidemark.transport.wire.PeerConnection;

/** The node's side of a connection to another site, whose work is done on a QUIC thread. */
final class FarConnection implements PeerConnection {
  private final NodeContext node;
  private final Peer peer;
  private final Handover outbound;
  private final Handover inbound;

  /** Calls {@code transmit} on the QUIC thread with the messages of each turn of the node. */
  FarConnection(
      NodeContext node, Peer peer, Executor quicThread, Consumer<List<Envelope>> transmit) {
    this.node = node;
    this.peer = peer;
    outbound = new Handover(node.scheduler(), quicThread, transmit);
    inbound = new Handover(quicThread, node.scheduler(), this::deliver);
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public boolean send(Envelope message) {
    return outbound.add(message);
  }

  /** Called on the QUIC thread. */
  void receive(Envelope message) {
    if (!message.isMessage()) {
      throw ByteReader.malformed();
    }
    if (!inbound.add(message)) {
      node.traffic().dropped(NetworkCounters.Drop.QUEUE_FULL, 1);
    }
  }

  private void deliver(List<Envelope> messages) {
    for (Envelope message : messages) {
      node.events().onMessage(this, message);
    }
  }
}

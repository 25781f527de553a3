package tidemark.transport.quic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Executor quicThread;
  private final Consumer<List<Envelope>> transmit;

  // Each by the thread at the node's end.
  private final Map<Executor, Handover> outbound = new ConcurrentHashMap<>();
  private final Map<Executor, Handover> inbound = new HashMap<>();

  /** Calls {@code transmit} on the QUIC thread with the messages of each turn of the node. */
  FarConnection(
      NodeContext node, Peer peer, Executor quicThread, Consumer<List<Envelope>> transmit) {
    this.node = node;
    this.peer = peer;
    this.quicThread = quicThread;
    this.transmit = transmit;
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public boolean send(Envelope message) {
    return sendFrom(node.scheduler(), message);
  }

  @Override
  public boolean sendFrom(Executor thread, Envelope message) {
    Handover known = outbound.get(thread);
    if (known == null) {
      known = new Handover(thread, quicThread, transmit);
      outbound.put(thread, known);
    }
    return known.add(message);
  }

  /** Called on the QUIC thread. */
  void receive(Envelope message) {
    if (!message.isMessage()) {
      throw ByteReader.malformed();
    }
    Handover handover =
        inbound.computeIfAbsent(
            node.events().threadOf(message.service()),
            thread -> new Handover(quicThread, thread, this::deliver));
    if (!handover.add(message)) {
      node.traffic().dropped(NetworkCounters.Drop.QUEUE_FULL, 1);
    }
  }

  private void deliver(List<Envelope> messages) {
    for (Envelope message : messages) {
      node.events().onMessage(this, message);
    }
  }
}

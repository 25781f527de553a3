package tidemark.transport.wire;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/** The way to one peer, as the node's thread sees it. */
public interface PeerConnection {
  /** What connections tell the node, on its thread. */
  interface Events {
    /** A peer has dialled this node and said who it is. */
    void onAccepted(PeerConnection connection);

    /** On the thread of its service. */
    void onMessage(PeerConnection connection, Envelope message);

    /** Where a service's messages are taken. Any thread may ask. */
    Executor threadOf(Service service);

    /** Null unless the service has a thread of its own, to which its connections belong. */
    @Nullable NodeContext sideFor(Service service);

    /** The peer is not answering, though the connection may yet recover. */
    void onSilent(PeerConnection connection);

    /** A peer that was silent answers again. */
    default void onAnswering(PeerConnection connection) {}

    void onClosed(PeerConnection connection);

    /** With the address that it has now. Any thread may ask. */
    default Peer addressed(Peer peer) {
      return peer;
    }
  }

  Peer peer();

  /** False if the message was dropped because too much is queued. */
  boolean send(Envelope message);

  /** Sends from another thread than the node's. False if that has to go by way of the node's. */
  default boolean sendFrom(Executor thread, Envelope message) {
    return false;
  }
}

package tidemark.transport.wire;

import tidemark.net.Peer;

/** The way to one peer, as the node's thread sees it. */
public interface PeerConnection {
  /** What connections tell the node, on its thread. */
  interface Events {
    /** A peer has dialled this node and said who it is. */
    void onAccepted(PeerConnection connection);

    void onMessage(PeerConnection connection, Envelope message);

    /** The peer is not answering, though the connection may yet recover. */
    void onSilent(PeerConnection connection);

    void onClosed(PeerConnection connection);
  }

  Peer peer();

  /** False if the message was dropped because too much is queued. */
  boolean send(Envelope message);
}

package tidemark.transport.wire;

import tidemark.net.Peer;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** What every connection of a node shares. */
public record NodeContext(
    EventLoopScheduler scheduler,
    Peer self,
    Listing listing,
    Namesakes namesakes,
    Credentials credentials,
    PeerConnection.Events events,
    NetworkCounters traffic,
    Complaints complaints) {}

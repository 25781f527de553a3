package tidemark.transport;

import tidemark.api.Peer;

/** What every connection of a node shares. */
record NodeContext(
    EventLoopScheduler scheduler,
    Peer self,
    Credentials credentials,
    Connection.Events events,
    Traffic traffic,
    Complaints complaints) {}

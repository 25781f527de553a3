# Links between nodes

Nodes of one site talk over TCP. A far cache talks to the database replicas over QUIC. Only the
cache dials, so a far site needs no inbound port from home.

| node | listens on its node port |
|---|---|
| cache | TCP, from its own site |
| database replica | TCP from the home site, and UDP from every far site |

[Deployment](../../docs/deployment.md#5-open-the-ports) says what the network must allow.

## Lanes

Sending a lost packet again would cost a whole round trip. So urgent messages cross between sites with
**spares**: extra packets, made by a Reed-Solomon code, from which the receiver rebuilds those that were lost.
Each message takes one of four **lanes**, according to how urgent it is. Inside a site the lanes are alike.

| lane | carries | how it crosses |
|---|---|---|
| live | the log as it is written | As datagrams, with enough spares that only 3 messages in a million are lost at the measured rate of loss. They are never sent again. A message over 250 KB is paced like bulk. |
| request | writes, reads, replies of up to 16 KB, repairs | A message of up to 64 KB goes as datagrams with spares, and also on a stream in case they fail. A larger one gets a stream of its own, which is paced above 250 KB. One request's lost packet holds up no other. |
| awaited | longer replies, pages of large results, and catching up on the log | Each gets a stream, which is paced ahead of bulk. The log goes first, then replies of up to 256 KB. |
| bulk | rows that a site fetches to hold | On streams, which use only the room that the other lanes leave. |

When packets are lost in bursts, datagrams are also sent again 30 ms later.

## When a link is too small

A node measures the round trip to each site. If it stays 5 ms above its least, a queue has formed,
and sending is cut to 85% of what gets through. Things give way in this order:

1. Bulk slows down, to no less than 15% of the link.
2. Log frames are gathered for up to 40 ms, because larger parcels need fewer spares. Fewer
   requests are copied.
3. The log is paced at what the link carries, and requests still flow. If the site falls behind, it
   gets [less of the most heavily written tables](log.md#when-the-link-cannot-carry-the-log).

A busy machine also lengthens the round trip, so a node wants firmer evidence before it does much harm. Until
a queue has overflowed or reached 500 ms, it only slows bulk down, and to no less than 8 MiB/s. After that,
delay alone never cuts sending below 85% of what was getting through at that time. A minute later the node
sends more again, to see whether the link has grown. Steady loss above 12% also counts as a full link.

A site that lacks a tenth of its rows accepts a queue of 100 ms, to get them sooner, as long as no queue has
overflowed.

Nothing is asked for twice because it is slow. While a reply waits for the link, home tells the cache
to go on waiting. A cache asks for more rows only as fast as they come: its window of fetches grows
while replies are prompt, and shrinks once they take 400 ms longer than three round trips. While the
link is full it fetches from one replica, because several that pace themselves apart leave much of it
unused.

To leave room for all the spares, allow a site three times the bytes of its compressed log and its replies, plus
what warming should get.

| metric | meaning |
|---|---|
| `tidemark_link_round_trip_seconds{peer_site}` | The latest round trip. |
| `tidemark_link_loss_ratio{peer_site}` | Loss among the last thousand or so packets sent. |
| `tidemark_link_bulk_bytes_per_second{peer_site}` | The pace allowed to bulk. |
| `tidemark_link_redundancy_ratio{peer_site}` | The share of the wanted spares that is sent. It is 1 on a link with room, and 0.05 on one that is too small even for the log. |
| `tidemark_network_messages_total`, `tidemark_network_bytes_total` | By `direction`, `lane` and `peer_site`, before redundancy. |
| `tidemark_network_dropped_total{reason}` | `queue_full`, `unreachable`, `malformed` or `cut`. |

## Failures

| event | what happens |
|---|---|
| A node of the site dies | Its TCP connections break, and its neighbours are told at once. They dial again every 10 ms, and less often as the outage goes on, down to every 200 ms. |
| A machine of the site goes silent | The connection is given up after 2 s without an acknowledgement (Linux). |
| A replica leaves a far cache's packets unanswered for 750 ms, plus a round trip if the connection was idle | The cache treats it as unreachable, and starts a new handshake every 250 ms. As the outage goes on, it waits a sixteenth of its length, up to 1 s. Each wait is varied at random by up to half, so that caches do not all return at once. It keeps the old connection for 3 s in case that answers first. An idle connection is pinged every 2 s. |
| A far cache is silent for 6 s | The replica closes its connection. |
| A peer sends a malformed frame, speaks another protocol version or asks for another node's name | That connection is closed, and the log says why. |
| A task on the node's thread throws | The process logs it and halts with status 70, because its state may be half changed. |

## Trust

With certificates, both protocols use TLS 1.3, and each end must show a node certificate from the
cluster's authority. A certificate for the SQL port is not one. Each end also checks that the
certificate has the name of the node that it dialled, or that the caller claims, and that a name in
`--db` does not come with a cache's certificate. Raft's port takes only the replicas in `--db`, each
under its own name. A certificate that states no role has the one that `--db` gives its name.

A certificate does not state a site, and any cache can read and write all data through home. There
is no revocation: if a key leaks, make a new authority. Without certificates, TCP is plain and QUIC
checks nobody.

## Limits

| | |
|---|---|
| A message | 80 MiB |
| Queued for a peer in the site | 64 MiB; later messages are dropped |
| Queued for a far peer | 128 MiB in each paced queue, and 4 MiB or 300 ms of log; 16 MiB for 2 s while dialling |
| Bulk | 40 MB/s a connection, 256 MiB/s a site |
| Far connections to a replica | 8,192 |
| Systems | Linux, where elapsed time is `CLOCK_BOOTTIME`. macOS (`CLOCK_MONOTONIC_RAW`, NIO sockets) is untested. Others are refused. |

# When UDP does not pass

## The problem

A firewall that blocked UDP took a site down. A tunnel that dropped datagrams of over 1,280 bytes was worse, since the small probes passed and `/readyz` stayed well.

## The size

Datagrams now carry at most 1,200 bytes, the least that QUIC allows, where they had 1,350. Finding the path's size would save an eighth of the packets of large transfers, but a shard's size is part of its coding, and a path can narrow at any time.
We did not measure the cost. A path that narrows below 1,200 bytes under an open connection [was noticed only later](bug-path-narrowed.md).

## TCP

When QUIC has been silent for about a second, a cache also dials the home node's TCP port, with the certificates and framing that nodes use within a site. It uses that until QUIC answers, and home replies by the way that the last message came.
There are two connections, or else a fetch of megabytes would hold up the log and its proofs. They stay for 5 s after QUIC's return, so that nothing on its way is lost.

Carrying QUIC's packets inside TCP would have kept its pacing, but would have put every lane behind one lost packet, and two schemes of retransmission on top of each other. It was not built. Over TCP, home therefore does not know that a link is full.

In one run at 80 ms, with 200 reads and 40 writes a second, no statement failed when UDP was blocked for 30 s, and the slowest took 2.3 s. None failed when larger datagrams were dropped. TCP has not been tried with packet loss, or with a cold site.

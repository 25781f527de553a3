# Reaching home through another site

## The problem

A site whose link to home was cut served nothing, although a neighbouring site reached both.

## The options

We built only the last, so the others have no figures.

| option | against it |
|---|---|
| The other site passes on messages, or its own copy of the log | It would see passwords and could forge proofs. |
| TLS inside a TCP tunnel | [TCP delivered 6% of the log](link-between-sites.md) over 250 ms at 1% loss, and this path is the longest that a site has. |
| QUIC's packets with a header that names the home node | They already fill the 1,200 bytes that we ask of a path. |
| **QUIC's packets as they are, from one socket for each home node** | It needs UDP on both legs, and a socket at the carrier for each cache and home node. |

The session is still between the cache and home, with its certificates, spare packets and pacing. A carrier can only delay, repeat or drop, as any router can.

## No open proxy

A cache names a home node and never an address, and the carrier looks that up among those that it dials itself. It answers a knock with a cookie for the caller's address, which is shorter than the knock, and opens the way only when a certificate of the cluster has signed that.
It checks 200 signatures a second and keeps 2,048 ways. Someone who can both read and forge the packets of an admitted address gets as far as home's node port.

## Switching

Ways are knocked at every second, needed or not. That saves two round trips at a cut, and lets `status` show a closed firewall beforehand. When a session falls silent, handshakes race on every way. While a transit is in use, one a second tries the own link.
Home replies on the session that greeted it last, so a cache stays for 2 s, lest a hello on the longer way arrive after a later one on the shorter.

## What was measured

In one run with 80 ms on each leg, 200 reads and 40 writes a second, on a very busy machine, the link was cut for 5 s and then for 30 s. No statement failed and no read left the site. The slowest writes took 2.3 and 2.4 s.
We have not measured what a carrier can take, nor tried it with loss. It sends one packet for each system call.

The simulator has no QUIC, so `--lost-link` plays what the layers above see. First the round trip grows by up to 300 ms and falls back, which reorders messages, and no error at all is allowed. Then come a gap of up to 1.5 s, and a carrier that holds packets for seconds.
Our first version failed for a reason of its own: a pool of two is full when twelve clients' transactions take twice as long.
In that version one simple query of a write and its `COMMIT` also went unanswered for 5 s. We did not find out why.

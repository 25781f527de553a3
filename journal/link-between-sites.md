# The link between sites

## The problem

A client that has just written holds a token that its site can serve only once the log has brought
that commit. The reply and the log frame leave home together, so the read is local if the frame is
on time and waits if it is not. The log is applied in order: one lost packet holds up everything
behind it for a round trip. At 1% loss and a thousand packets a second, a repair is always under way.

Measurements made before the code showed this. With 3.6 MB/s over 250 ms and 1% loss between two
virtual machines, one CUBIC connection delivered 6% of the stream, and 64 of them ran 4 s behind.
BBR kept up, 235 ms late at the median. UDP with retransmission was no better (237 ms). Sending each
packet twice gave a median of 1 ms and a p99 of 231 ms, and three times a p99 of 3 ms. One XOR parity
packet for every four left the p99 at 251 ms. Netty's QUIC behaved alike: 233 / 484 ms on a stream,
1 / 6 ms with three copies, and 18 MB/s at most on a stream. So the plan was QUIC with three copies.

Two things were open: whether three copies are enough and affordable, and what happens on a link that
is too small, since QUIC only kept up with its congestion control as good as off.

## Redundancy

All schemes are in commit 6f7e62d, behind `-Dtidemark.scheme`. The workload and the meaning of lag
are in [the figures of 0.1.0](figures-0.1.0.md#links-between-sites). Each cell is one run of 40 s (26,700 frames), with the
six schemes running side by side: log lag p99 / p99.9 in ms, frames lost, bytes on the wire.

| scheme | 1% loss | 5% loss | 1% in bursts of 5 ms |
|---|---|---|---|
| one stream | 456 / 501, 1.11x | 721 / 754, 1.17x | 254 / 267, 1.11x |
| two copies | 193 / 246, 7, 2.50x | 249 / 250, 160, 2.54x | 247 / 250, 201, 2.46x |
| three copies | 1.9 / 3.0, 0, 3.58x | 201 / 246, 8, 3.62x | 247 / 250, 196, 3.52x |
| copies by measured loss | 2.0 / 3.6, 0, 3.60x | 3.3 / 211, 1, 5.78x | 247 / 250, 185, 3.53x |
| Reed-Solomon by measured loss | 1.2 / 2.4, 0, 2.90x | 2.0 / 4.7, 0, 4.12x | 250 / 250, 271, 2.69x |
| **the same, and a late copy if bursty** | 1.2 / 2.3, 0, 2.91x | 1.8 / 4.8, 0, 4.11x | 31 / 211, 1, 3.82x |

Seven lost frames in 26,700 are enough to ruin the p99, so the target has to be a few in a million.
Fixed copies meet it only at the loss they were chosen for. The code wins on both bytes and lag, and
for a one-packet frame it is plain repetition, so there is one mechanism. Its saving is modest on
these frames of one to four packets, and large on big ones: 10 spares for 157 packets.

Nothing sent within a few milliseconds survives a burst. A copy 30 ms later does, at the price of
the whole frame again, so it is sent only after a burst has been seen. It makes the p99 about 30 ms;
we found no way to do better than the length of the outage.

Requests on a stream each had a p99 of 254 ms at 1% loss. As datagrams too, it was 2.4 ms. The
stream copy is then needed so rarely that all can share one stream, written every 10 ms. A lost
request delays only itself, so requests now get fewer spares than the log, which took 2.9x to 2.6x.

## Congestion control

Netty sends whatever the QUIC library's window allows, unpaced, and that window covers datagrams
too. We pin it at 16,384 packets, lift flow control, and control congestion ourselves, once per
site rather than per connection, since 150 connections share one link. Loss cannot be the signal on
a link that always loses 1%, so queueing delay is. Leaving the library's BBR in charge was not
measured again; that choice is reasoned from the earlier figures and from Netty's source.

It took four versions. Log lag p99 in ms, and frames lost, at 1% loss:

| controller | 200 Mbit/s with bulk | 25 Mbit/s | 12 Mbit/s |
|---|---|---|---|
| Halve on a queue, grow ever faster, drop spares when full (6f7e62d) | 240, 19 lost, bulk 7.1 MB/s | 250, 261 lost | not run |
| Cut to the measured capacity; gather frames instead of dropping spares | 162, 5 lost, bulk 6.4 MB/s | 243, 92 lost | every frame lost |
| Remember the capacity; ignore overflow loss; pace the log last (f4ca61d) | 14, 0 lost, bulk 15.8 MB/s | 97, 0 lost | 46% delivered, requests' p99 21 ms |

- **Feedback comes 250 ms late.** By the time a doubling sender sees 5 ms of queue it is sending
  twice the capacity. Near a known capacity, growth must be under 1% a round trip.
- **Spares fed on their own loss.** An overflowing queue raised the measured loss to 50%, which called
  for more spares. Loss counted during an overflow is now left out.
- **Dropping spares was the wrong way to save bytes.** It brings back the 250 ms repairs. Gathering
  frames for 20 ms saves as much, and costs 20 ms.
- **Coding makes overload total.** With more loss than spares no parcel completes, so the link was
  full and nothing arrived. Hence the last step, where the log goes on a paced stream.
- **One 200 KB frame looks like congestion** and gives a capacity far too low. Forgetting the capacity
  as soon as it was exceeded then caused an overshoot every 5 s.

The fourth version (83bb610) came from the real cluster. On a saturated machine the round trip rose
by 50 ms with no link limit at all, and the controller cut bulk to 128 KB/s and redundancy to its
least. The loss estimate sank to 1e-13, because while a queue stood we accepted only lower samples.
Now only an overflow proves that the link is the limit. `SitePathTest` replays these cases in
simulated time.

## Bulk

On one endless stream, bulk reached 35 MB/s. We suspected that each repaired packet releases a round
trip's worth of bytes at once. A new stream every 128 KB gave 57 to 78 MB/s, but with the QUIC
threads 80% busy, the log's p99 was 15 ms at best and frames were lost. A cap of 40 MB/s a connection
brought that to 5 ms.

## CPU

The two QUIC threads take about half a core between them for 1,700 messages a second. A profile put
54% of that in the kernel, mostly waking threads on a virtual machine, and 13% in the QUIC library.
Receive offload (`UDP_GRO`) saved a tenth with bulk and nothing without, and was not kept. Sending
runs of like packets as one, with Netty's leak tracking turned off in the same step, took the emulator
from 65,000 packets a second to 100,000.

## Reconnecting

QUIC doubles its retry timer, so after a 10 s cut a handshake could sleep for seconds more. A cache
starts a fresh one every 250 ms instead. Silence may also be a pause, so the old connection stays for
3 s and wins if it speaks first: after a 2 s cut the first answer took one round trip.

## Still weak

- A 200 KB frame is sent at once. On a capped link with a 10 ms queue that overflows it, and frames
  are lost (3 to 19 in 30 s). Pacing large frames should cure it.
- Steady random loss above 12% is taken for a full link.
- On a saturated machine bulk stays near its floor of 8 MiB/s a site: 750 MiB to 750 caches took 19 s.
- Everything here ran over the emulator on one machine, never against competing TCP traffic.

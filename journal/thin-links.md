# Thin links

This is recorded from the code and its commits, with figures from later runs. All of those were on an
emulated link of 20 Mbit/s and 80 ms.

## The problem

- A table of 57 MB never warmed. Fetched blocks queued on the link for longer than a request's patience,
  were thrown away on arrival, and were asked for again. Every reply over 16 KB queued behind them.
- An integer that was updated 400 times a second in rows of 100 KB put the site 9 s behind.
- [The lagging partition](lagging-partition.md) existed only as an injected fault. A table that really
  outran the link stalled the whole site.

## Warming

Three changes go together. Replies that a client waits for have a lane ahead of bulk. Home tells a
cache that its reply is still queued, so that nothing crosses twice. And the cache's window of fetches
follows the delay, so that the queue stays short. Longer timeouts alone would only have moved the size
of table at which warming fails.

Spreading fetches over the replicas, which is right on a wide link, was wrong here. Three senders that
each backed off from the same queue used under half of the link. A reply now says whether the link is
full, and the cache then keeps to one replica.

## A link that shrank for good

A long run on an **uncapped** link, with 1% loss and a busy machine, logged that the link could not carry
the log. Large results at that site stood still for 10 s. The congestion control already distrusted delay
until a queue had overflowed. But after one overflow each cut renewed that proof, and took what had just got
through as the capacity. That was only what the cut before had let out. So noise ratcheted the pace down.

We put that in the model: 10 s at 48 Mbit/s, then an open link with 10 to 100 ms of delay in the host.

| | paced, after 10 s | after 80 s | share of spares |
|---|---|---|---|
| Before | 0.12 MB/s | 0.11 MB/s | 0.05 |
| Delay alone cannot lower the proven capacity, and the proof lapses after 60 s | 2.1 MB/s | 8.4 MB/s | 1 |

The price is that a link which really is thin gets overfilled for a moment about once a minute. Over five
modelled minutes at 20 Mbit/s the pace stayed at 2.0 MB/s, and the mean queue rose from 1.3 to 3.4 ms.

Pages of large results had been sent as bulk, so that an export would not crowd out other replies. But bulk
gets only what the other lanes leave, and a client waits for those pages. They now go with the long replies.

## Patches

An update that leaves 1 KB or more alone crosses without those values. Values under 32 bytes always
cross, because queries filter on them, and a result can be kept only if the log shows that the row is
outside it. Those updates of 100 KB rows took 29 bytes each on the link, and at least 99% of reads stayed local.

## Summaries by table, not by partition

Rows are spread over the partitions by key, so a heavy table is heavy in all 64. Holding back a partition
would put holes in every table and save a sixty-fourth of the bytes. So the unit is the table.

Keys alone may also outrun a link, if rows are narrow or a wide column is indexed. So there is a second step,
one range of keys for each commit, which reuses the record that bulk updates already had.

Home acts only if the link is full **and** the relay is not gaining. Lag alone would also follow a
cut, after which a site catches up by itself, and a full link alone follows every warming.

Nothing tells home that the link has grown, so it has to try whole rows again. It does so after 20 s,
and then ever more seldom.

| one table written for 75 s | reads of another table that were local | slowest of them | bytes sent once settled |
|---|---|---|---|
| 10 MB/s in rows of 10 KB, which compress to twice the link's capacity | 100% of 6,415 on one client | 138 ms | 1.4 to 2.5 MB/s |
| 8.4 MB/s in rows of 400 bytes | 100% of 6,513 | 24 ms | 0.6 MB/s |

Neither the onset nor the later tries sent any of those reads home. In the first row the caches go on
fetching the heavy table's changed rows, which fills the link. Writes from that site then had a p99 of
223 ms and took 0.6 s at worst, against a round trip of 80 ms. The second row's were no better, at 249 ms, so the
fetching is probably not the cause. The machine's load average was over 100.

# The log, from home to every cache

The module `feed` gives each cache three things: the commit log in order, proof of how fresh it is,
and the list of its site's caches. `FeedServer` runs on every database replica and `SiteFeed` on
every cache. Messages may be lost, repeated or reordered; nothing here relies on a connection.

```
leader --frames, once--> relay --> six caches --> six more each
   ^                      | ^
   +---- one probe -------+ +---- every cache's heartbeat
```

The leading home node sends the log to one cache of each site, the **relay**. From there it goes down a
tree in which each cache passes it to six others.

## Frames and watermarks

The log's changes are divided into 64 **partitions**, and it is sent in **frames**. A frame holds every
record after one timestamp and up to another. It *closes* the later one for all partitions, which means that
nothing at or below it will follow. A cache applies a frame only if it starts where the last one ended, so a gap cannot
go unseen. Frames are sent when idle too.

The leader sends a frame at once, or joins frames so that a far site gets one every 10 ms at most.
When home has just answered that site, a client there may hold a token that is ahead of the log, so the next
frame goes within 2 ms. Frames for the home site always go that soon. Frames are compressed. The leader streams only to relays that have probed in the last second, and
keeps no queue for any of them. A frame above 240 KB is not pushed: relays fetch it.

In front of PostgreSQL the log has two more kinds of record, for [what sites may answer](../../docs/local-reads.md).
One gives PostgreSQL's time. The other says that a table or the catalog was touched, even though the
mirror shows no change.

A partition's **watermark** is the timestamp up to which a cache has had its rows. The node's
watermark is the least of the 64. A cache that has missed part of the log asks for it:

| A cache lacks | It asks | Which keeps |
|---|---|---|
| A recent stretch | Its relay | 16 MB of frames |
| An older one, or it is the relay | The leader | 64 MB in memory, then the log on disk |
| More than the database keeps, or more than 20 s of fetching brings | To join afresh | |

All gaps are asked for together, 20 ms after they are seen. A long one goes in 16 slices at a time,
of up to 2 MB each. Up to 48 MB of later frames wait behind a gap. A relay serves its site 16 MB of
catch-up a second, and home works through 32 MB a second for each site; the rest is asked for again.

To **join**, a cache gets the history id, a timestamp and the catalog from the leader, and drops all
that it had. That timestamp is its recovered watermark. It is never below a timestamp that the
leader has proved to this process, so a restart does not go back in time.

## Freshness

Every cache sends its relay a heartbeat every 100 ms, stamped with its own clock. The relay probes
home every 50 ms. The leader answers a probe only after committing a batch that began after the
probe arrived, and gives that batch's timestamp. The relay passes the answer to each cache whose
heartbeat it had received *before* sending that probe.

Such an answer is a **proof of freshness**: every write that was confirmed before the cache sent that
heartbeat is at or below this timestamp. A read's floor is at least the answer to the oldest heartbeat sent within its `max_staleness`, less
1/64 for clock drift. A jump of the cache's wall clock, or of the time that home gives with each
answer, can make an answer older but never younger: see [clocks](../../docs/guarantees.md#assumptions).
With no such answer the read goes home or is refused. So a read whose `max_staleness` is below the round
trip plus about 160 ms often goes home.

An answer also names the history. A cache changes history only on an answer to a heartbeat that it
sent after it adopted the present one, so a late message cannot undo a restore.

## Relay and members

A new cache asks home who its relay is; the first to ask in a site is appointed. The relay's member
list is the site's view, from which each cache computes the tree and the owners of data. The view is
only a hint: a wrong one costs time, never a right answer.

| Event | What happens |
|---|---|
| A member is silent for 500 ms, or its connection breaks | The relay drops it. Meanwhile its subtree fetches from the relay. |
| The relay is silent for 500 ms, or its connection breaks | The next cache in the view takes the duty at once. In case that one is dead too, the second in line takes it after 100 ms, the third and fourth after 200 ms, the next four after 300 ms, and so on. |
| The leader is silent for 200 ms | The relay probes every replica. |
| The relay brings no proofs for 500 ms, but home answers another member | That member takes the duty. |
| A site has two relays | Both work. Once they can talk, the one that does not hear home gives way, or else the one with fewer followers. |
| A node is heard from again after 0.5 to 1.5 s of silence | The node was slow, not dead. So for the next 30 s, whoever heard it allows 900 ms of silence in place of 500. |
| A node is paused, or starved of processor time | It measures others' silence in its own 50 ms ticks, which have stopped too, so it drops nobody when it wakes. |

[The figures](../figures-0f23840.md#recovery-of-the-log) give the times to recover from these faults.

## A slow or lagging partition

Each row change has a summary (partition, keys, columns) and its rows. If a frame comes without one
partition's rows, that partition's watermark stops and the other 63 go on. The relay fetches the
missing rows by separate requests, continuously, and passes them down the tree as **repairs**. A cache
asks home itself only for a repair that has not come down within a second. A [dev cluster](../../docs/reference/commands.md#a-cluster-on-one-machine) can
cause three degrees of this fault:

| `./tidemark fault` | Frames | Repairs | Probes and requests |
|---|---|---|---|
| `slow SITE PARTITION` | Summaries only, for that partition | Work | Work |
| `lag SITE PARTITION` | The same | Refused until `heal` | Work |
| `stall SITE` | None | Refused until `heal` | Work |

A partition that lags for longer than the database keeps its log costs the site a rejoin.

## When the link cannot carry the log

An update that leaves at least 1 KB of a row's values alone crosses as a **patch**, without those
values. A cache makes the new row from the one that it holds. This applies on every link.

If a site's link is full, and its relay is behind and not catching up, home halves the bytes a second
that it sends that site. It takes detail from the most heavily written table until the log fits.
A table that stays within an even share of those bytes loses nothing, and neither does any other site.

| The site gets | What its caches do | Reads of that table |
|---|---|---|
| Rows | Apply them | Stay local |
| Keys and the names of changed columns | Fetch the changed rows that they hold, as the link allows | Go home if they meet a row that has not come yet |
| One range of keys for each index and commit | Drop what they hold in those ranges | Go home if they touch those ranges |

Each level is enough to keep answers right, and the watermarks go on. After 20 s home tries whole rows
again. Each time that this fails it waits twice as long, up to 320 s. The leader logs the tables' names,
and `TidemarkLinkTooSmall` fires if it lasts.

## Metrics

| Name | On | Meaning |
|---|---|---|
| `tidemark_watermark` | cache | The least of the 64 watermarks |
| `tidemark_partition_watermark{partition}` | cache | Each of them |
| `tidemark_watermark_lag_seconds` | cache | How far it trails home, not counting the distance |
| `tidemark_recovered_watermark`, `tidemark_rejoins_total` | cache | Where it last joined; how often it has dropped everything |
| `tidemark_relay`, `tidemark_relay_changes_total`, `tidemark_site_members` | cache | Its view of the site |
| `tidemark_home_round_trip_seconds` | cache | Smoothed, commit included |
| `tidemark_log_received_bytes_total` | cache | Compressed at a relay, plain at the others |
| `tidemark_log_gaps_total`, `tidemark_log_repairs_total` | cache | Fetches sent |
| `tidemark_log_sent_bytes_total{path}` | db | `live`, `catch_up` or `repair` |
| `tidemark_log_patches_total` | db | Updates that were sent as patches |
| `tidemark_log_summarized_tables{site}`, `tidemark_log_reductions_total` | db | Tables that a site gets without their rows; how often a site's log was made lighter |
| `tidemark_log_relays` | db | Streams; one a site when all is well |

Each join, change of relay and dropped member is logged with its cause.

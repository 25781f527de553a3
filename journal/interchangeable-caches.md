# Caches that a scheduler starts

## The problem

Each cache needed a name and a certificate of its own, made beforehand. A cache that was stopped for good stayed
missing until an operator forgot it, and its memory was 1 GiB whatever its container allowed.

## One certificate for a site

| option | against it |
|---|---|
| A node asks home for a certificate, with a shared secret | Home would need the authority's key, which today is on no node. |
| One certificate that passes for any cache | Nodes are told apart by name alone, so one site could take over another's connections at home. |
| **One that passes for the names `SITE.LABEL`, in that site** | Chosen. The label may have no dot, or site `eu` could be `eu.west.1`. |

A cache with no name takes one from its address, which no two running nodes share. A random name would have been simpler,
but a container that restarts in place would then leave a missing node behind each time.

## Stopping

SIGTERM means a restart to a named cache, and it stays listed. To an unnamed one it means leaving, since a scheduler does
not bring back the same address. It stops reporting and asks the leader to forget it. Reports take a slower lane than that
request, so the leader ignores its name for 3 s, or a late report would list it again.

## Growing and shrinking

A new node owned its share of the blocks from the moment that it joined. Reads were passed to it before it had their rows. It asked only the next in rank for a block, so nodes that
joined together asked each other, and then home, for what their warm neighbours held. And a node that stopped took the only copy of its share with it.

| option | |
|---|---|
| The relay's list of members gives each one's state | It is the one list that all agree on, but the log's tree would be rebuilt at each change, and placement needs no agreement. |
| Always keep two copies | It halves the room, and does nothing for two that join at once. |
| **Two rankings at each node** | One says who is to hold a block, and leaves out those that are leaving. The other says who has it, and leaves out those that are joining. |

Rows move from the second ranking to the first, and reads follow the second. A node repeats that it is joining or leaving twice a second, and is believed for 1.2 s, so a lost message or
a death needs no handling. One that leaves waits until each neighbour has its new share, or for 20 s. It does not wait at all where every node holds everything.

The first version still fetched from home during a handover. A node stops asking neighbours once they have usually lacked its blocks, as they do in a site with one copy.

On separate machines, two caches with three cores each had 32,000 reads a second, and four more with two cores each and no disk joined at once, and later left one by one.

| | reads that failed | reads that went home | p99, ms |
|---|---|---|---|
| the first run | 12,000 | up to 7% | over 5,000 |
| the second, before the four joined | 0 | 0 | 5 to 8 |
| while they copied 1.2 GB each, for 21 s | 0 | 0 | 9 to 27, and 61 once |
| as they took clients, 51 to 56 s after their start | 0 | 0 | 110 to 260, for 5 s |
| with six | 0 | 0 | 8 to 22 |
| while they left | 0 | 0 | 7 to 17, and 75 to 200 in every other second |

The first run found two ways in which an empty node could pass `/readyz`. In the instant that its plan came it had found nothing missing yet, and so called itself warm. And one reply from its
warm neighbour that came half a second late made it think that it had none. The network between those machines has a p99 of 7 ms, so 5 ms could not be shown there. The stalls of 200 ms came every 2.2 s, from
the first stop until the last of the four had gone. We suspected the virtual machine handing back the freed memory, but freeing 4 GB there stalled nothing, so they are not explained.
Every node held everything in that run.

A later run had 24,000 reads a second. Again none failed or went home, and 2.4M answers were right. The p99 was 5 to 33 ms in most seconds, with or without the four, and 60 to 140 in seven seconds as they took clients.
Each stop of one of the four brought 170 to 330 ms. The four shared a machine, and we suspect the end of a large process there. In a rolling restart, a generator on another machine saw nothing like it.

### A site that divides its rows

Two caches of 1 GB and two threads had no disks, 1.2 GB of rows between them, and 16,000 reads a second. Each machine then started two more, and later stopped them one by one. The four took 550 to 580 MB each, and
when one left, its neighbour on that machine went from 550 to 714. No read failed, 3.0M answers were right, and none was wrong.

| | reads that went home | p99 of most seconds, ms | worst second, ms |
|---|---|---|---|
| the first 15 s after the four were started | up to 8% | over 2,000 | 2,965 |
| while they copied, and took clients | 0.4%, and 2.4% in one second | 12 to 22 | 171 |
| with six | none | 13 to 22 | 22 |
| while they left | up to 0.5% | 15 and 100 to 300 by turns | 315 |
| the two again | 0.2% | 11 to 21 | 25 |

So shares are handed over, but 5 ms is far off: a read that crosses between these machines already takes more. The stalls in every other second came again. These machines hand freed pages back to their host every 2 s, which fits
that beat. But on an idle one, three probes saw no pause of 40 ms when two caches were killed. A second run, with three threads each and 12,000 reads a second, had the probes beside it. It failed no read either, and had
the same shape: up to 2.2 s after the four were started, and 40 to 270 ms in every other second until 17 s after the last had gone. The probes saw no pause of 30 ms. So the machines do not
stop as a whole, and neither stall is explained. The new nodes shared the old ones' machines, so the first may be only a want of processor. We had first taken it for the two still warming.

## Under a real limit

A cache in a control group of 3 GiB and on three cores chose a heap of 2,321 MB and three loops. It filled with 640 MB of rows, and its group's peak was 2.2 GB. It had no clients. With `-XX:MaxHeapSize` it started too.

## Not done

No container engine was at hand, so there is no recipe for an image. A quota of processor time, as opposed to a set of cores, is left to the JVM's own count, and was not tried.

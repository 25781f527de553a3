# From one site to five

[One site of 150](scale.md) had run at a fifth of its reads, limited by each machine's network.
[A copy on each machine](machines.md) took reads off that network. What was left to break was home: three
replicas of 8 cores, each behind a tunnel that carries about 50,000 packets a second. The leader's is
85% full with commits and the log alone.

All runs had 133 million rows, 30,000 writes a second and 1% loss. None gave a wrong answer. The last
one's figures are among [those of 0.1.0](figures-0.1.0.md#at-full-size).

| run | what happened | cause | change |
|---|---|---|---|
| Loading | Failed four times, the older build too | Followers applied more slowly than the leader loaded | [Slow followers](replication.md) |
| 30 caches, 48,000 reads/s | Warm in 127 s; p99 25 ms | The leader's two copying threads were 60% busy at 500 blocks a second | Blocks come from every replica (`8694838`) |
| 2 sites, 300,000 reads/s, with the failures | Warm in 74 s. Then home went down half a minute into the lag, **and stayed down** after it healed | below | Misses go to a follower (`05c30da`) |
| 3 sites, reads rising from cold | Down again, before it was warm | below | A busy follower keeps its reads (`6f559d9`); sites are warmed first |
| 5 sites, 1.2M reads/s, 68 machines | It held for ten minutes, but with p99s of 0.2 to 5 s and 5.8M failed reads | Three sites just missed a copy on each machine; lagging rows were fetched fifteen times | [Both fixed](machines.md) |
| 5 sites, 89 machines | 357 failed reads in 724 million | | |

## A failure that outlived its cause

The lagging site's misses and fetches filled the leader's tunnel. Proofs of freshness came late, so both
sites could prove nothing and forwarded every read, 300,000 a second, for the round trip that it takes
to learn a ration. That made the proofs later. Each cache then redialled four times a second, and relays
changed every few seconds, each fetching the missed log again. We read this from the logs and counters.

The budget had been meant to prevent it. But a budget is a number that somebody chose, 6,000 here, and this
home could take perhaps 2,000.

| option | |
|---|---|
| Lower the budget | Needed, but not enough. The burst before any ration arrives does not depend on it. |
| Shrink the budget as the round trip grows | Reasoned, not built. It reacts a round trip late, and by then the proofs are queued. |
| **Send misses to a follower** | Built. A proved floor can be met by any replica that has closed it, and the followers' tunnels were a fifth full. A flood can no longer delay a commit or a proof. |
| **Treat late proofs like none** | Built. The trickle began only after 2 s of silence, and a choked link is never silent. It now begins when no proof is fresh, and is 200 reads a second, not 1,000. |

Our first version passed over a follower that was slow to answer, and asked the next replica. In the
three-site run that spread one follower's overload to all three within a minute. A follower that is
answering anything now keeps its reads.

The evidence is the first five-site run. The follower's tunnel was 78 to 93% full for eight minutes, and
thousands of its connections were redialled. The leader went on committing 30,000 a second.

## Warming

| | |
|---|---|
| One site of 30, from the leader alone | 127 s |
| Two sites of 150, from three replicas | 55 and 74 s |
| Five sites of 150 | about 135 s |

Two changes were made on arithmetic before they could fail. Each cache asked home for its own copy of
each layout, which for 750 is some hundreds of megabytes; one node a site now asks. And each kept eight
blocks in flight whatever the site's size; the window now belongs to the site.

## What we had guessed wrong

- That a cold site could be warmed under a rising load. At this size 1% of the load is already more than
  home's budget, and a forwarded search costs the replica far more than a block does.
- That the full load needed 210 machines. It ran on 68, once hops stayed on a machine.
- That the lag or the dead machine would set the tail. The worst seconds of the last run were those of the
  first bulk update, which changes the same rows as the eleven after it. Ten JVMs on eight cores all meet
  code that they have never run. We did not profile it.

## Still open

The budget does not adapt. Caches that lose a replica all redial it four times a second, which is 3,000
handshakes a second at full size, and no leader has been killed at that size. A p99 of 5 ms takes about 30 of these machines a site.

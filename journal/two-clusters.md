# Upgrading with two clusters in front of one database

## The problem

Nodes of two releases refuse each other, so an upgrade stopped all of them. Every site was down for 35 to 55 s, and the new release raised the folders' format, so there was no way back.

| option | against it |
|---|---|
| A node at a time, in one cluster | Every codec would need a range of versions, for ever. Nodes exchange results, so a release that mends a wrong answer would take the old one's. |
| Stop and start faster | The drain and the start alone outlast a statement's 5 s. From 00d04479 to c8b348c7, one run still lost 15 s of reads and 21 s of writes. |
| **A second cluster beside the first** | Chosen. It costs a second set of machines for an hour, and PostgreSQL decodes twice. |

Only the last was built. Two releases then share nothing but [a few names in PostgreSQL](workings/shared-formats.md).

## Tokens

A token is a position plus an offset, and home nodes [already post offsets](agreeing-on-offsets.md) where any process of their role sees them. So at first sight two clusters agree for free.
They do not. A cluster whose members all answer agrees at once, without the board. After a restart of PostgreSQL each can do so before it has seen the other's claim, and a token with the lower offset seems covered at the other's sites.

| option | |
|---|---|
| Gossip between the clusters | That is a wire format between releases, which is what we wanted to avoid. |
| Each entry says that its whole cluster is agreed | It would save the wait below, but puts membership into the stable format. |
| **While another cluster's publication exists, only a claim that has stood for 2.1 s counts** | Built. A restart of PostgreSQL during an upgrade costs what it does with a home node down. |

The publication is the sign, and not a connection or a slot, since it alone is there on a new primary before the other cluster has reached it. It follows that a cluster which is stopped but not removed keeps costing that wait.

### A cluster that cannot log in

One that had been unable to log in since before it heard of the other went on agreeing with itself, and the manual at first assumed that both can log in.

| option | |
|---|---|
| Take "never looked" for "not alone" | It closes half of the gap, and every reply of a lone cluster would wait 2.1 s after a start with a wrong password. |
| The newcomer refuses while the other shows no claim | A cluster that is stopped but not removed would block it for ever. |
| **Being alone is a lease too, which a session's connection can renew** | Built. Any role may read `pg_publication`. It costs a query a second, and only while home's own role is refused. |

Two more rules follow, both in `Offsets.maySeal`. A newcomer seals only 2.1 s after it has seen its own publication, since the other's lease may last that long. And a node stops sealing 2 s after it has lost the board.
Our first version let it go on for as long as it seemed alone. The model then had a newcomer, with no publication yet, choose a lower offset than those seals had.
While home's role is refused, a session of another database renews nothing, so its replies can wait 2.1 s.

## What else had to change

- **A migration** unpublishes its table from every cluster's publication. Each has its own function for that, so a removal takes only its own.
- **Replica identities.** A cluster that did not want a keyless table would have erased the mark by which the other restores its identity one day. It now leaves alone what another publishes, and `remove` leaves all identities to the last.
- **The seat.** A new cluster reads another's until it has written its own, so it knows of an adoption. `adopt` writes all of them.
- **`pause`** waited for one answer, and now waits for each cluster's.
- **The shared token** stays within a cluster. While there are two, a new session takes no proof from before its login, [as after a bypass](without-home.md). An application without tokens can then move by restarting. Its first read waits one round trip.
- **A wrong name.** `Hello` carries the cluster's name, and is checked before the list of home nodes, or a stranger could have made a lone home node stand aside. A mirror's folder keeps its name too.

The budget of connections needed nothing.

## From the last release

00d04479 posts no offset, so a new cluster would choose a higher one by its clock. A bridge that asks the old one would be code for an old program. But a home node already starts from its `OFFSET` file, and an old cache gives its offset away when it turns a position into a token.
So the changelog has three lines of `psql`.

Our first recipe used a bare position. The old release passes that through and returns a fresh token, so the offset came out too high, with no error. That run shows what the step is for.

Each of these is one run from 00d04479: three home nodes and two caches of each release, 80 ms, 2M rows, and HikariCP through HAProxy at 200 reads and 40 writes a second. Connections moved over, back and over again, and the old cluster was removed.
Meanwhile one user wrote through each cluster in turn, and read through the other with the token.

| | offsets differ | offset taken over |
|---|---|---|
| The pool's statements that failed | None | None |
| Its slowest read and write | 0.4 s, 1.0 s | 0.5 s, 1.0 s |
| Old token at the new cluster | 118 of 134 reads missed the write | 0 of 437 |
| New token at the old cluster | All 135 got `22023` | 0 of 437 |

A restart of PostgreSQL can part the two again, since the old release follows its own rule. We did not try that.

## Tests

`OffsetsTest` fails in its first histories if a cluster ignores the other. `simulate --two-clusters` runs both for real, with readers who take the newest token from either. It needed 282 seeds to find the same planted bug, since the two choose differently only if one has been away.

Of its first 1,000 seeds on fe84cf20, none gave a wrong or stale answer, and **eight failed otherwise.**

| seeds | what happened |
|---|---|
| 223, 407, 415, 636 | No answer in 5 s, with PostgreSQL stopping two or three times within seconds. With the same readers, one cluster was late in 1 of 700 seeds. These four waited in a queue that moved, which the simulator excused only for the first cluster. They pass now that both count. |
| 509, 720 | One Query with a `SET` and a read got `08007`, since home holds back the commit only of a Query that is all reads. One cluster does so too, in 3 of 700. The readers of this mode are the first to send that. Home now [holds that back too](bug-query-that-began-to-write.md). |
| 456 | After two losses of commits, one cluster made tokens a little beyond the log, and the other refused one with `22023`. The first pads the log, which the model does not, so on a real server that should last a moment. For 10 s after home has lost PostgreSQL, such a token now gets an error that does not tell the client to drop it. Accepting it would have let a snapshot seem to cover later writes. |
| 573 | The last home node of three waited its 10 s before it led, and the site was a round short of serving every table at 15 s. |

Seed 573 has since passed with no change meant for it. With those two fixes, 3 of 4,000 seeds failed, none with a wrong answer.

| seeds | what happened |
|---|---|
| 1379 | Both followers fell silent while PostgreSQL was down. Their leader waited for them to owe a receipt, which takes an entry, and so the slot that it would not claim without them. Real processes recovered in 6 s, because the transport ends a silent connection. The election now has that limit itself. We first had the leader step down, but it would then have waited 5 s more to lead again. |
| 2140, 2816 | In a full pool, a read had no answer within 5 s. It [had queued as a write](bug-read-queued-as-a-write.md). |

On real processes, two clusters of three home nodes went through a restart, a failover without their slots, and a stop of 11 s. All 369 reads with the other's token showed the write.

## Time zones within a cluster

`Hello` refused a node with other rules. We had taken those for the JDK's, but they ship in a library, so a patch of the JDK never was refused. A new edition of that library was.

We meant to keep results from passing between editions. That proved needless, and not enough. Every node [follows PostgreSQL's rules](time-zones.md), so all right results are equal. But the catalog carries those rules as *differences from the leader's edition*, which give wrong times on any other.
The differences now name their edition, and a node with another knows only UTC and the fixed offsets. A digest for each zone would keep more reads local during the roll, at some kilobytes in every catalog.
Our first version asked only the node that takes a query whether it knows the session's zone. But a neighbour or a home node may run it, so that one now checks too.
The built-in database has no server to follow, and still refuses.

## `pg_upgrade`

From 17 to 18 with `--link`, announced, under the load above, in one run: PostgreSQL was down for 2.5 s. Statements were held from 0.9 s before that until 0.8 s after it, and none got an error from Tidemark. The pool's own limit of 3 s ended 240 waits.
Reads were back in the site 2.4 s after the start. Nothing had to change.

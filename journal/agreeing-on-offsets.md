# Agreeing on offsets without a quorum

## The problem

A timestamp is a position in the WAL plus an offset, and the mirror's store held the offset. So the gateway lent no connection until Raft had opened that store, and a write depended on a quorum for a copy
that it never uses. With one home node lost, a crash of a second stopped every write.

We first meant only to let the gateway learn the mirror's offset from elsewhere: from the caches, or from another node. Then the mirror lost its quorum too, and that plan fell. A node with an empty or old disk may now lead, and would choose an offset
of its own for a server on which another gateway is still making tokens. **A token with a lower offset than some seal's seems to be covered although its write is not.** The authority had to be something other than any store.

## The options

| option | against it |
|---|---|
| A row in an unlogged table, keyed by the server's start | It puts a table into the user's database, where migration tools find and drop it. Whoever writes it first trusts its clock, and if the row is raised later, every token has to read it again. |
| The comment on the publication, which already [names the primary](adopting-a-primary.md) | Home's role need not own the publication, an event trigger may refuse the comment, and the publication can be made anew within one run. Each needs a second scheme behind it. |
| Only the last leader may choose without waiting, with a larger leap | We could not close the case of an empty node that chooses by its clock on a run which the leader has missed. |
| Always wait 2.1 s on a new server | It is safe and simple. But a switchover of 3 s would then pass the promise of an answer in 5 s. |
| **Claims in the names of connections, with a lease** | Chosen. |

None of the rejected ones was built.

## How it works

Each node posts its claim as the `application_name` of one connection, reads the others' four times a second, and takes up the highest. That needs no right and writes nothing, and no restore can bring an old claim back.
The nodes also ask each other over the network. A claim may make tokens and seals once it is *agreed*:

1. Every member has answered with it, and each has run for 2.1 s. Any proof that a site still holds came from one of those processes, and each has checked the claim against all that it has closed.
2. Or it has stood in PostgreSQL for 2.1 s. A node keeps its right only for 2 s after it last looked, so by then each has either seen it or stopped. Proofs have run out too.
3. Or another node says that it has it agreed, which lends the rest of that node's lease.

The first makes an ordinary restart cost no wait of its own, and works while PostgreSQL refuses home's own role. The second needs no peer. With neither, each reply waits 2.1 s, as it did.

The wall clock only keeps timestamps from falling when nobody remembers how far they had come. It is used by a node that has just started, or was away, and finds no claim. A node that has watched a short restart adds one leap, since a site
must foresee the offset for a `SHOW tidemark.token` that waits through it.

Caches keep what each gateway last told them, and hand it to all. They accept no reign from each other: a gateway takes up a cache's failovers only if those show a later reign than all that it knows. Our first version merged any text,
which would have let an ignorant node's belief in a copy spread to the others.

## Wrong guesses

- We meant to delete the padding of the WAL, and leap whenever a crash of one server process had lost the log's end. But a site turns a position that names its server into a token with its own catalog's offset. After a leap
  within one run, seals that are still on their way would close that token. So padding stays for losses of up to 16 MB, and any leap within a run starts a new history. That takes a node with no memory which comes up first.
- A lease that had lapsed was at first renewed by any reading that showed nothing higher. A higher claim can have come, been agreed and gone meanwhile, so it has to be agreed again.
- The site now checks every token that PostgreSQL computes for it against home's. We wrote that as `... IS NULL OR true`, which PostgreSQL folds, side effects and all. Seven tests failed.
- A node that had lost its file was to learn the last offset from its store. But the board is read first, and that claim stood. If quick failovers had taken the offset as far as the clock's, the new server got the same
  offset as the old one. A token of a lost commit, which a site had made from a position and home had never seen, then got `22023` until the first seal. One seed of the simulator in 4,000 found it.
  We suspected the new look for other clusters, which had no part in it. The store's offset now raises a claim that has been made already. A node that has lost its store too still has only its clock and the caches to go by.

## What it gained and cost

- `proveSilence`, the foreseen offsets in the catalog and the offset in a login's answer are gone.
- With two of three nodes down, a restart of PostgreSQL costs one wait of 2.1 s. It was one for each reply.
- A site whose log has missed two restarts shows a true token, where it gave `08007`.
- Each home node has one more connection, and four reads of `pg_stat_activity` a second.
- With a node down, the mirror's first seal on a new server also waits 2.1 s.

`OffsetsTest` plays 300 histories of pauses, cuts, lost memory and wrong clocks. It fails if the notice is 1.5 s or the lease 3 s. It does not fail without the check that the *other* members have run for 2.1 s, which rests on the argument above.
The simulator runs the same classes, and found that a reply which waited for its token in the midst of a group was taken for a running statement, and so passed 5 s.
It did not catch, in 200 seeds, a planted bug that used one server's offset for the next, since the board is read again within moments. `TokenMakingTest` catches that one.

## A node that has lost all memory of quick restarts

Each restart adds a leap, so quick ones take the offset past the clock's. A node with an empty disk then guesses too low, and valid tokens get `22023`. This is still open. Two fixes were thought through and not built.

- A margin on the clock's guess gains nothing, since the lost offset began with the same margin.
- Raising the offset to a client's token would let any made-up token start a new history in every site, and use up the timestamps.

We then built a third: no offset is agreed until the clock's guess has reached it. That made `OffsetsTest.aNodeThatHasLostItsDiskOutdoesTheTokensOfQuickRestarts` pass. But in both sets of 300 histories, a node then failed to agree once all faults had ended. One node's fast clock is enough to keep the others waiting, with every write. Even with true clocks, a restart would hold replies for up to 4.1 s, which is the time that the clock takes for a leap. We undid it.

The offset passes the clock's only if PostgreSQL has restarted more than once in 4.1 s, on average, since a node last went by its clock. What is left to try is a reserve of offsets that is written into PostgreSQL ahead of their use.

# Adopting a primary: what tells a copy of its disk from the real one

## The problem

A copy of the primary's whole disk has its system id, its timeline and Tidemark's slot. Home let such a host take over while the primary was down, since a shared disk that moves to another machine looks the same.
Three fixes ([one](bug-copy-took-over.md), [two](bug-copy-answered-first.md), [three](bug-copy-beside-a-primary-without-its-slot.md)) narrowed that, and each left a way in: the primary only had to be down, or slow for 3 s.
The writes that the copy lacked were then gone, and `status` said nothing.

Nothing on the two servers can decide it, so a person must. That left two questions: where the answer is kept, and how a home node that knows nothing finds out that there is a question.
The second matters because any one home node is to pass statements through, with an empty disk and no peer.

## Options

These were reasoned through. Only the last was built.

| Option | Verdict |
|---|---|
| The command talks to the home nodes, which note it in `TIMELINES` | It needs each node's machine, and one that is down misses it. That is the very bug of the node that missed a way back. |
| Restart with a URL that lacks the old host, as before | The same, and it takes three restarts. A node that began to treat that as an adoption for all would let one wrong URL move the cluster. |
| A node that knows nothing waits until every listed host has answered | Sound, but a new node could not start while a standby is down. |
| Compare the slot's position, or the WAL's, with what home has seen | A copy that is idle falls behind, but one that takes writes passes. A crash also sets the real slot back. |
| A table in the user's database | It must be kept out of the publication, and a role that may not create tables could not have it. |
| **A comment on the publication** | Chosen. Home's role owns it, every copy and standby carries it, and `postgres remove` takes it away. |

## The design

The comment is the *seat*: the host, the timeline and the run of the server at which home last used this database, and the number of the last adoption. Each home node keeps it current, over the connection that it opens every second anyway.

- **A copy names its original.** It has the same timeline, another run, and a listed host that is not its own. A node that has never heard of that reign notes it as the original's, and the usual rules refuse the copy.
- **The same run at another address is no copy,** since a copy has to be started. So an address can move while home is down.
- **An adoption outranks every timeline.** It is part of a reign, so `TIMELINES`, the gossip between nodes and the rule against former primaries needed no new logic. Standbys inherit it, so their promotions count as before.
  It is also the way back to an earlier timeline, and a node that was down reads it from the server when it returns.
- **Its number is the server's clock,** or one more than the last if that is higher. A plain counter would tie when a copy from before one adoption is adopted in turn.

Two more ways in turned up in reading, and were closed. A copy took over as soon as the real primary came back as a standby, as it does for a moment under some failover tools. And a second name of the primary kept its right after it had moved to a standby.

## What went wrong

Without the slot's say, the order of the first looks decided between a promoted standby and a former primary that had been rewound to the same timeline, and the rewound one won. `homeUsesAPromotedServerIfTheOneThatItKnowsHasLostItsSlot` caught it. The slot still orders those looks.

Home sometimes makes the publication anew, and an upgrade does too, which loses the comment. A host that had been set aside would then have outranked the one in use. A node now carries the number over, and writes it back.

## Cost, and what is left

- A shared disk that moves to another listed host needs the command. Behind one address that moves with it, it does not.
- So does a server that both restarts and changes its listed name, unless its old name still leads there. That is byte for byte a copy.
- A standby that has not replayed an adoption is not followed when it is promoted, just like one that has missed a timeline. It lacks what was written since. That lost writes, and [was changed](bug-standby-without-the-adoption.md).
- A copy from before home first wrote the seat can fool only a node that knows nothing. [Setup now writes one](bug-copy-from-before-the-first-seat.md).

**Tests.** `PrimaryChoiceTest`, in which two expected failures now pass, and `FailoverTest.aCopyOfTheDiskIsUsedOnlyOnceItIsAdopted` on real processes. The class was called `Succession` in the earlier entries.

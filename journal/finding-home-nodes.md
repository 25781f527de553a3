# Finding the home nodes, and replacing one

## The problem

Raft knew its members by name and address, and every node had to be given all of them. A lost machine's successor needed its address, or a restart of every node. A cache whose list lacked the leader never became ready.
Once [the mirror needed no quorum](a-mirror-without-a-quorum.md), no answer depended on the list. It decides only whom a node dials, and whether it may evict the slot's holder without asking.

## The options

We built only the last, so there are no figures.

| where the list lives | why not |
|---|---|
| In the mirror's log | A node whose disk is full has no log, and still passes statements through. A cache needs the list before it has any log. |
| In PostgreSQL | Caches cannot reach it. |
| **In each node's memory. Every node asks each home node once a second, and the higher version of a name wins.** | It is lost if all restart, so each `db` setting must still lead to one running node. |

A newcomer is admitted by the election and not by that exchange, because only there does it say which database it mirrors. Otherwise one wrong line in another cluster's settings would have our caches send their writes to that cluster's PostgreSQL.
With TLS it must also have shown a home node's certificate. So leaving a name out of `db` no longer keeps its key from joining.

## Addresses

A configured address may lead through a router that translates addresses, or through the link emulator of `dev`, and the node's own would then fail or go round a cut. We first thought to tell a move from a translation by comparing the home nodes' lists.
That fails once all of them have been corrected and only a cache's list is old. So a node keeps its configured address while that answers. After 3 s of silence it tries the two in turn, but only if it has reached some home node at that node's own address.

An address with no name is asked on a network of its own, since connections and certificates go by names. A cache that has only such addresses waits before it builds its parts, because a dozen of them assume a list that is not empty.
Home nodes that know each other only so cannot tell that one is missing. Two that start before the one with the latest copy therefore lead at once, which can cost a comparison.

## Forgetting

We considered dropping a name after ten minutes of silence. A node that had been cut off for that long would then think itself a majority, and evict the real leader at every try. So only `status --forget` drops one.
A dead name that stays costs little: the majority is larger, and a node without one goes by the slot.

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
With TLS an operator must also have [vouched for its name](#whose-word-admits-a-name).

## Whose word admits a name

At first a home node's certificate was enough, so [a lost machine's key could not be shut out](bug-who-is-a-home-node.md).

| option | against it |
|---|---|
| A list of revoked names | It is off until someone writes it, and has to outlast the loss of every disk. |
| Each node goes by its own `db` alone | One address would no longer lead to the rest. |
| Trust whomever a trusted node trusts | Nodes that restart in turn teach each other the name again, for ever. |
| **Trust the names in one's own setting, and in the settings of those** | Chosen. A node passes on only what it was itself given. |

An address with no name vouches for the node that answers there. The address that a newcomer claims would prove nothing, so its knock starts a search. A dead node's last setting still counts, until a reload or `status --forget` strikes the name.
A node that all the others refuse closes its copy, or it would take the slot whenever it found that free. Without certificates anyone may still join, since anyone could take a listed name.

## Two processes of one name

Connections go by names, and the newest won, since a peer may have restarted. Now each end tells which process it is, and one that has been heard in the last 1.5 s keeps the name. Addresses would not do, since a scheduler gives both the same host name.
Nor would the time of starting, since the old machine may have been frozen or restarted.

The loser is told where the winner is. It stops talking to all other nodes, and asks the winner again four times a second, so it stays aside even when no third node is left. If the winner stops, the loser takes over, which costs only its catching up.
Two that no third node has ever heard together do not find each other. The one without the slot then says that it hears no leader.

## Addresses

A configured address may lead through a router that translates addresses, or through the link emulator of `dev`, and the node's own would then fail or go round a cut. We first thought to tell a move from a translation by comparing the home nodes' lists.
That fails once all of them have been corrected and only a cache's list is old. So a node keeps its configured address while that answers. After 3 s of silence it tries the two in turn, but only if it has reached some home node at that node's own address.

An address with no name is asked on a network of its own, since connections and certificates go by names. A cache that has only such addresses waits before it builds its parts, because a dozen of them assume a list that is not empty.
Home nodes that know each other only so cannot tell that one is missing. Two that start before the one with the latest copy therefore lead at once, which can cost a comparison.

## Forgetting

We considered dropping a name after ten minutes of silence. A node that had been cut off for that long would then think itself a majority, and evict the real leader at every try. So only `status --forget` drops one.
A dead name that stays costs little: the majority is larger, and a node without one goes by the slot.

# A cancelled write ran on, and committed

A tester of clients found two ways, each with an `INSERT` that had to wait for a lock.

## The statement was still on its way

A value of 30 MB takes seconds to cross from a far site. The cancel overtook it, and reached PostgreSQL while that was reading the `Bind`. PostgreSQL
ignores a cancel then, and nothing repeated it. A direct client rarely meets this, since its statement has arrived by the time its own write returns. The same
could happen while a group waited for an objection's round trip.

| Option | |
|---|---|
| Send the cancel behind the bytes | It could never stop a statement with a long pipeline queued behind it. |
| Have the site repeat it until the answer comes | A repeat that crosses the answer hits the pipeline's next group, and the write may commit between two repeats. |
| **Have home keep it until the group has failed or been answered** | Built, as `Cancel`. |

The first two were only reasoned about. While home keeps a cancel, it sends no `Execute` or `Query` as it is. It first has PostgreSQL describe a portal that does not exist,
so that PostgreSQL itself fails the transaction and skips the rest, and it gives the client that error as `57014`. For a message that has already
begun to leave, it repeats the request every 100 ms, until 300 ms after the last byte. It stops then, so that a routine which catches the cancel is not hit
again. A stream sends one more segment ahead of a cancel, so that home always has some of the group by then. A cache likewise keeps
a cancel for a statement that it is still receiving.

The cost is a line about that portal in PostgreSQL's log.

## The request went to another cache

A cancel comes on a new connection, and a load balancer that takes turns gave it to a cache that did not know the key. Ten bits of the process id now
come from the node's name, and `CancelRelay` passes a request to the neighbours whose names fit. Telling all of them would let a stranger's one packet
cause 150. The request's connection stays open until the owner has acted, or for a second, since drivers take its closing for leave to go on.

`CancelsTest` shows each.

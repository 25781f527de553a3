# Permits: how home knows that a site still wants a statement

## The problem

A site must answer within 5 s, so it gives a stream up without home's consent. Its client then writes through another home node. [The first node must not start the old write after that](bug-late-write-after-a-pause.md), though it may have been paused or cut off, and has heard nothing.

## Options

These were reasoned through. Only the last was built.

| Option | Verdict |
|---|---|
| End the session, and do no more | It is needed, and is done. But a pool tries again on a new connection, and that write would be undone just the same. |
| Have home ask the site before each write | It is exact, and doubles the cost of every write. |
| After a stall of its own, have home read all that waits before it starts anything | It misses a cut, a carrier that holds packets back, and a write that waits in the pool's queue. |
| Put a deadline by the wall clock in each request | Clocks need not agree. |
| Keep a number for each session in PostgreSQL, and check it in each transaction | It needs a table in the user's database, and a write for each write. It would not cover the new connection. |
| **Have the site hand home's own clock back** | Chosen. It costs no round trip. |

## The design

Each answer to a ping carries a reading of home's clock. The site knows that the reading was made before it heard it, and it knows for how long after that it will keep each stream, whatever happens. So it sends both back, with each segment and each ping.
Home compares that with its own clock. A delay anywhere can only shorten a permit.

A permit has two terms:

- **For starting**, it ends 100 ms before the site could first give the stream up. That is 1.2 s after it last heard from home, or the stream's own deadline unless home has vouched for it. A statement without a good permit is not refused. It waits for the next, which comes within 200 ms on a sound link.
- **For running**, it ends when the site will have given the stream up if it has heard no more, and its client's next try could have reached home. Home then stops what PostgreSQL is running. An idle transaction cannot commit without a permit, so it is kept for the 6 s that it had before.

A permit crosses the link twice, so a fixed 1.1 s would never arrive alive over a round trip of a second. The site therefore stretches its own patience to the round trip and 700 ms. It takes the round trip from the quickest recent pings, since a node that wakes answers many old ones.

A queued write whose permit has lapsed gives its connection straight back. Otherwise the queue of a site that is cut off would take the whole pool for 5 s.

A paused virtual machine's elapsed time may stand still, so home's clock here also counts leaps of the wall clock.

## What is left

- A statement that PostgreSQL is already running can commit until the cancel reaches it. A direct connection that is lost has the same window, and a longer one.
- A site also gives up after 1.2 s on a node whose connections are refused, which as a rule is dead. If it lives and still reaches PostgreSQL, it starts nothing, but stops what is running only after 4 s.
- A forwarded request that the application has already got is the application's. Home closes its connection.

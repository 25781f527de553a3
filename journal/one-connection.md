# One connection for both kinds of database

Sessions in front of PostgreSQL were built beside those of the built-in database, with a connection class of their
own, and only the built-in ones were rehearsed before a node opened its ports. In a rolling restart in front of
PostgreSQL, each node had a p99 of 100 to 120 ms in its first second with clients, and 2 ms otherwise.

There is now one `Connection`, which drives a `Dialogue` of either kind, and so does the rehearsal. It plays
both, since a node learns only from home which it has. It also connects anew and sends a write now and then,
because the first of those loads classes on a loop that other clients are waiting for. The restart has not been
timed again.

## The shortcut was not ported at first

The built-in database answered Bind, Execute and Sync straight from the received bytes. Doing that in front of
PostgreSQL seemed to mean repeating every check of whether the site may answer, which is where wrong answers have come from.
A profile of hits, with a backend that costs nothing, had these shares of the session's step:

| Part | Share |
|---|---|
| Cutting up and reading the four messages | 30% |
| Bind, with its values | 22% |
| Execute | 17% |
| Writing the reply | 8% |

So the general path was made cheaper instead, which serves unnamed statements and transactions too: the usual
Describe, Execute and Sync are recognised and not copied, and a run keeps its one portal in a list. A hit then
allocated 2,028 bytes where it had taken 2,716, the client that played it included, and the messages had 18% of the step.

## One inbox

There were three ways to read a client's bytes: a decoder for each kind of database, and the shortcut's own. We had kept them
apart because the built-in messages remember what a look ahead has parsed, and the routed ones keep their bytes to pass on. But
both can be subclasses of one `Request`, which holds the bytes and the names. One `Inbox` now cuts, bounds and queues them, and
recognises the usual Bind, Describe and Execute for both fast paths. That removed 300 lines.

The built-in shortcut now runs on queued requests, so it copies each Bind and makes four small objects that it used not to. We did not time that.

Requests are cut only between steps, and never by a look at the queue. Cutting one may lend its text to a parser's thread, which must
not happen under a look ahead.

Routed reads then got [a fast path that repeats no check](cost-of-a-routed-read.md#repeating-a-read).

## One clock

Routing read the system's clock in thirty places. It now asks the gateway's scheduler, and is handed its randomness, so the architecture test's
ban covers it. A clock of its own would not do, since the writes in a shared token are stamped by one part and aged by the other.
It still schedules on Netty's executor, which a simulator would have to stand in for.

## Routing in layers

Routing was one package of 56 classes, most of them in one cycle, because every part held the `Router` and threw `LocalRun`'s reasons. The session's data is now a class below the router,
and the reasons are at the bottom. That leaves four layers, `text`, `state`, `passage` and `local`, each of which uses only those before it. The price is some 280 lines of imports, and members
that had to become public. We let the compiler name those, so that nothing else was opened.

## What is still written twice

- **Namespaces and settings.** They share a name more than a job. The built-in namespace forks for a look ahead and holds portals, while the routed one
  tracks changes that PostgreSQL has yet to confirm. The built-in settings are a closed list, and PostgreSQL's are open.
- **HTTP queries.** They differ in how they type values and print doubles, so one cannot go without users seeing it.
- **Passes over a text's words.** The pass that finds its traits now also finds its statements and its token. The others are made once for a text, and only
  if they are needed: for the parser, for times in strings, for its redacted shape, for what it mentions, and for whether it can do harm. We had expected them to weigh on
  simple queries, whose texts are nearly all new. But under `pgbench -M simple` the traits took 1.3% of a cache's time, and the parser's pass 1.8%.

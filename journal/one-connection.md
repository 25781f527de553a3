# One connection for both kinds of database

Sessions in front of PostgreSQL were built beside those of the built-in database, with a connection class of their
own, and only the built-in ones were rehearsed before a node opened its ports. In a rolling restart in front of
PostgreSQL, each node had a p99 of 100 to 120 ms in its first second with clients, and 2 ms otherwise.

There is now one `Connection`, which drives a `Dialogue` of either kind, and so does the rehearsal. It plays
both, since a node learns only from home which it has. It also connects anew and sends a write now and then,
because the first of those loads classes on a loop that other clients are waiting for. The restart has not been
timed again.

## The shortcut was not ported

The built-in database answers Bind, Execute and Sync straight from the received bytes. Doing that in front of
PostgreSQL would repeat every check of whether the site may answer, which is where wrong answers have come from.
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

## What is still written twice

There are still two decoders, two inboxes and two HTTP queries. The built-in ones keep what a look ahead has parsed
on each message, and the routed ones keep the bytes to pass on. The HTTP queries differ in how they type values and
print doubles, so one of them cannot go without users seeing it.

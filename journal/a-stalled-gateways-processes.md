# Who ends the server processes of a gateway that has stalled

A paused gateway's kernel keeps its connections alive, so [their locks stayed](bug-locks-of-a-paused-home-node.md). Something outside that process has to end them.

## Options

These were reasoned through. The last was chosen, and the first was tried later.

| Option | Verdict |
|---|---|
| Set `idle_in_transaction_session_timeout`, and have a living gateway keep restarting that clock | It would serve a lone node too. But the clock runs only after a `ReadyForQuery`, so it misses half a batch, a `COPY` and a statement that waits for a row. It also takes over a setting that sessions read and set. |
| Have the kernel kill a node that stalls, by a timer | It turns every long pause into a crash. |
| Keep a statement waiting in PostgreSQL that ends the others when a heartbeat stops | It takes a connection for each role, and holds a snapshot for ever. |
| Have the site name the process of each stream that it gives up | A gateway can stall after it has sent a statement and before it has told the site where. |
| Demand `pg_signal_backend` for home's role | Existing installations lack it, and it does not cover superusers' sessions. |
| **Gateways tell each other their processes, and the logins of those** | Chosen. Any role may end its own processes, so it needs no new right. |

## The design

Each gateway sends the others a sign of life ten times a second, and its whole roster when that changes. A new connection is announced before any session's statement runs on it.

Silence alone proves little, since home nodes can be cut off from each other while all of them serve the sites. So it takes one of two more signs:

- A site says in its pings that it has given up a statement there. Its client may now try again, so the gateway lends no connection until the old processes have been told to end.
- The silence has lasted 4.5 s, and PostgreSQL shows that the node has stopped using its entry on the board.

Idle connections are ended too. That closes the last gap of [the permits](permits.md): a gateway that was paused between checking a permit and writing to its socket wakes to find the socket closed.

A process that started after the silence began has only been given the same id, and is spared. So is one that waits for a synchronous standby, until a later try.

## What is left

- A lone home node that is paused keeps its locks, as do all home nodes if they are paused together.
- If home's role may not signal a role's processes, and that role cannot log in just then, they stay until it can, or until another node has [a free connection of it](bug-locks-of-a-role-at-its-limit.md).

## PostgreSQL's own timeouts, tried

Only the first option could serve those two, so we built it. Every pooled connection started with `idle_in_transaction_session_timeout` and `idle_session_timeout` at 8001 ms. The gateway restarted both clocks each second with a Sync.

Both expected failures then passed, the one with a session's advisory lock too, and a living node's transaction outlasted 10 s of idleness. But four other trials failed, in one run each, so it was not kept:

| Trial | Result |
|---|---|
| `SHOW` of the timeout | It gave `8001ms` for `0`, which is a new wrong answer. |
| A role's own default of 3 s | Ours replaced it. |
| A timeout of 3 s that a transaction sets for itself | Its lock was still held after 6 s, with no fault. Home does not know that value, and went on restarting the clock. |
| A pause after an Execute and a Flush | The lock stayed, since no clock runs before a `ReadyForQuery`. |

The second could be mended. The first and third need the timeout to be set after each group and taken back before the next. That adds two statements to every statement of a transaction, still misses half a batch, and was not built.

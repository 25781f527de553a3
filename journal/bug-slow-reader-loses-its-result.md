# A client that read slowly lost its result after 19 minutes

**Found by** a tester of clients, in the fix for [a home that loses power](bug-locks-of-a-powerless-home.md).

**How it showed.** A `COPY` of 200 MB was read at 10 KB a second without a pause. After about 1,100 s PostgreSQL ended the connection, and the client got `08007`.

**Cause.** To keep PostgreSQL's `tcp_user_timeout` from firing, a paused connection read 85 KB a second, whatever its client took. Once 96 MB waited at home it stopped, and the window then stayed shut for over 10 s.

**Fix.** Each sip has to empty the socket, so `Sips` makes the socket small, 2 KB, once its reader has been behind for a whole period. It then reads 8 KB every 3 s. The socket gets its size back when the reader has caught up.

I first tried that with bare sockets, with a timeout of 3 s and a sip every 0.9 s for 20 s. Buffers of 2, 4, 8 and 16 KB each lost none of 18 connections, with segments of 1,448 bytes, 8,948 bytes and loopback's own.
All ran at full speed again afterwards.

| Other way | Against it |
|---|---|
| Take the timeout off again | A home that loses power would hold its locks for 15 minutes. |
| Take it off for statements that only read | A read's lock holds up a migration too, and all that queues behind it. Most loans would need one more round trip. |
| Spool the surplus to disk | A stalled client could fill home's disk. |

**What is left.** A client that takes less than about 3 KB a second still falls behind. It is disconnected once the budget below is spent, which takes one such client hours.

## A crowd of them filled home's heap

The same tester paused 150 clients in a `COPY TO`. Home grew to 3.3 GB in under four minutes, and an ordinary bulk update then ended it with `OutOfMemoryError`. The 96 MB were for each connection, and outside every budget.
Each may now hold 1 MB, and beyond that all share a thirty-second of the heap, or 96 MB if that is less. `SipsTest.stalledReadersShareOneBudget` shows it.
In a rerun of the tester's crowd and updates, home lived, and 178 copies were still running after 275 s.

**Tests.** `SipsTest` runs a reader of 4 KB a second for a day of simulated time. `SessionDetailsTest.postgresDoesNotTakeAClientThatStopsReadingForASilentHome` now stalls for long enough to need the small sips on a real socket.

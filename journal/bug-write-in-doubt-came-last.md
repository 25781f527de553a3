# A write whose connection to PostgreSQL was lost replaced its client's next write

**Found by** the developer of [an earlier fix](bug-write-in-a-stopped-servers-socket.md), who listed a frozen machine as what was left.

**How it showed.** No freeze was needed. A proxy broke home's half of a connection under an `UPDATE`, and gave that to PostgreSQL later. The client got `08007`, its next write was confirmed, and the first then replaced it.

**Cause.** There were three. Home did not look for the process of a connection that had been lost, but only of one that it had closed itself. It forgot a process once PostgreSQL had been out of reach for 2 s. And nothing made the next write wait until the old one had been stopped.

**Fix.** A write that is given up is in doubt until its process is seen to have gone, or has been sent the signal to end. Gateways tell each other of those, and none starts a transaction of that role meanwhile, unless it is a lone read (`Doubts`). It waits for up to 3 s, and then gets `53000`. A pinned session ends instead.

The wait comes after the pool has lent a connection. So an outage gives the same errors as before, and a write waits only for the doubts that are older than it.

**Not chosen.**

| Option | Why not |
|---|---|
| PostgreSQL checks a deadline before each write | A machine can freeze just after the check, and a virtual one may wake with its clock behind. Every write would pay. |
| Hold back one site's writes | A client may try again through another. |
| Hold back every role's | One process that cannot be ended would stop all writes. |

No scheme keeps the old write from starting when a machine wakes, since its process may run before any packet arrives. It can only be kept from coming last.

**Cost.** After a client hangs up under a write, its role's writes wait for a look or two at `pg_stat_activity`, or over 250 ms if the process ignores a cancel. While such a process waits for a synchronous standby that is down, they get `53000`. After a freeze of 12 s with all packets dropped, nine retries through three home nodes were confirmed about 4 s after the wake, twice, and none was undone. We did not measure how much of that delay is new.

**What is left.** Another role, a direct connection and a transaction that was open already do not wait. A doubt ends 5 s after its own gateway falls silent, after a minute in which the process was seen and could not be ended, or after 2 s in which PostgreSQL refuses home's own login. Each bound keeps a fault from stopping a role's writes for ever.

**Tests.** `WritesInDoubtTest`. Without the fix the row ended with the old write's value, for a new session and for a pinned one. `aWriteInDoubtReplacesNoOtherRolesWrite` is expected to fail.

# An address moved to another server, and home used both

**Found by** a tester of the operator's tools.

**How it showed.** The URL had one address, which was pointed at a promoted standby while the old primary lived on. New connections of the pool
went to the new server, and the mirror stayed on the old. Sessions did not see their own writes, and `status` said that nothing was wrong.

**Cause.** We took a host for a server. Only URLs with several hosts were watched, and only over connections that stayed open.

**Fix.** Every connection of home's own or of the pool asks which run of which server it has reached. One of home's own that finds another primary than
the host last led to closes all connections to that one, so the mirror starts again on the new server. For a minute the old server is refused,
since a cached name may lead back to it. Copies and repairs read only from the server that is followed. An idle pool would never dial, so each home node also opens a connection every second.

The roll call now compares those servers too, and not only when two URLs share no host. So a home node whose `localhost` is another PostgreSQL
than the others' takes no part. It used to ask PostgreSQL during the roll call, which a silent server would have held up.

A tester broke the first form of this in three ways.

- The latest dial won. So an address that strayed to a former primary for a moment had home leave the real one for a minute, and confirm writes on the wrong one. A lower timeline is now refused until the
  address has not led to the higher for a minute. If it goes to and fro on one timeline, neither server is used.
- A watch kept its connection to a standby whose name had moved. Each listed host is now dialled every second too.
- Each dial ended with a reset, which PostgreSQL logged. It now says goodbye.

**What is left.** For up to a second after the move, a home node that has not dialled since can confirm a write on the old server. Only a new connection shows where an address leads,
so we built the one thing that could close that: each reply waited for a login that began after it. One client inserted rows, a standby was promoted, and the address moved 0.5 s later. These are single runs on a busy machine, with no TLS and no password.

| | Writes lost before the move | Lost after it | Median write | Logins a second |
|---|---|---|---|---|
| A dial every second | 143 | 46 | 4.6 ms | 1.5 |
| A login before each reply | 38 | 0 | 17.2 ms | 58 |
| A dial every second, with the address [moved first](bug-address-moved-to-a-standby.md) and the promotion 2 s later | 0 | 0 | 4.5 ms | 1.4 |

The attempt failed, since confirmed writes were still lost. The loss begins at the promotion, and until the address moves nothing that home can reach [shows it](bug-successor-out-of-reach.md#what-has-no-fix). The attempt only shortens that time,
and has PostgreSQL start processes without pause for every user. So we took it out, and made the other order safe. `FormerPrimaryTest.isNotUsedForAMomentAfterItsAddressHasMoved` is expected to fail.

**Cost.** One login a second from each home node, and one more to each host if there are several, which `log_connections` shows. A server of a lower timeline at the same address, as after a restore, is refused for up to a minute. An address that is moved back within a minute to a
server that has not restarted is refused until that minute is over.

**Tests.** `FormerPrimaryTest.isLeftOnceItsAddressLeadsToItsSuccessor`, `SuccessionTest`, and `ClusterIdentityTest.mirrorsMustLeadToOneDatabaseEvenAfterAnOrderlyStop`.

**Asking for the timeline at each login broke `check`** on a server that refuses the WAL's functions, as Aurora does until `wal_level` is logical. `InstallationTest.eachManagedServiceIsToldItsOwnRemedies` caught it. Such a
primary now counts as being on the first timeline. A `CASE` cannot guard the call, since PostgreSQL checks the right to every function before it runs any.

# Cancelling and terminating by the process id of a login

## The problem

Knex gives up a statement with `SELECT pg_cancel_backend($1)` on another connection, and hands it the process id that its driver got at login. Through a site that id is the cache's own, so PostgreSQL gave false and a warning,
which Knex ignores. A write that waited for a row's lock, and that its application had timed out, committed in 3 of 3 tries once the lock was free. We had [listed this as a small difference](bug-small-differences-of-sessions.md), but it is a write that its client believes to have failed.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Put the id of the session's present process in the call | The session may end its transaction while the call travels, and the signal then hits whoever has that connection next. A statement that waits in the site or for the pool has no process at all. |
| Act on PostgreSQL's warning "PID … is not a PostgreSQL backend process" | It would catch a call at any depth. But it names neither the function nor the role that called it, comes after a false that may have been used already, and `client_min_messages` hides it. |
| Rewrite every call, as for `tidemark.use_token`, so that it reports its argument | The result and the `42501` depend on the target, which the site would learn only afterwards. And any client could write the same report by hand. |
| Answer in the site, by the roles in its catalog | It needs no round trip. But it is a second copy of PostgreSQL's rule on data that may be 2 s old, and a refusal could not fail a transaction that PostgreSQL holds. |
| **Find the session, let PostgreSQL judge, and signal on the call's own row** | Chosen. |

## The design

`Signals` looks only at a statement that is one call, with an id of 2^30 or more as a literal or a parameter. Anything else goes to PostgreSQL untouched, so real ids work as before.

The site first asks the caches whose names fit the id for the session's role and secret key. An unseen query then runs just before the call, in the caller's transaction, and fails unless `pg_has_role` and `rolsuper` allow what `pg_signal_backend` would.
The call itself runs unchanged, so PostgreSQL checks its name, its types and the right to execute it, and skips it after an earlier error. Its row is the proof that all of that passed. The site then sends the signal with the secret key, turns the false into true, and holds the
remaining replies until the target's cache has acted. A cancel is the one that a driver's request gives, and a termination is the eviction of `sessions --end`. Neither names a process of PostgreSQL's.

## Ids are not unique

Ten bits of an id come from the node's name, so at 150 caches some share them, and each counted its sessions from 0. The secret key told those apart, but this call has none. So a node now starts counting at a random number, and the site
signals only if every cache that fits has answered and exactly one has the id. An id of a session that has ended, or of another site's, can still be some other session's here, as a stale id can in PostgreSQL. By arithmetic, with 5,000 sessions on each of 150 caches, that is so for one id in 1,400, and the same share of live ids is ambiguous and gives false.

## What is left

A call inside a function or a larger query, at another site or on a direct connection gives false with PostgreSQL's warning, which is the truth. PostgreSQL's log has that warning for the calls that work, too.
`pg_terminate_backend` with a timeout returns when the cache has ended the session, and home rolls it back half a round trip later.

`SignalsTest` compares the rule with PostgreSQL's for six callers and two targets.

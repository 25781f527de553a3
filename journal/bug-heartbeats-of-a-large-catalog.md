# Heartbeats took a third of a core in a database with 10,000 views

**Found by** a tester of [the fix for edits by hand](bug-policy-edited-by-hand.md), at 90 writes a second.

**Cause.** Each heartbeat hashes catalogs that grow with the views. Heartbeats could come every 2 ms, whatever they cost, so nothing but their two connections bounded that work.

| Option | |
|---|---|
| Leave a large `pg_rewrite` to the sweep | Sites would show rows after a token that hides them. |
| A tripwire for that catalog | We know of no function that keeps a list from its cache. |
| **Space the heartbeats by their cost** | Chosen. Each still sees all that it did. |

**Fix.** A glance reports how long it took, by PostgreSQL's clock. Heartbeats are kept apart by ten times what the quickest of the last 32 took beyond 1 ms, and by 250 ms at most.

**Cost.** With such a catalog, a read waits longer for its own write. These are single runs with 10,000 views and a direct write every 10 ms, at a site 20 ms away. The machine's load was about 50 on 32 cores.

| | The heartbeats' share of a core | A write | Its read |
|---|---|---|---|
| 0.3.0, which did not hash the rules | 0.28 | 37 ms | 9 ms |
| Now | 0.17 | 62 ms | 79 ms |

The tester had seen 0.07 for 0.3.0, and we have not explained the difference. We did not measure the build in between.

**Since then** heartbeats [no longer look at the catalog](catalog-in-the-stream.md), and the spacing has gone with its test.

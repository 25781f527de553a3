# pg_upgrade refuses the slot

**Found by** a tester of the tools. It is not fixed.

**How it showed.** Home and PostgreSQL 17 were both stopped in order. `pg_upgrade` to 18 then stopped at its checks, as the slot had not consumed its WAL. It had changed nothing, and it worked after `postgres remove`.

**Cause.** From 17, `pg_upgrade` carries logical slots over, and insists that nothing is left in them. Ours is confirmed only up to the start of the last sealed commit, on purpose: a new stream must repeat that commit,
which is what tells a restored server from the one that was followed.

| option | against it |
|---|---|
| Confirm everything when home stops in order | That proof is lost, so each restart of home compares every table. Any write after home has stopped makes `pg_upgrade` refuse all the same. |
| Drop the slot when home stops in order | Likewise each restart costs a comparison, and a node cannot tell its own restart from the cluster's end. |
| Confirm everything when PostgreSQL shuts down | The same loss at each restart of PostgreSQL, and it does nothing if home stops first. |

These were reasoned, and none was built: each trades every ordinary restart for a step in a rare, planned one. The manual has that step.

**Later.** [An announced upgrade](planned-stops.md) has home drop the slot while it runs, so home no longer stops.

# A hidden `pg_class` pinned sessions for good, or kept them out

**Found by** a tester of the latest fixes. I found the last two by listing all that the pool's statements name.

| Withdrawn from `PUBLIC` | How it showed | Cause | Fix |
|---|---|---|---|
| `pg_class` | A session that had released its advisory lock stayed pinned, and the fifth on a pool of 4 got `53000`. With a login trigger, nobody could log in. | [Carrying `lastval()`](bug-lastval-in-a-full-pool.md) had added it to the query of what a connection holds. | The query asks `to_regclass`. |
| `pg_locks`, `pg_depend` | With any login trigger, nobody could log in. | [The earlier fix](bug-hidden-catalogs.md) covered that query after a transaction, but not after a login. | The connection is taken to hold everything if the trigger's code could make anything, and otherwise nothing. |
| `pg_stat_get_activity` | Nobody could log in. | That fix took the database's id from it. | The login's query asks `pg_get_object_address`. |
| `pg_shdepend` | Nobody could log in. | The login's query reads it for the owners that may not use PL/pgSQL. | The query is run again without that part. |

**Cost.** For the second and the last, each new connection leaves errors in the server's log.

**Tests.** In `SharedPoolTest`: `aRoleThatLacksARightWhichThePoolCanDoWithoutIsNotPinned` and `aRoleThatMayNotReadACatalogLogsInAndWrites`. In `LoginStateTest`: `aLoginTriggerNeitherBarsNorPinsARoleThatMayNotReadACatalog`
and `aLoginTriggerPinsARoleThatMayNotReadLocksIfItMayHaveTakenOne`.

# A trigger's `IF ... THEN UPDATE` undid a commit

**Seen.** A tester who had not written [the check of triggers](lost-updates.md#triggers-cascades-and-defaults) put some 40 pairs of a stale read and a write to a site 200 ms from home.
These committed over home's commit in both of their tries. The first takes only the commonest form of a trigger.

| Write | Cause | Now |
|---|---|---|
| A trigger's mutation straight after `THEN`, in an `IF` or a handler | The reader of statements was reused for PL/pgSQL, and took any verb after `THEN` for a branch of a `MERGE`. | It is a statement if it names its table. |
| A trigger that returns a changed copy of `NEW` | Only assignments to `NEW` were read. | Any result but a few listed forms sets every column. That counts only for a `BEFORE` trigger, since others often return a variable, to no effect. |
| A cascade by one partition's own foreign key | It had the partition's name, and the read had the table's. | It is listed under both. |
| One after a rename of the table or the column, even with a view under the old name | Reads and writes are matched by name. | Any write counts for what has lost its name since the read. So does one for which home names a table that the read's catalog lacked. |
| An insert in `CREATE TABLE AS`, with a trigger | Mutations were not sought in definitions. | They are. |
| One before `ROLLBACK TO U&"..."` | The name was not decoded, and an unknown savepoint is taken to be older than every write. | Such a name counts as a write of anything. |
| An operator, a domain's default, or a stable function in a default, that writes | The site's catalog has only the volatile calls of tables and views. | Home knows which of these reach a mutation, and doubts the commit. |

For the last kind we could have sent sites every stable function of a policy or a view. But one with `EXECUTE` would then fail `n = n + 1` on its table. Home's doubt costs trips, but only where such a function writes.
One that writes only by code that home cannot read was [left for later](bug-code-after-the-last-look.md).

**Why no test saw it.** Every trigger of the stories was a straight line.

## A trigger that is made during the query

`UPDATE ...; COMMIT` in one simple query can wait for a migration's lock, and then fire a trigger that home's look had not seen.

| Design | Why or why not |
|---|---|
| Take such a query to write anything | `n = n + 1; COMMIT` would fail after any stale read. Not built. |
| Put a check of the catalog into its text | It would fail beside any migration, even after fresh reads. Not built. |
| **Home sends the last `COMMIT` apart, and looks in between** | It costs a look and a trip inside home, and only after a read that may be stale. |

A syntax error anywhere in a query keeps all of it from running, so only a plain `COMMIT` at the end can be cut off. The other forms [came later](bug-code-after-the-last-look.md).

## What held

2,005 random transactions of writes, savepoints and reads were run at a site and again on PostgreSQL. The node answered 6,516 of their reads, and no rows differed.
Seven times, after a `ROLLBACK TO`, the site let a client bind a portal's name again where PostgreSQL gives `42P03`. The site now marks its savepoints among its portals.

## Left in doubt

`aHarmlessCallIsLeftAloneThoughAnotherSessionMakesAFunction` got `40001` in both runs in which another test had replaced a function a minute earlier, and in none of the others.
The dead entries of that replacement probably make [a later temporary function](bug-anothers-function.md) suspect. That proved right. Old dead entries are erased as the slot's horizon moves, which could hide a new one, and home counted them only when something stirred.
So the next stir after any move was suspect, however much later. Home now asks for the horizon once a second while there are such entries, and counts them again when it has moved. Only a stir within about a second of a move is still suspect.

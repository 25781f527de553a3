# A row that an insert had just collided with was missed

A get-or-create inserts, finds its key taken, and reads the row on another connection of its pool. Sequelize's `findOrCreate` does so, and threw 22 times of 24 when it
lost a race through a site. It never does on PostgreSQL.

**Cause.** The role's [shared token](shared-token.md) rose at a commit and at [an error](bug-error-ahead-of-token.md). Inside a transaction, a collision that `ON CONFLICT`, `MERGE` or a
handler absorbs is neither. Looking for its siblings showed three more:

- Outside a transaction, the [imprint](imprints.md) was that of the row offered. The row in its way has only one key in common with it, so a read by any other key passed.
- A handler that catches a foreign key's error tells of a table that nothing writes.
- An error left for the client without waiting for the site's other nodes to hear of it, which a commit does.

**Options.**

| option | against it |
|---|---|
| Share the written tables at every reply of a transaction | An ORM's plain `INSERT` and `UPDATE` would each stop all readers of their tables. That was 38% of reads before imprints. |
| Let the site decide from the statement's words | It cannot see triggers, nor a function that was made a moment ago. |
| Share only if the count is 0 | An insert of several rows, an upsert and a function all collide with other counts. |
| **Home says when a collision could pass quietly, and the site narrows that by the words** | Chosen. |

**Fix.** `Encounters` proves from the catalog's graph that a group's collisions would all be errors: its inserts only list rows, and it sets off no code that inserts or catches errors. If it
cannot, the reply waits for a look as rows do, and `CollisionFinder` adds the tables to its token. With a handler those are all that it can read, through foreign keys too. For direct statements the site
bounds the rows by the columns after `ON CONFLICT`, and shares nothing if `DO NOTHING` has inserted all that it listed. Such an imprint changes no column, or it would make an upsert's own
imprint unsure of its row, and so stop every reader of a secondary index.

It judges one group and not the whole transaction, since each later query would otherwise share again. A cursor, a named portal or a definition can carry code into a later group, so after one of
those it judges all.

**Cost.** A far site already asked for a look after each group, and the two share it. At a near site such a statement waits for one look more. An insert into a table with any trigger now stops that
table's readers twice if it is in a transaction, at its reply and at its commit.

**Not covered.** A plain `UPDATE` or `DELETE` tells by its count whether a row is there, and shares nothing before its transaction ends. Nor does any query that only reads.

**Tests.** `CollisionsTest`, of whose 31 cases 20 failed before. Three more passed only because a negative literal gives no bounds, and now have other keys.

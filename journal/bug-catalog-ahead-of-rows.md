# A site joined a later catalog with earlier rows

**Found by** a tester of the mirror.

**How it showed.** While other migrations came every few milliseconds, one transaction blanked a secret and let a role into its schema. The site showed that role the secret.
A view that was replaced together with its rows gave a value that it never had.

**Cause.** When the catalog will not stand still, a seal goes ahead with a reading from after its heartbeat. It held back only the tables whose own description differed. Views, schemas,
roles and the text of policies went out as they were later. A grant that was given and taken back between the two readings did not count as a difference either.

**Fix.** `LateCatalog` compares the readings before and after the heartbeat, by the versions of catalog rows. No name leads, in that seal, to a table that was touched in any way, or
whose name a vanished relation may have hidden. If anything else was touched, but for making a role with no rights, no name leads to any table. The tables are followed all
the while, so the next quiet seal serves them again, and no copy or comparison is cut short.

We thought of sending the earlier reading instead. That is as wrong, with a `REVOKE` in the place of the `GRANT`. Working out which tables a view, a schema or a function bears on would
spare more, but each omission would be a leak.

**Cost.** In a run of migrations with no pause as long as a seal, all reads go to PostgreSQL at the moments when it changes a view, a function, a type, a schema or a role.

**Test.** `SteadyMigrationsTest` puts each of seven migrations between a heartbeat and the reading, and checks that an unrelated one leaves the table served. It failed before.

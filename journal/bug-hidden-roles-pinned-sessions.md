# Where `pg_roles` was hidden, every write pinned its session

**Found by** a tester of the gateway's fixes. No release had it.

**How it showed.** In another database than the mirrored one, after `REVOKE SELECT ON pg_roles FROM PUBLIC`, a plain `UPDATE` pinned its session. The fourth session of a pool of six got `53000`.

**Cause.** To notice a renamed role, each look at the catalog had begun to hash `pg_roles`. Without that right the whole look failed, and home then knew nothing of that database's code.

**Fix.** A look that is denied is tried once more with the end of the WAL in the place of that hash, since any write may then have renamed a role. A `CASE` would not do, because PostgreSQL checks rights before it runs any branch.

**Cost.** In such a database, shared statements are prepared again after any write. Elsewhere the hash stays, and with 50,000 roles the tester's writes took 6 to 8 ms longer, on a busy machine.

**Test.** `CatalogGraphTest.aLookNeedsNoRightToReadTheRolesAndStillMissesNoRename`.

# Two fixes of `setup` broke restoring a dump, and gave the publication to a stranger

**Found by** a tester of those fixes.

**How it showed.** On PostgreSQL 15 to 17, a `pg_dump --no-owner` of a database with a keyless table could no longer be restored where its owner did not exist. A script that reset the owner's grants made `postgres remove` leave `REPLICA IDENTITY FULL` behind. And a
superuser's `setup` made the publication another replication tool's, because that tool's role owned one heartbeat table.

**Cause.** [The mark of an identity](bug-forbidden-migrations.md) was a grant to the table's owner, so a dump named that role, and a `REVOKE ALL` from it took the mark. `setup` took any role that owned some table for home's.

**Fix.** The mark is a grant to `pg_read_all_data`, which every supported server has, and which could read the column anyway. `PUBLIC` would have let everybody count the rows. `setup` acts as another role only if that owns every permanent table outside extensions.

**Cost.** None.

**Tests.** `HarmTest.theMarkOfAnIdentityNamesNoOwnerAndOutlastsTheOwnersGrants` and `aSuperusersSetupLeavesNothingToARoleThatOwnsOnlySomeTables`, which both failed before the fix.

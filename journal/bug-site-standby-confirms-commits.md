# A site's standby confirmed a commit that a failover then lost

**Found by** a tester of the operator's tools.

**How it showed.** `synchronous_standby_names` had Debian's `cluster_name`, `18/main`. A site's standby was a base backup with no `application_name`, so it had that name too. It confirmed a write while the standby at home was down. The primary was lost, the standby at home was promoted, and the write was gone.

**Cause.** The manual's recipe gave the standby no name, and PostgreSQL counts every sender that has a listed one.

**Fix.** The recipe names it, so a standby that is made by the manual is not counted. For one that is made otherwise, [caches refuse it and `status` says why](bug-standby-with-unsafe-settings.md). That word came only once the standby was running and a cache had it. `postgres check` now also says that a listed name is a default one, before any standby is made.

**Still open** for a standby that has such a name all the same. PostgreSQL decides who confirms, and Tidemark has no superuser. We tried what an ordinary role with `REPLICATION` can do, on PostgreSQL 18:

| Attempt | Outcome |
|---|---|
| Change `synchronous_standby_names`, or the standby's `primary_conninfo` | Permission denied for both. |
| End the standby's sender every 50 ms, which works as the recipe uses home's role | The standby came back after 5 s, and confirmed all four writes in the moment before it was ended again. The first had waited 4.5 s. |
| Confirm a write only once another standby has it | `sync_state` and `flush_lsn` are null for that role. A slot shows a position, but a standby need not have one, and nothing says which standby the operator will promote. |
| Use no such standby | Caches already refuse it. It confirmed a commit with no node of ours running at all. |
| End its sender and drop its slot, so that it cannot come back | If it streams as a superuser, both are refused, and it confirms the next commit. If it streams as home's role, it stays out. But it was then the only standby, and the next commit was still waiting when we gave up after 12 s. |

**Why no rule can be right.** Take a primary with one sender under the default name, which a cache has been given. Either that is the standby which the operator will promote, or the one meant for that is down and has no slot. The two servers show the same in both cases. The first is a sound cluster, and shutting its standby out or refusing its writes stops it for good. In the second, anything less loses the write. The same write is lost with no Tidemark there.

We did not build the last option, which is to refuse every write while the name is listed. It would not cover direct writers, or a standby that no cache has been given yet, which looks just like a second one at home. A standby without a slot cannot be told from its namesake either, so a sound cluster could be stopped.

A standby that is listed under a name of its own is still used. That is a choice, and the right one for caches at home.

**Test.** `QuestionsTest.checkWarnsOfADefaultNameBeforeAnyStandbyHasIt`, and the expected failure `aStandbyThatIsUnfitForItsNameStillConfirmsCommits`.

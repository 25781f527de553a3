# A migration doubles the stream's lag for a moment

**Found by** the engineer who measured [backfills](large-transactions.md). It is not fixed.

**How it showed on one machine.** A proxy delayed only the stream, and a column was added to one table while a site 80 ms away read another, 300 times a second.

| the stream's delay | the lag's highest sample | the other table's reads |
|---|---|---|
| 0.6 s | 1.1 s | All 1,406 stayed in the site. |
| 1.2 s | 2.1 s | None failed. All went to PostgreSQL, but they did so without the migration too, for [another reason](bug-steady-lag-of-a-second.md). |

**Cause.** Only a heartbeat that is sent after a reading of the catalog can confirm it, so those that are on their way are void.

**What was tried.** After a reading, home waited for one more glance at the tripwires, and kept every heartbeat that had been sent since they last tripped. In the plain case that saved them. We did not keep it:

- A test got it to seal a type's later name with earlier rows. The wires missed that rename, which was [a bug of its own](bug-renamed-type-unseen.md), and we did not run the attempt again after that fix. But it would make freshness rest on
  the wires over a further stretch of time, in code that the simulator does not run.
- One temporary table trips a wire, and voided the heartbeats as before.

Using them as [a late catalog](bug-catalog-ahead-of-rows.md) is used would take the altered table out for the whole lag, where now it mostly stays. That was not built. The doubling lasts as long as the lag, and failed no statement here.

**Tests.** `LaggingMigrationsTest.theHeartbeatsSinceAMigrationAreStillSealed` is expected to fail. `noSealHasTheLaterCatalogWithEarlierRows` is the one that the attempt failed.

# A migration doubles the stream's lag for a moment

**Found by** the engineer who measured [backfills](large-transactions.md). It is not fixed.

**How it showed on one machine.** A proxy delayed only the stream, and a column was added to one table while a site 80 ms away read another, 300 times a second.

| the stream's delay | the lag's highest sample | the other table's reads |
|---|---|---|
| 0.6 s | 1.1 s | All 1,406 stayed in the site. |
| 1.2 s | 2.1 s | None failed. All went to PostgreSQL, but they did so without the migration too, for [another reason](bug-steady-lag-of-a-second.md). |

**Cause.** Only a heartbeat that is sent after a reading of the catalog can confirm it, so those that are on their way are void.

**Why it stays.** They could be used as [a late catalog](bug-catalog-ahead-of-rows.md) is, withholding what has changed. But the altered table would then be out for the whole lag, where now it mostly stays, and
a changed view or role would still withhold all. That was reasoned and not built. The doubling lasts as long as the lag, and failed no statement here.

# Each pause of a standby made the next read wait four times as long

**Found by** restoring a test. `StandbyTest.aBackendThatIsPausedInANewQueryCostsATrip` once paused a backend up to 20 times. The change that gave new queries a deadline also ended it after the first pause, and a reviewer objected. With its loop back, it failed within 10 s.

**How it showed.** The first paused read went home after 3 s. A later one, with another literal, had no answer after 5 s. By the code it would have waited 13 s, the next 53 s, and so on without a bound.

**Cause.** A query that was given up counted as one that had run for that long, so that a slow report would get more time at its next try. A pause thus taught the cache that the query was slow.

**Fix.** Giving up cancels the query and shuts the connection's output. A backend that was working then ends at once, and a paused one does not. The run now counts only if the connection closes within 0.5 s.

| Option | |
|---|---|
| Count only runs that ended | A report of over 3 s would never get to end on the standby. |
| Take the time that home needed for it | The standby's module never hears of that, and home's plan and disks may differ. |
| **See whether the backend obeys the cancel** | Built. |

**Cost.** A slow query that takes over 0.5 s to notice a cancel goes home each time, after 3 s.

**Test.** The one above.

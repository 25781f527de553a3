# Clients that asked for their ids starved the others

**Found by** us, as we measured what an ordinary application meets of [the loss of `lastval()`](bug-lastval-in-a-full-pool.md).

**How it showed.** Forty clients, 80 ms from home and on a pool of 8, each inserted a row and then called `lastval()` or `currval()`, for 10 s.

| Clients | Before: pairs done | `53000` | After: pairs done | `53000` |
|---|---|---|---|---|
| Keep their connections | 464 | 112 | 843 | 0 |
| Connect for each pair, as PHP does | 104 | 64 | 846 | 0 |

**Cause.** Once a role has called either, each of its inserts keeps its connection for a second. That went on after the session had asked, and after it had gone. A session that inserted again within the second never let go.

**Fix.** The call ends the reservation.

**Cost.** While others wait for the pool, a second `currval()` in a transaction of its own can now get `55000`. An insert of such a role that never asks still keeps its connection for the second.

**Test.** `CarriedStateTest.aSessionThatHasAskedForItsIdLeavesTheConnectionToOthers`.

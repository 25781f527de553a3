# Clients that asked for their ids starved the others

**Found by** us, as we measured what an ordinary application meets of [the loss of `lastval()`](bug-lastval-in-a-full-pool.md), and by a tester of the clients.

**How it showed.** Forty clients, 80 ms from home and on a pool of 8, each inserted a row and then called `lastval()` or `currval()`, for 10 s.

| Clients | Before: pairs done | `53000` | After: pairs done | `53000` |
|---|---|---|---|---|
| Keep their connections | 464 | 112 | 843 | 0 |
| Connect for each pair, as PHP does | 104 | 64 | 846 | 0 |

The tester showed that one call, ever, was enough. After it, 671 of 1,392 inserts that never asked got `53000` from an idle pool of 50.

**Cause.** Once a role has called either, each of its inserts keeps its connection for a second. That went on after the session had asked, and after it had gone. A session that inserted again within the second never let go.

**Fix.** The call ends the reservation. And a role has to earn its reservations: two for each call in a transaction that advances no sequence, up to twice the pool's size. The table was measured before that second change.

**Cost.** While others wait for the pool, more calls of `currval()` get `55000`: a second one, one in an insert of its own, and those of a role that seldom asks. Each call can still leave up to two connections idle for a second.

**Tests.** In `CarriedStateTest`: `aSessionThatHasAskedForItsIdLeavesTheConnectionToOthers` and `insertsThatDoNotComeBackForTheirIdsKeepNoConnection`.

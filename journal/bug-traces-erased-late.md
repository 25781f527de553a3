# An old trace that was erased late hid a new one

**Found by** a failed build. The test of a known needless `57P01` passed once, so home had not noticed a function that came and went during a transaction. That test showed its bug 800 times in 800 when it ran alone. We found the cause by reading, and infer that it is what that build met.

**How it showed.** A function or a policy is made and dropped between two looks at the catalog. Home then misses it if, just before, the slot has moved past exactly as many older ones while no transaction was running. A session can lose in silence what that function left on its connection, and a site can keep an answer from while the policy hid rows.

**Cause.** Home counts the dead entries in the catalog's indexes. It takes an equal count under an equal horizon to mean that nothing is new, and it counts again whenever the horizon has moved. But a process of PostgreSQL works out which entries may go only when its snapshots have another xmin than last time (`GlobalVisTestShouldUpdate` in procarray.c). On a quiet server that second count still had the old entries. They went during the next count, which had as many new ones. The third count, of triggers, defaults and checks, rests on the same assumption and lacked the scan that goes first to mark them. We changed it too, though three tries did not make it miss a check.

**Wrong guesses.** We first suspected that the word of a commit comes after it is visible, and then a transaction that was open during a count. Each of those is already caught.

| Option | Against it |
|---|---|
| Count on a new connection, which knows the horizon | It takes one more connection of the user's. |
| Take a transaction id, to move xmin | A long transaction holds xmin anyway, and it writes to the WAL. |
| Put xmin in the mirror's hash | Under writes no two hashes would agree while a trace lasts, and the catalog would be read without end. |
| **Trust a count only once xmin has moved since its horizon was first seen** | Chosen, in `Erasures`. The gateway then counts once more. |

**Cost.** For some seconds after a migration that drops something, a harmless change of the catalog is taken for a doubtful one after each move of the slot, for about one second longer than before. A table that has lost a policy or a partition loses its kept results once more. We did not time the extra scan, which runs only when the catalog has changed or the horizon has moved.

**Test.** `CatalogGraphTest.aTraceThatIsErasedLateHidesNoOther` and `ServerSettingsTest.aPolicyWhoseTraceTakesThePlaceOfAnOlderOneIsNoticed` fail every time without the fix. Two tests on a cluster demand that another session's temporary function fails nothing. That never held just after a move of the slot, so they now have eight tries. `CatalogGraphTest` still demands it at the first try, with a slot that it moves itself.

# The simulator's lost updates, and a planted bug that was none

## One seed in 400

`simulate --postgres` had reported `NO_LOST_UPDATE` now and then since the check of stale saves was replaced, and nobody
had replayed one. Of 1,200 seeds, 346 and 1157 failed. The story did not say what a direct commit had changed, so we first
made it print that. Both then read alike:

| Time in seed 346 | Event |
|---|---|
| 4.52 | The site shows row 7, which has been deleted. |
| 4.65 | Another writer inserts it again. |
| 4.69 | The session updates it, and home asks the site what the read missed. |
| 4.71 | Another writer moves the row to key 2. |
| 4.94 | The probe seeks row 7, finds none, and lets the write pass. |
| Later | Another inserts row 7 once more, and the session's update lands on that at its commit. |

PostgreSQL would have made the move wait for the session's lock, and the probe would have found its own row. The model's
writers took no locks. The judge had an allowance for a row that was deleted under a writer, but it looked only at the
moment before the commit. **So the model was wrong, and the product was right.** The seeds that failed on earlier builds
(39, 114, 308 and 732) pass on this one, and we did not replay them on theirs.

| Option | Why it was or was not chosen |
|---|---|
| Widen the allowance to any moment of the write | It excuses every write to a row that comes and goes, which is where the probe has had most of its bugs. |
| Make writers wait, and detect deadlocks | With eight keys and transactions of 250 ms, most of a run would be queueing. |
| **Let no removal overlap another's write to that row** | Chosen. The statement that would have waited changes nothing, and updates still overlap. |

The allowance is deleted, so the judge is stricter than it was. 800 seeds passed on that build, and 1,000 on a later one.

## The lost frame that no seed noticed

`postgres-early-gap-ignored` had passed 300 seeds, and we meant to add a fault that loses more frames. Reading the code showed
that no fault would have helped. Two things guard a gap in the early changes. A frame behind a gap waits until a seal has
passed that gap, and the stretch then starts again. The patch took away only the second, so the gap that it hid always lay below the
last seal, and no read asks about that time. The patch now takes away both, and 20 of the first 100 seeds catch it.

A planted bug that is missed may thus be no bug. Before making the simulator harsher, find one answer that it would change.

We also compiled all 53 patches. `postgres-hidden-lock` still applied, but used a field that had moved to another package.

## Sites that join the log again

The model's home kept its log for five minutes, so no site in front of PostgreSQL ever found it gone. In the third of the
seeds that have tiny limits, it now keeps one second. We hoped that this would show [a lost
save](bug-save-after-a-skipped-log.md) that we had found by reading. It does not, since a site whose marks home can no longer
check takes the log for another history.

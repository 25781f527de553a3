# A replica never came back after a brief disk error

**Found by** a tester who recorded loads under faults, with a few of a replica's writes failing for some seconds.

**How it showed.** Long after the disk was well, `/readyz` was 503, nothing was logged, and one thread spun. No data was lost, but the group ran on two replicas. It is a race, which the tester's script met at its 16th fault.

**Cause.** After a failure the replica closes Ratis, to open it again. Ratis first waits until all committed entries are applied. If applying one throws during that wait, its thread stops applying and asks the server to close, which is closing already. So it loops for ever, and the close waits for it. We have this from the stacks and from what we know of that loop, and did not step through it.

**Fix.** Applying an entry never throws to Ratis. The machine notes the failure, applies nothing after it, and leaves every later write in doubt. The replica's own watch then closes it, as it does after a failed log.

| Option | |
|---|---|
| Stop throwing only once the close has begun | The close can begin between the look and the throw. |
| Give the close a deadline | The thread would spin on, and hold the folder's lock. |
| **Never throw** | Built. |

A tester of this fix read that a snapshot begun just then could be named for an entry beyond the skipped ones. None is now begun after a failure. That race has no test.

**Cost.** Ratis runs on until the watch's next look, a fraction of a second.

**What is left.** Loading a snapshot that has just arrived can still throw during a close. Nobody has seen that happen.

**Test.** `RaftMachineTest`, which failed before. It shows the exception, and not the race.

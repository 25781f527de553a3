# Tests that had been made looser

**Found by** the reviews of release 0.3.0, which listed them. Someone who had written none of them then went through the list.

| Test | What had been given up | Now |
|---|---|---|
| `RoutedRunTest` | Seeds 2140 and 2816 found a hang, and were deleted with its fix. | They are back. Later fixes changed the timing, and 2816 then found [another late read](bug-late-read-after-failovers.md). |
| `WarmRestartTest` | A read could leave the node any number of times before it was answered from the disk. | The first try must be the node's, as it once had to be. |
| The simulator's `ERROR_HAS_CAUSE` | A lone home node's pause of 3 s excused `72000` for 8 s. | It does so for 2 s: from 1.5 s into the pause, when the oldest proof may run out, until 0.5 s after it. |
| `SessionsTest`, round trips | A `Flush` was taken out, for fear of a pause between two parts. | It is back. Both parts leave in one write. |

These were left as they are:

- **`SessionsTest` retries one read.** It judges the name of a cause, and a lagging log is a true cause too.
- **`ProofTest` lets either end answer `now()` in a transaction.** One miss hands the transaction over for good, so the test could not try again. It still compares the bytes, and `TransactionTimeTest` demands the site.
- **`StandbyTest` starts again if its temporary schema is lost.** It first demands that the schema is really gone, and it now demands the primary for every answer, which it did not before.
- **`GreedyClientsTest` has the collector that is shipped,** which is nearer to the product than the harness's.
- **The property tests have a seed.** A test that fails by chance blocks everyone's work.
- **The simulator accepts a description by an undone schema** after a resume, if that schema covers the token. That is the open bug of a home node which is resumed from a snapshot of memory, and the excuse goes with it.

`tidemark check` was thought to allow a read 10 s and a write 66 s. Those were the limits of [an outside checker](promises-under-faults.md). Ours allows 5.25 s, or 10 s from a fault that strands a lock.

Ten tests of release 0.2.0 have no namesake in 0.3.0. We traced eight of them, and each went with a design that a commit replaced. One of those took a promise with it: a mirror no longer keeps the room to start again, so a node that restarts on a nearly full disk discards its copy.

## Those that this release's fixes loosened

A reviewer who had written none of the changes found these, and they are still to be restored:

- `LostUpdatesTest` no longer plays harmless stories beside a migration. `aWriteToAnotherRowCommitsBesideAMigration` is expected to fail for that. The stories that need the log have one try again.
- `RoamingUsers`, the load of `UpgradeTest`, reads and writes on separate connections. On one connection, a blind write can get a needless `40001` for a read that came just before the user's own write elsewhere.
- In the simulator's `Loaded`, an earlier read explains a refusal for ever.
- The fault check [excuses some `40001`s](cost-of-correctness.md#a-rule-that-the-fault-check-lost).

Two more are restored. `FailoverTokensTest` connects again only after `08007`, and with its token. `StandbyTest` has its 20 pauses again, and [failed at the second](bug-second-pause-of-a-standby.md).

Three tests went with the shortcut that [let a read pass a write](no-read-passes-a-write.md). They were `CollisionsTest.otherReadsDoNotWait`, and `aReadOfOtherRowsDoesNotWaitForTheLog` and `norDoesItWaitForAMigrationThatTheSiteLacks` in `SharedWritesTest`. What they demanded is now wrong for the writer's role, and still right for any other. `CollisionsTest.anotherRolesReadsDoNotWait` demands that, after each of their writes.

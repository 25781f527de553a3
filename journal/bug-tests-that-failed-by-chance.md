# Tests that failed by chance

A build failed on a quiet machine, on a commit that had passed on a busy one. We then ran the whole suite again and again under load, and read the tests for what could differ between runs.

| Test | Cause | Fix |
|---|---|---|
| `ServerFaultsTest`, a restored disk | The test. Each restart adds a leap to [the offset](agreeing-on-offsets.md), which the clock makes up in 4.096 s. It restarted twice and slept for 4 s, so a quick run failed if it began early in a leap. | Both homes are told the time. With 6 s between them it always fails, and with 8.192 s never. |
| `FailoverTokensTest`, `22023` at the survivor | The product. Only the board's thread noticed that a node had been paused. If a session named the new server first, the node added one leap where the others had added two. | `Offsets` looks for the gap itself. |
| `GreedyClientsTest`, `72000` | The harness, which gives nodes the serial collector to save time. | That test's nodes get ZGC, as shipped. |
| `StandbyTest`, a lost temporary schema | An earlier test's migration changed a login's profile, and a second later the pool renewed its connections. `ALTER POLICY` alone shows that. | The test starts again if the schema is really gone, and demands that the primary answers. |
| `RepairTest`, no seal in 90 s | Probably its two writers. At a load of 100 on 32 cores, the mirror's lag grew to 21 MB in 3 s. We did not see it fail again. | Each waits for a seal after 2,000 writes. |

**Falling timestamps honour no token wrongly.** A home that remembers nothing, and hears from no cache, may choose a lower offset for the same run of a server. An earlier token then stands for a later position than its write's, so it is refused, or covers more than it had to.

**A wrong turn.** We first ran the forty sorts 42 times, on as few as two cores, and none failed. In 24 of those, the option that turned on the collector's log had replaced the harness's options, and so the serial collector. With seven busy loops on those two cores,
four runs of four failed with it, each after about 5 s, and none with ZGC, though they took 30 s each. The longest single pause in the log was 0.76 s, so we take it to be many pauses in a row.

**Found by reading.** The property tests had no seed. A hundred times their tries found nothing, and they now have one. Three `@KnownBug` tests could pass by luck: one if its query left the site,
one if home had yet to read the routines, and one if five moves of an address were all seen at once.

**What is steady.** Each mode of the simulator gave the same totals on 32 and on 3 processors, and with other identity hashes. The whole suite, with other builds beside it, held 136 of the 247 blocks of ports at most.

**On starved cores.** At a load of about 100 on 32 cores, `SessionsTest.aHomeNodeThatIsStoppedLeavesNoWriteInDoubt` once got `57P01` where it expects `53000`. That run took 20 s, and a cache that has heard no home node for 15 s sends its clients away with that code, as it should. We infer that this was the cause, since the test did not print the message. It now does, and is otherwise unchanged.

**A commit just after a read.** `GeneratedSessionsTest` failed once on seed 9. One session read an empty table, a second inserted into it, and the first called a routine that the site cannot read, which got `40001`. The site looks at a read again about 100 ms later, and takes what it then finds for missed. That is a known needless error, and whether a program meets it depends on how fast its steps run. A program of eight steps shows it at once. The test now plays a program that meets this very refusal a second time, with a second between its sessions' turns, and then allows no difference at all. Every other difference fails it as before. A reviewer found that weaker, since any number of such refusals would pass. So at most three programs, and one more in 40, may be played again.

**A known bug that did not show.** A third build failed because the test of a needless `57P01` passed. That was [a bug of the product](bug-traces-erased-late.md), which had hidden the known one. Any known bug that needs a race can miss a try as well, and a pass in one try is no evidence that it is gone. We considered counting a pass as skipped, but a mark would then outlive its bug. So `@KnownBug` now runs a test that passes again, and fails the build at the third pass in a row. A failure for another reason still fails it at once. We ran all 83 such tests three times each, on a busy machine. None passed, and ten could not run twice on one server, which we mended.

**Two more.** `SameAnswersTest` asked for `lastval()` before its session had earned a reserved connection, and `OutcomesTest` logged in before a healed link was up. Both now wait for that.

**A read of the clock that kept itself out of the site.** `ProofTest` twice found `SELECT * FROM recent` passed through for 30 s, on a busy machine. We first suspected that the view's text had not been read. Repeating that part of its script under load showed the reason in `why_not_local`: the site lacked PostgreSQL's time. A read of `now()` needs a seal from after its session's last passed-through statement, and a site that is as near as this one does not wait for it. The test asked again every 100 ms, so whenever seals took longer than that, each try sent the next one home. Its pauses now grow, within the same 30 s.

**Five needless refusals at once.** In one full run, five of the eight stories of `LostUpdatesTest` that only the log can clear got `40001`, all in their first form, some seconds after the mirror's first copy. We first blamed a change of the catalog and only moved those stories later, but a trace of the mirror's seals showed no such change. The fault was the test's. While the log is late, a story's read is passed through and is not stale, so the story resets its rows and tries again. It then waited for the site to show the reset rows, which a site that had yet to hear of the first try did at once. The next read so missed the reset too, which deletes and inserts every row, and the refusal was right. A new try now waits until the site has the last one's change. With PostgreSQL's sender stopped for 700 ms in every 1.3 s, two runs of 80 plays had 11 such refusals without that wait and none with it. No other kind of story failed, and stops of 500, 800 and 1,300 ms showed nothing either way. Four runs with stops of random length had one without it, and none with it. The full run's logs were gone, so we cannot prove that it had this cause.

**A last hunt.** We ran 73 classes one by one, most of them once or twice, on 32 cores at a load of 40 to 260. About 30 of those runs had PostgreSQL analyse every changed table each 2 s, though a few classes turn that off. Only `FaultCheckTest` failed. On starved cores it misses its 5.25 s, mostly in the first seconds of nodes that have just started.

**A needless refusal in the fault check.** Twice in 35 runs in front of PostgreSQL, an `INSERT` got `40001` though no commit had touched its shelf. One was sent during a cut, and one before any fault, at loads of about 80 and 200. We left the judge as it is, since the error is needless. These did not repeat it on a small cluster: a write at each moment of a cut and of its healing, a write after one that the cut had failed, a stale total, join or list before the write, and a commit of 3,072 rows beside that read. A build that logged each refusal showed similar ones for rarely written rows, each after a stale total that was 6 to 14 s old. A total shows no keys, so only `Gap.spares` can clear the write. We guessed that `LogPoint.isUntouchedBetween` says no, and [a later trace](bug-refusal-of-an-untouched-row.md) bore that out.

**A pipeline that needed a ruling.** `OutcomesTest.aPipelineMeetsOneObjectionAtMost` cuts the site off, and expects the rest of a pipeline to run. It failed in a full run just after the fix for writers behind new views. In a loop it failed 4 of 20 rounds with that fix and none of 22 without. Its session had read in the site during the set-up, and until that read is checked, each commit of a new view's writer now waits for the site's ruling. That is the fix's purpose, so the test now takes a session that has read nothing, and passed 20 of 20 so. `aLoneQueryIsNeverIdleInATransaction` does the same as a precaution, though it had not failed. We had first suspected that the gateway's permit ran out after the cut, but four of five rounds passed even with 1.1 s more.

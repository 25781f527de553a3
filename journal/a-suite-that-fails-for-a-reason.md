# A suite that fails for a reason

**The problem.** Four of five builds had failed, each in another test. Some of those were bugs of the product, and some were races of the test's own. We had been [mending them one at a time](bug-tests-that-failed-by-chance.md). With 813 end-to-end tests, a chance of 0.2% in each lets one build in five pass, so that could not work. We changed what all tests stand on instead. No test is run again after a failure, and no limit, workload or seed has changed.

## Making a stale read

Tests got a stale read by committing straight to PostgreSQL and reading at the site before the log arrived, again and again until they were lucky. Each lost try left state behind, which had caused failures of its own.

A `Gate` now holds the site's log or its proofs, and releases the log wholly or up to a token.

| Option | Verdict |
|---|---|
| Stop PostgreSQL's sender with a signal | It stops home's seals too, and cannot release up to a token. |
| Hold frames in the cache | A release would be instant. But home would see a relay that does not gain, and might sum up its tables. |
| Freeze the site's clock as well, so that a stale answer lasts | The shipped code would have a switch that breaks the 2 s bound. |
| **Hold them at home, by the fault that `stall` already had** | Chosen. The fault has a timestamp in place of a flag, and a fetch is cut there. |

So a site keeps its promises behind a gate, and a test has 2 s from its commit to its stale read. A fault used to start a JVM, which took a part of those 2 s. The harness now calls `dev`'s control port itself.

Our first tests of the gate failed for three wrong guesses:

- We took the WAL's position for a token. Timestamps [have an offset](agreeing-on-offsets.md), so every wait for that position passed at once. The token now comes from a statement through home's own cache, from which the far site learns nothing.
- We expected a fresh answer once the site had the log again. A cache may give an older result for the rest of its 2 s, so a test must hand in the token.
- `awaitLocal` also accepts an answer that was fetched from the mirror, which is fresh whatever the gate holds. `awaitCached` demands the node's own memory.

## Sharing the cores

Maven built a module for every four cores, and six modules each forked a JVM for every four cores again. Nothing bounded their sum.

We measured before choosing a bound. Five end-to-end classes at once kept five cores 95% busy, so a class needs about one core on average, and more while its JVMs start. That run also showed a cost that we had not thought of. Nine classes shared a cluster "for the JVM", but each fork is a JVM, and its cluster ran on to the end. Four such idle clusters took 1.8 cores. Beside them `DevClusterTest` took 233 s, against 57 s alone. That cluster now stops with its class.

| Option | Verdict |
|---|---|
| One Maven thread | Modules without servers would wait for no reason. |
| Take a place when a test starts its first server | The wait would count against that test's timeout. |
| Keep a place for the life of a fork | A module with one fork could wait until the forks of another had all ended. |
| **Each class claims cores before it starts** | Chosen. A core is a byte of a file that its holder locks, so the kernel frees it after a crash. |

An end-to-end class claims three cores, a class of the store, the mirror or the transport two, and one with only a PostgreSQL one. A machine with fewer cores runs one class at a time. The clients' module still keeps one cluster between its classes.

**Deadlines.** The tests that hold real processes to a few seconds are marked `@Deadline`, and run in a second pass. They are not strictly alone: one after another they would add nearly eight minutes. Each class claims eight cores, so four run at once on 32 cores, and one on a small machine. The store's and the mirror's tests stay in their modules' only pass, since every later module waits for those.

**Order.** Classes started in reverse order of their names, so `AbandonedWritesTest`, one of the longest, came late. Surefire can sort by a file of durations, which it overwrites, so the build copies a committed one into its place. That setting would also have changed the order of methods, which we kept.

Each class logs its wait, its time, and the longest that a thread of its JVM woke late. That tells a stalled machine from a stalled product. It excuses nothing.

## Between two tests

`@SharesCluster` heals the cluster before each test, and waits until the pool has lent nothing, a statement has passed through, and the far site has the log up to that statement's token. Home reads the catalog before it gives a token, so no new signal was needed.

[The new check of stale saves](stale-saves-by-log-and-probe.md) brought a race of its own. A read counts as having missed the commits of the next few milliseconds. So a test that reads a row, at once changes it directly, and then updates it through the site may rightly get `40001`. `CollisionsTest` did so in its set-up. `closeReads` waits until the site can judge every earlier read.

### A wait that waited for nothing

Five whole runs in a row then failed, each in one test of about 1,750. The last was `CollisionsTest.aWriteIsFoundWhereAnotherHasJustMovedItsRow`, whose read lacked its role's own write. That looks like a wrong answer, and we first read the shared token and the check of a transaction's own writes. Both were sound. The test threw away the reply to its `UPDATE`. With that reply checked, 73 of 200 rounds on busy cores got `53000`, so the read was right: nothing had been written.

`closeReads` was meant to wait for a proof from after the call. It lowered its staleness bound, ran `SELECT lower('A')`, and waited for `tidemark.source` to be `node`. But a query of no table leaves that label alone, and a new session starts with `node`. So the wait ended at its first try, and took only as long as a login and a trip for the catalog. Home is probed every 50 ms, which was mostly soon enough. When it was not, the next proof lay beyond the held log, the read could never be judged, and the write gave up after 2 s. This also explains why [32 of 80 migrations](stale-saves-by-log-and-probe.md) still counted as missed after that wait.

| Option | Verdict |
|---|---|
| Read a table under the lowered bound | That read is itself open, and the helper knows no table. It cannot end while the log is held. |
| Send a write, whose position bounds all earlier reads | It rests on a shortcut of the check that is under test. |
| A gauge of the reads that are still open | It never reaches 0 beside a reader, nor while the log is held. |
| **A gauge of the newest proof's age** | Chosen. It is the very event, it works behind a gate, and an operator wants it too. |

`awaitProof` polls that gauge. `Gate.holdLog` and the barrier call it, so a test cannot forget it, and the 19 places that stalled a `Fronted`'s log by the bare fault now use the gate. The same test then passed 100 rounds of 100.

The lesson is to see a new wait fail before trusting it. This one had been rewritten once already, had not helped, and was kept.

### Looking for the rest of that kind

A race of one in a thousand does not show in a few runs, so we widened its window with a patch that was never committed. Home put off each probe by 120 ms, so that a read stayed open about four times as long. Each cache put off each piece of the log by 40 ms. And the raw client printed every `40001` and `53000` with the line of the test that got it, which shows those that a test swallows.

| Commit | Patch | Tests | Result |
|---|---|---|---|
| dc6bb3fe | Yes | 1,463 of those in front of PostgreSQL | One failed. `ForwardingTest` needs a log that is under 30 ms late at least now and then, so that was the patch's doing. |
| d745617c | No | The 25 classes that start first | None failed. We stopped the run when the early changes came. |
| 7e1b8b67, with the early changes | Yes | 1,272, without most of those of stale saves | Three failed, of which two were the product's. |
| 23088491 | Yes | The drivers' 54, and two of those three classes | The audit failed again. |
| 25be40d5 | Yes | 544, mostly of stale saves | Two failed, both by their own fault. |

These ran seven classes at once on seven cores, and the drivers four. With the gate mended, the first showed no swallowed refusal that its test did not mean to get. The three failures of 7e1b8b67 came with the early changes, and each class passed when run without the patch.

- **`ClockTest`** read in the site, wrote the row directly, and then wrote it through the site. It now closes its reads.
- **A transaction that had written sent its reads by another index home.** Only the written row shows that such a read is clear of it, and the cache trusts that row once the seal has come. The read used to wait for that seal. Now it passed early, found the row unknown, and gave up. `OwnWritesTest` tries until a read stays in the site, so it passed whenever a seal won once. With the patch it took 1.1 s before the early changes, 19 s and over 60 s with them, and 0.7 s once such a read waited for the seal again.
- **An audit could not count a difference** unless the site's log had reached the label of home's answer, which had become the end of the newest seal. It now waits for the log.

So a wait that plays its scenario again hides a product that has come to fail nearly always. Neither fix has a test that forces its race, so the patch is the evidence for both.

The last run's two failures were of other kinds. A poll without `ORDER BY` was compared with PostgreSQL's answer row by row, and PostgreSQL once gave another order, we suppose after a vacuum. Such answers are now compared as sorted rows. And the known bug of a cache's own migration did not show three times running. By our reading its missed migration rewrote the table, and the rewritten rows reached the log soon enough to count as missed themselves. It now misses an added column, which changes no row, and shows at the first try with and without the patch.

A failed assertion in a class that shares a cluster now ends with the last errors that its raw clients got. We did not make those clients throw, since hundreds of tests compare errors as values.

## Waiting

`Eventually` swallowed every exception, so a wrong `40001` inside a wait was tried again until it went away. We logged what it swallowed through about 70 classes: only refused connections, `53000` and `57P03`. It now outwaits those kinds and fails at once on any other. Reading the conditions showed seven more waits that expect another error, and these name it.

`ArchitectureTest` refuses a sleep that is not on its list. We read those of the end-to-end tests. Most stand for no event: they let a promised 2 s or 10 s pass, or pace a load. A late machine cannot fail those, though it can make them show less.

Over 200 tests had names such as `norAStall`, which say nothing in a list of failures. They were renamed, in this journal too.

## Runs of the whole suite

| Commit | Machine | Maven's time | Result |
|---|---|---|---|
| 78c12f6a | 32 cores, beside other builds and clusters | 21 min: 9 before the end-to-end tests, 10 in them, and 2 for the deadlines | Eight classes failed. |
| 23a8c9fc | 32 cores, beside a little other work | 20 min | All passed, with 1,841 end-to-end tests. |

The first run came just after the rewrite of stale saves and of the commit's path. No thread woke more than 171 ms late, and all tests of deadlines passed. `CollisionsTest` and `OwnWritesTest` failed for the race above. The store's and the mirror's longest classes take 162 and 147 s one after the other, while most cores rest, so that is where the next minutes are.

## What is left

- Some waits still play a scenario until it comes out as wanted: the convoys, a standby's first answer, and a login that outruns a change of its role. The log is not what they race with, so they need gates in the pool and in the check of logins.
- Some known bugs of stopped processes and of `FormerPrimaryTest` still loop, and `@KnownBug` still allows three passes.
- `CollisionsTest.anotherRolesReadsDoNotWait` still plays again, since no gate makes a stale answer last over 2 s.
- No timeout has been moved from real processes into virtual time.
- The mirror's `Wait` still swallows every exception.

## The whole run on ef3485ff

It failed two end-to-end tests, so the count of green runs starts again.

- `SecondHomeTest` got the needless `40001` after a move, which we had thought mended. The product is unchanged. The test
  reads in the site again before it writes, as it had before, and the known issue is back in the list.
- `ManagedServiceTest` ends the WAL sender and drops the slot in one statement, and home had taken the slot again in
  between. Its wait now outlasts that one error.

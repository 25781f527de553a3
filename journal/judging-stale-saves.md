# Judging the check of stale saves by its rule

## The problem

The old check had one test class of 2,379 lines with 23 known bugs. It made its stale reads by racing the log, and several
of its tests tried again until they passed. Everything that judged refusals had an allowance. The checker let one write in
40 be refused, the comparison of sessions played a refused program again with pauses, and the simulator excused any
refusal once a read "had ever had a newer answer". So a check that refused too much could not fail a test.

The new check has [a rule](../docs/clients.md#reading-a-row-and-writing-it-back). Its tests were written from those words,
by someone who had not seen its code.

## What judges it now

| Judge | What it demands |
|---|---|
| `StaleRowsTest` | About 160 stories, each in five forms. Every refusal must name the very commit that was missed, and change nothing. |
| `StaleRowLifetimeTest`, `StaleSavesInPoolsTest`, `RefusedSavesTest`, `StaleSavesBesideMigrationsTest`, `StandbyWritersTest` | One subject each. |
| `GeneratedSavesTest` | Made-up tables, pools, reads and writes, against `SaveRule`, which says that a write must pass, must be refused, or may do either. In 40 seeds that was 273, 51 and 48 writes. |
| The checker | Each refusal names a commit that PostgreSQL's own log has, a row that it and the write both change, and a read of that node within 10 s. A whole table needs 1,000 changes, a migration or a fault. |
| The simulator | The same of its own history, and that no session overwrites what it read stale in the last 10 s. |
| `GeneratedSessionsTest`, `GeneratedOutcomesTest` | No refusal at all. |

A stale read is made by holding the site's log. To fix how far a read can have missed, a test has another connection make
a strong read, after which no later commit counts.

## Making it fast enough

The first version held the log once for each story and form. Each hold waits for four or five seals, and one class would
have taken over five minutes. Now five roles, one for each form, miss the same commit, and the class took 201 s on a
machine with a load of over 50. Separate roles are needed anyway, since a role's connections answer for each other's reads.

## A wrong guess

The first tests kept the log held while the write ran, since no write may wait for a cache. They got `53000`. The fault
stops the log on every path, the direct one to home included, so the site rightly had no way to judge. The tests now
release the log once PostgreSQL has run the write. That a write gets past a paused relay in time is not tested, since only
its speed would show it.

A test of the standby failed only in its whole class, and four bisections looked for what an earlier test had left behind.
Nothing had. It ran 2 ms from home, and needs a site whose fastest trip is over 5 ms, which holds only while the code is cold
or the machine is busy. It runs at 6 ms now.

## What they found in the new check

| Found by | Fault |
|---|---|
| Old stories | A repeated query freed a row that it no longer showed, under another time zone or through a subquery. So did a read that only filtered by the missed column. |
| Old stories | An insert after a stale anti-join passed, and so did a trigger's save inside `CREATE TABLE AS`. |
| New stories | The detail told a role a key that it could not read. |
| New stories | Additions were refused in a query of several statements, and retries after `FOR UPDATE` found no row, or after a `TRUNCATE`. |
| The generator, in its first 40 seeds | A mark against inserts refused updates too. A row that another had deleted passed for one that the write had. Additions failed after a read through a view. A `numeric` key was not guarded on other connections. |
| The simulator | Another session's `TRUNCATE` or rewrite passed for the statement's own, so that a plain `SELECT` got `40001`. |
| `GeneratedOutcomesTest` | A session hung if home lost its connection while it probed. |

The simulator's converse failed 22 of its first 37 seeds. Once those faults were mended, 1,100 seeds showed two lost saves. In
one, a later change of the catalog hid a migration that the read had missed, since only the newest version was looked at. In
the other, a row whose deletion was missed had been made again, and the probe took its second deletion for the first. One
upsert was refused as an insert though it updated, and its cause is not known (`simulate --postgres --replay 76`).

Seeds 326, 981 and 989 break the bound on staleness with an answer from PostgreSQL. In the first two, a former primary
still ran. In the third, home's nodes were using different servers at that moment, so we take it for the same. None of
the three is in the suite.

Most of the other failures were the judge's own. It had forgotten that a join seeks rows by key, that tables swap names,
that two rows are a bulk change in some runs, and that the model's writers take no locks.

## The stories whose outcome has changed

| Story | Before | Now | Why |
|---|---|---|---|
| The stale value is sent after a fresh read of its row, in any spelling | Refused for a minute | Passes | A retry that chooses that value sends the same bytes. Comparing values took a reader of every type's spellings. |
| A value that was computed from the first of two copies | A known bug | Passes, by the rule | The same. |
| A save on another connection, a second after the read | Refused if it put the old value back | Passes | Within the second any value is now refused, and blind writers pay for a longer window. |
| A save over 10 s after its read | Refused | Passes | A direct connection would be exposed for as long. |
| A save after a standby's read of an unmirrored table | Refused | Such a read goes home, unless its transaction is read-only | No log can judge it. |
| A save of a row that has left a poll | Passed at the third try | Is refused until the row is read | A refusal shows the client nothing. |
| A write that only sets `updated_at` | Passed | Refused | It may be a claim, and columns' names no longer count. |
| An addition in a trigger | Passed | Refused | Only a statement's own words are read. |
| A save that `ROLLBACK TO` undoes | Passed | Refused at the write, and the savepoint catches that | The error no longer waits for `COMMIT`. The test of escaped savepoint names went with it. |
| A retry that is pipelined with its read | Passed at the second try | Refused | Its write cannot have used that answer. |
| A `COPY` that brings a row back | Refused before its data | Refused after it | PostgreSQL is asked what it changed. |
| A write while the mirror stands still | PostgreSQL ran the read again | `53000` if it touches what was just read | Only the log is asked. |
| A query that keeps causing refusals | Went home for every session | Only the refused connection's retry does | That sent a tenth of the reads home. |
| A save after a partition was detached | Refused | **A known bug** | The mark names the table that it has left. |
| A blind write in `UpgradeTest`, just after a read and a write through another cluster | Passed | Is an addition now | The rule may refuse it, as a save on another connection. |
| The checker's pool reads through another cache | Had no token | Carries the token | The promise now holds on one cache. |

The known bugs about computed values on another connection, claims by a stamp, polls, long lists, functions that only
insert, migrations beside a write, locks and a pool's own next write are ordinary tests now. The simulator keeps one narrow
allowance, for a stale row that another has just deleted, and that has a known bug of its own.

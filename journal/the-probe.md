# Asking PostgreSQL what a statement has changed

**The problem.** A site knows which rows its reads got wrong. It has to learn whether a write has changed one of them,
whatever triggers, rules and functions lie between. The answer is needed before the write's tag, for nearly every write
of a session that has just read, so it must be cheap. It is found inside the user's transaction, so it must not fail.

**The choice.** The gateway reads the connection's counters of inserted, updated and deleted rows for the suspected
tables, just before the statement and just after it, in the statement's own flush. That query is prepared and goes by
oids, so no migration or change of role can fail it. Only if a table with stale rows has changed do two more queries
follow. One gives the columns' present names, types and rights, and the other seeks the rows and judges their `xmin`.

## What it costs

This is the processor time of PostgreSQL 18's process, in microseconds, for an `UPDATE` by key of pgbench's accounts with
its held commit. A script sent the gateway's messages, 3,000 times in each of three rounds, with `fsync` off. Other work
ran on the machine, so only the order of the figures is sure.

| With the write | Rounds | Added, about |
|---|---|---|
| Nothing | 35, 42, 53 | |
| The WAL's position alone | 43, 46, 55 | 5 |
| The counters of one table | 88, 72, 90 | 40 |
| Those of three tables | 80, 84, 104 | 45 |
| Those of a table with 100 partitions | 542, 659, 585 | 550 |
| One table's counters, and a search for a row | 1,028, 1,030, 1,200 | 1,000 |

The search is planned each time, and takes two more round trips inside home. It runs only when a write changes a table
in which its session has a stale row. Partitions cost about 5 µs each, which is the next thing to mend if a table has
thousands.

## What was tried

- **One reading, after the write.** The counters go on from one transaction to the next, so this needs
  `pg_stat_force_next_flush()` in every transaction, and a record of which connections are clean. In pgbench its latency was
  0.149 and 0.192 ms, against 0.142 and 0.177 for two readings. It also gives the position only after a wait for a
  lock, which makes later commits look missed.
- **A query without recursion.** It took 0.144 and 0.162 ms in the same runs, which is within their noise. It would need a
  record of which tables have partitions. Instead the recursion starts only at a table with no file of its own.
- **`pg_partition_tree`.** It locks every partition, so a write could wait for a migration of a table that it had only
  read. It is kept for databases that have revoked the right to read `pg_inherits`, where no row is sought either.
- **A reading in front of every statement.** After an Execute, PostgreSQL refuses `VACUUM` and a procedure's `COMMIT`. A
  query also takes the snapshot that `LOCK` and `SET TRANSACTION` must precede. So a first statement that is no plain
  write is measured in a transaction of its own, which resets the counters. In an extended query that has to come before
  the Bind, so the gateway looks a few messages ahead for the suspects.
- **A savepoint around the search,** so that a cast may fail. An implicit transaction allows none. Each key's type has a
  pattern of the values that PostgreSQL is sure to accept, and any other counts as changed with its table.

## Wrong guesses

- A `TRUNCATE` shows only as a new file, and we took any new file for the statement's own. The simulator found that
  another session's `TRUNCATE` or rewrite between the two readings then failed an innocent statement, in 5 of 150 seeds.
  Now a new file counts only if this transaction holds its exclusive lock. `pg_lock_status()` is asked only then.
- The probe took the write's place in `pg_stat_activity`, just where an operator looks for the holder of a lock. A Parse
  of the write's text as a comment now follows it.
- We took a row that a policy hides for one that the write could not have changed. A tester sent `UPDATE; RESET` in one
  query, which hid the row from the search, or made the policy's cast fail. If another kind of statement follows a write
  in its piece, a table with policies now counts as a whole. A function that does the same inside itself is not noticed.

## What is left

A row that is gone cannot say who deleted it. A deferred trigger that was made since home's last look is not run early.
A procedure that may commit, and a simple query over 1 MB, cannot be probed, and so fail beside any stale row.

**Tests.** `RowSearchTest` runs the queries on PostgreSQL 15 and 18. `ProbesTest` compares a session that has a stale row
with a direct one. `OwnWritesTest.randomTransactionsSeeWhatPostgresShows` had avoided refusals by never committing. They
now come at the write, so it closes its reads before another session writes, and still compares every reply.

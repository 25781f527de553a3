# Writers that wait for locks

## The problem

An update of 3M rows, or `VACUUM FULL`, made every connection of the pool wait for a lock within a tenth of a second. All other writes then failed, whatever they wrote. Under `VACUUM FULL`, 58,000 reads failed too, though the site could answer them.

We had suspected that logins wait behind the full pool. They do not. The load generator's pool grows on demand, and each new connection first prepares its writes, which needs the table's lock in PostgreSQL too. Meanwhile the waiting writes took every old
connection. So the application's own pool was full, as it would be with no cache.

## Options

| option | what became of it |
|---|---|
| Cancel those that wait | Each cancel costs PostgreSQL a process, at 1,000 a second. It can also make a commit visible that still waits for a standby. Not built. |
| A `lock_timeout` on everything, and run again what fails | Only a transaction's first statement can be run again unnoticed, and a routine can catch the error. Not built. |
| Count any slow statement as blocked | It needs no query, but a stalled disk or standby would then turn into refusals. Not built. |
| Refuse the locked table's writes at the site | It would refuse writes to rows that are not locked. Not built. |
| **A share of the pool for each topic** | Built. It spares other tables, but not other rows. |
| **Run what would be refused anyway, with a timeout of 5 ms** | Built. It spares other rows. |

## How it works

A loan's *topic* is the tables that its first group names, and how it uses them. While many connections are lent, the pool asks `pg_locks` every 50 ms which of them have waited 40 ms.

- Those do not count against the pool's size, within the room that pinned connections have. With `--pool-size` there is no such room, so a topic always leaves a ninth of the pool to others.
- A topic with three quarters of the pool waiting is held back. Its statements wait at home for the usual 3 s, so a short lock fails nobody.
- Once the lock has lasted 2.5 s, or 0.5 s if the statement comes from a pool that is three quarters full and also carries reads, they wait no longer. Under a lock on the table they get `53000`. Under locks on rows they are *hurried*: they run, and get `53000` only if they meet a lock.

A statement is never hurried if it may call a routine that [could catch the timeout](bug-lock-waiters-and-triggers.md).

The first version refused a crowded application's writes as soon as the waits showed. A test with a lock of 0.4 s then lost 6 of 24 writes, as a migration would. Hence the half second.

The timeout is set by a statement of ours just before the client's. We took it that a simple query then commits both. On PostgreSQL 18 it leaves them open, which generated sessions found within the hour; the pool now ends such a query itself.

Held-back lines also replaced the list of those who stood aside for another database's share or an expired password.

## Measured

PostgreSQL and home had four cores each, on separate machines, with 33M rows. One site, 80 ms away, read 12,000 times a second, beside 1,500 writes, with up to 600 connections. No answer was wrong.

| | before | after |
|---|---|---|
| `VACUUM FULL` for 16 s: reads that failed | 57,988 | 0 |
| Their p99 over 75 s | 5,046 ms | 1.5 ms, and 35 ms in the worst second |
| An update of 3M rows: writes at home that got through, once it had run for 3 s | none | about half at first, and 13% at its end |

Nearly all of this workload's writes go to that table, and 86% of them to rows that the update locks by its end. So most of the 73,000 writes that we had called unrelated were not. PostgreSQL logs an error for each one that is hurried in vain.

The update itself took 17 and 25 s in two runs before, and 45 and 16 s in two after. We found no cause for the 45.

On the same machines, one pool of 100 connections then read `users` and `nights` 2,000 times a second each, and updated `nights` 60 times. These are the reads of `users`, from one run, whose calm p99 was 2.0 ms.

| on `nights` | failed | p99 in ms | of the median second | |
|---|---|---|---|---|
| An update of 300,000 rows | 0 | 2.4 | 2.6 | |
| `VACUUM FULL`, for 13 s | 0 | 3.0 | 2.6 | |
| An update of 3M rows, and its repair | 0 | 784 | 4.4 | For 5 s the mirror was about a second behind, until it gave the table up. We take it that reads waited for their own connection's last write. |
| A rewrite by `ALTER ... TYPE`, for 23 s | 22,100 | 231 | 2.0 | No proof came for 12 s before its commit, so every table fell back. We did not find out why. |

## Half a second was too short for a row

The last checks showed that 200 clients of `pgbench`, 150 ms away, had 31 to 47 of them aborted in about half of all runs: 5 of 8, and 2 of 4 on an earlier build. The two runs that had passed before were luck.
All were refused as waiting for a lock. We reasoned, without a trace, that it happens at the start. All clients begin at once, so the application counts as crowded, and no lock changes hands until the first transactions have made their round trips.

A wait for a row is now brief for a whole second, and 8 of 8 runs passed. A table's lock keeps its half second. A crowded application therefore waits half a second longer before a row that is really stuck fails its writers.
This moves the limit and does not remove it. Longer transactions, or a farther site, can still meet it. The cure is to count a holder's own statements as movement, and that is not built.

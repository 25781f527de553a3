# Convoys: many sessions' reads on one connection

## The problem

With the slot lost, 15,700 reads a second had to fall back at one site, 80 ms from home. About 1,500 got through, and at the end 30, while
PostgreSQL's eight cores were 56% idle. [The limit](falling-back.md) was no longer the cause. The pool's 50 connections were.

## The roofline

Three things bound the reads that get through.

| | bound | here |
|---|---|---|
| The application's connections | Each is held for a round trip, and a quarter are kept free. | 860 a second for 100 connections, 5,200 for 600, 20,700 for 2,400 |
| PostgreSQL's spare cores | A read of this workload cost a standby 175 µs. | About 30,000 a second on the five that the writes leave |
| The pool | A read held its connection for a Parse, its run and one or two looks, each 3 to 4 ms away. | About 1,500 a second on what the writes left |

Only the last is ours to lift.

## Options

| option | what became of it |
|---|---|
| Give the connection back before the look | Not built. The look proves that the catalog did not change under the statement. If it did, the next session has already met whatever the first left behind. |
| Keep each answer for a second or two, or share one that is in flight | Not built. It is the only way past the first bound, and the 2 s bound allows it. But a session's reads never go back in time, and each answer raises its token, so after one read it can use only answers that were asked for later still. The log could extend them, but it is just what is missing. |
| Dedicated connections with a standing pipeline | Not built. They need a pool of their own for each login and set of settings, and a slow read holds up a stream that never ends. |
| **A loan takes along the like reads that wait** | Built. With no queue it changes nothing, and it grows with the queue, as a group commit does. |

A convoy is one read-only transaction that is rolled back, with no `Sync` between its reads, so PostgreSQL reads and writes its socket once for many.
Nobody hears anything until the look is back. That makes every doubt cheap to settle: a read that fails, is slow, waits 20 ms for a lock or gives over 256 KB
is run again by itself, and gets its own error that way. If the catalog has moved under any of them, the connection is closed and all are. The lock timeout also keeps a convoy, which
collects the locks of many reads, out of a deadlock with a migration.

A read may go along only if the catalog's graph shows that it does nothing but read, and cannot tell whose transaction it is in. That rules out users' routines,
`current_setting` (and so most policies for tenants), volatile functions and PostgreSQL's own views. Reads inside a transaction do not go either. All those still take a connection each.

The limit counts a convoy as one read, since it uses one core. It has as many seats as have lately taken 40 ms, but no more than the fourth power of an eighth of the limit. So long ones form only once
PostgreSQL has stayed prompt under many reads at once. It may always have a seat for each millisecond of the round trip to PostgreSQL.

## Measured

Three machines of eight cores, 33M rows, 3,000 writes a second, and one site that wants 24,000 reads a second. Each row is one run, and the home machine had up to 14% of its time stolen.

| event | application's connections | reads a second that got through | of the roofline |
|---|---|---|---|
| Lost slot, before | 600 | 1,500, falling to 30 | 29% at best |
| Lost slot, with the round trip raised to 9 ms by the comparison | 600 | 3,200 | 62% |
| Lost slot | 100, of which writes held about 14 | 570 | 81% |
| WAL sender stopped, with no quarter kept free | 600 | 5,300 | 77% |
| WAL sender stopped | 2,400 | 15,500 | 75% |

In the last, PostgreSQL was 62% busy, home shed nothing, no write failed, and all reads were local 2 s after the sender went on. No answer was wrong in any.

## What was wrong at first

- **No convoy formed.** They took only prepared statements whose columns the client had been told, and our own load generator never asks. An undescribed one cannot be shared
  on an ordinary loan, where an old plan's error would reach the client. In a convoy it can.
- **Reads took turns with writes for an eighth of the pool.** Writes that all wait for one lock never give a turn. They now simply may not take the last sixteenth.
- **Success filled the application's pool.** Once PostgreSQL took all that 600 connections could send, home had no reason to ration. The site kept a quarter free only while it was
  answering other reads, and in a stall it answers none. So requests queued in the application for 5 s, and 2,500 of its writes were never sent. The quarter is now also kept on any connection that has written.
  It counts everything that waits for PostgreSQL, and not only the reads that fall back.

- **Convoys hurt a small server.** At first the seats were the square of the limit. On two cores a convoy then kept a core for tens of milliseconds, and direct writes' p99 went from 4 to 15 ms.
  With the fourth power, eight cores still got 15,200 reads a second through. The other rows above were measured before this change, and before [the limit became stricter](falling-back.md#direct-writes-on-two-cores).
- **Then a busy server got none.** A comparison makes probes late by itself, so after a lost slot the limit stood at 6, no convoy formed, and about 100 reads a second got through for 6 s. Most of a loan is spent on the way, hence the
  seats for the round trip. The same event then gave 440 to 3,000 a second with 600 connections, about 1,300 at the median. That is well under the 3,200 in the table, which the lenient limit allowed.

## The next read on that connection

One pool of 100 connections read two tables, 3,000 times a second each, while one of them was being copied. A quarter of the connections were kept free, and yet reads of the other table had a p99 of 5 s, and many
were never sent. Each took 10 to 30 ms in the site, so together they held 40 connections. A read that falls back gives its session a token at the end of the WAL, and the next read on that connection has to wait for the log to
get there. During a copy that took up to 0.3 s.

The wait cannot be dropped, or a session could see one table's past after another's present. But it can be moved. Home now keeps back the answer of a read that fell back until the log has been sent up to its token, so the wait falls on a connection that
is counted as away.

| home waits | reads of the other table |
|---|---|
| Not at all | p99 5 s, and up to half never sent |
| Up to 0.1 s, if the mirror lags by less | p99 2 to 5 s |
| **Up to 0.5 s, if the mirror lags by less** | p99 7 to 21 ms, and none failed |

Each is one run of 16 to 24 s, with the nodes, the copy and a Python client on five cores, where a calm p99 was 2.5 ms. The first had 180 writes a second and the others 18. The aim of 5 ms is missed there. The reads that fall back pay for it: about 340 a second got through, where 460 had.

The wait later moved to the site, and there it first covered all that followed on the same way to PostgreSQL. A transaction that read a table which was being copied, and then wrote another, had its `COMMIT`
held for 1.9 s with the WAL sender paused. That broke the promise that a write waits for no cache. The wait now ends for good once anything is sent that may write, or home reports a write.

That was a copy, under which the mirror hardly lags. While a table whose every row had changed was repaired, the lag was over half a second, so nothing was kept back, and the other table's reads filled the pool again. Home also
asked for a seal for each read that it kept. Now the site keeps the answer back, until its own log has the token, for as long as that log proves reads fresh and for 2.5 s at most. These are two runs of each, with 2M rows, 2,000 reads a
second of each table, and everything but PostgreSQL on six cores. They are medians of each second's p99 for the other table, which was 1.5 ms when calm.

| who keeps the answer back | during a copy | during that repair |
|---|---|---|
| Home, up to 0.5 s | 6.9 and 5.4 ms | 1,100 and 3,900 ms; in one run 13,600 reads found no connection |
| **The site** | 4.0 and 4.4 ms | 180 and 110 ms; in one run 12 reads were refused |

## What is left

A comparison at full speed can fill the way between home and PostgreSQL. Here it raised a round trip from 4 to 9 ms, and since a write holds its connection for two and a half of them,
the pool did only 1,900 writes a second meanwhile. In a later run the others waited for up to 4 s.

When the log stops, reads wait for it for up to 1.5 s before they fall back, and for that time they do fill the application's pool. Refusing them sooner would turn every slow seal into errors.

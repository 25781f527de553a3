# One deadline for a statement, and what a lost one is told

## The problem

The [fault check](fault-checks.md) got `72000` after 5.6 s when home was paused and then killed. The site told home how long a statement had left, but only as the
stream opened, and as a duration. A home that had been paused began to count when it woke. A stream that opened at the last moment also got a further 1.2 s, and each read of a
pipeline waited its own 1.5 s for a site that was stalled.

| Option | Against it |
|---|---|
| Send the deadline as a time | The clocks need not agree. |
| The site gives up at 5 s, whatever home is doing | It ends every long statement. |
| Home says when each statement starts | One more message for every statement. |
| **The site's pings name the streams that are overdue** | Chosen. It costs nothing until a statement is 3.5 s old. |

Home refuses an overdue statement that has not started, and its answer to the ping shows that PostgreSQL has any other. A stream whose notice is not answered ends at 4.6 s.
`TunnelTest` cuts the link at each 70 ms of the first five seconds.

No design gives 5 s outright. A site always knows only what was so a moment ago, so a statement that is running at 4.9 s, and whose home dies then, gets its error later.
After 5.2 s a silence of up to 4 s is waited out, so that one pause of home does not end a long migration.

Seeds 9210 and 9101 of `check --overlap --wide --migrate`, with one home node, then passed: none of 159,075 statements was late. `log_lock_waits` showed no lock that was granted after over 2.2 s
in those runs, so they neither confirm nor refute that the earlier replies after 10 s had waited for locks.

In front of the built-in database, seed 9206 still had three pipelines of three reads that took 7.1 to 7.4 s in all, on a machine loaded to one and a half times its cores. Each read was answered.
There a statement's time starts anew when home has answered the one before it. Charging it for that would fail long pipelines after a short failover, so it was left.

## Needless doubt

`08007` means that the statement may have committed, and applications cannot simply try it again. It was also given for `ROLLBACK`, `SET ROLE`, the `COMMIT` of a transaction that
had only read, a write whose commit had not been sent, and a call of a `STABLE` function. The site now goes through what is unanswered, in order, and doubts only if something that may
write is followed by something that may commit. A call of a function that seems only to read is left for home to prove, which costs a round trip only if the guess is wrong.

That first trusted a `BEGIN` which had no answer yet. A client may send its next group meanwhile, and if an error has PostgreSQL skip the `BEGIN`, that group commits by itself. Such an insert got `08006` and was
in the table. A group that follows an unanswered `BEGIN` now counts as one that may commit, unless it begins a transaction itself or only ends one.

## The locks of a home that has lost power

PostgreSQL sends no keepalive while a reply is unacknowledged, so such a transaction kept its locks for 15 minutes. `tcp_user_timeout` covers that, but Linux also applies it to a
window that stays shut. With it, a client that stopped reading a large result for 7 s lost its connection. So a paused connection still reads 128 KB every 3 s, up to 96 MB.

In a network namespace whose loopback was taken down, the backend ended about 10 s after its reply. A client that stopped reading an 80 MB `COPY` for 45 s got all of it.

That design is a837bc4b, and it was taken back. Its own test failed once in a run of the whole suite on a busy machine: a healthy client that had stopped
reading for 7 s, under a timeout of 5 s, did not get its rows. We suspect that a read of 128 KB does not always make Linux open the window, but did not show it. Reading
more at a time would shorten the half hour after which such a client was dropped anyway, and each paused connection could hold 96 MB of home's heap. So every
slow client paid for a fault that is rare, and that a direct client's machine has just the same. The cause was found later, and [the design is back](bug-locks-of-a-powerless-home.md).

## Three alarms

The checker's own clients had raised three alarms that were explained only by reasoning. Each was now run against PostgreSQL 18, directly and through a site.

| Alarm | What the experiment showed |
|---|---|
| A prepared statement read from a schema that its present role may not use. | PostgreSQL does the same directly, since it checks that right only as it parses. Another session got `42501` both ways. For a mirrored table the site is stricter. |
| A read missed a direct write that was 0.5 s old. | That is within the promise. The oldest such write was 0.08 s old in calm, and 1.85 s with the log stalled. |
| A read-only transaction saw a commit from after its first read. | **It is real.** All its reads agree with one snapshot, but that is the one of its first statement in PostgreSQL, which a direct connection never gives. |

The last can be avoided only by a round trip at the first query, or by `40001` whenever anything at all has been written meanwhile. Applications do not retry read-only
transactions, and these are meant to need no round trip, so it stays, and the manual now says so. A transaction that is not declared `READ ONLY` takes the trip and is exact.

## Still open

With three home nodes, seed 9106 once gave a lone read `72000` after 5.5 s, when the mirror had stalled and its site was then cut off. Its history was lost, and the same seed then passed with
169,212 statements. The times fit a wait of 1.5 s in the site that a second group or a driver's second try did not count.

An HTTP request took up to 8 s just after home had restarted. Its login now counts against its statement's time. That is by reading, since home started too quickly here to show it again.

# Coming back warm

## The problem

A restarted site began from nothing: 11 to 15 s to 99% local at the standard size, and 135 s at full size.
The aim was 5 s whatever the size, with nothing fetched again.

## The disk follows the log by itself

The obvious design has the node resume the log where its disk stopped. Then a node that was away for an hour
serves nothing until it has caught up, and if it is the relay it holds up its site. A slow disk would slow the
watermark too.

So a node always joins the live log, exactly as one with no disk does, and the disk is a second follower with a
timestamp of its own. It fetches what it has missed, eight stretches at a time. A query takes rows from it as of
that timestamp and brings them forward with the recent log in memory, as it does a slice from home. If the recent
log does not reach back that far, the disk answers nothing. One rule thus covers a restart, a slow disk and a hung
one, and the proof that no answer predates the recovered watermark did not change.

There is no write-ahead log. The timestamp and the covered ranges go in the same write as the rows, so any prefix
of the writes is a right state. A bulk change is too large for one write: its ranges leave the saved coverage first,
and come back with the timestamp that includes it.

## What set the pace

Starting does not read the rows, so it does not depend on their number. At the standard size, from the start
command: the site answered after 3 to 4 s, and was 99% local after 5 s, in each of two runs. Most of that is the JVM and
round trips of 250 ms: the handshake, finding the relay, joining, and two or so for the missed log. About 5,500 reads
went home in between. We thought of parking those until the disk has caught up. That would have made them "local"
and slower, so we did not.

Filling memory from the disk was limited by a constant from the days of one thread: two blocks for each 2 ms step.
On real machines that was 35 to 40 MB/s, with 83% of the cores idle. With 14, and rows in runs, 470 MB take about 3 s.

The test for warmth looked at every planned block at every step. At the standard size nobody noticed. At full size
it was 87% of the busy time of the thread that follows the log. It now samples 128 blocks of each index.

It was also wrong. A node called itself warm when it had all that was *planned*, and the small tables are planned
first, since their layouts come first. It now waits for the layout of every index in use. Warmth also means rows
in memory where they are to be in memory: serving the standard traffic from the disk takes a core more for each node.

## A rolling restart

No read failed in any run. But each node's first second with clients had a p99 of 60 to 260 ms, though its rows were
in memory. Rehearsing made-up reads at the start left it at 60 to 120 ms. So a node now asks a warm neighbour for
2,048 of its recent reads and runs them sixteen times before `/readyz` passes.
In one run since, on a host that was short of CPU, the worst second had a p99 of 73 ms where it had been 119. Most
seconds had 1 to 3 ms. The p99 was 13 ms even before the first stop, so that run cannot tell the restarts' share from the host's.

On a quiet machine, in front of PostgreSQL, every second had a p99 of 1 to 6 ms but four. One was the relay's stop, at 87 ms: its
successor needs a round trip to get a stream of its own, and reads with a new token waited. A stopping relay now names its
successor, and goes on passing its own stream on for that long. That second then had 4 ms in one run and 7 in another, where the second before it, in which the node lost its clients, had 40.

The other three are each node's first second with clients: 103 to 122 ms, and 63 to 105 once the rehearsal covered sessions in front of
PostgreSQL. So it is mostly not that code's compiling, and we have not found what it is. One later run also had 16 and 52 ms
while the first node was starting.

## Catching up

After 1.8M missed writes the disks were current 12.5 s after their nodes had started, which is 144,000 writes a
second. That is 48 times the standard rate, but under five times the full size's, and we have not measured it there.

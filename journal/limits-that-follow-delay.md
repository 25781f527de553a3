# Limits that follow delay

This is recorded from the code and its commits, with figures from later runs.

## The problem

`--site-reads` was a number that somebody had to guess. The default was ten times too high for the
full-size run, and two smaller runs collapsed for good. After 15 s at three times home's capacity, no
read succeeded for 30 s: home was working through a queue of reads whose clients had left.

No one number can be right, because one read may cost a thousand times as much as another.

## Two things run short, so there are two controls

**Workers** (`ReadLoad`). Home knows how long each shape has lately taken, and workers favour short
queries. So a newcomer waits for each query ahead of it for at most its own length, and its delay can
be worked out on arrival. Measuring the wait afterwards, as CoDel does, would refuse a query only once it had
waited, and would refuse cheap ones with the costly. A class of cost is refused when its delay has been
over 400 ms for a second, and only from sites that cause more than an equal share of it.

**The thread that takes requests** (`FairRate`). It spends about as much on a refusal as on a cheap
read, so refusing at home cannot help it. While work waits 50 ms for it, the rate that it handles is its
capacity. Home divides a little less than that between the sites, max-min fairly, and the caches refuse the
excess themselves through the [grants](home-budget.md) that they already had. The limit creeps up once
the queue has gone, and lapses when the sites no longer want it all.

A cache's **window of fetches** (`FetchWindow`) follows the time that replies take beyond the round
trip. That one signal covers a thin link and a busy home alike.

**Redials** wait a sixteenth of the outage so far, with jitter. Unlike doubling, that adds only a small
part to any outage.

## One rule for rations

The pool in front of PostgreSQL later got a second class that found a capacity from a standing queue and divided it, and wishes were recorded in two places. `FairRate` and `Wishes` now serve
both, and each user supplies only its own measure of delay. The first merger stepped the rate whenever the thread's probe came back. Under a long queue that is once in seconds, and
`SpikeTest` got no useful answer at all. It is now stepped by the reads themselves.

Later `FairRate` took over the wishes and the division within a site, which home had done in a class of its own and the pool not at all. The two classes that measured a thread's delay became one, and the tunnel
holds its two rations itself. That removed five classes and 74 lines, and the simulated spikes and stalls pass as before. These are left, in the order in which a read meets them:

| what is short | who limits it |
|---|---|
| A cache that has lost the log, or whose thread is behind | `CatchUpGate`; `ThreadDelay` |
| The application's connections | `Occupancy` |
| Whatever home has said is short | `Ration` at the site, granted by `FairRate` |
| Home's workers | `ReadLoad` |
| The pool, and PostgreSQL's cores and locks | `Queue`, which states the order and asks `ReadLimit` and `LockWaits` |
| The link, which refuses no read | `FetchWindow`, `LogBudget`, `LongTransfers` |

We did not merge further. Each of these guards something different by a different signal, on a different machine or thread.

## Planning on the thread that sends proofs

`GreedyClientsTest` got `72000` on a busy machine. We ran its forty sorts on two cores beside four busy loops, where home's thread got 4 to 7% of a core. The guess was the collector, but its log had no stall. Thread dumps showed
that thread in the planner: it plans each forwarded query, to find out whether another's result will do. Forty new ones kept it for 3 s, and every cache lost its proofs, in three runs of three.

It now plans for a tenth of its time at most, and beyond that a query goes to its worker unshared. In ten runs since, no cache lost its proofs.

Two more causes then showed. A read that had spent its time in its own busy cache was told that home was out of reach, and now gets `53000`. And a read that had run for 17 s was given up after one second without word of it, and now waits the two
for which the link does. With both, four runs of four had no `72000`.

## How it is checked

The simulator's work took no time, so it could not be overloaded. `SpikeTest` gives home's workers, or
its thread, a cost for each read, and has clients that do not slow down. It demands 80% of capacity in
useful answers during the spike, 99% for a quiet site, and every answer from 5 s after it.

On real processes, with the database on four cores and queries that it could answer 74 times a second,
home answered 81 a second during a spike of three times that, and every read in the second after it
ended. The capacity was measured on a busy machine, which is why it could be exceeded.

## The cost

A burst is queued for a second before anything is refused. In that run, none of the reads that came in
the spike's second second was answered within its timeout of 1 s. Refusing sooner would turn every
short burst, such as a page that sends 50 queries, into errors.

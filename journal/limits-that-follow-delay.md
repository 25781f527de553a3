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

The other limits were left apart, since each guards something different by a different signal: PostgreSQL's cores (`ReadLimit`), the pool (`Queue`), the application's connections (`Occupancy`),
home's workers (`ReadLoad`), and the link (`FetchWindow`, `LogBudget`, `LongTransfers`).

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

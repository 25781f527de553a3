# Holding the confirmation for the log

## The problem

A write's reply outruns the log by 4 to 7 ms, and [no read may pass it](no-read-passes-a-write.md). So each reply raises its role's floor, and the role's reads at that cache wait until the log has come. At a few hundred writes a second nearly every read finds the floor ahead of the log, and a hit that takes a fifth of a millisecond takes about four.

## The design

Somebody has to wait, and there are far fewer writes than reads. With `tidemark.reply_wait`, the confirmation stays in the cache until the log has its token, and only then is the floor raised. No read then finds it ahead. If the time runs out, the floor is raised all the same, so the promise is the one that holds without it. The transaction has committed by then, and holds no locks.

[Errors already waited like this](cost-of-an-error.md), so `ErrorHold` became `LogHold`. It keeps that class's two exceptions: nothing waits while the role has no readers at the cache, or until the log has brought a token for which it was late.

- The hold used to look at the log every 2 ms, which added 1 ms on average. `Backend.awaitLog` now wakes it as the log arrives. Its own timer ends it, since the cache looks for overdue waits only every 10 ms.
- The rows of `INSERT ... RETURNING` come with a token of their own, ahead of the commit's. Raising the floor for those would have undone the hold for most inserts of Django and Rails. So it now rises when they leave [the buffer of replies](bug-replies-before-their-commit.md).
- The notice to the site's other caches leaves after the hold too, so their readers are spared as well.

## What it gains

In [the main job](main-job-with-writes.md) the median read fell from about 5 ms to between 0.3 and 0.7, and the p99 from
between 15 and 28 ms to between 6 and 17. The median write took 4 to 9 ms longer.

## Why it is off

A write is promised to return as soon as the database has committed it, and this makes it wait for a log.

It also covers only confirmations. A statement in an open transaction, or a read that is passed through, still raises the floor as its reply leaves.

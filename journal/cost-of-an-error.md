# What a failing write costs other readers

## The problem

An error can tell of a row, so [it raises its role's shared token](bug-error-ahead-of-token.md). It did so for every table. On a travel workload with no tokens and 400 writes a second through one cache, 2.5% or more of
reads then took over 5 ms at any rate, so no rate met a p99 of 5 ms. Our own benchmarks missed it for a whole release, since none of their writes failed. They now break a `CHECK` or a unique key in one write of 20.

The sum is simple. The log trails a reply by about 5 ms, so 20 errors a second stop the readers for a tenth of the time.

## Options

| option | for | against |
|---|---|---|
| Share nothing | Free | Wrong: a get-or-create misses its row. |
| **Share only the tables that the transaction can have read or written** | Needs no knowledge of errors | Writes fail on the tables that are read most. Built, and not enough by itself. |
| Bound the rows by the SQLSTATE and the statement's values | No one waits but the readers of that key | A duplicate key says where the row is in one index only, so the readers of all others still wait. Each code needs a proof of what it can tell, and a trigger can raise any. Not built. |
| Hold the error at home until the seal is sent | The site needs no change | The frame can be lost or late, and home cannot know. Not built. |
| **Hold the error in the site until its log has the token, and share then** | The one client that was told something waits, in the place of all readers. It rests on no new proof. | A failing write takes a seal longer. Built. |
| Hold every write's reply like that | It would also end the wait of the next read on that connection | A confirmation may not wait for the log of a remote cache. Not built. |

`Encounters` gives the tables, as it does for [a collision that gives no error](bug-collision-missed.md). It takes the whole transaction's code, since a deferred check fails at `COMMIT`. `ErrorHold` waits 50 ms at most, and then shares
the tables as before. After one such lapse a session holds no error until the log has caught up, or a pipeline of failures would take minutes while the log is stalled. Nor does it hold one if the node has answered its login no reads lately.

## Measured

The travel workload had 6.6M rows, and a cache of four cores, 80 ms away with 1% loss, took 40,000 reads and all 400 writes a second with no tokens (`bench --no-tokens --writes-at-sites --write-rate 400`). The machine had 32 cores
and ran nothing else. The builds ran in turn, three times for 12 s each, and no answer was wrong. In the last build's third run the machine waited ten times as long for its host's processors as in the others.

| build | p99, ms | reads over 5 ms, % | the same with `--failing 0` | a failing `UPDATE`, median ms |
|---|---|---|---|---|
| 00d04479 | 8.9; 11.3; 9.3 | 4.68; 6.37; 4.22 | 0.36; 0.33; 0.16 | 85; 86; 85 |
| Only its tables | 7.5; 8.2; 7.8 | 2.54; 3.21; 2.58 | 0.33; 0.26; 0.65 | 85; 85; 84 |
| **And the error is held** | **3.4; 3.4;** 28.2 | **0.42; 0.42;** 3.35 | 0.29; 0.30; 2.16 | 91; 90; 98 |

So naming the tables took off less than half, and holding the error nearly all the rest, for 5 ms on each failing write. The second build is the third with a patience of 0. Both also have [the index of pending writes](pending-index.md).

## What is left

With no failures, 0.3% of reads are still slow at this rate. One read in a hundred is the next on a connection that has just written, and its label has to reach its token. Others read the hot rows that were written. Both wait for the seal, whose
p99 was 10 to 15 ms as a read after its own write saw it. Their number does not grow with the rate of reads, so their share falls as that rises. Only a faster seal removes them.

A transaction that has rolled back still shares its writes as it ends, as if it had committed. That costs what a good write does.

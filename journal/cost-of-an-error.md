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

## The highest rate

The same load, with the rate of reads searched for, on e795c5fc and on c7923c7b, which shared nothing at an error. They ran in turn with a hot standby, on the cores and with the flags of `bench/scripts/compare rate`, at
`SCALE=0.05 HOLD_SECONDS=6`. Unlike in that script, each cache had just been through [another search](cost-of-the-fixes.md#after-errors-were-held). No cache's answer was wrong or unchecked.

| | reads a second with p99 under 5 ms | at half: p99, ms | at half: reads over 5 ms, % | seconds that the machine waited for its host |
|---|---|---|---|---|
| c7923c7b | 103,674; 86,307; 165,061 | 1.43; 1.98; 1.00 | 0.20; 0.21; 0.04 | 32; 50; 0.4 |
| **e795c5fc** | **156,794; 165,140; 124,231** | 36.4; 0.63; 0.78 | 9.5; 0.07; 0.13 | 5.6; 0.4; 5.7 |
| The last build of the table above, earlier | 123,491; 129,157; 87,535 | 0.86; 0.84; 2.62 | 0.13; 0.08; 0.42 | 10; 9; 102 |
| A hot standby | 17,319; 26,314; 20,900 | 2.24; 1.89; 1.86 | 0.006; 0.012; 0.009 | as c7923c7b |

The two runs that had their processors reached the same rate, so we claim no gain over c7923c7b, only that the loss is gone. The aim at half the rate was a p99 of 2 ms with 0.1% over 5 ms. Two of our six runs met both, and two more
missed the share narrowly. We do not know what stalled the 6 s in which 9.5% were slow. c7923c7b had such a stretch too, of 4.4%, in the other search.

## What is left

With no failures, 0.3% of reads are still slow at this rate. One read in a hundred is the next on a connection that has just written, and its label has to reach its token. Others read the hot rows that were written. Both wait for the seal, whose
p99 was 10 to 15 ms as a read after its own write saw it. Their number does not grow with the rate of reads, so their share falls as that rises. Only a faster seal removes them.

A transaction that has rolled back still shares its writes as it ends, as if it had committed. That costs what a good write does.

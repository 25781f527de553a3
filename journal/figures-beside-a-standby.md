# Three workloads beside a standby, with writes from the site

Two of the manual's three rows came from c7923c7b, whose benchmark had fewer indexes and no failing writes, and made 95% of its writes at home. We timed all three again with the present mix, and with every write sent through the cache.
The machine had 32 cores of an AMD EPYC, and PostgreSQL 18.6. "Waited" is the seconds for which its processors waited for their host during a run.

## Beside a standby

This is 02d9d2c0, with the standby and the cache in turn:

    SCALE=0.05 HOLD_SECONDS=6 PG_CONNECTIONS=8 FROM_RATE=12000 WARM_SECONDS=25 ROUNDS=1 bench/scripts/compare rate

`BENCH_FLAGS` was `--write-rate 400` for `SYSTEMS=postgres`, with `--writes-at-sites` added for `SYSTEMS=tidemark`. We planned three rounds. The cache's first ended at the brokerage, and we ran out of time for its third.

| | reads a second with p99 under 5 ms | cores busy | at half: p99, ms | at half: % over 5 ms | waited |
|---|---|---|---|---|---|
| Travel, cache | 110,668; 122,636 | 3.64; 3.72 | 2.50; 1.32 | 0.30; 0.06 | 1.6; 0.9 |
| Travel, standby | 16,890; 18,688; 19,171 | 3.06; 3.24; 3.38 | 1.70; 2.14; 2.11 | 0.01; 0; 0.005 | 25; 0.4; 0.2 |
| Tracker, cache | 129,304 | 3.79 | 2.40 | 0.25 | 0.9 |
| Tracker, standby | 39,026; 57,454; 55,763 | 3.55; 3.86; 3.83 | 1.07; 0.53; 0.47 | 0.002; 0; 0 | 25; 0.4; 0.2 |
| Brokerage, cache | **failed; 8,102** | 1.06 | 4.90 | 0.88 | 1.6; 0.9 |
| Brokerage, standby | 49,192; 52,902; 58,603 | 3.61; 3.73; 3.83 | 0.91; 0.64; 0.58 | 0.002; 0; 0 | 25; 0.4; 0.2 |

A busy host spoiled the standby's first round. No answer was wrong in a run that finished. Of the cache's, 342 of the brokerage's 2.8M were in doubt. Of the standby's, 21 to 78% were.

The failed run ended in an exception, of which we kept only the last lines. It took long enough for the search to have run out of rates, which is our guess.

We then ran the brokerage's cache twice with exactly the standby's flags, so that home made 95% of the writes. That was 5ceaa131, on another such machine, which waited 0.3 and 0.2 s. It held **195,399 and 195,465** reads a second on 3.8 cores.
At half, the p99 was 0.65 and 0.56 ms, with 0.014 and 0.007% over 5 ms. No answer was wrong, and 34 of 12M were in doubt.

## Where the time goes

- **The tracker is 2.3 times the standby, and short of processor.** A read takes 29 µs of the cache and 67 to 69 µs of the standby. Four times would leave 17 µs, and in an earlier profile of the brokerage
  [the kernel took 12 and following the log 4](cost-of-a-routed-read.md). The earlier 3.3 times was against a standby at 42,100, which is near this one's spoiled round.
- **With writes at home, the brokerage is 3.7 times the standby, and short of processor too.** A read takes 19.5 µs against 65 to 73.
- **With writes from the site, it is slower than the standby, and its reads wait.** Three of the four cores were idle, and 0.88% of reads were slow even at 4,000 a second, so the search hovers around its limit of 1%. The likely cause is that reads of hot rows
  that the site has just written [wait for the seal](cost-of-an-error.md#what-is-left), and here the site writes the prices that everyone reads. We did not prove that, nor run an older build like this.

## The main job against earlier builds

This is the travel workload on the same cores and with the cache's flags above, with 5ceaa131's generator for all three builds, in turn. Each new cache was warmed for 24 s, timed for 8 s at 40,000 reads a second, and then searched from 70,000.
No answer was wrong or unchecked.

| | p99 at 40,000, ms | % over 5 ms | highest rate | at half: p99, ms | at half: % over 5 ms | waited |
|---|---|---|---|---|---|---|
| c7923c7b | 3.41; 2.48; 2.51 | 0.44; 0.27; 0.23 | 117,925; 137,608; 98,213 | 0.76; 4.06; 1.62 | 0.06; 0.69; 0.15 | 9.2; 0.8; 32 |
| 00d04479 | 7.65; 8.58; 10.94 | 3.2; 4.2; 5.8 | not searched | | | counted with c7923c7b |
| **5ceaa131** | 3.06; 3.09; 3.17 | 0.22; 0.21; 0.21 | 106,598; 112,065; 108,808 | 1.58; 1.06; 1.74 | 0.09; 0.05; 0.11 | 1.4; 1.8; 0.4 |

The tail of 00d04479 stays mended. **The highest rate is probably lower than c7923c7b's**: by 8% in the medians, and by 19% in the one pair with a quiet host, where a read took 33 µs against 28. The ranges overlap only through c7923c7b's
most disturbed run. The manual's last figure, from another machine, was 118,000 to 142,000. We did not look for the cause.

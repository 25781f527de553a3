# Whole pages, beside a standby

**The question.** `tidemark bench` timed single statements, and its writes were blind. A user waits for a page, whose
reads depend on each other and whose write follows a read of the same row. The targets were a page's p99 no worse than
beside a hot standby, under 0.1% of reads with a round trip, no page that misses its own write on its own cache, and no
more through another cache than on a standby.

## The method

`bench pages` runs one pool for each cache of a site. A view makes four reads, and an edit loads a row and saves it whole.
Its user then views it at once, through a pool that is drawn afresh. Views are skewed by Zipf 0.99 and edits by 0.7, over
10,000 articles, and one page in ten is an edit. Beside a standby, an edit loads from the standby and saves at the primary.
That is the standby's fastest way, and it can undo a commit.

We did not build it on the benchmark's model. That plans each write before it is sent, and needs labels, without which
21 to 78% of a standby's answers were in doubt. Here a row follows from its id and version, and an article has one editor
at a time. So every row is checked on both systems, and the run knows whether a `40001` or a saved edit followed a stale
load. It does not check that one answer's rows are of one moment, which the model does.

The real applications were a blog in Django 3.2 with its admin, sessions and twelve workers, and the same in Sequelize 6
with Express and pools of ten. We wrote their few views in the frameworks' usual way, and they knew nothing of Tidemark.
Each ran as two servers, one on each of two caches. For the standby, they used Django's database router and Sequelize's
`replication`, and both the WAL and the writes crossed a delaying proxy. The data was 10,000 articles and 40,000 comments.

**All times below are for steering only.** They are single runs, 150 ms from home and with no loss, on three cores that
ran everything, of a machine that was busy with other work. The counts are small too.

## What we found

This is before [saves took one trip](one-trip-saves.md). The applications got 30 pages a second for 20 s.

| | Django | Beside a standby | Sequelize | Beside a standby |
|---|---|---|---|---|
| Views: median and p99, ms | 9.3; 26 | 13; 34 | 7.5; 21 | 15; 45 |
| The admin's pages | 18; 60 | 77; 658 | | |
| An edit or a comment | **319; 341** | 165; 172 | **322; 353** | 169; 253 |
| A save in the admin, median | 500 | 1,548 | | |
| Reads with a round trip | 0 of 4,363 | | 0 of 3,948 | |
| Pages that missed their own write | 0 of 68 | 0 of 60 | 0 of 64 | 0 of 63 |
| `40001`s | 0 | | 0 | |

The admin reads inside a transaction, which the router sends to the primary. `bench pages` got 400 pages a second for 15 s.

| | A connection for a request | For a statement | A standby |
|---|---|---|---|
| Views: median and p99, ms | 1.2; **16** | 1.0; **24** | 1.4; 5.0 |
| Edits | **322; 346** | **317; 356** | 154; 166 |
| Reads with a round trip | 0 of 25,066 | 22 of 24,436 | |
| Missed their own edit, same node | 0 of 304 | 0 of 303 | 469 of 588 |
| The same through the other cache | 31 of 314 | 41 of 310 | |
| `40001`s after a fresh load | 0 of 618 | **11 of 624** | |

- **Every save took two round trips.** That was the worst cause, and it has [its own entry](one-trip-saves.md).
- **A standby misses its own write far more often than a neighbouring cache,** if the next read comes within a fraction of
  a millisecond. With an HTTP request in between, neither missed one.
- **A pool that lends for each statement gets needless `40001`s.** By the rule, one connection's stale view of a popular
  article refuses another's save for a second, although that one had loaded the row afresh. We left it. The cache cannot
  tell which of the two reads the save rests on, so excusing it after any fresh read would lose the slower user's save.
  Each refusal also sent two reads home, which accounts for all 22.
- **The views' p99 was worse than the standby's in `bench pages`,** and better in the applications. Five young JVMs shared
  the three cores, so this needs a quiet machine: `bench/scripts/compare pages`.

We ran that script once after saves took one trip, 80 ms from home, on 17 cores beside other work. An edit took 88 to 89 ms at the
median with either pool. None of the reads took a round trip, and no page missed its edit on its own cache. The views' p99 was
3.2 and 4.1 ms, against the standby's 1.6 and 1.7. The script does not delay the standby's writers, so every page of theirs missed its edit,
and that figure says nothing about a real standby.

## The highest rate, with all writes at the site

This is 9b7652b4 on a quiet machine of 32 cores, with PostgreSQL 15, in one run of each. The cache had no tokens.

    SCALE=0.05 HOLD_SECONDS=4 PG_CONNECTIONS=8 FROM_RATE=12000 WARM_SECONDS=20 ROUNDS=1 bench/scripts/compare rate

`BENCH_FLAGS` was `--write-rate 400`, with `--writes-at-sites` added for the cache.

| Reads a second with a p99 under 5 ms | A cache | Its busy cores, of four | A standby | Ratio |
|---|---|---|---|---|
| Travel | 85,069 | 3.5 | 23,001 | 3.7 |
| Tracker | 18,096 | 2.3 | 53,042 | 0.34 |
| Brokerage | None found in 150 s, down to 9,700 | | 57,161 | Under 0.17 |

All three miss the target of four. The last two were limited by waits, and not by the cost of a hit. At half its rate the
tracker still had 0.5% of reads over 5 ms, and about 25 of the brokerage's operations failed each second. We did not run
one write for every 25 reads.

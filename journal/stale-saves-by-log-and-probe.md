# Stale saves: ask the log and PostgreSQL

This supersedes [the first check](lost-updates.md), [proving writes independent](proving-writes-independent.md) and
[refusing more](refusing-more-after-a-stale-read.md). It covers the site's half. The rule itself is in
[the manual](../docs/clients.md#reading-a-row-and-writing-it-back).

## The problem, and how we knew

The old check had about 7,300 lines and 15 mechanisms. It guessed both facts that it needed. To learn what a read had
missed, it ran the query again and compared the answers. To learn what a write changed, it read the write's words and
interpreted its triggers. Each tester found another case, and each case got another mechanism.

- It lost ordinary saves. A row that was read on one connection of a pool and saved on another undid a deposit in 20 of
  20 tries. A refusal came at `COMMIT`, where Knex hides it.
- It refused innocent ones. Sequel's suite got 66 errors with no other client.
- It took 1.3 to 3.1 ms of an event loop for each write, and tripled a hit's user time.

Both facts can be had exactly. The log has every change with its keys, and a result already carries the ranges that it
read. PostgreSQL knows which tables a statement changed, and whether a row is the transaction's own.

## The design

A read is noted with its ranges and the last timestamp that it reflects. About a round trip later the cache has a
position from home that was asked for after the read came, and the log has reached it. The changes in between that
meet the ranges are what it missed. A write takes those rows home, and the gateway probes for them before any commit.
If the write changes a table of which a read is still unresolved, home asks the site again.

We weighed these choices by argument. Only the chosen ones were built, so the others have no numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who resolves a read? | The site, from its own log | Home's mirror. A lone save would take one trip and not two. But each write would carry the ranges of its connection's last 30 reads or so, a search has hundreds, and a home node that is still copying has no log. It would have needed the site's way as a fallback anyway. |
| When? | At once, by a sweep every 10 ms in slices of 32 | At the next write. A cache that serves 40,000 reads a second would keep 400,000 of them for 10 s, and at full size the log forgets sooner than that. |
| A paused relay | After 10 ms the cache fetches the log straight from the leader, as it does for a gap | A second resolver at home, for the same reason as above. |
| What goes with a write? | Table ids for unresolved reads, and keys only for rows that are known to be stale | Keys for unresolved reads too. The site can rule those out by the write's imprint, which costs PostgreSQL nothing. |
| A write that meets an unresolved read | Is sent at once, and holds its lock for the second trip | Waiting in the site first. That holds no lock and takes as long, but it needs a proof through the relay, and so a second way out when that stalls. It is the next thing to try if busy rows queue. |
| Freeing a row that is read again | Lazily, against the last 128 reads, and only for marks that a write may hit | At each read. A search with 300 ranges against 1,000 marks costs more than the search. |
| Other connections | One time for each key, in a table of longs, and a map of the misses | A table of versions for each key. A busy row overflows it, and merging versions blames commits that nobody missed. |

**The write's text only ever spares.** An imprint or an addition can take a row out of the probe, and never put one
in. It counts only if PostgreSQL's counters for the table equal the statement's tag, so a trigger that writes there
voids it. The one exception is the pool's rule, whose key has to come from somewhere.

**A later commit must not pass for a missed one.** Two earlier attempts at pools failed on this. Now each write brings
back a position from before itself, which bounds all the cache's earlier reads, and each change in the log has the
position of its own commit within its seal. A migration has no such position. So the cache notes when it last sent one,
and then counts none for the reads before it.

**A pipeline pays one trip.** A hundred updates after a list would each have met the same unresolved read. The answer to
the first question therefore revises the suspects of all that are queued behind it.

**A pool's refusals are bounded.** A blind write looks exactly like the save of a stale copy. On a row that is watched
and written many times a second, every write would fail. Three refusals in 10 s let any retry loop end, and a row that
busy loses saves on a direct connection too. We did not try other windows than a second.

**A retry's reads are fresh, but only a few.** On a row that changes in each round trip, a retry would be stale for ever.
At first all of a connection's reads of the table waited for 3 s after a refusal. The benchmark does not retry, like
Django and Rails, and up to 0.28% of a second's reads then left the site, for about one refusal in 700 writes. Now two
reads wait, and four times as many after each further refusal.

## What the first version got wrong

It passed four of the five known cases at its first run. The acceptance tests were written from the rule by someone
else, and found these within minutes.

| Fault | Kind | Cause |
|---|---|---|
| `hits = hits + 1` beside a stamp was refused | Needless | Timestamps count from 2000, and the clock from 1970. |
| A poll that showed another row freed the first | Lost | A row was judged across all scans together. It has left the answer if it has left any scan. |
| `SELECT 1 … AND total >= 0` freed `total` | Lost | A plan's columns include those of its filter. A second read has to *show* what the first showed. |
| The same text in another time zone freed a row | Lost | The question lacked the zone. |
| An anti-join missed a child, and a second was inserted | Lost | It showed that there was none, though its answer had rows. |
| `CREATE TABLE AS WITH (INSERT …) TABLE x` was not probed | Lost | Home looked for the word `select`. |
| A row that another deleted later failed unrelated updates | Needless | A missing row was taken for ours. It now is only if the statement can remove keys. |
| A refusal told a role a key that it may not read | Leak | We assumed that whoever had read the row could read its key. |
| A session hung | Hang | The site waited for a verdict from a connection that had gone. |
| Each save at a home node's own port failed after 2 s | Needless | That node has no log. The benchmark's own bookkeeping found it. Its reads are now fresh. |

So the hard part was not finding what a read missed. It was deciding when a later read has made up for it, since that
has to err the other way.

## What a second tester found

Someone who had seen only the manual then tried about 200 variations on a running cluster.
 None of 4,312 saves was wrong under kills, pauses, cuts, stalls and restarts of PostgreSQL.

| Fault | Kind | Cause |
|---|---|---|
| A read and a write in one pipeline passed | Lost | The read was answered while the write waited for the log, and then counted. Only a read that was answered before the write was sent now does. |
| `UPDATE … WHERE owner = 'new'` passed just after a read by the old owner | Lost | The write's ranges were those of the row's present keys. Only its primary key is the same at all times. |
| A policy hid the written row from the probe | Lost | Not finding a row was taken as proof that it was not written. |
| `count(*)`, or a join with no rows, freed a row | Lost | One set of columns served two questions that must err in opposite ways: what the first read may have shown, and what the second is sure to show. |
| On another connection, `SET id = 1, total = 1 WHERE id = 1` passed | Lost | Assigning a key, even to itself, made it no update by key. Knex writes so. |
| So did a save after a read of over 16 keys | Lost | A bound meant for the ranges of a search also cut off lists of keys. The tester's own case, 20 keys of a table of 50 rows, still passes. We suspect that the site scans there, and have not confirmed it. |
| So did a save after an update of another column | Lost | Any own update of the row excused all of its columns. |
| A retry with a total failed until the mark expired | Needless | The retry's read went to PostgreSQL, and only reads in the site were compared as the same question. |

Nearly all are again in the two places that rest on a statement's text: the rule for pools, and what counts as a second
read. The log and the probe, which decide the rest, gave one fault between them. If this is changed again, have
PostgreSQL name the rows of a pool's write too, and the site's grammar will drop out of that rule.

## What stayed open

[A later entry](closing-the-stale-save-check.md) settles several of these.

- The check has about 3,600 lines in the site and the gateway together, so it has missed the goal of 2,000.
- The known issues list the tester's other finds. Not each has a test yet.
- In three of a dozen runs of `ProbesTest`, a read just after a `DROP TABLE` that was rolled back went home, or counted as
  having missed a change of the whole table. We suppose that home compares the table then, and have not confirmed it. That
  story now has a cluster to itself.
- A read that is unresolved when the log's history changes makes its whole table stale. `SecondHomeTest` failed so in one
  run of three, though it had read the row again. We take it that PostgreSQL answered that read before there was a mark to
  free. The test now reads in the site first.
- A migration made straight in PostgreSQL just after a read counted as missed in 29 of 80 tries. The tests' `closeReads`
  asked a strong read, which goes home and gets the cache no proof. It now waits for a proof, yet 32 of 80 still counted.
  With a write's position and a seal in between, none of 80 did. We later found that
  [the wait had waited for nothing](a-suite-that-fails-for-a-reason.md#a-wait-that-waited-for-nothing).
- `NOWAIT` and `SKIP LOCKED` are cut off a locking read by a pattern, so that it can free a row. They belong in the grammar.
- A lone `SET updated_at = now()` is checked like any other write, since it looks just like a claim. Rails's `touch`
  on a busy row that the connection has just read stale is therefore refused.
- A mark names its table, so it does not follow a row into a detached partition or a table that is swapped in.
- A standby's answer may have seen a version that came and went within one seal, of which the log has no row.
- The columns that chose or sorted a read's rows come from its words, since kept answers have no plan. They err wide.

## Does the rule call for the main job's refusals?

The main job gets 80 to 120 refusals in 20,000 writes, and never saves what it has read. We traced each refusal in a small copy of
it, with one cache, 6,000 reads and 400 writes a second on four busy cores. All 22 named one row of the writer's own connection, a commit
between the read's label and its position, and a read under 10 s old. None came from the rule for pools, or from a whole table.

| The stale read | Refusals |
|---|---|
| Showed that very night's old price or rooms | 14 |
| Was a search that showed the hotel's total | 2 |
| Was a search that weighed the hotel, and left it out of its top 20 | 6 |

So the rule calls for each. They come from a pool whose connections each serve many users, and 17 of the 22 reads were over a second
old. Only a change of the rule would lower the count. We did not trace the job at its full rate.

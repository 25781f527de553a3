# Closing the ways past the check of stale saves

[The check](stale-saves-by-log-and-probe.md) was handed over with seven entries among the saves that it did not refuse,
and three tests that had been changed to avoid a needless `40001`. This is what a second engineer made of them.

## A pool's save that the site cannot read

The rule for other connections took its key from the site's grammar. So `ONLY`, `SET (a, b) =`, a view, a `WITH`, two keys
or 64 KB of text each lost a deposit in every try.

| Option | Why it was or was not chosen |
|---|---|
| Teach the grammar each spelling | The list has no end, and the built-in database would have to refuse each of them by name. |
| Probe every write for all of the role's recent stale rows | It reads no text. But a trigger that keeps a count in a watched row would fail its statement, and each write to a table that anyone has just read would take a second trip. |
| **Take names from the text, and rows from PostgreSQL** | Chosen. The words give a table, the columns that are set, and whether the `WHERE` names the key. The probe then seeks all of the role's stale rows in that table whose missed columns are among those. |

Only the last was built. A statement whose keys the grammar can list still looks up just those, so the usual write costs what
it did. The others pay a second trip if the role has just read that table by key. They cannot compare values, so they
are refused even if they set the value that was missed. A row that the probe cannot find does not count against them, or one
tenant's stale row would fail every other tenant's update under a policy.

`CURRENT_TIMESTAMP(3)` did go into the grammar, since Knex writes it beside additions, and those have to be recognised.

**Many keys.** The first engineer suspected that the site scans for 20 keys of 50 rows. It does: the read had one range,
and 20 once the table had been analysed. Whether a read is by key must not depend on a plan, so a list of keys in its
text now counts too.

**A missed migration** gave only the reader's own connection a mark. Each key that the read sought is now published as
well. The shared table goes by a table's name, since a migration changes its ids, and it keeps the table's definition for a
write that comes while the table is out of the site's catalog.

## Three lost saves that nobody had listed

- **A seal after the write's position.** A read is judged up to the position of the cache's next write, which lies between
  two seals. Rows have their own positions, but a migration or a bulk change bore its seal's, which is later. Both now count
  from the seal before. We found this by reading, and could not make the old code lose a save by it. With the stream stopped,
  a seal that was already under way took up the migration, and so bore an earlier position than its commit.
- **A rewrite that home had already compared.** The check asked whether the table is served *now*. If the log was late
  enough, it was again, and its repaired rows lay after the read's position. This showed once in a survey on starved cores,
  and then once in a test that had passed before. Such a read is now judged up to the newest catalog.
- **`NOTIFY` passed for a migration.** A cache counts no migration for a read if it has sent one since. It took anything
  that is neither a query nor a mutation for one, so an application that notifies all the time had no such protection.

Columns from the 64th on share a bit, so reading one of them freed another. `LIMIT 0 FOR UPDATE` freed a row too. Both were
in a tester's logs and not in the list.

## Who has deleted a row

PostgreSQL cannot say, and the site's log was a round trip old. So another's deletion failed an innocent write, and a row
that another had made again could be deleted unnoticed. Now a row that is missing is no verdict. Home asks the site, which
waits until its log has reached the write's position.

The first version left all such rows to the second trip. That only moved the window from the trip before the write to the
trip after it. Home now seeks them at once, and remembers which it found untouched. A row that is first named in the site's
answer is still sought late. Without the simulator's allowance for this, 20 of 321 seeds failed on the first version and 20
of 320 on the second. The four that we traced were all of that last kind, so the allowance stays. To close it, home would
have to ask the site again after the late search, at the price of a third trip.

## What counts as reading a row again

The site worked that out from the second query's words, and gave up on a join, a subquery, a function in the `WHERE` or
`ORDER BY … LIMIT 1`. Our first attempt added a case for unique indexes. It failed its own test, since the plan for a small
table did not use the index, as far as we can tell. The answer itself is better evidence. Its description says which
table's column each value is, so a row whose key and missed columns are in it has been read. The words remain for a query that
does not select the key, and for a driver that does not ask for a description each time.

A read now frees a row only if it was answered before the write *arrived*. Before, it was enough to be answered before the
write was passed on, which two Syncs in one packet could arrange.

## The three races

| Test | Cause |
|---|---|
| `StandbyWritersTest` | The test. Its wait for a proof read no table, and so waited for nothing. A trace showed the read still unresolved 90 ms later, and judged by the final write's position. We had suspected the product's choice of position. |
| `SecondHomeTest` | A read that PostgreSQL answered was remembered only if a mark of its query existed already. It now is for an unresolved read too. |
| `ProbesTest` | A `DROP TABLE` that is rolled back leaves its `xmax` on the publication's row. Home took the table for unpublished and compared it, so the log really had a gap. The catalog's reader was mended. |

`GeneratedSavesTest` then failed once, with four classes on four cores. A commit that the same cache had sent after a read
seems to have counted as missed. By reading, a proof and the log can overtake that write's position, which comes on another
connection and another loop. A mark is now held against the positions again when a write may hit it. We could not force that
order, and a trace of 40 further programs never showed it, so this is unproved.

The simulator's upsert that was "refused as an insert" was rightly refused, at least in seed 219, which gave the same
message as 76 had. A home that had lost its disk gave the site an empty catalog, so the detail withheld the row's key, and the
judge took a detail without a key for an insert's. It now asks whether the write changed a stale row.

## An application's suite, and a reader's cost

Sequel 5.63's PostgreSQL suite ran once through a site 6 ms from home. None of its 1,235 tests got a `40001`, against 66 under
the old check. One failed, since a notification has PostgreSQL's process id and not the one that the driver was told.

With pgbench reading 1,000 quiet rows by key, 14 of a cache's 182 samples in Java code were the check's, and 12 of those
resolved reads. That is too few samples, on a shared machine, to say that a read pays under 1 µs. Resolving a slice of reads
with one look at the log is the next thing to try.

## What is left, and what failed

The first two have since been fixed: [the partition](bug-save-to-a-detached-partition.md), and [the
migration](bug-migration-hidden-by-the-caches-own.md).

- **A detached partition.** A mark would have to name the partition that held its row, and the log has only roots. Home
  could list them, but only before the detaching, when no write has asked it yet. We found no way, and built none.
- **A migration beside one of the cache's own.** We hoped that counting from the seal before would make the cache's note of
  its own migrations needless. It does the opposite, since its own then always counts. The log would need each migration's
  own position.
- **A table that is swapped in** has other rows than those that were read, and is not in the site's catalog while home copies
  it. The manual now says that a copy is not stale.
- **A trigger's values** void an insert's text whenever the transaction has any trigger, rule or cascade. That costs such an
  insert a second trip just after a read of its table.
- **`53000` while a cold cache's log is behind.** Making such a cache's reads fresh would end it, and would send them all home
  when it can least afford that. We did not try it.
- The check grew by about 800 lines. Nothing here found a mechanism that could go.

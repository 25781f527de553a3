# A second look at what a transaction has read

A site answers the reads of a `READ COMMITTED` transaction, up to 2 s stale. An ORM then writes the row back, and so
[undoes a commit that had already returned](bug-stale-read-written-back.md). The rule that we wanted has two halves. A
transaction must not commit if it overwrites a value that it read in the site, where a read sent to home would have seen
a newer one. And little else may fail, because many applications never retry.

That makes two questions: what did the read miss, and did a write replace it?

## What did the read miss?

| Design | Why or why not |
|---|---|
| Send every transaction's reads home | It is right, and takes the site from every application whose driver opens a transaction for each read. Not built. |
| Compare `xmin` in the write's `WHERE` | The mirror has no `xmin`. It would also fail `n = n + 1`, and a change to another column. Not built. |
| A guard in SQL ahead of the write | It costs no trip even in a pipeline. But it sees the row as it is at the write, so it fails every race that a direct connection has too, and it needs the key, which a result may lack. Not built. |
| Match the log against the read's ranges | The ranges are not at hand if a neighbour or home answered, a kept answer has none, and a stalled log decides nothing. Not built. |
| Run the query again in the site, once a proof from after the read has come | Built, and kept for transactions that write late or never. |
| Run it again in PostgreSQL, beside the write | Built, and tried first whenever a write may meet the read. |

The last two were timed at a site 150 ms from home and at home's own, with 40 transactions of `BEGIN`, one read, one
write and `COMMIT`. These are medians in ms, from one run each on a shared machine whose load was between 12 and 55. The
site's look alone is 7b49ece5 with `Load.maybeAskPostgres` doing nothing.

| | Far, in turn | Far, `COMMIT` sent with the write | Near, in turn | Near, with the write |
|---|---|---|---|---|
| No check (00d04479) | 316 | 161 | 11 | 8 |
| The site's look alone | 380 | 388 | 57 | 66 |
| PostgreSQL's too | 317 | 313 | 16 | 14 |

We had guessed that the site's look would be free, since a proof and a write both take one round trip. But a proof waits
for a heartbeat and then for a probe, each on a tick of 50 ms, and the `COMMIT` waited for that with its row locked. It
also decides nothing while the mirror stands still. PostgreSQL's look leaves with the write and is back with it. It costs
PostgreSQL one read, which a direct connection would have sent anyway, and the pool a short loan. With 30 clients on rows
of their own, pgbench made 78 such transactions a second against 81 before, and none failed.

The site's look is still needed. A transaction that reads, thinks for a second and writes would otherwise be blamed for
all that was committed in that second. It also lets a long transaction forget its reads, and it decides when the pool has
no room. Its window ends up to about 120 ms later than a read sent to home would have arrived. So a shape that has lately been
overwritten gets PostgreSQL's look at the read itself, at most twice for each overwrite.

**What is left:** a `COMMIT` that is sent with its write waits for the look, which is one more trip. Home could hold the
group and compare the answers itself. That needs a new note, and a way to turn a held commit into an error.

## Did a write replace it?

The two answers are compared as the client gets them, so kept answers need nothing of their own. A RowDescription names
each field's table and column. Rows are paired by primary key, from the result or from the query's `WHERE`, which gives
the rows that changed, came or went, with the columns and the new values. A write's words give its table, the columns
that it sets and the values that confine its rows. We read words and not the grammar, which lacks `UPDATE ... FROM`, `MERGE`
and mutations in `WITH`.

- Only a short list of forms counts as building on a column. That the column is mentioned is not enough:
  `CASE ... ELSE total END` and `coalesce($1, total)` both overwrite it.
- A version check is let through by its tag of 0, or in a pipeline because the row's new values fail its condition.
- An insert counts if it brings back a row that has gone, as Django's `save()` does after an update of no row.
- Code that the site cannot read counts for every table that home says the transaction may have written. A block or a
  new function whose words can only insert counts for none, or Sequelize's `findOrCreate` would fail whenever it lost a race.
- Triggers and cascades were at first left out, since home's list of what they may write is so wide that rows which were
  only read would fail. [The site now reads them](#triggers-cascades-and-defaults).
- Rails touches a parent for each child, which overwrites an `updated_at` that it has read. Letting any present time
  through would also let a job be claimed twice by `taken_at = now()`. So the column must be named as such stamps are, and must not go back.

The error comes at the commit, since the write's own reply must not wait. If that is a `COMMIT` by itself, the
transaction ends, as in PostgreSQL.

## Triggers, cascades and defaults

A trigger can copy `NEW.total` into the row that was read, and a cascade can delete it.

| Who reads them | Why or why not |
|---|---|
| Nobody: any table that home says may have been written counts | A trigger that adds to a counter would fail, and so would `n = n + 1` on any table with an audit trigger. Not built. |
| Home, which tells with the write's reply | It is always current. But a `COMMIT` that is sent with its write would wait for that reply after any read, and the second look could not leave beside the write. Not built. |
| **The site, from its catalog** | It knows before the write leaves, and the code that reads a statement reads a trigger's too. |

The catalog has `Reaction`s by name: triggers, rules, cascades, volatile calls in defaults, checks, policies and views, and the
bodies that these reach. They travel in patches and end no plan or result, which a place among the routines would have done at each new foreign key.
A trigger is taken to run all its statements, on any rows that their constants allow. Its assignments to `NEW` count for the statement's rows.
A cascade carries the parent's key over to the child. What a trigger writes counts even after a tag of 0, since a soft delete gives `DELETE 0`.

With 3,000 tables that each have a trigger, a cascade and a serial key, the new queries took PostgreSQL 15 about 185 ms at every migration, during which no seal closes.
Reading only the changed relations' again takes 26 ms.

The catalog also names the keys' defaults that may repeat. An insert brings a row back unless a part of its key comes from a sequence or is random.
If the read named no key, the row is known by the read's conditions, unless the result has shrunk. Our first thought was to count any insert then, but without
its key a changed row looks like one that went and one that came, so each stale `SELECT total` would have failed any insert beside it.

The site's catalog trails a migration, and a trigger that was made just before the write went unseen. So a commit that follows a load which may be stale
names the timestamp of that catalog, and home holds it against the time since which each name that the transaction reaches has had its code. That takes a look at PostgreSQL, unless the
write's reply has just had one. Home could refuse at once, but it learns of a migration up to a second late, and would fail transactions whose reads were fresh. So it holds the commit and
tells the site, which takes its second looks and rules. Only those commits pay, with two more trips. A simple query that both writes and commits is checked before it runs, and [again before a final `COMMIT`](bug-branch-of-a-trigger.md#a-trigger-that-is-made-during-the-query).

These still fail after a stale read though they may lose nothing: a trigger that sets a column of another row than the stale one by `WHERE id = NEW.cart`,
one that computes a column afresh, as from `sum()`, one with `EXECUTE`, and any rule.

## Needless failures

Active Record 6.1 ran each of 13 idioms 20 times in a transaction, 20 ms after a commit at home to what it reads.

| Idiom | Failures of 20 |
|---|---|
| `update!` or `upsert` of the changed column | 3 each, which would have lost the commit. Then the read waited. |
| `find` and then `with_lock` | 3, all needless |
| Another column, another row, `increment!`, `touch`, a counter cache, optimistic locking, `lock.find`, a count, a sum, a savepoint that is rolled back | 0 |

`with_lock` loads the row again, so it loses nothing. We let it fail all the same: the site cannot tell which copy is
written, and an ORM with an identity map keeps the first.

Django 3.2's admin ran for 45 s with `ATOMIC_REQUESTS`, and with its session saved at every request. Eight users at home and
eight in the site edited the same 50 accounts, skewed by Zipf. Of the site's 395 requests 5 failed, all among its 112 edits. An edit saves
every column, so it does overwrite what it has read, though with the form's values. No login, page, new group or session's save failed. With
the recipe, 4 of 331 failed. A fresh token covers the request's beginning, and an edit reads its row a trip or two later.

## What the checks found

- The simulator's model describes no field's origin, as PostgreSQL does not for some plain columns. The first comparison
  took such a field for computed, and looked only among the columns that the query does more with than give. Nine seeds of
  247 lost an update. Now any named column that is not shown may be behind any other field.
- A write is dropped at once if it can meet nothing that a read *may* have missed. The rule for stamps asked for the new value,
  which is not known by then, so a stamp that went back was let through.
- A third `40001` makes the shape wait, after which a test of that shape proves nothing. `LostUpdatesTest` gives each try a shape of its own.
- The recipes' tests read by `POST`, and would have passed with no cookie once that was fresh. They now read by `GET`.

With the guard switched off, `NO_LOST_UPDATE` breaks in 12 of the simulator's first 100 seeds.

## The cost of the fresh token

At a site 200 ms from home, handing in the token took 210 ms, since only home can place it, and the first read took 210 ms more. That read waited for
a proof from after the hand-in, though home's reply had brought a token that covers as much. A token from `SELECT pg_current_wal_insert_lsn()` showed this: the read after it took 5 ms.
The proof is now waived once such a token has come outside a transaction, and the first read takes 5 to 12 ms. The hand-in's own trip is left, and a request that only writes pays it too.

# Proving a write independent of a stale read

[The first check](lost-updates.md) refused the writes that it recognised as overwrites, in the read's own transaction. Each review
found [forms that it did not recognise](bug-writes-that-were-not-recognised.md), and ORMs mostly [read outside a transaction](bug-read-outside-a-transaction.md).
Now a write after a stale read fails unless one of these holds. Where the two entries differ, this one is right.
Since then [the comparison has become lazy](bug-busy-reads-were-slow.md), [several exemptions have gone](bug-stale-reads-that-were-excused.md),
and [a pool's other connections are asked again](bug-stale-copy-on-another-connection.md).

| Proof | What it rests on |
|---|---|
| Another table | The catalog has the name as a table, and its triggers and cascades do not reach the read. Home confirms that catalog. |
| Another row | The keys differ, or the log shows that no commit between the read's label and the next proof touched the written key. |
| An insert | Its key is new or untouched, and its row cannot meet the conditions of a read that gained or lost rows. |
| A sum | `n + x` or `coalesce(n, 0) + x` on an integer or a `numeric`. |
| The write's own condition | It pins each changed column that it overwrites, or a number that both it and the missed commit move on. That replaced a list of names such as `version`. A number that comes back within one trip would fool it. |

The log's proof was the surprise. We added it for reads that a session has no room to keep. It also ended the needless failures after ties,
`random()`, unordered arrays, results over 1 MB and `count(*)`, since none of those says anything of a row that no commit has touched.
It proves nothing for a moment after a wide change of the catalog, which the tests met by chance.

**One exemption still goes by a name, and is no proof.** Rails's `touch` sends `n = n + 1, updated_at = <now>`. A job's claim sends
`attempts = attempts + 1, taken_at = <now>`. Types, values and timing are alike, and only a synchronised clock could tell that the other commit came
30 ms after the read. Refusing both would fail a page for each comment on a busy post. So the name stays, and the time must now be within 10 s of home's clock and not the one that was read.

## Reads outside the transaction

| When to take the second look | Why or why not |
|---|---|
| Only once a write names the table | Reads pay nothing. But a late look cannot tell a missed commit from a later one, and a pooled connection's last read of a row may be an hour old. Not built. |
| Lazily, from the log or at a pinned snapshot | The log forgets, and then every old read counts as stale. Not built. |
| **As soon as the log has passed the read** | A quiet table costs a comparison of timestamps, and a busy one a second read from the cache. What was fresh is forgotten. |

A loop keeps 8 MB of answers that await their verdict. Beyond that, reads merge into a note of their tables. A session keeps 64 stale reads, and a summary of the older ones' keys.

The hard part was when to stop refusing. A retry that reads again must pass, and a retried `save()` must not. A user who reopens a ticket sends exactly
the bytes of an ORM that kept its first copy. So a second read leaves only the stale value itself forbidden, and a refusal of that followed by one more read lifts it.
Our first version refused that value for ever if no read followed. A tester pointed out that a blind `SET locked = true` could then never succeed, so it ends after a minute.

What we got wrong on the way:

- **A session's own later commit counted as missed.** After `find` and `increment!`, the second look saw the increment, and a following `update!` would fail with no
  other client in sight. The log cannot tell them apart, as commits within one seal share a timestamp. So the look now leaves 20 ms ahead of such a commit. That is a race, whose loss only costs an error.
- **Any call of a user's function failed after any stale read.** The simulator found it with a function that takes a lock. Home now names the tables first, which costs two trips, and only when the call would otherwise be refused.
- **Home's usual proof of the catalog doubts every simple query that commits by itself.** Such a write now gets the proof before it runs, and none before its commit. A trigger that is made while it waits for a lock goes unseen.
- A tester read the first version and listed more. An update by key passed after a read that had found no row. One refusal released all rows of a large read. A read without room counted as its own second read.
  So did a query that only named the column in its `WHERE`. A stale `sum()` failed later inserts, and other readers used up the waits that a retry needed.

### Other connections of the pool

**What follows was built, and then taken out.** It refused a table's only writer, which had read nothing, in one run of `SharedWritesTest`, and a tester saw such a connection refused 16 times running. Probably a second look had met a later commit, so that a fresh read passed for stale, and the writer happened to store that value again. `LostUpdatesTest.anotherConnectionOfThePoolCannotPutTheStaleValueBack` is now expected to fail. The code is in a0fa66b2.

Node's pools read on one connection and write on another. Asking every session of the role would cost each write a pass over all reads in doubt. Instead a node has a fixed table
of the last read for each role, table and first value of the query. An update looks up its own values there, and asks those sessions on their own loops. Only the very value that was given stale is refused.
Refusing more would fail every blind write to a row that somebody is watching. So `n + 1` that is computed in the client still passes there.

### What the fault tests said

Five of them failed with `40001`, since their clients read and then write blindly on one connection.

- A write that timed out while its earlier read was in doubt now gets `53000`, and nothing sticks to later writes.
- A read in one pipeline with `COMMIT; BEGIN` had been put down to the next transaction.
- A function no longer counts against a list that had only grown.
- The test of upgrades reads with a token and at once commits through the other cluster. No second look can tell that from a missed commit.
  So the first read after a new token forbids only its very values. That is a gap which we chose.
- The checker held that a transaction which is sent whole never gets `40001`. In front of PostgreSQL that can no longer hold, so it now asks only for an earlier read at that node.

A cache also died as it started, since its rehearsal has no timers and every read now set one.

## Another column, and an insert

With both as proofs, a tester saw SQLAlchemy drop 10 of 10 saves, and `get_or_create` make 10 duplicates in 10 tries. Without them, our rerun had none in 5 each.
The price is that an edit of a title fails if the row's view counter had just moved: 8 of 8 in another tester's run, with a commit before each read.
We chose the error over the silent loss. We had no time to count errors both ways on a whole application.

## Cost

A tester timed the first version at a far site with no other writer. A load and a save outside a transaction went from 193 to 348 ms, and a list and an insert from 188 to 362 ms.
We had guessed that a second look is as cheap as a cached read. It is not once the answers differ: with 2,000 rows changing a second, pages of 60 rows fell from 45,845 to 1,846 a second.
The comparison should wait for a write, which is still to do. The package was meant to shrink, and grew from 3,900 lines to over 5,000.

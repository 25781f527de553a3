# Keeping transactions in the site

Of four applications that were new to us, two were 11 and 120 times slower at a far site than beside
PostgreSQL, though nearly all of their queries could have been answered there. Their pages left through
their transactions: one statement that was passed through took the rest with it, `REPEATABLE READ` never
stayed, and each new connection paid for its `SET`s and a look at the catalog.

| Round trips, once warm | Before | Now |
|---|---|---|
| Two time zones, a date style, a look at `pg_namespace`, a read | 3 or more | 0 |
| `BEGIN READ ONLY`, a read, a miss, two reads, `COMMIT` | 4 | 1 |
| `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`, two reads, `COMMIT` | 3 | 0 |

The first column is counted from the old rules. The second was seen at 200 ms. 

MediaWiki 1.39, freshly installed on PostgreSQL 18 and with no object cache, now passes 6 statements through for
a warm view of its main page, recent changes, a history or a search (7 once in twelve views). One reads
`user_newtalk`, which has no key and is not mirrored. The others are its own: it takes an advisory lock, deletes
and inserts a row of `objectcache`, commits and unlocks. [The pages' times](real-applications.md#pages-beside-postgresql) came later.

## A token without a query on the session's connection

A client that learns of a commit needs a token for it. The pool asked for the log's position once a
session was outside a transaction, so a notification, `COMMIT AND CHAIN`, `COMMIT; BEGIN` and a backend that
ended after its `COMMIT` gave none. After a `NOTIFY` the announced row was missing 120 times of 120; now it
is missing 0 times of 40.

| Option | Why not |
|---|---|
| Ask on the session's connection | Inside the next transaction, any query fixes its snapshot, and `SET TRANSACTION` then fails. A failed transaction takes none. |
| Borrow another pooled connection | The pool may be full of sessions that all wait for one. |
| Wait for a seal | A write's reply would wait for the mirror. |
| Make the site's next read a strong one | It costs a round trip, and leaves the client nothing to carry elsewhere. |

So home holds such a reply, with all that follows it, until a connection of its own has read the position
(`Replies`, `Positions`). If that fails the session ends, as a commit that cannot be covered must not be
confirmed. The token is not reported with a notification, since JDBC's wait for notifications
(`processNotifies`) fails on a ParameterStatus. It comes with the next answer.

## `READ COMMITTED` after a miss

Each statement has its own snapshot, so the site may answer one if three things hold: the transaction has
not written its tables, it has changed no setting or name, and the read is no older than PostgreSQL's last
reply, which may have waited for a lock and so implies another's commit.

We first thought of running the miss outside the transaction, which holds no connection. That needs a proof
beforehand that the statement does not care, and does nothing for reads after a write. We also thought of
asking `pg_locks` which tables were written, which takes every lock partition for each statement. The pool
already proves from the catalog what a transaction can have done, so it now does that before each
ReadyForQuery too, when the site asks (`Interim`, `RemoteTransaction`). That costs one shared look at
PostgreSQL for each such statement, and has not been timed. A site within 5 ms of PostgreSQL does not ask,
since it would wait longer for the log than for PostgreSQL.

The end of a transaction that only read is answered at once, and sent on behind the client's back. One that
may hold a row lock or has called a routine still waits, because the client may count on the lock being free.

A transaction with a `SET LOCAL`, the usual form of row-level security, at first stayed in PostgreSQL after its first
miss. The site knows those settings if it answered them itself, so it now reads under them, and the pool leaves the
site's own replay out of its proof. A savepoint before the hand-over rules that out, as a rollback could undo them unseen.

## `REPEATABLE READ`

The site can read as of one timestamp, but PostgreSQL cannot be given that snapshot, since its snapshots do
not follow the order of commits. The question is what to do at a miss.

| Option | Outcome |
|---|---|
| Fail with `40001` | Every such page fails, on an idle database too. |
| Go on if the log shows the tables untouched | Any write to a busy table fails it. |
| Read again in the site at a later timestamp, and compare | A row that changes and changes back around PostgreSQL's snapshot passes wrongly. |
| Have PostgreSQL run the earlier reads again, in its transaction, and compare | Exact, and it rides on the miss's own round trip. Chosen (`SnapshotCheck`). |

Equal rows mean that the transaction could have had PostgreSQL's snapshot from its start. A query may leave
its rows open, as `LIMIT` without an order does, so a difference is forgiven if the log shows that query's
tables untouched.

What is left is a `40001` that PostgreSQL alone would not give: the transaction has read something, that has
changed, and it then needs PostgreSQL. We found no way round it. So this is kept to transactions that are
declared read-only, and after one such failure an event loop sends these transactions to PostgreSQL from their start for five minutes, which lets the retry succeed.

### One that may write

Tryton begins these even to read, and each read was a round trip.

| Option | Outcome |
|---|---|
| Serve it in the site if earlier ones that began alike never wrote | No trip, but the first that does write can get a new `40001`. |
| Have home export a snapshot at each seal, for the transaction to import | Exact only where the site can prove its rows equal to that snapshot's, and each export holds a connection. |
| **Take the snapshot in PostgreSQL, and read untouched tables in the site** | One trip, exact, and no new error. Chosen. |

The argument is that of [kept answers](kept-answers.md): the snapshot has all that the site had heard of before, and
nothing beyond the token that came back. It goes by whole tables. By ranges it would be wrong, because a row that changes
and changes back within one seal is in no record, and the snapshot can have it. `BEGIN`, a savepoint and a statement
that fails to parse take no snapshot, so the site waits for a query that has succeeded.

## The catalog

An answer about the catalog is kept like any other, with "some relation has changed" among its tables. That
comes from PostgreSQL's own cache invalidations, so it covers temporary tables and `ANALYZE` too.
`pg_description`, `pg_depend` and `pg_sequence` send no such word. Hashing them would lengthen every seal,
and hashing them now and then would break tokens, so queries of them are still passed through.

One unused range type turned off all kept answers because PostgreSQL makes a cast to its multirange, whose
function looked like unknown C code.

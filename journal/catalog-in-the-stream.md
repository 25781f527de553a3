# Learning of the catalog's changes from the stream

## The problem

Two things needed a proof that the catalog had not changed.

- **Each seal.** Its heartbeat carried a glance at the [tripwires](tripwires.md), which hashed some forty small catalogs that no wire watches. That was 1.5 ms of the 4.5 ms from a write's reply
  to its log. It grew with the views, so heartbeats were kept at least 2 ms apart, and [further where they cost more](bug-heartbeats-of-a-large-catalog.md).
- **A read that passes a write before its seal.** The write may follow a `REVOKE` or a new policy, of which the stream's rows say nothing. The plan was to have the pool's look after each write prove
  the whole catalog, in 0.2 ms, and to send the site the position of the last change. A carried token has no look, so it would have had no such proof.

## Options

We went through PostgreSQL's callbacks for invalidations, and then through what its WAL sender says.

| option | outcome |
|---|---|
| A wire for each of the small catalogs | A wire needs a cache that any change empties, and whose refill scans an index. Casts, collations, types, roles' attributes, settings and labels have none that we could find. Nothing at all announces a superuser's `UPDATE pg_policy`, which must be seen. |
| The catalog snapshot, which every invalidation drops | Each transaction's end drops it too, and an open one would hold back vacuum. |
| Glance only if a transaction has committed that the stream has not shown | One transaction can change both rows and the catalog. |
| The invalidations in the physical WAL's commit records | It needs a second stream of all the WAL, which managed services forbid. |
| **The decoder's debug messages** | Chosen. |

Logical decoding has to read the catalog as it was. So with `wal_level = logical` every change to a catalog's row is marked in the WAL, and `SnapBuildCommitTxn` knows at each commit whether it had one. It says so at the level
`DEBUG2`: "found top level transaction 754, with catalog changes". `client_min_messages` needs no privilege, and a WAL sender obeys it like any process. The message comes on the stream's own connection,
before the rows of that commit and of all later ones. The text is the same in 15 to 18, and is never translated.

It tells of more than the glance did: a role that is altered from another database, a grant inside a savepoint, and an edit by hand of any catalog. It also tells of much that does not matter, such as `ANALYZE`, large objects, and other
databases' tables. The glance stays, as the filter for those, and runs only after such a commit. A reload of the settings is not in the WAL, so each heartbeat still asks for its time.

It is trusted only up to version 18, and only once another message of the same level has come. Otherwise every commit counts as a change.

## What else it mended

The message has the transaction's id, so the seal now waits for that transaction as for any that it has streamed.

- A seal could pass a migration that was in the WAL but waited for a synchronous standby.
- A transaction is visible before it sends its invalidations. The glance looked for one in between by its exclusive locks, but a `GRANT` or a `CREATE FUNCTION` takes none. The next heartbeat used to make up for that.
  Now a transaction counts as visible only once it has let go of the lock on its own id, which it does after it has announced its changes.
- The stream obeys an unpublishing as soon as its commit is in the WAL. Having no word of that commit, we took any deletion of a publication's row for a fact, even an open one. A `DROP TABLE` that was rolled back thus took the table from the sites until it had been compared.

`anUnpublishingCountsBeforeItIsVisible` stood for that last danger with an open transaction, which the stream does not obey. It is replaced by the real thing, in `noSealPassesAnUnpublishingThatPostgresDoesNotShowYet`, and by a test that an open one costs nothing.

## What it costs

The sender has one more message for each commit, `UpdateDecodingStats`, and flushes it by itself. On a busy machine `pg_recvlogical` took 200,000 commits of one row in 2.1 to 2.4 s without the messages, and in 2.8 to 2.9 s with them. That is about 3 µs a commit.
The messages about double the bytes of a small commit, so the rate from which the reader pauses between reads was raised to match.

That flush blocks, and does not heed `wal_sender_timeout`. The stream's connection already had a `tcp_user_timeout` of 8 s, which should end it if the reader is paused with its buffer full. We did not force that case.

The driver keeps notices in a list, and would have swallowed those that follow a changed setting. So `CopyReader` takes both kinds of message from the socket itself.

## What it gains

Heartbeats no longer wait for a timer. They are held back only by their two connections and by the sealer. These are single runs of 5 s on four cores of a busy machine, just before and after this change alone, with no `fsync`. So they show only that the load did not rise.

| | before | after |
|---|---|---|
| PostgreSQL's cores at 15,000 direct commits a second | 1.27 | 0.94 |
| Its WAL sender's | 0.33 | 0.31 |
| PostgreSQL's cores at 2,000 writes a second through a site | 0.95 | 0.87 |
| Its WAL sender's | 0.10 | 0.15 |
| Another table's median read there, which then waited for each seal | 2.6 ms | 1.5 ms |

We did not time the gap from a reply to the log again. The pool's look after each write is as it was, since it no longer has to prove the catalog.

## Checking it

`CatalogChangesTest` runs some fifty kinds of change on each version, and expects just that transaction's id before the next row, and none otherwise. The sealing simulator's look now sees a change only after the stream has told of it, or by a rare sweep.
A sealer that ignores the stream's word, `seal-ignores-catalog-commits`, fails its first seed.

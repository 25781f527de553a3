# Keeping what 0.1.0 stored

The test needs folders with a snapshot, a cut log, and entries that are only in the log. A release
takes a snapshot only after 128 MB of entries.

| How the snapshot was brought about | Archive | Unpacked |
|---|---|---|
| Rows of 1 MB, all one letter | 4.6 MB | 1.6 GB |
| Bulk inserts, so that the caches' log stays small | 12.1 MB | 1.7 GB |
| Calling the release's own `snapshot()` from a small program | 1.8 MB | 5.3 MB |

The second was a wrong guess: staged rows are stored uncompressed as well.

A write's outcome expires some 16 s after it, so none in a fixture could be asked for. Expiry goes by
commit timestamps, though, and these never fall. One folder was therefore restored above the year
2100. Whenever it is opened, only seconds have passed for it.

Ratis keeps the replicas' addresses in its log, so the test must use the ports that the fixtures were
made with. A file lock lets builds on one machine take turns.

## Upgrading a running cluster

The fixtures show that old folders open, not that an operator gets that far. So 0.1.0 was set up by its
own deployment guide: three replicas, two caches, TLS, two users, two million rows and a backup. It was
upgraded by the changelog while clients wrote. Every confirmed write, 25 checksums and listings through
primary and secondary indexes, the tokens, the sequences and the old backup came through.

The fault was in a step that the changelog did not spell out. The guide unpacks the archive into
`/opt/tidemark`, and the launcher took `lib/*`. Jars have their version in their names, so unpacking
0.2.0 there would leave 14 jars of 0.1.0 on the class path, in an order that Java does not define.

| Option | Verdict |
|---|---|
| Tell operators to delete `lib/` first | Whoever forgets runs a mix of releases on real data. |
| Refuse to start beside another release's jars | Safe, but it fails just when all replicas are stopped. |
| Jars without versions in their names | A jar that a release drops would stay, as `tidemark-api` would have. |
| A folder for each release, and `lib/current` to name it | Chosen. Unpacking also leaves a running node's jars alone. |

A cache of 0.1.0 that was left running refused reads with `72000` and confirmed no write. The replicas
logged only "it speaks protocol 1 and this node 3", and now say that it runs an older release. The
refused cache itself still logs only that home does not answer, since a refusal carries no reason.

## A second format

For most of 0.2.0's development, folders and backups still said `tidemark database 1`, although they could
hold dropped columns, kept sequence names and new kinds of log record. Going back to 0.1.0 would have opened
them and misread them. They now say `tidemark database 2`.

The first format is a subset of the second, so nothing is converted. A replica raises the mark when it opens
the folder, before it writes anything else, and so does `rebuild`. Raising it only at the first new record
would keep the way back open for longer, but every writer would have to know which records are new. A second
archive of fixtures holds what the last build with the old mark stored.

## What is left of 0.1.0's SQL

We looked for code that only keeps 0.1.0's readings of SQL, in order to delete it. There are three places, and stored data needs each, because defaults and checks are stored as text. No client's own statement gets these readings.

| place | without it |
|---|---|
| `Spelling` refuses only clients | A table with `DEFAULT current_date()` would take no insert, and a statement in the log would not replay. |
| `NodeBuilder` does not fold a sign into a stored number in parentheses | `DEFAULT -(2147483648) - 1` would overflow. |
| `TimeZones.parseStored` takes the JDK's `SystemV/` zones | A table whose default or check was made in such a zone would refuse writes. |

They are about ten lines together. A migration that rewrote the stored text would need the same readings, and more code.

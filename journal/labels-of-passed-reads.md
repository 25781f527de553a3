# A read that is passed through has no label

We wanted every result labelled with the timestamp of its snapshot. We looked for a true label for a read that PostgreSQL answers, and there is none in general.

A timestamp is a position in the WAL, and stands for all the commits before it. But PostgreSQL shows commits in another order than it logs them. On PostgreSQL 18, with
`synchronous_standby_names` naming an absent standby:

1. One session inserts A, and waits for the standby. Its commit is in the WAL.
2. Another inserts B with `synchronous_commit = local`.
3. A read gives B and not A.

Every position has neither row, or A alone, or both. The same happens without standbys, in the short time between a commit's flush and its becoming visible.

| Option | Against it |
|---|---|
| Label it with its token | It would claim writes that the rows lack. |
| Label it if the log shows its tables untouched up to its token | The reply would wait for the log, and reads are passed through most when the log is stalled. Tables that are not mirrored have no log. |
| Run it on a snapshot that was exported at a seal | That snapshot is not the seal's either, for the same reason, and only `REPEATABLE READ` can import one. |

So the label stays empty, and the manual gives the two bounds that are true. The read has every write that was confirmed before it began, and none beyond the token that comes with it.

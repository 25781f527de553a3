# Home in front of PostgreSQL

These are the finer points of [the design](../../docs/design.md), as they stood before 0.3.0. Read that page first.

## Seals and the lead

A backlog is sealed in parts, at ordinary commits, and only the last part proves anything fresh. A wrong choice of
leader costs only cold caches, a comparison or one node's copy. A node that is behind asks for the leader's log, or for
a checkpoint if a running checksum shows that the log does not lead on from its own.

The tripwires are checked in the heartbeat's own round trip. The small catalogs, such as roles and enums, are hashed
every time. Where the tripwires are not trusted, every seal hashes everything. A policy or a partition that was made and
dropped between two looks is in no snapshot, so the hash also counts the entries that such a one leaves in the catalog's
index. Nor does any snapshot show a role that was altered and put back, or a membership that came and went. Home notices
those by the look-ups that its own connection has to repeat.

## Copies and migrations

A secondary index holds copies of narrow rows until they are first updated, and otherwise refers to the primary one, so
most updates are one write. Several threads look up a batch's old rows, and store its new ones.

The stream may have only a part of a transaction that was open while its table was published. So a copy or a repair
begins only when such writers have ended, and their commits have been sealed. The leader sorts a large table's rows on
its disk, and stores each index in the order of its keys.

A dropped column is hidden, and a row from before an added column takes the value that PostgreSQL keeps for such rows. A
new index is built from the stored rows, and a truncated table gets new, empty indexes. Each row of a partitioned table
carries its partition's number, so scans can skip a dropped partition's rows until they have been deleted.

Values can have changed unseen only if an enum label was renamed, or a table has a new file that neither a streamed
truncation nor a surviving old row accounts for. The table is then compared and repaired. Streamed rows are decoded only
at the seal, because rows in a new layout arrive before home has read that layout.

If migrations never pause for as long as a seal takes, or meet a stream that lags, the seal goes ahead with a catalog
that is later than its rows. It then serves only the tables on which the difference cannot bear. A changed view,
function, type, schema or role may bear on any. A new leader cannot tell what has changed, so it serves no table until
it is through a large backlog. Sites get a new catalog as a patch in the log, and keep the plans and results that it
does not affect.

## Large transactions

No seal can close between a commit and the storing of its rows. So while a large transaction runs, other threads
**draft** it: they look up its old rows, and send its writes to the followers, where they lie unused until a seal names
them. A row that another seal changes meanwhile is taken back from the draft. Sites get the keys and the changed values,
and apply them to each page when it is next read.

## Comparisons

After its pages, a comparison asks PostgreSQL for every stored key that was on no page. It takes the tables with most
reads for their size first. It trusts no stored row, however old. A partition that comes or gets a new file meanwhile is
read again afterwards, by itself. The comparison of a served table also holds its secondary indexes against its primary
one, and a table whose indexes disagree is copied again.

## Epochs and marks

A cache goes on into a new epoch only if the last one lasted up to the highest timestamp that the cache has taken from
it. Otherwise it drops everything. Its disk is checked in the same way. A leader that is resumed from a snapshot of its
memory is still in its epoch, so each batch also has a **mark**, a running checksum of the log. A cache's probes name
the marks that it has met, those on its disk too, and a leader whose log lacks one has all caches drop everything. The
built-in database has the only copy of its commits, so it stops if a cache shows it to have gone back. A tenure also
skips the time for which there was no leader, so a token from that time must be a lost commit's.

## Rows at a cache

A cache that has all of a primary index in memory fetches only the keys of the table's other indexes.

## The gateway

If the way to PostgreSQL breaks, the cache reports `08007` unless no commit was sent, home has refused that very group,
or it only reads. Home proves that after the query has run, and holds back its commit until then, or until the cache has
heard that there is no proof.

The pool acts on what the graph of the catalog says of a transaction:

| The transaction may have | The pool |
|---|---|
| Only changed rows | Reads nothing back, and resets nothing. |
| Changed a setting, taken a lock or made a temporary table | Reads that state back, and pins the session if it must. |
| Run a function or a trigger | Discards the plans before the next session, whose role may lack the rights that they took. |
| Left state that cannot be read, such as a random seed | Pins the session for good. |
| Run code that cannot be read | Reads everything back, and pins the session for good, unless an operator has vouched for that code. |
| Overlapped a change of code | Reads everything back, and lends the connection to no other session. If the session loses it, it ends before it can miss anything. |

The query that gives a reply its token is called a look. A reply waits for no seal, except on a new server. Rows and
errors wait for a look too, so that none reaches a client ahead of its token. A view or a trigger that came and went
between two looks leaves dead entries in the catalog's indexes, and the transactions of that moment count as having
overlapped a change of code. Caches hand each home node the highest timestamp and the failovers that they have heard of.

## Imprints

Where the pool's verdict shows that a write may have done more, it counts for its whole tables, or for all tables. After
a migration the pool names the columns that the site's catalog may have wrong, and only those give no bounds. A reply
can also tell of another's row that a write has run into. So unless the graph proves that such a collision would have
been an error, the reply waits for a look, and those rows count as written.

## Transactions

A site answers inside a transaction that PostgreSQL holds only while that has changed no setting or name. The pool sends
its verdict and a token with each reply for this purpose.

Such a read may be stale, so it gets a **second look**. If a write may overwrite it, PostgreSQL is asked the same query
on another connection, beside the write. Otherwise the site runs it again once a proof from after the read has come. The
two answers show which rows and columns were missed, and the words of the write, its triggers and its cascades which
ones it replaces. If those meet, or no second look comes within 2 s, PostgreSQL is given an error in the place of the
commit.

At a higher level the site runs only a read-only transaction that comes whole, at one timestamp. Otherwise only
PostgreSQL has the snapshot, and only the locks of its own reads keep a `TRUNCATE` from changing it. PostgreSQL also
answers the end of every transaction that it holds.

## Overload

The limit on reads that run at once binds the reads that fall back, and the others too while the mirror is 0.3 s behind.
A cache refuses a read that falls back once three quarters of a login's connections wait for PostgreSQL, which keeps the
rest for writes and for reads that it can answer.

Each stall begins with a **respite** of 4 s. In it a cache keeps only as many reads at PostgreSQL as are answered
promptly. The rest wait for a place there or for the site, and are refused only after 3 s.

Reads that wait for the pool go together, as a **convoy**, if the catalog proves that they only read. They share one
connection, one round trip and one read-only transaction. Any that fails or is slow is run again by itself. Under the
limit, a convoy has as many reads as take about 2 ms, and more only where PostgreSQL has cores to spare.

For 4 s after a restart or a failover, a standing queue at home does not count as a flood, so its reads wait their 3 s.

## Giving a table up

| What changes the table | When it is given up | Until |
|---|---|---|
| One transaction | Once it has left the stream 0.9 s behind, or 1.4 s in its first two seconds if the table has under a million rows; once its changes fill an eighth of the heap | The transaction ends |
| One that also alters or truncates a table, rolls a large savepoint back, or changes rows with values of several KB | At 400,000 rows | The transaction ends |
| A run of transactions of 100 rows or more | Once they hold the stream 0.45 s behind | A second after they end, or 30 s at most |
| Smaller transactions | Once they hold the stream 0.9 s behind, if they have risen by 250,000 rows a second. After a smaller rise, once the stream has lagged for a minute. | Likewise |

## Logins

Home tries each new login in PostgreSQL, and again when the role, the database or the configuration changes.

A try needs a free connection on the server, and home's own role is tried every few seconds. If a login has gone
unconfirmed for 10 s, its statements wait for that, and then fail with `53000`. Its sessions stay open, unless the role
or the configuration has changed and the server has stayed full for 5 s. After a change, the logins in use are tried
before any new one, which gets `57P03` if it has waited 8 s. Each set of start-up options is a login, so with thousands
of tenants, name the tenant with `SET`.

PostgreSQL checks the token of each new connection, and each password under the `password` method. An HTTP connection
that has logged in is checked again every 9 s.

In a database with a login trigger, PostgreSQL is asked for each new connection, and each `application_name` is a login
of its own, with its own connections. Connections that come together share one run of the trigger, unless its settings
differ from those of the run before. Then they take turns, and one that has waited 6 s gets `53000`. If all the
connections that its role's limit allows are busy, a new one gets `53300`. A trigger that refuses a login ends no open
session, but fails a statement that needs a new connection. If a trigger leaves anything that pins, or home cannot read
it, each session takes its own connection as it logs in.

## Shares of the pool

A ninth of the pool is kept for single statements, and writes may hold all but a sixteenth. The extra 30% for pinned
sessions and lock waits is less by six connections for each home node beyond the first. Pinned sessions of other
databases never give way.

Plans are dropped before a connection that has run a function goes to another session, and a role's connections are
replaced when its memberships or attributes change. PostgreSQL cannot drop the types that PL/pgSQL has compiled. So if a
function declares a variable by a name that several schemas have, as in `account%ROWTYPE` with a schema for each tenant,
its connection goes to no other session. So it does if some role of the login may run the function, but not use the
schema of a variable's type. A role such as `pg_monitor` counts, as does the owner of any `SECURITY DEFINER` function.
Declare the variable as `record` to avoid that.

## Following the primary

Each home node keeps the cluster's record and the highest seat in the file `TIMELINES`, and the publication's comment says at which
host home uses the database. An address that moves is noticed within a second. A name takes a second more, and a server
that refuses home's login three more.

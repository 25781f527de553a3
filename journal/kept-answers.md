# Keeping PostgreSQL's answers

## The problem

A query outside the executor's SQL costs a round trip on every call, and inside a transaction it takes
every later statement and the `COMMIT` with it. No executor will cover text search, extensions and users'
functions. But most such queries are deterministic, and the log already tells a site when their tables
change. Three things had to be settled: what a query depends on, from when its answer holds, and how the
answer is obtained. None of the options below was timed; they were judged by what they ask of PostgreSQL.

## What a query depends on

| option | why not |
|---|---|
| PostgreSQL's own parse tree, by `debug_print_rewritten` | It goes to the server's log too, with the users' values. |
| A temporary view or function, and then `pg_depend` | It writes to the catalog for each shape, and needs a privilege. |
| `pg_locks` after the query | Exact for tables, but silent about `now()`, and a further query each time. |
| **The query's words** (`Mentions`, `Footprint`) | Chosen. It costs PostgreSQL nothing, and errs wide. |

Every word that could name a mirrored table counts as a dependency. The walk goes on through views,
policies, and the sources of functions, which now travel in the catalog. `IMMUTABLE` is not believed of a
user's own function, since marking a look-up so is a common way to get it into an index.

My first plan was a list of the functions that are *not* safe, read from `pg_proc`. It fails on a name
that the site has not heard of: a table or a function that is made, used and dropped within one seal
leaves the fingerprint as it was. So unknown names are refused instead. That takes a list of the safe
built-in functions, and enough of the clauses to tell where a relation must stand. PostgreSQL's marks
could not have given that list anyway, as `now` and `to_char` are both stable.

## From when it holds

PostgreSQL's snapshots are not prefixes of the order of commits, so a reply has no label. The exact rule
compares the snapshot's transaction ids with those of each relevant commit. It needs the snapshot from
the very statement, which means rewriting the client's query, and ids in the sites' log.

We use a coarser rule that needs neither. A seal waits until its commits are visible, so the snapshot has
everything up to the site's position when it asked. It has nothing beyond the token that comes back. If
the tables are untouched between the two, the question of order does not arise. The window is about one
round trip wide, and a table that is written to more often than that would lose its answers at once anyway.

That rule was wrong as I first had it, in three ways:

- **A seal nets changes out.** A row that is inserted and deleted within one seal is in no record, yet
  PostgreSQL can have shown it. The answer with that row would have been kept for good.
- **So does the catalog.** Sites get a new one only if its bytes differ, and it leaves out much that an
  arbitrary query can see, such as text search configurations.
- **A crash can take back a visible commit** under `synchronous_commit = off`. The stream never had it, and
  positions are used again, so the log would pass the token with the table untouched.

One small log record, `Touch`, mends all three. Home writes it for a table whose changes net to nothing,
and for the catalog whenever the fingerprint has moved or the mirror has connected. Putting the
fingerprint into the sites' catalog would have done as well, but then every `TRUNCATE` of an excluded
table would cost the sites all their results. Audits had the first flaw too, and now use the same check.

## How it is obtained

| option | cost |
|---|---|
| The site fetches on a connection of its own, and answers the client from that | Errors and large results run twice, pipelines take a round trip for each query, and cancelling needs its own path. |
| The client passes through, and the site fetches beside it | Every miss runs twice, also on tables so busy that nothing is ever reused. |
| **The site listens** as the client passes through (`Recorder`) | Chosen. A miss is exactly what it was before. |

Listening has to know that the session has done nothing that others would not see. So it stops at the
first statement that is neither such a query nor a `BEGIN`. It also has to know what a prepared statement
was parsed under: PostgreSQL reads `'2020-01-01'::timestamptz` once, in the time zone of that moment. A
statement from other settings is therefore parsed again before its answer is recorded.

The replies to Parse and Describe are kept as well, since several drivers spend a round trip on them.

## The clock in types, and marks that lie

The first version listed in the manual three cases in which an answer could outlast its truth. Two are
closed, by refusing more.

**Text that says `now`** becomes the time wherever a date's input function gets it. That is in more places
than casts: `date(x)`, `(x).date`, arrays, ranges, domains, composite types, the column list of
`json_to_record`, `json_populate_record`, hstore's `#=`, and every assignment and `RETURN` of PL/pgSQL.
Even a literal can hide the word, as in `'{n\ow}'`.

| option | why not |
|---|---|
| Let answers expire | `'now'::timestamp` is wrong at once. |
| Look for the word in the mirrored rows | Text can be computed. |
| Refuse every query that names a date type | `created_at::date` is in most reports. |
| **Refuse unless the operand is known to be no such text** (`Conversions`, `Steadiness`) | Chosen. A column counts only where no alias can stand for it. |

Other types are allowed by a list from the catalog, as functions are, so one that the site has not heard of
is refused. A domain's check cannot be traced by words, since a bare literal beside an array of that domain
runs it. So checks count for the whole database, as casts do, and are judged by their parse trees.

**`IMMUTABLE`** is now believed only of a list of PostgreSQL's own extensions. Making all other C code
opaque would have cost a database with PostGIS every answer, since it defines `=`. An operator that only a
value of such a type can call up is therefore left out, and the queries that may have such a value are
refused instead.

**A name that is hidden and uncovered within one seal** stayed open until [the tripwires](tripwires.md). The rows of what was made and dropped
are in no later snapshot, and the stream leaves out transactions that touch no published table. These were
considered, and none was built:

| option | why not |
|---|---|
| Look at the catalog in the query's own transaction | A function can be dropped while the query still runs. It also adds a statement to the client's transaction. |
| The counters of `pg_stat_sys_tables` | They come seconds late, and each temporary table moves them. |
| Count the transaction ids that the stream did not show | Any rollback or other database would stop all keeping. |
| Keep only the second of two equal replies | It doubles the misses, and makes the fault rarer without ruling it out. |

## What it gave

Before the rules on types above, the queries of some 40 files of PostgreSQL's own regression tests were run through a site, on PostgreSQL 15
under `en_US`, with all their tables loaded. They are far more exotic than an application's.

| of 5,090 queries | |
|---|---|
| Run by the site | 1,758 |
| Kept, and answered by the site on the second call | 2,535 |
| Passed through both times | 797 |

No kept answer differed from PostgreSQL's. To test the words, each table in PostgreSQL's plan of a kept
query was given an update that changed nothing. All 545 of them sent the next call to PostgreSQL.

A hit costs what a cached result of the executor's does: medians of 24 to 27 µs against 23 to 44, in three
runs of one client over loopback on a busy machine.

The tests were checked by taking out each guard: the `Touch` of a table, that of the catalog, the stop at a
write or a `SET`, and the second parse. Each was caught, the first only after the test was mended: the end
of a passed-through read brings about a seal, so the test's quick query never had its row come and go
within one. No test makes a crash take back a commit; one shows only that no answer outlasts a crash.

## Catalog queries are not kept

Rails asks for `pg_type` on each new connection, and for each model's columns once in each process.
Keeping those would need the fingerprint to cover defaults, comments, constraints and temporary tables on
every seal. Even then it could not be proved: a temporary table adds rows to `pg_type` and `pg_class`, and
one that comes and goes within a seal leaves no trace that a role without privileges can see.

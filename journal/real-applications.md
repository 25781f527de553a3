# What real applications showed

Django 3.2's admin, Redmine 5.0, Gitea 1.25, Prisma 7, Sequelize 6 and Flyway 11 were run unpatched through a
site 250 ms from a PostgreSQL 15 with an `en_US.UTF-8` database.

## The guess, and what happened

We expected failures in migrations, and a long list of SQL that the executor lacked. There was neither. Every
migration ran at the first try, and every read of a table on 66 pages was already answered in the site. What was
slow or wrong lay in the session, around the queries.

| what | who | cost at first | now |
|---|---|---|---|
| Each choice list is a cursor: `DECLARE`, two `FETCH`es, `CLOSE` | Django | Five forms took 1.1 to 2.1 s, against 28 to 46 ms | In the site |
| `Parse` and `Describe`, a wait, then `Bind` | Gitea's driver | Two trips for each write | One |
| `SET TIME ZONE INTERVAL` on each new connection | Sequelize | One trip | In the site |
| A write on one connection, a read on another | Any pool | 77 of 80 reads missed the write | [None](shared-token.md) |
| The catalog is read a table at a time | Gitea (448 queries), Rails (77) | One or two trips each, at start | One each |

## Cursors

A cursor in the site is easy until the session does something that names it in PostgreSQL: a `FETCH` in one
message with a write, a function that reads it, `CLOSE ALL`, `pg_cursors`.

| option | against it |
|---|---|
| Refuse such statements | Nothing may fail that PostgreSQL would run. |
| Look for the cursor's name in each text | A function's body is not in the text. |
| Declare it again in PostgreSQL, with the same query | That is another snapshot, so rows could repeat or go missing. |
| Hand it over with its rows, as `VALUES`, whenever anything is passed through | It pins the session, but it would have been pinned anyway. |

The last was built. It is limited to `NO SCROLL ... WITH HOLD` outside a transaction, because PostgreSQL too reads
all of such a cursor at once, and `WHERE CURRENT OF` cannot name it.

Savepoints and `SET LOCAL` use the same idea. The site keeps the text that would bring PostgreSQL's transaction to
where its own is, and sends it only if needed. One trap: a dotted setting takes any value only if no extension owns
its prefix, so each login's profile lists the prefixes that are taken.

## Descriptions

The site cannot plan writes, so it keeps what PostgreSQL said of the same text under the same settings, until the log
tells of a change to the catalog. It neither keeps nor uses one after a transaction has run anything that may alter a
table or the search path. Keeping the *rows* of catalog queries was left out: the mirror's fingerprint does not cover
comments, constraints or statistics, and covering them would slow every seal.

## An application that nobody had looked at

Medusa 2.10 is a shop with 130 tables that runs only on PostgreSQL. A script called some 90 of its admin and storefront
endpoints. Nobody read its SQL before the first run, in which the second pass over them had 263 of 265 distinct reads
and 476 of 482 calls answered in the site. The two others used the clock.

Its first checkout had 108 of 140 distinct reads wholly in the site. Four used the clock, and 28 had a call that
waited for home, for rows that the site had not held yet or for the log.

Half an hour later, with `now()` answered in the site and after one earlier checkout, 345 of 346 distinct reads of
both were local. Nothing had been changed for Medusa's sake.

## One false alarm

A repeat of the Prisma run had no local read at all. Redmine's migration, in another database of the same server, had a
transaction open for a minute, and PostgreSQL makes a new slot wait for every open write. Answers were right meanwhile.
`why_not_local` said only that the site did not know the role yet, and the cause had to be worked out from home's log.

## What could not be run

Prisma's native engines are downloaded from its own servers, which were out of reach. Its client needs none. Its
WebAssembly schema engine fails in `db push` even straight at PostgreSQL, so the schema came from
`prisma migrate diff` and was applied with psql. `prisma migrate dev` is untried.

## Pages beside PostgreSQL

MediaWiki 1.39 (200 articles, with APCu as Debian recommends) and Tryton 6.0 ran twice on one VM of 8 cores: straight
at PostgreSQL 18, and through a site 250 ms away. Requests alternated, and the answers were compared. Times are medians of
the later half of 30 views, or of 6 calls, in one run each. The first column is of the later run; in the earlier one it was up to a fifth lower.

| ms | Beside PostgreSQL | Site, before | Site, after |
|---|---|---|---|
| MediaWiki: main page; article; history | 76; 89; 94 | 68; 69; 79 | 74; 84; 72 |
| recent changes; category; all pages | 155; 105; 220 | 120; 88; 104 | 130; 80; 123 |
| a search that has been made before | 262 | 395 | 106 |
| Tryton: list; form; products | 22; 34; 44 | 1,377; 1,362; 1,381 | 563; 568; 587 |

The site wins on MediaWiki because each page opens a connection, and a new process of PostgreSQL's is cold. A search for a
new word still goes to PostgreSQL three times. `user_newtalk` has no key, so on PostgreSQL 18 it was given `REPLICA IDENTITY
FULL` by hand. Without that, every page but the API's costs one round trip.

**Tryton has no page that writes nothing.** Each call updates its row of `ir_session`, and first checks it in a
`REPEATABLE READ` transaction that may write. Those two trips are what is left of five.

| Cause | Who | Mended by |
|---|---|---|
| `SET ... TO DEFAULT`, twice for each call | psycopg2's pool | Answering it in the site |
| A `SET` just after a transaction whose end the site had answered | Tryton | Replaying it if the same connection is used again |
| A recursive query with two seeds, in every check of rights | Tryton | Planning it |
| An answer was kept only once its transaction's token had come, and the client was gone by then | MediaWiki's search | Waiting for the token without the client |
| A `Parse` with no `Describe`, then a wait | PHP's PDO | Keeping that reply too |
| `ALIAS FOR` in PL/pgSQL was taken for a type; `USING` of `int` and `bigint` | DAViCal | Allowing both |

The search had seemed to be kept already. It was, but only because the read of `user_newtalk` held the client for another
round trip: mending one cause uncovered the other.

DAViCal 1.1, a calendar server whose rights are worked out in PL/pgSQL, was new to us. Five kinds of warm request made 12 to 20
round trips each, and 6 to 12 once its keyless tables had a replica identity. They now make none. Those counts come from times on a busy machine.

Comments stay outside kept answers, so each Rails process still pays a trip for each model's columns. Hashing the users' rows
of `pg_description` at each seal would mostly be cheap, but could not see a comment that came and went between two.

## Directus

Directus 11.3 ran through a site 400 ms from PostgreSQL 18, with five collections. A script made 39 kinds of `GET` as an administrator and as an
editor, with new values each time. Six kinds are forbidden to the editor. Of 234 warm requests, 18 made a trip.

| Requests | Cause | Outcome |
|---|---|---|
| 12 | Listing the collections reads `pg_description` | Left. No [tripwire](tripwires.md) is known to notice a comment, so one that came and went between two seals would stay in a kept answer. |
| 6 | `avg` and `sum` of a `real` | The average is added up in doubles, and now runs where no order can change it. The sum is rounded to a `real` at each row, so it depends on PostgreSQL's plan. These requests ask for both, and still leave. |

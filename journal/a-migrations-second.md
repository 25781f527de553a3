# A migration's one slow second

## The problem

No read failed or left the site for a new column, but that second's p99 was 260 to 320 ms, on every table. By reading, we had
blamed the seal's thirty queries of the catalog. That was a third of the story.

## The measure

PostgreSQL 18 with 33M rows, one home node 3 to 4.5 ms from it, and one cache 80 ms away with 1% loss, each on a virtual machine of 8 cores. The site
read 24,000 times a second without tokens. `bench --scenario migrate` altered the largest table. Each line is one run, and gives the p99 in ms of the
second of each event. The first two lines had 3,000 writes a second and the others 1,500, since the machines' network had slowed and 3,000 filled the pool.

| build | new column | wider | with a default | dropped | new index | index served | index dropped |
|---|---|---|---|---|---|---|---|
| Before | 322 | 274 | 268 | 262 | 264 | 216 | 305 |
| Imprints outlast the change | 90 | 79 | 95 | 55 | | | |
| And the catalog in two round trips | 57 | 74 | 63 | 56 | under 2 | 56 | 43 |
| And the planner compiled beforehand | 31 | 55 | 20 | 13 | 42 | 55 | 9 |
| And proofs shared by a node's loops | 47 | 7.0 | under 2.5 | 6.6 | 39 | 4.4 | 15 |
| **And a new catalog in the rehearsal** | **10.7** | **8.3** | **5.4** | **31** | **26** | **5.2** | **9.5** |
| **The same, in a new process** | **3.4** | **4.7** | **under 3** | **3.6** | **68** | **6.4** | **4.0** |

In the last two runs home's machine lost a quarter of its time to other tenants. Over the 8 s or more for which `bench` judges each event, their p99 was 1.1 to 2.6 ms, against 167 to 270
before. Over the one second, the target of 5 ms is met only in some runs, and not for a new index.

The reads straight after their own write are 0.3 to 0.6% of this traffic and always wait for a seal, so they use up half of the 1%.

## Imprints that outlast the change

Three things made whole tables wait for the slow seal.

- A transaction that straddled any change of the catalog counted for all tables.
- Later ones counted for their whole table until the site had the new catalog.
- An imprint made under the old definition met everything under the new one.

| option | outcome |
|---|---|
| A time of last change for each table | Spares the other tables, but the altered one is usually the busiest. |
| Compare the columns' names and types in the two readings | Wrong if a name was changed and changed back in between, where a seal may have seen it. |
| **Compare the transactions that wrote each catalog row** | Chosen. They do not come back, so an equal stamp held throughout. |

Any alteration writes a table's row in `pg_class`, so that says nothing. But its row type is written only for a new name, schema or owner, and a column's row only
for that column. So the pool tells the site which columns an older catalog may have wrong, and those alone give no bounds. A stored column
never moves, so an imprint is carried to a later definition by taking every new column as changed.

## Two round trips

The first asks for each relation's version and for a hash of what the queries of routines and types read. The second reads what has changed. Its text is always
the same, with a parameter that turns a query off, so PostgreSQL keeps its plans. The reading fell from 140 to 180 ms to 16 to 36, and the gap between two seals from
about 200 ms to 40 to 90. One round trip would save 3 ms more, but the filter of tables would have to run in SQL. It was not built.

## The site was the rest

With the seal at 50 ms the p99 was still 57 ms, which only a stop of nearly all reads can cause. Our guess was again an imprint that had been lost, and a probe found none.
It found some 55 proofs of a query, at 3 to 10 ms each, where only two queries name that table. Each of sixteen lanes had its own proofs, on four threads, and the
planner runs so seldom that the JVM still interprets it. We first took the repeats for different settings, since each lane also made its own object for them.

Proofs are now shared. A thread also repeats the application's own proofs 3,000 times, once, at a tenth of a core, which took one from 5 ms to 1. Deciding by a statement's
words that a new column cannot affect it would avoid the proof, but `*`, whole rows and lists of aliases all defeat that, and it does nothing for an index.

A plan used to be dropped for any new index on a column that it read, with all its results. It now goes only if it would use that index.

A process's first migration was still several times as slow as its later ones, and in real life most are the first. We guessed that the compiled code of reads, which had never met a new catalog, was
thrown away. The rehearsal at a cache's start now has catalogs that change nothing, and the first fell from 47 ms to 11 and 3.4.

## A dropped default

Dropping a column with a default was still the worst, at 27 ms, and writes fell by half for that second. The default's row leaves a dead entry in the catalog, which is just how the pool recognises
[code that came and went](what-a-reply-waits-for.md). So every transaction under way counted for all tables, and cost the pool a connection. The pool now counts the defaults and checks that it had seen and that
have gone. While the slot keeps their entries, and there is no entry besides, nothing else can have come and gone.

In two runs since, at 3,000 writes a second, no change of a column had a second above 6 ms. Dropping the index had one of 27 ms in the first run, and none in the second. That run had one of 13.5 ms between two events.

## What is left

- At home the first reading and the first patch run cold code, and that gap between seals is about 100 ms.
- Once the slot has moved past a dropped default, its entry may or may not be there. If it is, the writes that straddle the next change count for all tables again.
- While home builds the new index, each seal waits behind its batches. In one run Raft then took 27 ms at the median, against 2 to 3.

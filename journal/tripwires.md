# Noticing a change to the catalog without reading it

## The problem

Every seal hashed the catalog: 1.3 ms for 100 tables and 36 ms for 5,000, and then rested for as long again.
That was much of what a write cost PostgreSQL, and of how long a read waited for its own write. And a hash
of two snapshots cannot show a table or function that was made and dropped between them, so a kept answer
could be one that had used it. [Kept answers](kept-answers.md) lists four remedies for that which do not work.

## Options

| option | outcome |
|---|---|
| Event triggers | They need a superuser, and miss roles. |
| Hash less often | A token taken after a migration would no longer cover it, and a rewrite could be sealed half seen. |
| The stream's `Relation` messages | They come only before a changed row, and say nothing of grants or names. |
| `pg_stat_sys_tables` | Seconds late. |
| A prepared statement that names every table, so that PostgreSQL analyses it again | It misses new tables. |
| **Watch PostgreSQL empty its own caches** | Chosen. |

Every process is told of every change to the catalog, in order to discard what it has cached. Three caches are
emptied by any change of their kind, whatever the object, and SQL that needs no privilege can see each refill:

| what changed | what is forgotten | how it shows |
|---|---|---|
| Any relation | That no relation has a certain file | `pg_filenode_relation` scans an index again, which `pg_stat_get_xact_numscans` counts at once |
| Any function | The list of functions of one name | Likewise, with `to_regproc` |
| Any schema or operator | Every prepared statement's analysis | The literal `'now'` has a new value |

Some 25 kinds of change behaved alike on 15 and 18. None of this is documented, so it is trusted only up to
18, and only with `track_counts` on. Otherwise every seal hashes as before. `CatalogChangesTest` holds it to the
full hash. A false alarm, from `ANALYZE` or a temporary table, costs one full hash.

## Two gaps that the wires leave

A transaction becomes visible before it sends word of its changes, so a seal could take a migration's rows and
miss its rewrite. It lets go of its locks only afterwards, though. So the look first asks `pg_lock_status()` for
a transaction that is visible and still holds an exclusive lock, and hashes everything if there is one. The same
question finds one that is altering a publication, which the stream obeys before anybody can see it. Both were
found by reading PostgreSQL's commit path, and the first has no test that forces it.

Roles, enums, casts and text search have no wire, and are hashed each time, at 0.05 to 0.2 ms each as separate
statements. `pg_type` was wrongly counted among the small ones at first: every table has two rows there, and it took 2.2 ms
at 5,000 tables. Now only the newest type is watched, and those that share a name with a known one.

## Hidden names

A wire that trips with no change in the hash means that something may have come and gone. For a function,
operator or schema that drops all kept answers, as any change of them does. Relations trip far more often, so
that drops only answers whose table lies behind another existing schema in the search path: no other table can
be hidden without a new schema.

A type, a collation and a text search configuration each escaped at first, and a test spoiled an answer with each. Text search
now has a wire, as PostgreSQL forgets all configurations when one changes. I found no cache that any change to a type or a
collation empties, and asking after each known name in each schema would grow with the catalog. So no answer is kept for a query
that names one without its schema, if another existing schema could hide it, nor under a path that has `pg_catalog` behind
another schema. With one schema in the path that costs nothing. A collation, or the type before a quoted literal, that exists
only for that moment escaped for longer. Now any word before a literal must be a keyword or a known type, and no answer is kept for a
query that names a collation other than `C`, since sites have no list of them.

The first version had the literal `'now'` in the statement itself. That statement is prepared twice, alone and
behind the heartbeat, so the two values would have alternated and dropped kept answers for nothing. It is now one
`PREPARE` that both execute.

## Reading only what changed

With 5,000 tables a reading took 1.4 to 1.9 s on a busy machine. The guess was the 35,000 columns. In fact 1.0 to 1.5 s
was one `NOT IN` over the row types of all tables with a date, which no longer fitted a hash table. Row types now
count only where something depends on them. Gathering the definitions was quadratic too, schemas by relations. A
reader also keeps a hash for each relation, and reads again only those whose hash has moved. Together a reading
after one `ALTER TABLE` took 0.23 to 0.40 s on that machine, still busier.

## At 5,000 tables

One run on a quiet machine of 32 cores, with PostgreSQL 18 and tables of seven columns and two indexes:

| | |
|---|---|
| From starting `dev` until all are served | 29.6 s, of which 15.5 s until it was ready; 118 s before |
| PostgreSQL's processor time, idle | 3.0% of a core |
| With 200 direct writes a second, those included | 13.2% |
| A read after its own write, p50 | 4.0 ms, against 2.8 with 200 tables, as each seal still walks every table |

Of that start, 14 s were four workers each waiting a whole seal for every small table. Those now wait without a worker, and on
a busy machine copying fell from 15 s to 3 s, and the start to 19.3 s. Five migrations a second left another table's reads in the
site at 3,000 tables. At 5,000 they left it in 7 of 10 seconds, and in 2 once only changed tables were judged again.

## A second pass at 5,000 tables

Those tables had been empty. With twenty rows in each, PostgreSQL used a whole core while Tidemark was idle: the statistics were asked for a table at a time, and
each question read all of `pg_stats`, since that view admits no condition of a join. It would have gone on for twelve minutes. One lateral query now takes 2.3 s.

In the start, the copies of small tables took a Raft entry each, every new catalog judged all unserved tables again, and `setup` compared time zones that it never used. Each seal also walked
every table four times, which was 70% of its processor time. Old and new ran in turn on three virtual machines of 8 cores, of which the third lost 15% of its time to others:

| | before | after |
|---|---|---|
| From starting `dev` until all are served, in s | 20.3, 28.0, 85.5 | 15.1, 18.6, 33.5 |
| PostgreSQL's cores, idle | 1.03, 1.05, 1.02 | 0.04, 0.06, 0.12 |
| Another table's reads that left the site or were refused, of 4,000, under five migrations a second | 0, 99, 810 | 50, 21, 0 |
| A write and a read just after one `ALTER TABLE`, in ms, of which 80 are the trip | 616, 658 | 516, 522 |

Four fifths of the start now pass before the first copy, in `setup` and in starting three JVMs. A migration still costs in proportion to all tables: about 85 ms for their versions, 35 for each of two
hashes, and 150 to build and store the whole catalog. With 1,000 roles logged in, an idle PostgreSQL used 6% of a core.

## The first start at 5,000 tables

With PostgreSQL 3 ms away and 20 rows in each table, the first start took 29.5 s. Of those, 21 were the copies: six round trips a table, on four threads. Another 2.5 went on
comparing the rules of time zones, which every start of a leader waited for.

| change | first start, s | restart, s |
|---|---|---|
| Before | 29.5 | 8.6 |
| Five round trips, and the eight threads of large repairs help | 16.2, 16.3 | 9.5 |
| **And the zones are compared while the node starts** | **13.7** | **6.4** |

The times are from the launch of the process, of which 4 s pass before it leads. Reading many small tables in one statement would save most of the remaining 6 s of copying, but
it would lock them together, and one locked table would hold up the rest.

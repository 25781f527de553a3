# Replaying real applications' migrations

## The question

[A mirrored table comes through a migration](surviving-change.md) by reasoning about the catalog, and its tests
use migrations that we made up. So someone who wrote none of that code replayed whole histories that others wrote:

- Redmine 5.0.4, with 301 migrations run by Rails 6.1;
- Lemmy, with 342 in plain SQL, which have enums, views, triggers and changes of primary keys;
- HyperKitty 1.3.7 and Postorius 1.3.8 with the applications that they need, with 86 run by Django.

## The method

The cluster had one home node, and a far site 20 ms away with one cache. Each new table got 30 to 500 rows, made
from its columns' types. Three writers changed random rows, mostly in the tables that the next migration named,
and one of them wrote through the site. Three readers with no token read at the site, half of the time with
prepared statements. A fourth read PostgreSQL itself, to show which errors are normal.

After each migration the site was given PostgreSQL's position as a token, and asked for every table whole and for
one value of an index. Rows and column descriptions were compared byte for byte, in text or binary at random. A read
that left the site was repeated until the site answered it. Writers skipped only the tables being compared, so a
trigger or a cascade could still change one. Such an answer was not judged, which happened only with Lemmy.

Each run ended with `postgres verify`, a restart of the cache and a crash of the home node, with a comparison
after each of the last two. The machine was busy with other work, so nothing was timed.

## Results

| History | PostgreSQL | Run through | Answers compared | Wrong | Readers' reads | Left the site | Rows copied | Repaired |
|---|---|---|---|---|---|---|---|---|
| Redmine | 18 | PostgreSQL | 28,275 | 0 | 99,022 | 12% | 1,216 | 3 |
| Redmine | 15 | The far cache | 27,258 | 0 | 309,527 | 2.3% | 774 | 5 |
| Lemmy | 18 | PostgreSQL | 38,300 | 0 | 149,796 | 0.54% | 4,421 | 155 |
| Lemmy's first 247 | 15 | The far cache | 25,482 | 0 | 156,709 | 0.40% | 2,590 | 53 |
| HyperKitty | 15 | The home cache | 4,130 | 0 | 54,502 | 0.63% | 515 | 11 |

Lemmy's later migrations use syntax that 15 lacks. Rows copied include those that a migration put in a new table.
Two more runs of Lemmy stopped early, with no wrong answer, because the script gave up on a migration.

`verify` found no difference in any run. While migrations ran, the readers got only errors that a migration
causes in PostgreSQL too: a prepared `SELECT *` whose columns had changed, or a table, column or type that had gone.

No migration failed because of Tidemark. Between 5 and 21 attempts a run failed on the made-up rows, or in a deadlock with
the load, and were repeated, if need be on emptied tables. Those migrations were thus tried with fewer rows. Locks
were sampled every 20 ms. Once a `DROP VIEW` was seen waiting for home, which was reading the views' text and
itself waits at most 20 ms for a lock.

## What it showed

**Good tokens were refused after a crash of the home node.** For up to 6 s, reads with a position that PostgreSQL had
just given got `22023`, which tells an application to drop its token. The pool made tokens before the store had
said what offset to add. The checker met the same fault, and 9e1a03a6 mends it. The runs after that commit had no
such error. In one of them nine reads got `53000`, which asks for a retry, while home was starting. The run of Redmine
on 18 ended before this step.

**A cache that has just restarted refuses a raw position** with `72000` until it has joined the log, though it
already passes statements through. A retry within two seconds worked. This is not mended.

**Rails' join tables are what leaves the site.** Nine of Redmine's 54 tables have no primary key. On 18 they are
never served unless their owner sets an identity, [by design](doing-no-harm.md). On 15 they are served after the
next `postgres setup`, which ran every 30 migrations. Of the reads of tables that could be served there, 0.05% left.

**A column whose stored form changes still costs a whole copy.** Lemmy's move from `timestamp` to `timestamptz` copied
1,388 rows again and its change of primary keys 847, and the tables were passed through meanwhile. PostgreSQL rewrites
no row for the first if the session's zone is UTC, so on a large table we would do far more than it does. At least
seven of Lemmy's migrations copied an old table again, and two of Redmine's.

## What it does not show

The tables were small, so this tests what is answered and not how long a large table is away. No history had
partitions, and no run had three home nodes. Tables that were new or had been emptied were filled only after the
comparison, and a few stayed empty because the made-up rows broke their constraints.

## A second replay, after repairs began to count their old rows

Someone else who had written none of the code repeated this with a script of their own, on PostgreSQL 18. They took
Lemmy again, and Coder, whose 579 migrations in plain SQL make 117 tables and 12 views. Tables had up to 40 rows, and
those without a primary key were given a full identity. The writers were paused for each comparison. It covered every
table and view, whole and by one value of an index, in text only. No node was restarted.

| History | Commit | Run through | Home nodes | Answers compared | From the site | Wrong | Readers' reads | Left the site |
|---|---|---|---|---|---|---|---|---|
| Lemmy | 0b37b573 | PostgreSQL | 1 | 39,878 | 37,979 | 0 | 80,500 | 2.2% |
| Coder | 0b37b573 | The far cache | 1 | 81,238 | 74,762 | 0 | 118,906 | 5.5% |
| Lemmy | 2c58f922 | The far cache | 1 | 39,570 | 37,896 | 0 | 82,324 | 1.8% |
| Coder | 9bde8940 | PostgreSQL | 3 | 81,234 | 74,823 | 0 | 98,238 | 5.7% |

`verify` found no difference in any. Seven of Coder's tables end up unlogged, and so are always passed through. In each run
21 to 24 attempts at a migration failed on the made-up rows, and were repeated on emptied tables.

**A real history meets both of the things that a publication forbids.** Two of Coder's migrations make tables unlogged. They
worked through the cache. Straight against PostgreSQL they failed with `55000`, until they began with
`ALTER PUBLICATION`, as the manual says. In that run one direct update was also refused, just after a migration had taken its
table's key away. Both are documented, but a team that migrates directly will meet them.

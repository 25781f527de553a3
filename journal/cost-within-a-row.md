# Work and memory within a row, and what an event loop may do

## The problem

After [the first round](work-by-bytes-and-time.md) the executor gained text, array and JSON functions, windows and
`WITH`, and the front end learnt to route for PostgreSQL. Someone who had written none of it then sent about 80
kinds of legal traffic, for 4 to 6 s each, to a cache of 128 MB (a heap of 704 MB) and a replica of 256 MB.
Beside them one client committed and another read over 16 connections. The machine had a load average of 15 to 160
on 32 cores, so the times are upper bounds, from one run each. Most kinds had 24 clients.

| traffic | before | after: slowest hit |
|---|---|---|
| 60 columns, or 80 arguments, of `repeat()` | The cache ran out of memory | 0.05 and 0.11 s |
| A window's sort key or `lag`, or a group's `max`, of 800 KB a row | The cache did; the windows killed the replica too | 0.03 s |
| An `ARRAY(SELECT ...)` of 200 MB cast to text | The replica did | 0.01 s |
| `@>` or `&&` with a long parameter for each row | Hits waited over 11 s, and timeouts were ignored | 0.12 s |
| `lpad` to 10 MB a row; `strpos` and `btrim` on megabytes | Over 10 s and 16 s | 0.42 and 0.13 s |
| One `LIKE` that backtracks, from 32 clients | 2 s | 0.05 s |
| A `jsonb` parameter of 8 MB | 5.5 s | 0.07 s |
| 10,000 or 20,000 shapes in one message, or over HTTP | 7 to 11 s | 0.1 to 0.3 s |
| `WITH` queries that each use the last twice, 14 deep | 3.9 s | 0.23 s |
| In front of PostgreSQL: `SET` to values of 1 MB | 9 s | 0.39 s |
| In front of PostgreSQL: 500 clients that ask for 20 results of 7 MB, and read none | 3.7 to 4.9 s, and once out of memory | 0.5 and 1.3 s |
| Five kinds at once, from 944 clients | 3.0 and 4.5 s, with the fixes above | 0.5 and 0.8 s |

Sorts, set operations, recursion, `generate_series`, the collecting aggregates and `COPY` were bounded already.

## Decisions

**Values are weighed where they are made.** Every bound had been counted in rows: a pulse for 32 of them,
and memory for those that an operator kept. A row's own expressions were free. Now a function counts 64
bytes of its input and output as a row, and counts the input *before* it starts, so that an event loop
hands the query to a worker without having done the work. Functions that can take the product of two
lengths report as they go. A limit for each function, as `LIKE` had, would fail statements that
PostgreSQL runs, and 100 million steps from 32 clients still made 2 s. That limit is gone.

For memory, each expression is charged for its latest value until its user has run. Releasing all at the
next row looked simpler, but an outer row's values outlive many inner rows. Values under 1 KB are not counted, so
the common query pays a type test and a comparison for each function.

**A costly query of no table becomes a read.** It used to run on the connection's loop with no bound. Running it on
the parsers' threads would have left its memory in no budget, while the read path has budgets, time slices
and cancellation already.

**The look ahead can be resumed.** To send a transaction whole, a session plans all that its client has sent.
Stopping early and sending a part would let a whole transaction lose a conflict. It now keeps its place,
and gives up the loop after 0.3 ms.

**Long values, and catalog queries, are errands.** They run on the parsers' threads, and the session waits
as it does for a catalog. A result is handed over once and a failure every time: a failure is tried again on a
fresh catalog, and two attempts that each used up the other's answer would never end.

**Planning work follows from the text's length.** A query of `WITH` is planned for each use, so 600 characters
could make 16,000 queries, and the plan was weighed by those characters. Sharing one plan among the
uses would be better, and is not built.

**In front of PostgreSQL, long turns are spaced out.** There a group is tried in one step, which cannot be resumed
without a new design. So a connection that has taken 20 ms waits until the loop has had as long for
the others. Two of the stalls there were not planning at all, but regular expressions run over megabytes of values.

**The greedy ease off when the heap is short.** Under five kinds at once the collector's log showed 2,469 allocation
stalls of up to 0.6 s. Such a stall takes whichever thread allocates next. We guessed that the
long parses were to blame, but the hits still waited 2.1 s without them, and 2.1 and 2.5 s without two other
kinds. It is the sum. Smaller budgets would penalize a client that is alone, so the signal is the heap's free
space. It only delays, for a bounded time. A first version refused long texts, but one client's own garbage
could then have failed its next statement.

## A test that had been narrowed

When results over 1 MB began to come in pages, a thin-link test failed, and its reply was made smaller. Putting
the old size back as a second test showed a fault. Home closed a large result after 5 s without a request
for more, and the node cannot ask until the first page has crossed. The time that this page waits for the link
no longer counts.

## The run after

Every kind was then sent again to a full cache with the built-in store, and most in front of PostgreSQL. No node died.
The load average reached 220, largely from PostgreSQL's own backends, which cannot interrupt some of these statements. A quarter
of the kinds then delayed others by 1 to 7 s. Seven of those, run again without that load, stayed under 1 s.

It showed two more faults. A connection that held nothing was closed as the one that held most, probably because
the other loops had shrunk between two looks at the total. A loop now closes none unless it holds its share. And in
front of PostgreSQL, 64 clients with arrays of 600 KB held hits up for 5 s, so those are now passed through.
With that change, one run of the same arrays delayed hits by at most 0.07 s. The first change has no test.

## A silence that was no overload

In front of PostgreSQL, once the HTTP clients had left, new SQL connections got no answer while open ones were
served and the nodes were idle. We suspected a queue of login checks, or pooled connections that abandoned requests had
kept. But PostgreSQL showed nothing left running, and timing the login apart from the first read showed that the
login was what never ended.

The load had no part in it. A site remembers which roles have a password, so that it can ask for one without a trip
home. It took any accepted login that carried a password as proof. The server in this run trusted the role, and HTTP
Basic authentication always carries a password, which PostgreSQL never looked at. So after a single HTTP request the site
asked every SQL client of that role for a password. Drivers that have none fail at once, and the run's simple
client waited in silence. The background check of the HTTP login renewed the belief for ten minutes after its last use.

Home now says with each accepted login whether PostgreSQL asked for the password, and the site believes only that.
The same change covers a role whose rule in `pg_hba.conf` goes from a password to trust while its old sessions are open.
Dropping the shortcut would also have worked, but every login with a password would then cross to home first.

## What is still weak

- Shapes of 8 to 64 KB that are all new, and joins of 30 tables, still delay hits by about a second when 24 clients
  send nothing else.
- A second mix of five kinds, with HTTP results of 30 MB and long arrays, still stalled the collector.
- Slow statements that are passed through fill the pool, and others' writes then wait for a connection, for up to 3 s here.
  Open transactions do the same. With 150 of them, at a load average of 170, 56 reads that should have been hits failed too, and we have not traced why.
- A catalog query that has started runs to its own limit even if its client has gone.

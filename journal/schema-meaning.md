# What a statement means while the schema changes

## The problem

A far node hears of DDL half a round trip late, and a cut-off node never. The session turned the
client's text into typed values on the node's catalog, and sent them under a shape that declared
every type. The comment on that said that no later catalog could read the arguments as other types.
True, and the fault: home obediently cast a date to a timestamp, and `'007'`, by then 7, to text.
Freshness was checked only when planning failed. On 0.1.0, with no fault and `max_staleness = 0`:

- `x = '2027-03-01 12:30'` found nothing after `date` became `timestamp`, and a `DELETE` above 13:00
  deleted that row;
- `COPY` swapped columns, since the node expanded the column list;
- a value that only the old type refuses was an error;
- catalog queries never asked whether the catalog was fresh.

19 of the first 21 cases of `OldSchemaTest` failed on the old code.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| | Why not |
|---|---|
| Bind on a fresh catalog | A write runs under home's newest, so it would take two trips, and still race. |
| Send the client's raw values, and parse where the statement runs | The cache key and the owner of a read come from typed values. `COPY` would be parsed at the leader. Binary values and described columns still rest on what the client was told. |
| Send the catalog's version, and refuse any other | Every unrelated `CREATE TABLE` would repeat every write in flight, and versions do not exist for a transaction's own DDL. |
| Check the version that comes back with a result | Errors carry none, and for a write it is too late. |
| **Send a signature of what the session took from the plan** | |

The session takes two things from a plan: parameter types and result columns. All else is planned
again where the statement runs. So a 64-bit digest of those two goes in the `Shape`, with the types
that the client declared, and `Plans` compares it when it compiles. Every executor gets its plans
there: held rows, home's shared fills, followers, the sequencer, jobs, the second run of a cached
read. None can forget the check, and since it is cached with the plan, a hit does not repeat it. A
change that leaves the types alone costs no trip.

CPU time for a hit (`bench hits`, 10,000 keys, 16 reads a pipeline, a busy machine, three alternating
runs of 5 s after one to warm up): 1,826, 2,033 and 1,606 ns in 0.1.0; 1,705, 1,692 and 1,688 ns now.
That is no difference beyond the noise.

The log stores calls without the signature, so the stored format is as it was.

## What follows from it

- **`COPY` is its own shape.** `Plans` expands the column list under its own catalog, so swapped
  columns of one type need no second try at all. For other changes the raw input is kept until home
  has taken one part (8 MiB at most, plus a line), and parsed again. Asking home for the catalog
  before `CopyInResponse` was simpler, but would add a trip to every load.
- **A refused first part** is a recorded outcome. The session starts a new transaction with the same
  earlier reads, so at-most-once holds and a whole transaction never sees `40001`.
- **A refused later part** cannot start again, as the client has seen results. Home stops before the
  step and keeps the transaction open.
- **Local errors** (planning, parsing a value) are tried again on a catalog as fresh as the statement.
- **Prepared statements.** PostgreSQL fixes parameter types at `Parse`. We cannot tell a `Parse` before
  the DDL from one after it at a node that is behind, and `Parse` must not cross sites. Keeping the
  types would bring `'007'` back, so text follows the schema. Binary cannot, and gets `0A000`, as does
  [any value of a statement that was described](bug-told-parameter-types.md).
- **`Describe`** is only as fresh as the token, for the same reason. An old description leads to
  `0A000`, never to misread rows. `RETURNING` used to commit first and then give `08007`.

## Wrong guesses

The first version raised the client's token to the catalog that refused a statement. The simulator
restored a backup just then, and a client that had never held a token got `22023` for good. The floor
is now the session's own, is dropped if it is lost, and enters the token only with an error. The
simulator also showed that "label at or above the token" is not enough for a read sent ahead in a
pipeline: the two must be of one history. A look ahead stops before a statement that will fail, and
sends the front of the transaction. If the missing table has appeared by that statement's turn, a
transaction that was sent whole goes on in parts, and can lose a conflict. Keeping the error was wrong
too (14 of 1,200 seeds): the front had raised the token past it. So the session looks again at the
front's label before it gives any result, and then keeps the error or starts again. That holds
[even if only reads precede](bug-whole-transaction-split.md) such a statement.

## Two neighbours

**An unrelated `CREATE TABLE` gave `40001`** because the leader's index of recent changes forgot
everything at a schema change, and a cached read is checked from its label. It now keeps the last 64
catalogs. A read passes if it still plans over just the tables that are unchanged since its label. Its
scanned ranges would not do: a query can name a table and read nothing of it. A transaction that
itself holds uncommitted DDL still loses to any other DDL, since a commit replaces the whole catalog.

**Five seconds in a pipeline.** Counting from each message's arrival would fail a healthy pipeline of
20 writes at 250 ms. So only the time behind a statement that gave up on home counts. Four writes and
four reads, sent together to a site just cut off, were all answered after 4.01 s; the four writes
alone took 16 s before.

## COPY's input

Of a CSV file and 69 variants (line endings, separators, encodings, dates), 36 load with the same rows
as in PostgreSQL 15 and 32 fail in both, 8 of those with another SQLSTATE, mostly because we report a
wrong number of fields before a bad value. Numeric `NaN` and infinity give `0A000`. Blank lines and
other delimiters are errors in both; our message now names them. PostgreSQL 15 takes `\.` in CSV for the end only if a line ending follows, and its psql sends
that marker, so we do the same.

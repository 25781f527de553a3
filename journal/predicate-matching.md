# Matching writes against results

## The problem

A write must close every kept result that it affects and should leave the others alone. At 30,000
writes a second every node sees every write, so the cost has to be small per write, and it must not
grow with the number of results: one `UPDATE` can affect 300,000 of them.

## What a predicate is

We never compare SQL with SQL. The executor records each index range that it reads, empty ones too,
with the number of the scan that read it. The scan's number leads back to the plan, which knows the
columns that the scan uses and the conditions on its own table. A write matches if its old or new key
is in a range, its old or new row passes those conditions, and it inserted, deleted or changed a used
column. A join records one range for each row that drove it, so a city search has about a hundred.

Plans depend on nothing but the text and the catalog, with no statistics. That is what lets a range
made at home be judged by a cache: only the scan's number and two keys cross the link, never an
expression.

## Options

These were compared by reasoning; only the last was built.

| option | cost of a write | cost of a hit | a bulk write | memory |
|---|---|---|---|---|
| Test each result's predicates | every result | none | a backlog | none |
| Index the predicates, and close results eagerly | a look-up, plus each result that it closes | none | a backlog, unless handled separately | an index entry for each range of each result, unlinked at eviction |
| Stamp tables | one store | one comparison | free | none, but any write closes everything on its table |
| **Stamp the hash of index and first key column; check at the next hit** | one append | one look for each range, and a short walk if the stamp is newer | one marker | a bounded log |

The eager index needs a second, lazy mechanism anyway, twice over: for bulk writes, and for a fill
that arrives behind the log and has to be checked against what it missed. With lazy checking these
are all the same operation, "has anything matched since this timestamp?". So are validating a
transaction at home, and undoing changes to read at a past snapshot. One class, `RecentChanges`,
serves all five.

## Details that matter

- **Stamps outlive the changes.** Each entry remembers when the entry before it in its chain was
  committed. A result over quiet keys can be proved right long after the log of that time is gone.
  Only when a newer stamp leads into forgotten history is the answer "unknown", which is a miss.
- **A range that spans first columns** walks the chain of its whole index, which on a busy table is
  long. Each result therefore carries a limit on steps, set by what replacing it would cost: 10,000
  if that is a trip home, 500 for a hop in the site, and about the rows it read if it can be
  recomputed on the spot.
- **The log is a few large byte arrays**, and a result's ranges are one array, decoded only when a
  stamp is newer than the result. As objects, a search's ranges would be about 400 for the collector
  to copy.
- **`count(*)` uses no column.** "Changed columns AND used columns" is then zero even for a delete.
  Inserts, deletes and moves within an index match without looking at columns, for bulk changes too.

## What it costs

A result that is not read for longer than the log is kept, and that shares a stamp with a busy key,
is missed although nothing touched it. An eager index would have kept it. The log has a sixteenth of
the node's memory, up to 64 MB, at about 100 bytes a change.

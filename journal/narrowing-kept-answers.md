# Ending a kept answer only by writes to what it read

## The problem

Any write to a query's tables ended its [kept answer](kept-answers.md). A counter of views on the searched table, or one tenant's edits, therefore sent every repeated text search home.

## The trap

A seal logs only each row's last version. If a row goes from A over B to C, PostgreSQL may have answered from B. With whole tables that hardly mattered, since any other change ended the answer too.
With columns and ranges, a change from A to C that misses the answer would keep B for good.

| What home logs of B | |
|---|---|
| Every version, as a row change | A hot row would cost the link and every cache as much as all its updates. Not built. |
| A touch of the whole table | A hot counter has two versions in every seal, so nothing would be gained where it matters. Not built. |
| The columns that differ | An insert followed by an update, as ORMs write, would end every tenant's answers. Not built. |
| **Those columns, and a hash of 10 bits for the first column of each index** (`Passing`) | Built. Past 64 rows in one table and seal, only the columns are given. |

Home compares only B with C, both of which it has at hand. A column that differs between A and B differs between B and C or between A and C, so no stored row is read.
A row that is written once in a seal costs one test for null.

A cache stamps the changed columns of each index. An answer first looks at those stamps. Only if one is newer does it walk the log's chains for its ranges, from where its last check ended and for at most 2,000 steps.

## What a query reads

The grammar lacks most operators of the queries that are kept, and a rule for an unknown operator would still have left out every unknown cast and clause. So this goes by words, with a short list of forms (`TableMention`, `Conjunction`):

- The table stands directly in a `FROM`, and its name or alias is otherwise used only before one of its columns. Anything else, such as a star, a whole row or renamed columns, counts as all columns.
- The table occurs once in the query and in none of its views, policies and functions, and its `WHERE` has an operand of `AND` that is `=`, `IN` or `= ANY` with plain values. An index must start with that column.
  Such an operand rejects nulls, so the null side of an outer join needs no exception.

A column that the mirror does not carry changes unseen, so a query that names one still depends on the whole table. I first meant to count an unstreamed generated column as all the other columns.
But `SET body = body` is how people compute a `tsvector` again after a change of dictionary, and then no carried column moves. So before PostgreSQL 18 a search of a generated column gains nothing.

Bulk changes, and a link so thin that it gets only ranges, end all of a table's answers. An equality in a policy or in a join's `ON` narrows nothing yet.

## What it gains and costs

At 150 ms, searches by text, by `jsonb` and by array each took one trip after a write to a counter, and one after another tenant's write. The columns alone remove the first, and the ranges the second.

These are nanoseconds of one thread's processor time for each row, as medians of four alternating runs. Seals had 300 updates with Zipf keys, on a table with two indexes.

| | Before | After | The whole process, before |
|---|---|---|---|
| Home's delta, with the new record | 30 to 35 | 59 to 61 | 46,500 |
| A cache's index of the log | 165 to 205 | 191 to 206 | 8,200 to 10,200 |

The last column is from 20,000 such commits a second. In that comparison the new build took 47,700, 54,800 and 85,200 ns at home, and 8,900, 10,600 and 19,600 at the cache.
But its runs waited 159, 423 and 316 s for the host's processors, against 60 to 177 s for the old build's, and only the first kept up the rate. So that comparison could not show a difference of 30 ns, and was not repeated.

## What went wrong

- The generated test found at once that a view's second scan of the table did not cancel the range.
- That test passed with `Passing` emptied. It stopped the WAL sender to put two writes into one seal, but heartbeats are committed meanwhile and each becomes a seal.
  It now takes the snapshot with a Bind, which asks for no seal, and then fails as it should.
- It also fails if a column that is not carried counts as logged.

# The parser, and keeping it off the hot path

## Problem

A hit should cost a few microseconds, and many clients send simple queries with the literals in the
text. A trial before the project began found that JSqlParser took 18 of 29 PostgreSQL statements and
Calcite 12, so the grammar is our own, in ANTLR. Parsing `SELECT id, name, stars FROM hotels WHERE id
= N` afresh takes 29 µs after 10,000 statements of warm-up, a hundred times the query's execution.

## Decision

ANTLR runs once for each shape. A hand-written lexer makes one pass over a simple query, splits it,
takes out token comments, and turns literals into parameters. The result is the key of a cache.

The same lexer feeds ANTLR, whose grammar has no lexer of its own. The first idea was an ANTLR lexer
beside the fast one, dropped before it was written: two sets of rules for strings and comments
would disagree somewhere, and a disagreement about where a string ends is an injection.

From text to a call, with the plan looked up and the arguments encoded (`Timings` in the module's
tests; best of 15 rounds of thread CPU time, one thread of a shared AMD EPYC at a load of 45 on 32
cores; medians were about 20% higher):

| text | time |
|---|---|
| a point read | 0.42 µs |
| the same with a token comment | 0.55 µs |
| a city search | 1.7 µs |
| `SET tidemark.token = '...'` | 0.22 µs |

A `SET` cannot take a parameter, so its shape is the statement with its string emptied. Otherwise
every token would be parsed, and would push useful shapes out of the cache.

## Which literals can be lifted

Reasoned first, then checked: `PropertiesTest` runs random queries lifted and as written.

- Not in `ORDER BY` or `GROUP BY`, where a number is a position.
- Not in the select list of a statement with `GROUP BY` or `DISTINCT`: `a + $1` does not match
  `a + 1`. In `HAVING` only if `GROUP BY` has no literal, which keeps `HAVING count(*) = 4` in one
  shape. Giving equal literals one parameter would also make them match, but the shape would then
  depend on which values happen to be equal, and one string may need two types.
- Not 2147483648 or 9223372036854775808, whose type changes with a minus sign.
- A string becomes a parameter of unknown type, so it is typed by its place as the literal would be.

If the lifted text does not parse, the original is parsed, so an error quotes what was sent.

## Naming what is not supported

The grammar has only the subset. When it stops, `Rejections` looks the words around that token up in
a table of PostgreSQL's constructs, and gives `0A000` with a name, or else `42601`. Grammar rules for
everything that we refuse would be more exact, and several times the size (not built). The cost is
that a construct missing from the table reads as a syntax error. That default was later reversed:
see [unknown-sql.md](unknown-sql.md).

## What went wrong

Limits on parentheses, tree depth, subquery depth and tables in a join each looked safe alone. A test
that nests every construct on a 512 KB stack overflowed it with 32-table joins inside nested
subqueries, since each table costs the executor six frames. Tables are now also counted along the
nesting.

The first statement of a process took 0.5 s on that loaded machine, in class loading and ANTLR's
set-up, which `Statements.warmUp` lets a node do before it takes clients.

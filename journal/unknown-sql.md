# SQL that we do not know, or read in another way

## Problem

In front of PostgreSQL, a refusal with `0A000` is harmless, since the statement can be passed on. A
syntax error for valid SQL, or an answer with another meaning, is not. Release 0.1.0 had both.
`NOT IN ((SELECT ...))` compared with one value, and so deleted the wrong rows. `interval '90
minutes' hour` took `hour` for a label. About 1,400 valid statements of PostgreSQL's regression SQL
were called syntax errors. The random tests saw none of it, because they wrote SQL in one way: ours.

## Which error, when the grammar stops

| option | verdict |
|---|---|
| Add to the table of known constructs | The old design. Each gap is a wrong answer, and each release of PostgreSQL adds gaps |
| Carry all of PostgreSQL's grammar, to recognize only | Exact for one version, and wrong for the next. Not built |
| Call PostgreSQL's own parser through libpg_query | Native code in every node, also for one version. Not built |
| `0A000`, unless the text is certainly malformed | Chosen |

There is still a list, `Malformed`, but a gap in it is now safe. It holds what no PostgreSQL takes:
unbalanced parentheses, a statement cut short, a comma before `FROM`, and a few more. An unknown
command word counts too, so a new command in PostgreSQL needs a word in `Rejections`.

The price is a less exact code for typing errors. Of 11,310 generated statements that PostgreSQL
called `42601` and that got either code, 2,989 got `42601` and 8,321 got `0A000`, with a message that
gives the place and says "not supported, or is wrong". Proofs were harder to find than guessed.
`SELECT 1 and` is valid, since `and` can be a label, and so is a statement that ends in
`ORDER BY a USING <`.

Where versions disagree, as on `1_000` or a subquery with no alias, the answer is `0A000`, which is
right in front of any of them.

The rule covers syntax only. A name can mean something that Tidemark's catalog cannot see: `t.f` may
call a user's function `f(t)`. Built-in cases, such as system columns and `old` in `RETURNING`, give
`0A000`. In front of PostgreSQL, any failure to plan should be passed on, whatever its code.

## What the grammar takes and should not

`Spelling` checks the tree for what PostgreSQL refuses or reads otherwise. Its first version ran on
every parse. But the catalog stores defaults and checks as text, and the log stores bulk statements
as text, so `DEFAULT current_date()` from 0.1.0 would have stopped every insert. Its verdict is now
kept beside the tree and given only to clients.

## Conditions that fail

PostgreSQL sorts a scan's conditions by cost, so `10 / n >= 0 AND n <> 0` works there. Copying its
costs would match only until they change. Instead a data error in one condition is held back, and
dropped if another condition discards the row. That gives no error where any order would have
avoided it, and costs nothing until something fails. Columns of a subquery that nothing reads are not
computed, for the same reason.

## The generator

`SpellingTest` takes a statement from a corpus, or a nested query made of three aliases and five
column names, then respells and mutates it token by token. No change has to keep the meaning, since
PostgreSQL is asked for it. PostgreSQL holds the tables twice, in opposite orders, which shows when a
`LIMIT` or a tie leaves the answer open.

It found what reading had not: `boolean 3` passed because lifting had made it `boolean $1`; `USING`
showed `1` where PostgreSQL shows `1.0`; `+a` matched `a` in `GROUP BY`; `escape` and `at` passed as
labels; unread columns of subqueries raised errors.

| run | statements | same answer | `0A000` for valid SQL | both refuse | open | different |
|---|---|---|---|---|---|---|
| First, on 15, with the known cases mended | 30,000 | 5,022 | 434 | 24,403 | 5 | 136 |
| Second round of mending, on 15 and 18 | 600,000 | 99,897 | 10,049 | 489,988 | 56 | 10 |
| Last, with new seeds | 600,000 | 99,640 | 9,938 | 490,368 | 50 | 4 |

Of the last four, one was the referee's mistake, a `LIMIT` over groups in no order. Three were a date
followed by stray quotes, which PostgreSQL's date input ignores, as ours now does. Of the ten before, three were errors
in nested subqueries whose values PostgreSQL's plan never needs. Those were not mended: the referee
now counts that kind as open. A further 200,000 on 18 found one more, a valid label `escape` that
`Spelling` refused. It is the one place whose mistakes can call valid SQL wrong, so keep it small.

One mend did harm that no comparison of answers could show. Comparing a date with a timestamp through
an expression of its own hid the column from the planner, so `day >= now()` lost its index range.

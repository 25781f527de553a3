# Pinning the sessions that run unread code

## The problem

The pool moves sessions between connections, and PostgreSQL cannot list custom settings, nor show what an extension or an interpreter keeps. For code that home cannot read,
the pool looked for *signs* in the text: a `SET` in a string, a variable that might be an argument, Python's `GD`. Without a sign it took the code to keep nothing.

That is a list of what is forbidden, and it leaked each time that it was mended: [first](bug-hidden-setting-lost-in-silence.md), [second](bug-unread-code-without-signs.md),
[third](bug-audit-trigger-ended-sessions.md) and [fourth](bug-function-that-runs-any-text.md). It had grown to eight effects, four degrees of risk, and a list of the names that each role had asked for.
A trigger that ran a `SET` from a row still lost it in silence, which a test expected.

## The rule

Unread code pins its session for good. The exceptions are a short list.

| Not pinned | Why that is safe |
|---|---|
| An `EXECUTE` whose computed parts are all quoted names and values | Home reads the rest as it would any statement. |
| A routine whose whole source is `BEGIN EXECUTE argument; END`, with at most the `RETURN` of a word, and `query_to_xml`, `ts_stat` and `crosstab`, given literals or parameters | Home reads every argument as SQL. |
| `set_config` of a computed name, for the transaction only | The value ends with the transaction. The connection goes to no other session, since the name stays known there. |
| C functions that are stable or immutable, or belong to a listed extension | Their mark is believed. |
| What `--stateless` names, with all that it runs | The operator's word |

The earlier test of "runs its argument" searched for assignments to it, and missed `SELECT ... INTO b, a`. It now matches the whole source against one form.

Code that is vouched for still counts as unread for everything else. It may have written any table, its answers are not kept, all that can be listed is read back after it, and plans are dropped before the next session.
The graph has no schemas, so a vouched routine gets a node of its own behind its name. A namesake in another schema still pins.

## When the pool is full

| Option | Outcome |
|---|---|
| Refuse newcomers, as for a temporary table | Idle sessions would lock out every other client for as long as they lived. Not built. |
| Take the connection, and end the session only when it next runs something that could *read* such state | This is what the signs did. "Could read" is another list of what is forbidden: `random()` reads a seed that an `EXECUTE` has set. An audit trigger also both keeps and reads, so the session would end anyway, and in the middle of a transaction. |
| **End the longest idle with `57P01`** | Chosen. The error comes between transactions, and nothing has run. |

A session that is *known* to hold something, such as a lock, never gives way. Nor does any while the pinned connections fit in their own 30% of `max_connections`. Beyond that, one gives way to a statement that
has waited 100 ms if the pinned outnumber the shared, and otherwise only after 1.5 s. With one threshold, any short burst on a pool of fixed size would have ended its one pinned session.

## What it costs

One table with a trigger that runs `EXECUTE 'INSERT INTO ' || TG_ARGV[0] ...`, `max_connections = 100`, and a site 20 ms away. Each session inserts, pauses for 200 ms on average, and connects again after an error. These are single runs of 10 s on a busy machine.

| Sessions | Build | Inserts | Ended | p50 | New connections to PostgreSQL |
|---|---|---|---|---|---|
| 70 | 00d04479 | 3,027 | 0 | 30 ms | 1,070 |
| 70 | Pinned | 2,987 | 0 | 27 ms | 87 |
| 70 | Vouched | 3,222 | 0 | 26 ms | 26 |
| 200 | 00d04479 | 5,598 | 0 | 151 ms | 4,855 |
| 200 | Pinned | 3,399 | 1,394 | 108 ms | 1,557 |
| 200 | Vouched | 8,649 | 0 | 32 ms | 18 |

With 40 sessions the three were alike. So up to four fifths of `max_connections`, pinning is free. Beyond that, 29% of the inserts met an ended session, and such an application has to vouch as it upgrades.
It then gains, too: the old pool kept such connections from other sessions, and so made a new one for nearly every write.

## Migrations are the exception

A function may be made, run and dropped between two looks, so every transaction beside a change of code may have run anything. The plan was to pin those too. But each `CREATE FUNCTION`, and each look that is late under load, would then pin
all the sessions that were writing, and a busy pool would end them. So they keep the second option above: the connection goes to nobody else, and a session that has lost it ends before it runs unread code or reads a setting that was not read back.
Before, such a session lost its setting in silence. The seed of `random()` can still be lost that way, if the function that set it lived for less than one transaction.

## A wrong guess

About 2,000 lines were expected to go. Some 480 went, and 670 came, with the option, the check and two smaller fixes. The rest of the judgement says which tables were written and what to read back, and is still needed. So is the carrying of `lastval()`, which applications rely on.

## What it broke

The pool tells the mirror which connections named `pg_restore` are idle, so that new tables are published again. It counted only those that it had got back, so a pinned session with that name held off publishing for as long as it stayed open.
`PassedRestoreTest` now has such a session.

## Tests

`CatalogGraphTest.allUnreadCodeMayKeepStateUnlessItIsVouchedFor` has the forms. In `CarriedStateTest`, `aSessionThatHasRunUnreadCodeKeepsItsConnectionOrEnds` takes the place of the expected failure, and `aSessionsPassingCodeLosesNothingInSilence` covers migrations.

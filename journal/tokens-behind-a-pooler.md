# Tokens behind a pooler

## The problem

A recipe hands the token in with one statement, for those that follow, and takes the new one from a `ParameterStatus`. In transaction mode PgBouncer gives each of those statements any server connection. The token stayed behind, and [19 reads of 20 missed the user's write](bug-recipes-last-three-ways.md#pgbouncer-in-transaction-mode), with no error. The other direction failed too, since a connection reports its token only when that changes, and it may have changed for another client.

## Options

| Option | Against it |
|---|---|
| A comment on each statement | Each text is new, which defeats prepared statements. Every recipe would have to reach into its framework's SQL. |
| `use_token` waits for the log, and then raises the role's floor at that cache | It is silently wrong if the pooler reaches two caches. A request that reads nothing waits too, and every recipe needs a last statement that can fail after the work. To spare direct users, it needs a flag. |
| `track_extra_parameters` | It is a setting that users have to know of, and PgBouncer 1.18 lacks it. |
| Recipes that notice a pooler by its false process id, and fail | It is safe, but nothing works. |
| **Put the token in a parameter that the pooler already carries** | Chosen. |

## The design

Every earlier attempt looked for a way to get the token past the pooler. But PgBouncer already keeps a little state for each client: the last reported `application_name`, `DateStyle`, `TimeZone` and two more. It sets those on each connection that it hands out. Drivers parse all of them but the name.

So after `use_token`, a session reports its name as `shop tidemark:123`, again whenever the token changes. When the pooler sends `SET application_name='shop tidemark:123';`, `PooledToken` turns that into a replacement of the token. That is exact for each client, at any cache, and a forged token fails only its owner's reads. The recipes needed no change for it, except that two of them skipped the hand-over of a token of 0.

Four details were not obvious.

- PgBouncer swallows the replies to its own `SET`. If the token rises in those, its client is never told. So after such a `SET` a session reports its token again with the next reply, changed or not.
- In the built-in database, `0/0@0.000000` does not raise the token until a read. The name then has a suffix too, until a read or a commit has met the demand. That suffix has the demand's time in it, since PgBouncer sets nothing on a connection whose name is equal, and that one may have an older demand.
- PgBouncer skips a parameter whose `SET` would take 128 bytes, and only its log says so. From version 16, PostgreSQL escapes each byte of a name that is not ASCII, so eight Japanese letters were enough, and four statements in five ran without their token. The name is now cut to fit.
- We first rewrote the `SET` into a call of `use_token`. A name with a comma takes the query home, where a forged token failed the `SELECT`, and PgBouncer then closed both connections. It is now a `RESET` and a `SET`, and an unchanged name is left out.

## Cost

A cache cannot tell a pooler from a client, so a direct client that calls `use_token` gets the longer name too: about 45 bytes with each new token, and its driver's copy of the name shows it. Behind PgBouncer, most transactions begin with one more exchange inside the site. Neither has been timed.

## What is left

A pooler that does not restore `application_name`, or spells its `SET` otherwise, still loses the token, and neither end can tell before the request's work. We could try only PgBouncer 1.18.

We looked again for a way to make the recipes fail there. These were reasoned through, and none was built.

| Option | Against it |
|---|---|
| Fail on a false process id | PgBouncer gives one too, and so does a pooler in session mode. Both are safe. |
| Ask for the token again after the hand-over | A pooler mostly gives a client the connection that it has just had, so the check passes and a later statement moves. |
| Compare the driver's last name with the session's at each hand-over | It fails the request after a move, and not the one during which the move came. |
| Have the cache close its connection, to force a move | The pooler may just have given that to another client, and in session mode the application loses its own. |
| Know poolers by the name with which they log in | It refuses their session mode too, and lets any unknown one pass. |
| Open one more connection, with a token in its name, and see if that arrives | It is sound, and the one to try. But a `DataSource` cannot open such a connection, so the Java client and its recipe would go without. |

On a request's own connection nothing can tell: until a pooler first moves a client, both ends get the same bytes whether or not it would restore the name. And any other setting is lost there in the same way without Tidemark, as `WithoutTidemarkTest.aPoolerLosesASessionsSettingWithNoError` shows.

`FrameworksTest` runs each recipe's own tests through two PgBouncers that change the connection at every transaction.

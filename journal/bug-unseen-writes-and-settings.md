# Writes and settings that the pool's scan did not see

## How it showed

Testers of sessions and of rights found seven statements whose effect the pool missed:

| statement | missed |
|---|---|
| A call of the user's own function named `set_config` | Everything that it did |
| `UPDATE set SET v = 1`, on a table named `set` | The write |
| `OPEN c FOR UPDATE t SET ...` in PL/pgSQL | The write, which passed for a lock |
| A delete that reached `ON DELETE SET DEFAULT` | What the default's function wrote |
| `SET transaction.user_id = ...` | The setting |
| `set_config(name, value, t)`, where `t` is a variable | That the setting outlasts the transaction |
| An aggregate whose step is `set_config` | The setting |

A transaction then missed its own write, and so did the role's other connections. A missed setting stayed on the
connection for the next session, which read another tenant's rows. While the site confirmed some commits itself, a
missed write could be lost too.

## The cause

The scan looked for what writes, and skipped what it took for an exception: any `UPDATE` before `SET` or after `FOR`,
any `SET` before `TRANSACTION`. Where a word fitted no rule, it did nothing. So each oversight erred towards harmless.

## The fix

A word that can write or set now has to fit a known form, and the forms do not exclude each other.

- `UPDATE`, `INSERT INTO` and `MERGE INTO` name a table only where the rest of the statement's head follows. Otherwise
  they count as a definition, which may write any table and set off the code of every relation that its text names.
  Definitions had not reached that code before, though `ALTER TABLE` runs checks. `TRUNCATE ... CASCADE` reaches all relations.
- `SetCommand` knows PostgreSQL's forms of `SET` and `RESET`. Any other counts as unread code, as does a character that
  is no part of SQL, such as a vertical tab.
- A call of `set_config` reaches the user's routines of that name too. It is local only by a literal.
- A cascade that sets defaults reaches them, and an aggregate reaches its volatile built-in steps.

Reading the rest in that light gave more, each of which now counts as unread code: a `DO` whose body is computed, or is
continued on a second line; `format` with a width; a computed name inside a string, or at the start of a routine's
name; `EXECUTE` of a variable named `function`; a routine that runs a prepared statement; and a backslash behind a change
of `standard_conforming_strings` in the same pipeline. `SET TRANSACTION SNAPSHOT` now keeps the transaction's reads in
PostgreSQL.

I weighed PostgreSQL's own parser, through libpg_query. It needs a native library for each version, and the holes in the
graph would have stayed. Asking PostgreSQL what a transaction has written gives no help with settings.

## What it costs

A definition takes on the worst of its relations' code, so one that names a table with an unreadable trigger keeps its connection from
other sessions. A column named `update` makes its statement count for all tables, unless it is quoted or qualified.

At first I had a definition reach the code of all relations. The generated sessions showed that one view with a computed
setting then made every `DROP TABLE` pin its session for good.

## Tests

`CatalogGraphTest` has each form. `CleanConnectionsTest.aSettingOfAnyNameStaysWithItsSession` shows one on a cluster.

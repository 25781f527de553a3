# State that unread code had made was lost in silence

## How it showed

It was known from the design of [the pool's judgement](judging-by-the-catalog.md), and a tester of sessions showed it. A function ran
`SET app.hidden = 7` as computed SQL. Once a full pool had closed that connection, the session read null. The site's own `RESET ALL` had the
opposite fault, and left such a setting in place.

## The cause

PostgreSQL cannot list custom settings, so one whose name is written nowhere cannot be read back. Nor can the state of an extension or an interpreter.

## The fix

A session remembers that it has run code which may **keep** such state, and whether it still has that connection. Once it has not, a statement that may **read** such state is not run,
and the session ends with `57P01`. `RESET ALL` is passed through for such a session.

| Code | Keeps | Reads |
|---|---|---|
| `EXECUTE` that begins with no plain command | if it wants no rows, and its routine spells a `SET` of a computed name, spells no command at all, or runs `$1` | yes |
| A call of a computed name | if any routine sets a setting of a computed name | no |
| Other computed SQL, `query_to_xml` and `crosstab` | if a string has `set_config(` of no plain name | if a string has `current_setting(` |
| A C function of an extension that is not known to keep nothing | if it is volatile and takes arguments | unless it is immutable |
| Another language | if its source names the interpreter's store, or sets a setting | yes |
| A text that cannot be read, such as one of over 1 MB | yes | no |
| `current_setting` or `SHOW` of a computed or unknown name | no | yes |

What a trigger, a default or a view runs keeps state only if the catalog's own code spells a `SET`, a `set_config(` or an interpreter's store, and the client's strings do not count for it.
I first made that exception for a trigger's routine alone. That would have ended the sessions of any application whose trigger hands its SQL to a helper, or whose default calls an extension.

| Other way | Against it |
|---|---|
| Pin every session that runs unread code | One audit trigger with computed SQL, or a default from an extension such as `uuid_generate_v7`, would limit an application to the pool's size. So would a migration, since transactions that overlap one can count as unread. |
| End the session when its connection goes | The same applications would lose a session at most writes, once they outnumber the pool. |
| Have PostgreSQL report what computed SQL it runs, with `debug_print_parse` | It would write every statement's tree to the server's log. Only reasoned about. |

## The first version

It took all unread code to keep state, and none to read it, unless a string had the word `current_setting`. So a function could still miss the setting in silence. And a tester of that fix ended 30 of 30 sessions
by inserting `{"current_settings": 1}` into a table with an audit trigger. They were told `08007` too, since the site took the error for PostgreSQL's, which may come after a commit. Home now ends the session with a note of its own.

A transaction that counts as unread only because it overlapped a migration keeps nothing. Otherwise any session that reads an unset custom setting could be ended after a migration.

## The second version

It followed an `EXECUTE`'s variable to its assignments, and took the routine to keep state unless each began with a plain command. A tester of that fix built a report's `SELECT` in six everyday ways, and each ended 9 of 12
sessions. So did a migration with two loops of computed DDL. Following variables is gone: any command in the source will do, a block has no caller to give it one, and a `SET` gives no rows.

The same tester lost a setting in silence through `EXECUTE format('SELECT %I($1, $2)', name)`, which called a routine that sets a computed name. The first version had caught that. Hence the second row.

## What it costs

An application that calls code which both keeps and reads, such as a routine that runs `$1`, loses a session whenever that changes connections between two calls. With more sessions than the pool has connections, that is often. The error says why.

## What is left

The table judges by signs, and code can be written to show none: a trigger that runs a `SET` which it finds in a row, a `set_config` that arrives in a parameter of a computed `SELECT`, or a Python module's own variable.
The only sure ways are the first two above. [A later fix](bug-unread-code-without-signs.md) covers such a setting if it is read by name.

## Tests

In `CarriedStateTest`, `aSessionEndsBeforeItCanMissASettingOfUnreadCodes`, `unreadCodeFindsTheSettingThatUnreadCodeMade`, `aSessionEndsBeforeItCanMissAnExtensionsState`, `ordinaryComputedSqlEndsNoSession`
and `aResetReachesASettingOfUnreadCodes`. `CatalogGraphTest` has the forms of code.

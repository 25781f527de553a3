# Three small differences from a direct connection (open)

**Found by** the drivers' own tests, the generated sessions and the checker. None loses a write or gives a wrong row.

**The heading of `SHOW`** gives a custom setting's name in lower case, where PostgreSQL keeps the spelling that its process met first. We tried a map of first spellings in `State`, for the settings that the site sets itself. After `SET "app.Tenant"`, the site's own `SHOW` and its description of a prepared one were then right.
But once a write had taken the transaction to PostgreSQL, both were headed `app.tenant` again. A driver that names a row's fields by their headings would find the name changing within one session, which is worse than one that is always in lower case, so we took it back.
The rest is harder. Home learns of any other setting by asking for its value under the folded name, and PostgreSQL gives the spelling nowhere but in that heading, which on a pooled connection is that of whichever session came first.
To be right there, home would have to lend connections by spelling too. On PostgreSQL 18, a process that had met `app.Tenant` kept that heading through `RESET ALL`, `DISCARD ALL` and a `SET` in another spelling, and `pg_settings` had no row for it.

**The process id** that a driver reports is none of PostgreSQL's, so `pg_cancel_backend` with it does nothing. No true one exists: the id is sent once, at login, and a session has no server process then and a different one for each transaction.
Giving each session a process of its own would limit a cluster to `max_connections` sessions. Rewriting the call in the cache would serve only those who make it through Tidemark, and not an operator on a direct connection.
The id cannot hit another session's process: ids start at 2^30, and Linux gives none above 2^22. `SessionsTest` holds the id against the kernel's `pid_max`.

**A prepared read** gets `42501` once its session has taken a role with no `USAGE` on the schema. PostgreSQL checks that right only as it parses, and so goes on. Home has to parse the statement again on each new connection, and could do so only as the earlier role,
which the session has given up. We tried that, by adding the role to the `LiteralSettings` under which a statement is parsed again, and compared it with PostgreSQL 18. Each statement was prepared as `staff`, and run again as `clerk`:

| Between the two runs | PostgreSQL | Without the trial | With it |
|---|---|---|---|
| Nothing | the row | `42501` | the row |
| The login loses `staff` | the row | `42501` | `42501` |
| The table is analysed and altered | `42501` | `42501` | **the row** |
| The login loses `staff`, and the query has no table | the row | the row | **`42501`** |

So it gave rows that PostgreSQL refuses, which is the leak that [another fix](bug-plans-of-another-role.md) closed, and failed a query that had worked. Only the session's own server process knows when PostgreSQL would have parsed again. We keep the stricter answer.

**Tests.** In `OutcomesTest`, `theHeadingOfAShowHasTheSettingsFirstSpelling`, `theProcessIdThatADriverReportsIsThatOfItsServerProcess` and `aPreparedReadOutlastsItsRolesRightToTheSchema` are expected to fail.

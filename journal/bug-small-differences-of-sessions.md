# Three small differences from a direct connection (open)

**Found by** the drivers' own tests, the generated sessions and the checker. None loses a write or gives a wrong row.

**The heading of `SHOW`** gives a custom setting's name in lower case, where PostgreSQL keeps the spelling that its process met first. We wrote a mend, which we have neither run nor kept, for the settings that the site sets itself and the `SHOW`s that it answers: a map of first spellings in `State`.
It cannot go further. Home learns of any other setting by asking for its value under the folded name, and PostgreSQL gives the spelling nowhere but in that heading, which on a pooled connection is that of whichever session came first.
To be right there, home would have to lend connections by spelling too. On PostgreSQL 18, a process that had met `app.Tenant` kept that heading through `RESET ALL`, `DISCARD ALL` and a `SET` in another spelling, and `pg_settings` had no row for it.

**The process id** that a driver reports is none of PostgreSQL's, so `pg_cancel_backend` with it does nothing. No true one exists: the id is sent once, at login, and a session has no server process then and a different one for each transaction.
Giving each session a process of its own would limit a cluster to `max_connections` sessions. Rewriting the call in the cache would serve only those who make it through Tidemark, and not an operator on a direct connection.

**A prepared read** gets `42501` once its session has taken a role with no `USAGE` on the schema. PostgreSQL checks that right only as it parses, and so goes on. Home has to parse the statement again on each new connection, and could do so only as the earlier role,
which the session has given up. That is the very leak that [another fix](bug-plans-of-another-role.md) closed, and PostgreSQL itself refuses as soon as anything makes it parse again. So we keep the stricter answer.

**Tests.** In `OutcomesTest`, `theHeadingOfAShowHasTheSettingsFirstSpelling`, `theProcessIdThatADriverReportsIsThatOfItsServerProcess` and `aPreparedReadOutlastsItsRolesRightToTheSchema` are expected to fail.

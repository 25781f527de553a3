# Defaults that the pool cannot restore

## The problem

A tester had a session open, and ran `ALTER DATABASE ... SET session_replication_role = replica`, which in PostgreSQL bears only on new sessions. Through a cache, the open one then committed an orphan and skipped its audit trigger.
The reverse held too. After `ALTER ROLE ... SET app.limit = 5`, an open session read `''` for a setting that it should not have had at all.

A session keeps its defaults because the pool starts its connections with them as start-up parameters. That works only for what the role may set, so home had counted no other setting as a default, and took a change to one for a reload.
And no parameter makes a custom name unknown again.

## What cannot be restored

I looked for every kind, and each has a test.

| Kind | Why |
|---|---|
| A setting for superusers, unless the role has been granted it | The start-up parameter is refused. |
| One that the role may not even read, such as `session_preload_libraries` | `pg_settings` hides it, so it is taken from `pg_db_role_setting`. |
| An extension's, before its library is loaded, such as `plpgsql.variable_conflict` | PostgreSQL takes the parameter from anyone, and checks the right only as it loads the library. I go by the prefix, so harmless ones count too. |
| A custom name that the session lacks | It can be emptied, but not removed. |
| Any of these from a login trigger that came later | The same |

Together they are a connection's `FixedAtLogin`. The first three travel as one text among the session's defaults, so any home node can tell whether a connection suits a session that it has never seen.

## The options

I built only the last.

| Option | Against it |
|---|---|
| Set the value as home's own role | That role need be no superuser, and a `RESET` would bring the new default back. |
| Let through settings that look harmless, such as `log_*` | An audit may rest on those, and the session can read them. |
| Keep a connection for each login that has a session | Each login would hold a backend for good, in case of something that happens a few times a year. |
| Have an older session wait for an older connection | Their number never grows again, so the application would be slow for as long as its sessions last, and two sessions of one request could wait for each other. |
| Keep the older connections, and end a session that finds none free | A session can get one `57P01`, for a statement that has not run. |

Two things used to close exactly the connections that are now needed. A try that found a new profile retired all of its login's, and the watch on roles took a new default for a change of rights. The first now spares those that no new
one can replace, and they may then be idle for an hour in place of a minute. The second now goes by attributes and memberships alone.

## What it costs

After such a change, a session ends if its login had no connection at that moment, or if more older sessions need one at once than there were. A pool of the application's replaces it with one that has the new defaults.
Home finds out by making a connection and reading it, which the new sessions then use.

## Tests

In `LoginDefaultsTest`: `anOpenSessionNeitherGainsNorLosesOne`, `aSessionEndsIfNoConnectionIsLeftThatStartedAsItDid` and `aSessionNeedsNoConnectionThatStartedAsItDidIfItsRoleMaySetTheSetting`. In `LoginStateTest`: `aLaterLoginTriggerDoesNotReachIt`. All failed before.

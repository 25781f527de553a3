# A role's default for the bound on staleness was dropped in silence

**Found by** a tester of the promises.

**How it showed.** After `ALTER ROLE billing SET tidemark.max_staleness = 0`, PostgreSQL showed `0` and the cache `2s`, and 30 of 30 reads missed a confirmed write. A login trigger's `SET` fared the same.

**Cause.** Home left every name that starts with `tidemark.` out of a login's profile, since it uses such names there for facts of its own, such as the role's id.

**Fix.** The profile has a separate part for them, so a default named `tidemark.role_id` can stand for nothing. The site applies defaults, start-up options and triggers, in that order, by the same code as a `SET`. A new setting therefore
works as a default with no more work. If a trigger or the server's files are to give it under a name that no catalog spells, it also goes in `Profiles.OWN_NAMES`.

Three things followed from it.

- A `RESET` that is passed through is read back from the connection, which gave the default of the day on which that connection was made. The bound is now among the defaults by which a session and a connection are matched,
  and a reset that comes back with the default means the session's start-up option, if it had one. Before, a later default of `0` reached an open session that way.
- A query over HTTP has defaults as old as its bound allows, but now the bound is one of those defaults. If the profile shows a lower bound than was assumed, the query logs in again under that.
- A trigger does not see a client's own `tidemark.` options, which stay out of the login. So where both give a bound, the lower holds.

| For a bad value | Against it |
|---|---|
| Warn and go on, as PostgreSQL does for its own settings | Few drivers show a warning at start-up, and a misspelt name would give stale reads for good. |
| Take the strictest bound | Every read crosses to home, and nothing says why. |
| Refuse the login, naming the setting and its source (chosen) | A bad default of the database shuts every client out of the caches, until someone mends it straight at PostgreSQL. |

**Who may set one.** I tried 15 and 18, which agree. A role that owns the database and has `CREATEROLE` gets "permission denied to set parameter" for both `ALTER ROLE` and `ALTER DATABASE`. After `GRANT SET ON PARAMETER` it can do both.

**What is left.** An open session does not follow a reload of the server's files for these settings. A trigger that sets the very value of the default cannot be told from one that sets nothing, so a start-up option then wins.

**Tests.** The first five of `LoginDefaultsTest`, and `LoginStateTest.aBadValueFromALoginTriggerRefusesTheLogin`. All failed before.

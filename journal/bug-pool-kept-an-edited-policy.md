# The pool kept a policy or a trigger that had been edited by hand

**Found by** the developer who made [sites follow such an edit](bug-policy-edited-by-hand.md), and left this with a test.

**How it showed.** After a superuser's `UPDATE` of `pg_policy`, a new session's read that was passed through still had the old policy. After one of `pg_trigger`, its writes still fired the trigger.

**Cause.** PostgreSQL tells no open session of such a write, and a busy pool keeps its connections.

**Fix.** We had thought that home cannot tell an edit from a migration. But PostgreSQL's commands write a policy, a rule, a trigger or a default together with its rows of `pg_depend`, so both have the same `xmin`. `HandEdits` looks for a row that was written or deleted alone, and the pool then replaces its connections. It is part of the look at the roles, for which each login waits.

| Option | Why not |
|---|---|
| Take a change that trips no wire for an edit | Any temporary table at the same moment would hide it. |
| Ask in the look that follows each write | Every write would pay for the hash. |

**Cost.** Each look at the roles hashes four more catalogs, and reads `pg_depend` if they have changed. We did not measure that. Renaming such an object, and enabling or disabling a trigger, also write the row alone, so the pool connects again after those.

**Still open.** A check is written alone by `VALIDATE CONSTRAINT` and `ATTACH PARTITION` too, which are too common to cost the pool its connections. Inheritance, partition keys and other databases are not watched. A site can keep an answer that an open session got in the 0.4 s before the next look.

**Tests.** In `AlteredBuiltInsTest`, `anEditedPolicyIsObeyedByANewSessionsReadThatIsPassedThrough` and `anEditedTriggerIsObeyedByANewSessionsWrite` failed before. A check was [mended later](bug-pool-kept-an-edited-check.md).

# A site kept what an older session read under a policy that had been edited by hand

**Found by** a tester of [the pool's fix](bug-pool-kept-an-edited-policy.md).

**How it showed.** Eight seconds after an `UPDATE` of `pg_policy`, a new session with a fresh token counted 50 rows where PostgreSQL gave 5.

**Cause.** A session that has used a sequence keeps its outdated connection. Home doubted only the routines there, as is right after a change of roles, and called a plain read repeatable.

**Fix.** An edit marks every open connection, and no answer of a marked one is repeatable.

**Cost.** Such a session adds nothing to its site's kept answers while it has that connection, also after a `DISABLE TRIGGER`.

**Test.** `AlteredBuiltInsTest.whatAnOlderSessionReadsUnderTheOldPolicyIsNotKept` failed before.

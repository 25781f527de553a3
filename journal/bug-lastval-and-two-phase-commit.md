# A transaction that had asked for `lastval()` could not be prepared

**How it showed.** A session inserted, lost its connection to a full pool, and ran `BEGIN`, `SELECT lastval()` and `PREPARE TRANSACTION`. That failed with `0A000`.

**Cause.** [The value is carried](bug-lastval-in-a-full-pool.md) in a temporary sequence. `lastval()` opens it, and PostgreSQL prepares no transaction that has opened a temporary object.

**Fix.** On a server that allows prepared transactions, a Query that is nothing but `SELECT lastval()` is sent with the value in its place, if its transaction has written nothing and run no routine. No sequence is then made.

**What is left.** Any other use of `lastval()` still gets the sequence, and the clear error from `PREPARE`. A second call after a write in that transaction gets `55000`. A lasting sequence of home's own would mend both, but it would be one more object
in the user's database, on which every role has rights.

**Tests.** `TwoPhaseTest`, whose second test is expected to fail.

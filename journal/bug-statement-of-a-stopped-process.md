# A statement waited for as long as its server process was stopped

**Found by** a tester who checked a record of requests against the promises.

**How it showed.** After `kill -STOP` of one idle process, the next statement on its connection got no answer until it woke.

**Cause.** The kernel takes the bytes and answers keepalives, so home took the statement for a slow one.

**Fix.** When PostgreSQL has owed an answer for 2.5 s with no byte either way, home asks whether the process is still waiting for its client. If so, it gives the connection up at 3.8 s, and [ends the process](bug-write-in-a-stopped-servers-socket.md).

Home's role may see only another role's locks. A process that has no `virtualxid` lock runs nothing, but that is also true while a commit deletes a large table's files, and in a transaction the lock says nothing. So locks only rule a process out, and a login of its own role decides.

The first version asked when the site's notice came, at 3.5 s. It passed, but left under a second for two logins, so home now goes by its own ticks.

**Cost.** A statement that is silent for 2.5 s costs one query. In a transaction it also costs a login, if the pool has room for one and the statement waits for no lock.

**What is left.** A process that is stopped in the middle of a statement looks like a slow one. So does any if no login can be had, as when all of PostgreSQL is stopped and its kernel is not. Giving up then would end long statements whenever PostgreSQL is overloaded.

**Tests.** In `AbandonedWritesTest`, `aWriteThatAStoppedServerProcessCannotStartGetsAnError` was an expected failure, and `aSlowWriteIsWaitedFor` guards the fix. `aStoppedBackendsWriteGetsAnErrorThoughItsRoleCannotLogIn` is expected to fail.

# A write that lies in a stopped server process's socket starts late

**Found by** a tester who checked a record of requests against the promises.

**How it showed.** One idle server process was stopped, and the link cut for 4 s. The client got `08007`, connected again, and had its next write confirmed. The first write then started, and replaced it. With no cut, the client gets no answer until the process wakes.

**Cause.** PostgreSQL still reads what is in its socket after a reset, and an idle process ignores a cancel. Its kernel answers meanwhile, so home takes it to be running the statement.

**Fix.** A process that is still there 250 ms after home gave it up is terminated, over a login of its own role, as [a stalled gateway's](a-stalled-gateways-processes.md) are. The signal waits while the process is stopped, and ends it before it reads its socket. Terminating each one at once would take a login for every client that hangs up, though nearly all obey the cancel.

A new tester broke the first version twice, with a synchronous standby. Home's role cannot see what another role's process waits for, so it never sent the signal. And where it did, the process could have woken meanwhile and be flushing its commit, which then became visible without the standby. The terminating query now looks for itself, and with such a standby it ends only a process that waits for its client, a lock or a sleep. It is tried again at four times the age. `AbandonedWritesTest.aWriteBesideASynchronousStandbyDoesNotStartWhenItsStoppedProcessWakes` covers the first of those cases.

**Cost.** Each home node may briefly have one connection beyond its pool.

**What is left.** No signal reaches a whole machine that is frozen, a role at its connection limit cannot log in to send one, and a process may wake within those 250 ms. So [later writes now wait](bug-write-in-doubt-came-last.md) for such a process, and [its client does not](bug-statement-of-a-stopped-process.md).

**Tests.** `AbandonedWritesTest.aWriteDoesNotStartWhenItsStoppedProcessWakes` was an expected failure. It now wakes the process only once the signal is pending.

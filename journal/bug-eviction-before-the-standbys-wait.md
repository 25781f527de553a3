# Ending a stalled node's processes could show a commit that no standby had

**Found by** a reviewer who read the gateway against PostgreSQL's `syncrep.c`. Nobody has seen it happen.

**Cause.** Home nodes end the server processes of one that has stalled, and spared only those that showed the wait event
`SyncRep`. A process shows that only after it has flushed its commit record. A signal during the flush has it skip the
wait, so the commit becomes visible though no synchronous standby has it. No client is told of success. The two other
places that end a process had a stricter condition.

**Fix.** Only the stricter one is left. Beside a synchronous standby, a process is ended only while it waits for its
client, for a lock or in a sleep.

**Cost.** There, a stalled node's busy statement runs to its end before its process is ended. Its commit is held, so it
applies nothing.

**Test.** `TerminationTest` has a busy process ask for its own end, which it got under the old condition.

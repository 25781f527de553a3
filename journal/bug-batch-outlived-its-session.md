# A batch that waited for a row outlived its session

**Found by** a tester who put the cluster under strain, with a driver's batch of 300 updates of 1 KB behind a locked row.

**How it showed.** Home gave the session up, and PostgreSQL went on with the batch. It committed over the session's next confirmed write, 12 s after `sessions --end`, and 15 s after `NOLOGIN`. A site that was cut off kept its locks for 30 s.
With no fault at all, three clients that timed out and tried again held 33 processes under `--pool-size 8`, and direct clients got `53300`.

**Cause.** The pool closed its socket and left the rest to `client_connection_check_interval`. But a graceful close queues its FIN behind the bytes that the blocked process is not reading, so PostgreSQL saw a healthy client, and later got the whole batch with its `Sync`. The pool counted the connection as gone after 2 s.

**Fix.** `Abandoned` is now the one way to give up a connection that may be running something.

- It resets the connection. `SO_LINGER` is 0 from the login on, so the kernel does the same for a node that is killed, which had the same bug.
- It asks PostgreSQL, over home's own connection, whether the process is still there, and cancels its statement until it is not. A reset alone leaves up to a second in which a freed row lets the batch commit, and a session can turn the check off.
- The connection counts against the pool until its process has gone.

| Other ways | Why not |
|---|---|
| Always cancel at once | A cancel also ends the wait for a synchronous standby, and shows a commit that no standby has. Where the server has such standbys, home cancels only a process that it sees waiting for something else. |
| `pg_terminate_backend` | Home's role has no right to it, and the session's role may have lost its login or have no connection to spare. A cancel needs neither. |
| Half-close, and wait for PostgreSQL's own close | It counts exactly with no query, but the kernel goes on delivering the batch. |

**Cost.** One query and one cancel request for each statement that is given up, and a line about a reset in PostgreSQL's log. A process that traps cancels and has turned the check off keeps its place in the pool until it ends.
While PostgreSQL turns home's own role away, there is only the reset, and the connection counts for 2 s.

**Tests.** `AbandonedWritesTest.aBatchThatWaitsForARowStopsWhen` its client leaves, its site is cut off or its home node is killed, and `aProcessThatCannotBeStoppedKeepsItsPlaceInThePool`. All four failed before.

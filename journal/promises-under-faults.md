# The promises, held against a recorded load

Gateways on every home node, the pool's queue, standbys, forwarding and the new logins had each been tested apart. These
runs put them under faults together, with a client and a checker that share no code with the project. They found no
wrong answer and no lost or repeated write. On starved cores, some queued writes got an error.

## The load and the faults

`dev` ran three home nodes, a cache at home, and two caches each at 80 and 250 ms, with 0.5% loss. The nearer far site
had a standby. Every write raised its writer's counter in two tables and added a row with its own id to a third. So a
read shows which writes it reflects, and PostgreSQL's last state shows how often each ran. Writes went through caches,
through a home node, straight to PostgreSQL and in forwarded requests. One role's right and another's login came and
went throughout.

Two series of faults ran at once, so they often overlapped:

- **At home.** The leader was killed, paused, cut off, drained and given an empty disk. Two nodes were killed or paused
  together, and all three were killed. PostgreSQL was restarted, crashed, paused and stopped as announced, also with a
  dead or paused leader and with a full queue. Its slot was dropped, and tables were rewritten while long rows changed.
- **At the sites.** A cache was killed, paused or cut off, and a whole site was killed or cut off. The log or one of its
  partitions stalled. The standby crashed or stopped replaying, and a table was taken out and put back.

## What was checked

The counts are of the fifth run below, the last long one.

| Promise | Checks | Broken |
|---|---|---|
| A confirmed write is saved. | 57,399 | 0 |
| A write runs at most once, and never after an error that says it did not. | 123,224 | 0 |
| So does a forwarded request. | 2,287 | 0 |
| No commit is undone. Of 402 transactions that wrote back what they read, 33 got `40001`. | 57,428 | 0 |
| A read reflects its token. | 255,133 | 0 |
| It shows all that the read which gave the token showed. 3,011 of these ran on the standby. | 7,306 | 0 |
| A read is one snapshot of committed values, and at most 2 s stale. | 255,683 | 0 |
| A result reflects its label. | 209,685 | 0 |
| A strong read misses nothing. | 2,845 | 0 |
| A role's connections to a cache share a token. | 101,842 | 0 |
| A restarted node shows nothing from before its start. | 6,226 | 0 |
| The next page shows a forwarded write, in its site or with the cookie. | 2,068 | 0 |
| A grant or its withdrawal holds with its token, and after 2 s. | 2,637 | 0 |
| A withdrawn role cannot log in, and its sessions end within 10 s. | 1,918 | 0 |
| One home node of three passes each site's writes. | 6 | 0 |
| Every node ends with PostgreSQL's tables, and `postgres verify` agrees. | 41 | 0 |
| With no fault, 160 sudden writers all get through the queue. | 151 | 29 |

| Commit | PostgreSQL | Faults | Reads | Confirmed writes | Result |
|---|---|---|---|---|---|
| 02d9d2c0 | 18 | 32 | 291,458 | 59,860 | Passed |
| 1f23c99f | 18 | 39 | 397,737 | 64,396 | Passed |
| 1f23c99f | 15 | 42 | 485,179 | 69,328 | Passed |
| 1f23c99f | 18, with 14 promotions of a synchronous standby | 26 | 406,845 | 50,464 | Passed |
| 5ceaa131 | 18 | 33 | 260,637 | 57,399 | 29 queued writes failed |
| 5ceaa131 | 18 | 0 | 6,988 | 5,673 | 1 queued write of 800 failed |
| a17ba5c5 | 18 | 16 | 210,516 | 33,762 | Passed |

Sixteen faults were planted in a copy of a record, among them a lost write, a repeated one, a torn snapshot and a stale
answer of the standby. The checker caught each under the right promise.

## What stays doubtful

The queued writes that failed got `08006`, after about 5 s in those that were looked at, and none had been applied. The
two clusters ran side by side, and all 30 errors came within two seconds of each other. The 32 cores were heavily
overloaded, and the caches' logs show lost proofs of freshness and a silent neighbour just then. So the likely cause is
starved links, but that was not proved. The same burst lost nothing in the other runs.

The bound of 5 s was checked only loosely, since a client cannot see whether PostgreSQL is still running its statement.
The checker fails a read at 10 s and a write at 66 s. In the fifth run, 53 reads and 93 writes took over 5 s. The slowest
took 9.3 and 10.6 s, while their tables were being rewritten and the leader was killed.

## Three false alarms

Each was a rule of the checker's that asked for more than is promised. The records were checked again once it was mended.

- **A read may show more than its label.** It is right at the first seal after that. The checker took all that any read
  had shown at a label as owed by every read with a higher token. PostgreSQL does not owe that to a read which began
  earlier, nor the standby to a session whose token is only the standby's own position. A token that is handed in does
  owe it, so from the fifth run on, clients carried their reads' tokens to the standby and back.
- **A rewritten table looks empty to an older snapshot.** A few `REPEATABLE READ` transactions that were passed through
  got no rows during `ALTER COLUMN TYPE`. A direct connection gets none either.
- **`tidemark.use_token` may take a connection back in time,** since it replaces the token.

In one earlier record the checker caught only 15 of the 16 planted faults, and missed that of a token. Two of them may have collided. They were moved apart, but that record was not checked again.

# Three ways past the record of servers

**Found by** reading [the record's](the-record-of-servers.md) code for what it takes on trust, and then running real nodes
with a writer that asks each time which server it is on. Each showed in two runs of two, and not without its trigger.

## Two clusters with one id

**How it showed.** Production and staging each called their own server `pg`. A new production node was given staging's
address. It was kept out while the right node ran. When that one restarted, a running cache had writes confirmed on
staging.

**Cause.** The id is a digest of the first URL, so both records were the same. The address then passed for another name
of the seat's server. Only the election saw the difference, and it no longer remembered one, since the record was thought
to make that needless. The test of that memory had gone with it.

**Fix.** A newcomer again remembers the nodes that turned it away, until one that agrees with it is in touch. It forgets
one that the record refuses, or a wrong node that started first would keep the right one out. The test is back in
`DiskMirrorTest`, and failed before.

**Later.** A node that never heard the others had nothing to remember. So [the id now has the server's run in
it](a-new-node-needs-a-witness.md#the-id).

## One of two hosts could not be removed

**How it showed.** After `adopt` with the one remaining host, the retired standby was promoted as a copy. One wrong URL
then moved the cluster to it, and the right URL was refused afterwards.

**Cause.** A URL of one listed host means "use this primary", and leaves the list alone. It is also the whole new URL
when two hosts become one.

**Fix.** `adopt --only` says which is meant. Always shortening the list would have made the next failover need a command
after every adoption of one primary. `WrongPostgresTest` has the test.

## A cache with no disk believes the first node

**How it showed.** The right node was down with its folder whole. A new node on an unrelated server and a cache with no
`data-dir` started. Writes went to that server, and in one run still did 20 s after the right node was back.

**Cause.** The cache keeps the first record that it is shown and shows it back, so each vouches for the other.

**Fix.** To them it looks just like a first start. So that now [takes most of the listed
nodes](a-new-node-needs-a-witness.md).

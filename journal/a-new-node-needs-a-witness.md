# A new home node needs a witness

## The problem

[The record of servers](the-record-of-servers.md) left [two ways](bug-past-the-record.md) in which a new home node with a
wrong URL had writes confirmed on an unrelated server, while the other home nodes were down. Each had an expected failure.

- A cache with no disk kept the first record that it was shown, and showed it back. So the two vouched for each other.
- The id was a digest of the first URL. Two clusters that both called their server `postgres:5432/shop` had one record.

## Who may vouch

The first test could never have passed. It began with one of two listed nodes alone on a fresh database, and expected
it to serve. It ended with the other one alone on an equally fresh database, and expected it not to. Each node had the same
folder, setting and server in both halves. So either the bug stays, or a first start takes more than one node.

| Option | Verdict |
|---|---|
| Have the cache ask several nodes | There is only one to ask. The node's own SQL port would still write to the wrong server. |
| Wait some seconds for the others | They may be down for an hour. |
| Let only `postgres setup` make the record | Staging has been set up too, and an upgrade would need a command. |
| Name the home nodes in the record | Staging's are called `db-1` to `db-3` too, and a server with no cluster has no record. |
| Wait for every listed node | One dead machine would stop a first start. |
| **Wait for most of the listed nodes, or for any node that keeps the record** | Chosen. One wrong file is then never enough. |

A node that keeps no record, has never held a seal, and lists others does nothing until it has such a witness. It does
not lead, runs no statement, writes no seat, and tells the caches nothing that they could keep. A seal in its folder counts,
since it can only have got that while it took part. That is also why an upgrade needs nothing: a folder of the last
release has seals. A node that lists only itself has been told that it is the whole cluster, and that is the way out if
all else is lost.

## The id

| Option | Verdict |
|---|---|
| Add the system identifier | Staging is mostly a restored backup, which has the same one. |
| Draw it at random | Nodes that make the record again, after the publication has been made anew, would always get another. |
| **Add the run of the server** | Chosen. No copy has it, and within one run the same record is made again. |

We had feared that a new id would lock out the caches. That now takes a database that has lost its comment, a restart of
it, and most home nodes starting empty before any cache reaches them. A node cannot tell that from a wrong URL, so it is
right to stop, and `status` names the `adopt --id` that ends it.

## Cost

- A cluster's first start needs most of its home nodes, and so does a start at which every folder and cache is empty.
  Once those hear each other, the wait ends within 0.1 s.
- One home node whose `db` is a name that leads only to itself cannot know that, and has to list itself.

## Tests

- `MembershipTest.aNewNodeRefusesTheServerOfAClusterThatHasTheSameNamesForItsOwn` now passes, for a copy too.
- `WrongPostgresTest.aCacheWithNoDiskSendsNothingToAWrongNodeThatIsUpFirst` used to wait for a write and then look where
  it had gone. It now demands that writes fail at both ports, and that they reach the right server once its node is back. It
  runs with and without a cluster of staging's own.
- That class's clusters now begin with one node that lists only itself, and then the others. One test waited for the wrong
  node to be ready, and now waits for it to say why it is not.
- `DiskMirrorTest.aNewNodeWaitsForMostOfTheOthersButOnlyUntilItHasHeldASeal` has the election's part.

## What is left

Most of the home nodes can start empty with the same wrong URL while no node that keeps the record runs. That is a first
start, byte for byte. During the upgrade itself no node has a record yet, so the first that starts with a seal is believed.

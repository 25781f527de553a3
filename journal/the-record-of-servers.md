# The record of a cluster's servers

## The problem

Each home node decided for itself which PostgreSQL was the right one, from its own URL. The others could only
[outvote it](bug-turned-away-gateway.md), and only while they ran. So one wrong line lost confirmed writes in three ways:
the node started while the others were down, its URL shared a standby with theirs, or two nodes had the same wrong URL.
Caches with two homes decided by rounds of silence, so [a trial promotion](bug-trial-promotion-moved-the-caches.md) during
a slow moment moved them for good. And a standby that was promoted unseen after an adoption
[was ignored](bug-standby-without-the-adoption.md). All three had tests that were expected to fail.

Every earlier fix had added an inference. `PrimaryChoice` had bystanders, twins, upgraded successors and erased adoptions,
and a first word that outweighed later ones.

## The options

These were reasoned through, and only the last was built.

| Option | Verdict |
|---|---|
| Go by PostgreSQL's system identifier | A restored staging server has the same one and a later timeline, and `pg_upgrade` changes that of the real one. |
| More voting | A lone wrong node has no opponent. |
| `setup` fixes the list of hosts | People run it with one host, or by another name than home uses. An ordinary failover would then need a command. |
| A node whose URL reaches the right server adds its other hosts | A URL with the primary and staging would add staging. |
| **Home's first start makes a record, and only `adopt` changes it** | Chosen. It is also the upgrade, since an earlier release's seat is simply one without a record. |

## The record

It has an id, a generation, the database's name and the hosts. It lives in [the seat](adopting-a-primary.md), in each home
node's `TIMELINES` and in each cache's `SERVERS`. Every ping carries it to every gateway, ahead of that cache's streams, and
every answer carries the gateway's. So it costs a statement nothing, and no stream opens before the two are compared.

- **A copy refuses itself.** Its record lists the original's hosts.
- **An unrelated server cannot.** A node with an empty folder makes or reads a record there. So a node keeps a record only
  once somebody else has shown it, and until then takes theirs. A home node's own SQL port does not count as somebody
  else. Without this rule, a node whose URL had been mended would go on refusing the right server.
- **A node that brings another cluster's folder** keeps its record. The cache then opens no stream there, and drops its log.
- **The id is a digest of the first URL.** We had planned a random one. But home sometimes makes the publication anew, and
  an upgrade can lose its comment. If the home nodes were replaced at that time, they would draw a new id, and every cache
  would refuse them for good. For a database that has lost the record and has moved too, there is `adopt --id`.
- **A second cluster takes the first one's seat, but not its record.** It may spell the hosts differently.

The election keeps one rule of its old ones: a newcomer that hears of another server, and has no majority, waits. No record
can replace that, since one name such as `localhost` may lead to two servers.

## Which listed host is the primary

There is now one seat, and the higher of two wins: by adoption, then by the number of successions, then by timeline. The
same value is in the comment, in the folder and in the gossip, so the order in which a node hears things no longer matters.

We first meant to compare timelines first, and successions only between systems. That is not transitive. It also lets a
former primary take over from a server that was restored to an earlier timeline. With successions first, such a primary has
a later timeline and a lower seat, and neither server is used.

That one doubt also closes the standby that missed an adoption. The plan was for `adopt` to note what it sets aside. But
the former primary is stopped by then, and dialling a lost region would delay the command. So the nodes note it, and a
server whose own seat shows that home used it needs no note.

**A wrong guess.** A seat that names the server's present run seemed proof enough against an equal seat. But a former
primary that was never stopped shows just that. The test of an earlier release's folder caught it.

## Two homes

The record lists only one home's hosts, so a promoted standby in the other is a primary without the seat. A cache keeps the
latest adoption and whose it is. A second primary under that adoption makes it nobody's. That merge is the whole protocol,
and no timer decides anything but how long a starting cache waits.

## Cost

- Writes return to a second home after the adoption, and not after the promotion. Adding a host takes one command, and so does a failover to an unlisted one, which looks just like staging.
- Three rare events now need an adoption. One is a failover and a `pg_upgrade` that no node saw. Another is an unseen
  promotion of a standby that lacks the last adoption. The third is a restart under a name that the record lacks.
- `PrimaryChoice` and `HomeChoice` went from 1,155 lines to 577. But about 130 of those moved to `Connections`, and
  the record, its two holders and the longer seat are new. In all, the product grew by about 200 lines.

## Tests

`WrongPostgresTest` has all three forms on real processes, and `MembershipTest` the rules. In `PrimaryChoiceTest`, the
tests of a missed upgrade expected neither server to be used, and now expect the right one. One that followed an unseen
promotion without the adoption now expects neither, and one in which a new system took over from a primary that had
become a standby now expects an adoption. The test that a turned-away node stays so went with the overruling, and `WrongPostgresTest` holds
that promise. `SecondHomeTest` and the simulator's lost region now adopt before they expect a write.

We also upgraded a real cluster of the last release, once in place and once beside it. Each had had an adoption and a
failover, and its former primary still ran. Both took writes on the right server at the first try, and followed a further
failover with no command.

## What is left

Tests on real processes later found [three ways past the record](bug-past-the-record.md), and a newcomer again stays
turned away.

Each of these is an operator's order to use that server: all nodes start empty with the wrong URL, a listed name is
pointed at a copy, or a copy is adopted under the same id and then named in a URL. A new node on an unrelated server also
serves its own SQL port until the first ping reaches it. A cache that has just started could take log from a node with
another cluster's folder until that node answers its first ping, though it sends it no write.

[A later change](a-new-node-needs-a-witness.md) has a new node wait for a witness, which closes its own SQL port too, and
puts the server's run into the id.

# A second home

## The problem

With the home region lost and everything scripted, reads were out for 30 s and writes for 26 s, and every cache had to be given new addresses. Listing the distant standby in home's URL is no answer, since each reply waits for a look at every listed standby, and the home nodes die with their region.

## The options

Only the last was built.

| option | against it |
|---|---|
| One home with nodes in both regions | Every seal would wait for a far follower, and far gateways would get writes. |
| Move when the first home is silent | A cut looks the same. |
| A host name that the operator moves | Nothing keeps a cache from going back, and resolvers differ for minutes. |
| **Two homes that never meet. Caches ask both which primary they have.** | The second has no rows until the promotion, so reads are passed through while it copies. |

A cache drops all messages to and from the home that it does not use, except those questions. Nothing above the network knows of two homes: it sees one whose nodes have all been replaced by empty ones during a failover, which epochs and offsets already cover.

## Never going back

We began with "the higher timeline wins". But a failover tool in the old region may promote twice when the power returns, and would draw the caches to a server that lacks all their writes. So a home that has been *left* counts again only after an [adoption](adopting-a-primary.md).
The runbook adopts the standby too. That covers one that had missed a timeline, and puts the decision into PostgreSQL, where no restart loses it.

A cache may have no disk, so caches also tell the unused home which primary they use, and it repeats that. A starting cache waits for both homes, or 3 s for the slower. It can be misled only if it has no disk, the home in use is out of reach, and the fence has failed on a home that no other cache has told. [Such a cache now waits](bug-new-cache-chose-the-abandoned-home.md).
As with the failovers that caches hand on, a stolen cache's key could tell lies here.

## What was measured

In one run at 80 ms on a very busy machine, with 200 reads and 40 writes a second, writes were down for 4 s, of which the promotion took 1.4. Reads were away from the site for 7 s while 2M rows were copied, and 197 of them were refused.
The last failed statement ended 9.7 s after the promotion. In a second run no read failed, and the last slow statement ended after 4.6 s. **A larger database takes longer, in which its reads are rationed like any that fall back.** A mirror that followed the standby beforehand would mend that, but a seal has to write.

`--lost-region` brings the old primary and its home back, and restarts the caches either without their disks or without the second home. With the disk's memory taken out, 5 seeds of 16 gave stale reads.
Real processes found what the simulator could not: a second home of one node took a cache's list of the first for a sign that it had been started wrongly, and turned it away.

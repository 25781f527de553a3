# The built-in database started on earlier copies of its folders, and said nothing

**Found by** reading, when [the roll call](cluster-identity.md) was written, and shown by a tester of the operator's tools.
A reviewer then showed that our proof that nothing could be done did not cover that tester's steps.

**How it showed.** The folders of both replicas that held a commit were put back to copies, or that of a lone replica was.
The database started without the commit, and a read with its token got the old row.

**Cause.** No disk can show that it is current. The roll call asked the other replicas how far *they* had got, but nobody
remembered how far anyone else had. And a token is only a time, which the database passed as soon as it ran again.

## The fix

It has three parts, one for each thing that outlasts the folders.

**The third replica.** Each replica asks the others every second, and as it stops, which entry they have applied, and keeps that in the file
`SEEN`. An applied entry is committed and synced, so a replica whose log is shorter has gone back. It then counts as one that has lost
its disk. With two such, all wait until a folder is put right or `rebuild` accepts the loss.

| Option | Verdict |
|---|---|
| Refuse if one replica has entries of a term that neither other has reached | It misses copies from the same term. It also refuses one old disk beside a replica that missed the term, where nothing is lost. |
| Refuse if only one replica has an entry that is known to be committed | It sees more, but refuses one old disk beside any lagging replica, which the roll call exists to recover from. |
| Count each replica's starts | It misses a snapshot of a running machine. |
| **Remember how far each other replica got** | Chosen. It refuses only what it can prove. |

**The caches.** A relay's probe names its history, [epoch](epochs.md) and position. If a leader has just proved that it leads, has
the same history and lacks that point, it has gone back. It does not answer, so the cache keeps its evidence. It stops, and marks its folder.
For that to come before any client, a replica that starts and follows no other listens for 2.25 s, the time in which a far cache
dials and probes again. It waits for no cache, only for the clock.

**The tokens.** A tenure's first timestamp is the time at which it opens, so the log leaps over all the time for which it had no leader.
No label can lie in that leap, and a token that does can only be of a lost commit. Each epoch now records its leap, and such a token gets
`22023`. That needs no witness. We had put this idea aside because a label can be one below a commit, so a tenure now starts two above its leap.

**Cost.** A restart of a lone built-in replica, or of all three, takes up to 2.25 s longer. Each of three syncs a small file every second, and
takes up to 0.5 s longer to stop for each other one that is silent. An epoch takes a few more bytes in each frame, and a probe 16. Whoever
puts copies back on purpose, beside running caches, must run `rebuild`.

**Tests.** In `ClusterIdentityTest`, `twoDisksThatTheThirdHasSeenFurtherOnWaitUntilOneIsPutRight` and
`theTokenOfACommitThatAnOldCopyLacksFailsAlsoAfterARebuild`. In `OperatorSlipsTest`, `anOldCopyOfHomeStopsWhenACacheHasSeenMoreUntilItIsRebuilt`.

Testers and a reviewer then showed that [listening ended too early](bug-listening-ended-early.md), that [a replica which had run on a copy outranked the newest folders](bug-forked-replica-overwrites.md), and that
[a stopped cache was no witness](bug-stopped-cache-no-witness.md). Those are fixed.

## What has no fix

Suppose that no node which home can reach has seen anything later than the copies. Take a second run, in which the replicas simply
stopped at the moment of the copies. Every byte that they can read, and every message that they get, is the same in both. They
must start in the second, or no database would survive a restart, so they start in the first.
`ClusterIdentityTest.aCommitThatNoOtherNodeSawIsLostIfBothOfItsDisksAreSetBack` is expected to fail.

The same holds if the third replica has seen only one of the two go further, since that is also what one old disk looks like. It
holds for a cache that is down or cut off, for which home may not wait. Such a cache stops home when it returns.

A lost token is accepted if home's clock went back too, since the leap then ends below it. So is one whose epoch is over 256 tenures ago.

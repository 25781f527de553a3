# An election on a full disk kept a home node from ever starting again

**Found by** a tester of the core, on small file systems that something else kept full.

**How it showed.** The leader was paused for 2 s while both followers' disks were full. With room again, both exited at every
start: "Failed to load raft-meta". The file had no bytes. Every entry was whole, but the database took no writes until it was
rebuilt.

**Cause.** Ratis writes its term and vote to a draft, and renames that when the stream is closed. Its source confirms the
tester's guess: a write that fails still closes the stream, so the empty draft replaces the good file. The ballast does not
help when another program takes its room as soon as it is freed. `FullDiskTest` has one replica, and so no election.

**Fix.** Before Ratis starts, `VoteFile` replaces an empty file with the term of the log's last entry, and no vote. That would be
unsafe in plain Raft, where a replica could then vote twice in a term. Here a replica that starts trusts no vote on its disk
anyway, since the disk may be an old copy: it asks all the others, and neither gives nor gets a vote in any term that they have
reached ([cluster identity](cluster-identity.md)). The pass of an orderly stop would shorten that, so it is withdrawn. If all
three have lost the file, each term with an entry is in some log, and a term with none can be used again without harm. A vote
is never sent before its write has succeeded, so the running replica needs no change.

A hard link to the last good file takes no room, and was the first idea. But Ratis tells nobody when it writes, so the link
could be older than a vote, and it would need the same argument. Ratis empties `raft-meta.conf` in the same way, but reads that
as absent, and then takes the members that it is given.

**Cost.** That start waits for all the other home nodes, as one after a crash does.

**Test.** `LostVoteTest`, with one replica and with three. Neither started before.

# Telling a torn Raft log from a damaged one

## The problem

A lone replica that was killed while a 6 MB row was on its way into the log never started again:
`ChecksumException`. Ratis 3.3.0 forgives an entry that runs into the end of the file, but it fills
the file with zeros ahead of each write, so a torn entry has its full length and a wrong checksum. A
power loss is worse. It keeps any of the unsynced blocks, so whole entries can follow a hole.

Reading Ratis's loader showed the opposite fault too. It takes zeros for the end of the log. If a
disk lost the last megabyte of confirmed entries, or a flipped length pointed past the end of the
file, the replica started without them and said nothing that an operator would act on.

## Options

| Option | Why not, or why |
|---|---|
| Ratis's `WARN_AND_RETURN` | Cuts at the first flaw in any file, and so drops confirmed writes after damage |
| No preallocation | Ratis always extends the file by at least the entry; and holes would remain |
| Cut only if nothing but zeros follows | Right for a kill. Refuses after a power loss, and accepts a lost tail |
| Sync a "synced up to" record with each batch | Exact, but a second sync in every commit |
| Note the flushed index from Ratis's flush hook | It must be lowered, durably, whenever a new leader overrules entries |
| **Note the applied index, unsynced, before applying** | Chosen |

The bytes alone cannot settle it: a lost block among confirmed entries and an unwritten block among
unsynced ones look the same. Something outside the log must say how far it was good. The applied
index suits, because an entry is synced here before it is applied here, is never overruled after,
and no client hears of it before. It costs one write of 16 bytes to the page cache for each entry.
After a kill it is exact. It is synced each second, off the commit path.

A flaw is cut only if all of these hold. It is in the open file and beyond the mark. The entry stops
short or has a sector of zeros, so a flipped bit is always damage. No whole entry lies 128 or more
further on, since Ratis syncs at least that often. Folders of 0.1.0 have no mark, so there any whole
entry further on makes it damage.

## What is left

A disk that loses power and also loses blocks that it had synced in the last second, among the last
128 entries, looks torn. A follower's entries that were acknowledged and not yet applied are in the
same position. One of three replicas survives that, because after any start it treats its disk as
possibly old. A lone replica would lose those writes.

A damaged replica refuses to start instead of wiping itself and catching up. It cannot know that the
others are well, and its folder may be the best copy left.

## Found on the way, by reading

- After a kill, the last entries may be only in the page cache. Ratis loads them as flushed, and the
  new term then closes that file without a sync. A power loss soon after would take entries that had
  since been confirmed. The files are now synced at every start.
- Ratis drops its log for a received snapshot that it has not synced. Files are now synced as they
  arrive, and the rest just before that step.
- It installs a snapshot with two renames, and shortens an overruled file before renaming it. A crash
  inside either is now mended at the next start.

The first plan was to repair before Ratis starts. That is before the folder's lock is taken, so a second
process started by mistake would have cut the first one's write. It runs in the state machine's
`initialize`, which Ratis calls with the lock held and the log unread.

# A change to the catalog could be announced only before the standby had it

**Found by** the developer who fixed [the standby's snapshots](bug-standby-snapshot-outlived-a-migration.md), by reading.

**How it showed.** It was not seen on a running system. Under steady migrations, a standby's answer or snapshot from just before a change could have passed for one from after it.

**Cause.** When the catalog keeps changing, home seals with a reading that is later than the heartbeat. That seal announced the change, and the next, which really holds it, might not. An answer from the primary cannot fall between the two, but a standby can stand there.

**Fix.** The seal after such a reading announces it again.

**Cost.** Kept answers end once more after a run of migrations.

**Test.** `RedefinitionsTest`.

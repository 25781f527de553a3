# Why the fault check missed late writes, and what it judges now

The check had paused and cut off home nodes under load many times, and never reported [a write that ran after its client's next](bug-late-write-after-a-pause.md).

- **It asked nothing of a write in doubt but that it be applied once or not at all.** Its history did not even say which client had sent what.
- **Its faults last 1, 3 or 6 s.** A site gives a write up after 4 s, and home forgets a site after 6 s. So the pauses that show the bug best never came up.

Each client now records which confirmed write followed each of its writes in doubt, across reconnections. The earlier must have committed first, or never. In front of PostgreSQL the witness's slot gives both positions. In the built-in database the receipts give only a lower bound, so a late commit can go unseen there.

Within a session that holds without exception. Across sessions it is asked of a write that got `08007`, with a second's allowance for home to stop one that may have been waiting for a lock.

`--doubt` has every fault last 5 s, and gives each cache three clients whose writes wait for no lock. It is a flag so that the other runs keep their timing and their workload.

With `--doubt --faults=pause-follower,cut-site` for 15 s, release 0.3.0 broke 2 of the 13 checks of this promise, and no other promise. `FaultCheckTest` runs just that, and passes now.

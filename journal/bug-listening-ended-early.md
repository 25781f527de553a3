# Three set-back replicas served clients before a cache had stopped them

**Found by** a tester of [the fix for set-back folders](bug-set-back-disks.md).

**How it showed.** Three replicas were started on earlier copies, the third of them late. They confirmed a few writes and gave old rows before a running cache's word stopped them: 4 answers in our rerun.

**Cause.** Only a leader can judge a cache's word, but each replica counted its time of listening from its own start, and ended it on following any leader. So the second leader never listened, and the first did not if the election came late.

**Fix.** `Listening` ends in one of two ways. The replica has led one tenure for 0.5 s, between two proofs of its own, and has been within reach for 2.25 s. Or the leader that it follows says in the roll call that it serves. An ordinary failover
therefore costs nothing. A tenure that begins a history need not wait, since nobody can have seen more of it.

Three more holes were found by reading, and closed.

- A listening leader gave proofs of freshness, so a cache that was no witness could serve old rows. It now judges probes and answers none.
- A replica that had stayed up while both others were set back could lead at once. It now listens again when both have restarted.
- A replica that had been shown up went on confirming writes until its next round of upkeep, for up to 0.1 s.

**Cost.** After all three have restarted, or two together, clients are served up to 0.5 s later than before. Caches get their first proof no sooner than the replica's own clients are served.

**Test.** `OperatorSlipsTest.threeOldCopiesConfirmNothingBeforeACacheHasStoppedThem`.

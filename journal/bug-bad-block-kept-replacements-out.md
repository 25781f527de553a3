# One bad block on the mirror's leader kept every replacement out

**Found by** a tester of the operator's tools.

**How it showed.** One bit had changed in a file that the leader never reads. A replacement was sent the whole mirror 65 times in 68 s, refused each, and blamed its own folder. The third node's good copy was never used.

**Cause.** Only the taker checked the files, and nothing told the sender. [The same bug](bug-damaged-snapshot.md) had been mended for the built-in database alone.

**Fix.** The leader reads every block before it offers its copy. If one is bad it gives up the lead and throws that copy away, as after any read that meets damage. Checking only after a refusal would be cheaper, but the taker has dropped its own copy by then.

**Cost.** Each transfer of the whole mirror begins with one more reading of it, during which other followers that are behind wait too. We did not time it.

**Test.** `DamagedFilesTest.aMirrorWithABadBlockIsOfferedToNobodyAndThrownAway` failed before. In one run of the tester's case, the replacement was ready after 8 s and one transfer.

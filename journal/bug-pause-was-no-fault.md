# The simulator's paused home counted as no fault

**How it showed.** `simulate --falling-back` failed `ERROR_HAS_CAUSE` on 3 of 40 seeds of 00d04479. Which seeds failed moved with each change, and the build ran only one.

**Cause.** The test was wrong. The scenario either stalls the stream or pauses the leader for 3 s, and only the first noted that a fault had struck. In seed 1, a read got `72000` 2.5 s into the pause of the only home node.
That is the code for a read that can be neither proved fresh nor sent on.

**Fix.** If home has one node, its pause explains `72000` until the site has had its 5 s to recover. My first fix excused every error of a fault, and for good, which a second reader found too loose. With three, another passes reads through, so any refusal but `53000` still fails the run. 60 of 60 seeds then passed.

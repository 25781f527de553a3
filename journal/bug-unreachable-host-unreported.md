# The tools said nothing of a listed host that they could not reach

**Found by** a tester of the operator's tools.

**How it showed.** With a wrong port for the standby in the URL, `postgres check` said that nothing was lacking. Home cannot see such a standby take over. `postgres remove` printed that a slot may be left
there, and exited with 0, so a script went on.

**Cause.** The check spoke only to the primary. `remove` used its verdict only to choose its last line.

**Fix.** The check logs in at each host, and has a note for each at which it cannot. That is no lack, because a standby that is down must not keep `setup` from running. `remove` exits with 1 whenever something may be left.

**Tests.** `UnreachableHostTest`. Both of its tests failed before.

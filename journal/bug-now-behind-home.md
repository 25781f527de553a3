# In the built-in database, `now()` lay before writes that a read had to reflect

**Found by** a tester of the core.

**How it showed.** After `UPDATE session SET expires = now()` at home, a read at a far site found `expires > now()`, even with the write's token or with no staleness allowed.
After a cache had been paused for 5 s, `now()` was 4.9 s old for a quarter of a second, and writes stored it.

**Cause.** A cache took home's time from the newest proof, and counted from when it had *heard* that. So it was slow by the way from home, and by any time for which the proof had lain in the socket.

**Fix.** It counts from when the probe was *sent*, which can only err high, and takes the least that any recent probe gives. That is home's time when a message sent now would arrive. It is after every confirmed write, and a late
answer does not move it. The tester's three scripts then passed, with `now()` 0.13 s after the sending at a site 250 ms away.

| option | why not |
|---|---|
| Raise the time to the token | It does nothing for a strong read or for a write. |
| Have home choose the time | A transaction has one time, which its reads in the site and its statements without a table need first. Each would take a round trip. We did not build it. |
| Count by the probe clock, which follows the wall clock's jumps | A wall clock that is set by an hour would be stored in rows. |

A virtual machine that is frozen stops the clock by which we count. Our first fix used the stale probes for long after that, so those that
the newest answer disproves are left out. The first round trip after a freeze [was fixed later](bug-now-after-a-freeze.md).

**Cost.** At a far site `now()` is half a round trip ahead of home, where it was that much behind.

**Test.** `NowTest`.

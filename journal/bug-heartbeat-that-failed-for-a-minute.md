# A heartbeat failed for a minute after one stale read

**Found by** a tester of the fix that refuses an unreadable value when it is sent again, which had caused it.

**How it showed.** A client kept sending `SET due = now() + interval '30 seconds'` without reading. It got `40001` for 60 s, where it used to for 10 s. So did one that sent a new `json` value.

**Cause.** The site cannot read either value, and so took each for another spelling of the stale one.

**Fix.** An offset from the clock is no spelling of anything that was read, and counts as a computed value.

**What we kept.** A `json` or an `inet` that is sent again with no read still fails for a minute. It may well be the stale value, so letting it pass after 10 s would undo a commit.

**Cost.** Like any computed value, such an offset now passes once the row has been read again.

**Test.** `LostUpdatesTest.anOffsetFromTheClockIsNoSuchValue`.

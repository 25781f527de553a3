# After a clock had been wrong for 2 s, `now()` stayed wrong for hours

**Found by** a tester of the core, in the built-in database.

**How it showed.** The leader's wall clock was an hour ahead for 2 s, and was put right. Even after a restart of every node, `now()` was an hour ahead, and `DELETE ... WHERE expires < now()` deleted a row that had 30 minutes left.

**Cause.** `now()` went by timestamps. Those may never fall, so they go on at seven eighths of real speed until the clock catches up, which takes eight times the step.

**Fix.** `now()` goes by the leader's wall clock whenever timestamps are over 2 s ahead of it. We kept timestamps below that, since they stop `now()` from going back when a leader with a slightly slower clock takes over. `HomeTime` has the rule once, for caches and home nodes.

**Cost.** If the leader's clock is set back by over 2 s, `now()` goes back with it, as PostgreSQL's does. A tester of the fix also saw it waver while timestamps stay ahead: by up to 18 ms, and by 1.35 s beside a pause of the leader.

**Test.** `NowTest.nowComesBackWithAClockThatWasAnHourAhead`.

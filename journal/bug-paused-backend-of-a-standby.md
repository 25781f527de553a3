# A read waited for as long as a standby's process was paused

**Found by** an earlier developer, who left it among the known issues.

**How it showed.** After a `SIGSTOP` in the middle of a query, its client got nothing until the process went on.

**Cause.** Only a text that had ended there before had a deadline, and a transaction's later queries had none. Nothing shows an ordinary role whether a busy backend still runs.

**Fix.** A new text gets 3 s, and then goes home, since no row has left. Slow texts are also remembered without their values, so a report with other literals does not start from 3 s again. A later query gets at least 30 s, because giving it up costs a `40001`.

A tester of this fix found that a `statement_timeout` of 3.5 s then took 6.8 s, since home began it again. So a session's own timeout now takes the place of the deadline (`StandbyTest.aQueryWithItsOwnTimeoutIsNotBegunAgainAtHome`).

**Cost.** On each cache a healthy report of 10 s goes home once, and one of a minute three times, after 3, 13 and 53 s.

**Test.** `StandbyTest.aBackendThatIsPausedInANewQueryCostsATrip`, which was an expected failure, and `PacesTest`.

# A query over HTTP took 8 s to fail while PostgreSQL was silent

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** From about 10 s after PostgreSQL's machine fell silent, `/v1/query` gave `57P03` only after 7 to 8.1 s. SQL sessions beside it had their errors within 3.9 s.

**Cause.** Each request logs in. A login that nothing has confirmed for 9 s is tried in PostgreSQL, and a try may take 8 s. That suits a session's handshake, but a query is promised an answer in 5 s.

**Fix.** A query waits for its login until 4.5 s after it came, however many tries and looks that needs. The try goes on, and serves later queries. The same limit for all logins was simpler, but would have shut out sessions whose directory takes 5 s to check a password.

**Cost.** If a login takes between 4.5 and 8 s, a query over HTTP that has to wait for it now fails.

**Test.** `UplinkTest.aQueryGivesUpOnASlowLoginInTimeWhileASessionWaitsForIt` failed before.

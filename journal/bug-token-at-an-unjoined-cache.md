# A cache that had not joined the log failed every statement that also asked for the token

**Found by** a tester of the promises.

**How it showed.** With two of three home nodes down and a cache restarted, `UPDATE ...; SHOW tidemark.token` got `08007` five times of five, and all five committed. A read that called `current_setting` got `72000`.

**Cause.** In the midst of other statements, PostgreSQL computes the token from its position and an offset that the site supplies from its catalog. With no catalog the site supplied 0. The check that
[no token is shown too low](bug-missed-two-restarts.md) then rightly broke the stream, every time.

**Fix.** Home's answer to a login now has the offset that it uses, and a cache with no catalog goes by that. The check stays, so an offset that has gone out of date still gives an error and never a low token. A restart of PostgreSQL has every login
tried again, which brings the new one. So is a login that was answered before home knew its offset.

| Other way | Against it |
|---|---|
| Learn the offset from the first failure | That one write would still be in doubt. |
| Put home's token into the row at the site | The statement may have computed with the value, or stored it. |

**Test.** `UnjoinedCacheTest.aStatementThatIsPassedThroughMayAskForTheToken`, which failed before.

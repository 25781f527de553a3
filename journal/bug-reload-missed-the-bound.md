# A reload did not lower an open session's bound on staleness

**How it showed.** After `ALTER SYSTEM SET tidemark.max_staleness = 0` and a reload, a direct session and a new one at a cache showed `0`. One that was open at the cache kept `2s`, so an application's pool went on reading stale rows.

**Cause.** A session follows the server's files by taking its login's newest profile. Tidemark's own settings were read from that only as it logged in, and the profile did not tell the server's value from a role's, which must not reach it.

**Fix.** The profile says whether the role or the database gives the bound. If neither does, and no start-up option, a lower value becomes what a reset returns to, and the session's own unless it has set another.

**What is left.** A higher value reaches only new sessions. The site does not know whether a session has itself set the value that was the default, and a bound that stays too low gives no wrong answer.

**Test.** `LoginDefaultsTest.aReloadThatLowersTheServersBoundReachesTheSessionsThatHaveNoneOfTheirOwn`, which failed before.

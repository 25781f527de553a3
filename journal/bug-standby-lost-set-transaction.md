# A function's `SET TRANSACTION` ran on the standby and was lost

**Found by** a tester of sites with a standby.

**How it showed.** After a function had run `SET TRANSACTION READ ONLY`, an insert committed. After `SET CONSTRAINTS ALL DEFERRED`, a key was checked at once.

**Cause.** The scan of SQL recorded no effect for these, nor for Tidemark's own settings, since a site keeps them when a client sends them. Inside a routine no site sees them.

**Fix.** There they have an effect of their own, which is not on the standby's list.

**Cost.** Such calls go home.

**Test.** `forbid_writes` and `defer_checks` in `StandbyTest.whatIsParticularToAServerGoesHome`.

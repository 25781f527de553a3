# At its role's connection limit, a login skipped the login trigger

**Found by** a tester of the latest fixes.

**How it showed.** The pool held all three connections that a role was allowed. New sessions got in although the trigger would have refused them, and stored an earlier login's tenant.

**Cause.** PostgreSQL checks the limit after the password and before the trigger. Since the pool may be what fills the limit, home then admitted a known login with its last try's settings. That is right only without a trigger.

**Fix.** With one, home gives up an idle connection and tries again. If it has none, the new session gets PostgreSQL's `53300`, and the open ones go on.

**Cost.** In such a database, a role whose allowed connections are all busy takes no new session, nor a query over HTTP that needs a try. While they are idle, each try closes one.

**Test.** `LoginStateTest.atItsRolesLimitNobodyGetsInWithoutIt`.

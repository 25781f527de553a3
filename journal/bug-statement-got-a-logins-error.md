# A statement got `57P03`, which is the error of a login

**Found by** the simulator, at one seed in about 3,500. A tester of the operator's tools saw the same message after an upgrade of PostgreSQL.

**How it showed.** Just after a failover, a statement failed with `57P03`, "cannot restore the session's settings: another server has taken PostgreSQL's place". Nothing had run, but the manual tells clients to retry a statement on `53000`, and
gives `57P03` for logins alone.

**Cause.** A new connection of the pool can be turned down at two moments: as it is dialled, and once its server has named itself. Only the first gave a statement `53000`.

**Fix.** The second does too.

**Test.** The simulator's ledger allows no statement `57P03`. Seed 6086 broke that rule before the fix, and kept it with this fix alone. It then met an outage with another cause, a server of a lower timeline that home did not use for a minute.
Any change of the code gives a seed another run, so no test names it.

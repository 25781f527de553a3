# Tokens and staleness bounds were lost in statements that were passed through

Testers of the clients, of sessions and of faults found these.

- `RESET ALL` and `use_token('')` cleared nothing. asyncpg's pool resets in that way, so one forged cookie failed every later borrower.
- A token in a comment, or set in the same message as its read, was neither checked nor taken up. A malformed one beside a write was ignored.
- `max_staleness = 0` was lost if it was set by `set_config` in a pipeline, before `COMMIT AND CHAIN`, or before a later statement that named one of Tidemark's settings.

**Cause.** The site followed these settings only on its trial copy of the session, which is dropped when a group is passed through. It also wrote its own old bound over
PostgreSQL's, and took only the end of the last transaction for a commit.

**Fix.** `OwnChanges` reads them from the texts and the bound values as they are sent. What makes reads stricter counts at once, and what relaxes them only after it has run. A value that
only PostgreSQL can compute counts as the strictest. Once a transaction has set the bound in PostgreSQL, the site leaves it to PostgreSQL until that ends. After any rollback, what is
read back can only lower the bound, since the rollback may have undone the site's own `SET`.

**Cost.** After a rollback to a savepoint, a bound can stay lower than was asked.

**Tests.** In `PassedTokensTest`: `aTokenBesideItsReadIsChecked`, `aTokenCanBeTakenBackBesideOtherStatements`, `aLoweredBoundOutlastsItsCommit` and
`aBoundThatIsLoweredInPostgresHoldsForTheRestOfTheTransaction`.

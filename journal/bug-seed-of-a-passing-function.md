# A seed was lost with the function that set it, and `isn_weak` stayed on a shared connection

**Found by** the developer of [pinning](pinning-unread-code.md), who listed both kinds as limits.

**How it showed.** Another session made a function that calls `setseed`, and dropped it again, during one transaction that called it. That session was not pinned, so its next `random()` could run on another connection. We came on `isn_weak` by asking which of PostgreSQL's own extensions mark a function wrongly, and did not run it on a cluster.

**Cause.** A transaction was judged by the catalogs before and after it. And a compiled function that is marked stable or immutable is believed.

**Fix.** Rows already wait for a look at the catalog, for their token. The transaction is now judged by each of those too, for state that cannot be read back. `isn_weak` pins by its name.

**Still open.** A function that is gone by the end of its statement was in no catalog that home could see. Any transaction beside a migration may have run one, so the mend would be to pin them all, or to end each at its next `random()`. Likewise the mend for a wrong mark is to pin every session that calls any function of an unknown extension.

We built both, and ran 80 sessions that set no seed through the default pool. Each figure is one run:

| What each session did | Ended with `57P01` before | With the mend |
|---|---|---|
| One transaction beside a `CREATE OR REPLACE VIEW` | 0 | 8 |
| One call of an immutable function of the extension `isn` | 0 | 8 |

Nothing shows afterwards whether a seed or a C variable was set, so no narrower rule is sure. Both end healthy sessions in plain use for the sake of a very rare one, and we took them back.

**Tests.** `CarriedStateTest.aSeedPinsItsSessionThoughItsFunctionIsGoneByTheCommit` and `CompiledRoutinesTest` failed before. `CarriedStateTest.aSeedPinsItsSessionThoughItsFunctionIsGoneByTheEndOfTheStatement` and `CatalogGraphTest.aCompiledFunctionsMarkIsBelieved` are expected to fail.

# PostgreSQL counts a transaction's time from its hand-over (open)

**Found by** a tester of the clients.

**How it showed.** With `transaction_timeout` at 1 s, a transaction that waited 0.7 s after `BEGIN` and 0.7 s after its write committed. On a direct connection it is ended. For the same reason, `now()` is later than the `BEGIN`.

**Cause.** A site answers `BEGIN` itself, and PostgreSQL hears of the transaction only with its first statement that is passed through. The site times the part before that, and PostgreSQL the part after, each against the whole limit.

**No fix has been tried yet.** These are the ways that we have weighed:

| Way | Against it |
|---|---|
| Pass every `BEGIN` through | No transaction would stay in its site, and each would hold a connection. |
| Let `IdleTimeouts` go on counting after the hand-over | It would mend the timeout only. It must first learn of `COMMIT AND CHAIN` and of `COMMIT; BEGIN` in one message, or it would end the next transaction early. |
| Pass `BEGIN` through only while the session has a `transaction_timeout` | It would mend the timeout only, and roles with that limit would lose their reads in the site. It is the simplest. |

PostgreSQL has no way to set the start of a transaction, so `now()` can only be that of a `BEGIN` which it has seen. It is still a time within the transaction, and before every read or write of PostgreSQL's in it.

**Test.** `OutcomesTest.aTransactionCountsItsTimeFromItsBegin` is expected to fail.

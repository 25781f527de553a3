# On a standby, a query had the wrong timeout

**Found by** a tester of the clients.

**How it showed.** `SET statement_timeout = 0` and a report in one message got `57014` under the earlier limit. After `SET LOCAL statement_timeout = 500`, a report of 8 s ran to its end. Five reports of 0.5 s in one message failed under a limit of 1.5 s. And `transaction_timeout` did not end a lone query.

**Cause.** The site keeps a standby's timeouts. It went by the settings from before the message, added up the standby's time for the whole message, and timed only a transaction that an earlier message had begun.

**Fix.** It notes the settings with each query that it sends, and times that query alone. One that outlasts `transaction_timeout` ends its session.

**Cost.** None that we know of.

**What is left.** In a transaction that began in the same message, `transaction_timeout` counts each query alone until that message is answered.

**Tests.** In `StandbyTest`, `aTimeoutThatIsSetInTheSameMessageHolds`, `eachStatementOfAMessageHasTheWholeTimeout` and `aTransactionsTimeoutEndsALoneQueryThere` failed before. `aTransactionsTimeoutCountsAllQueriesOfTheMessageThatBeginsIt` is expected to fail.

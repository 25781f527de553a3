# A transaction could last twice its `transaction_timeout`

**Found by** a tester of the clients.

**How it showed.** With the limit at 1 s, a transaction that waited 0.7 s after `BEGIN` and 0.7 s after its write committed. On a direct connection it is ended.

**Cause.** A site answers `BEGIN` itself, and PostgreSQL hears of the transaction only with its first statement that is passed through. The site timed the part before that, and PostgreSQL the part after, each against the whole limit.

**Fix.** Inside a transaction, PostgreSQL's `assign_transaction_timeout` stops the timer for a value of 0, starts it for any other if it is stopped, and otherwise leaves it alone.
So the hand-over has three `SET LOCAL`s after its `BEGIN`: to 0, to the time that is left, and back to the limit. `SHOW` gives the limit, no snapshot is taken, and a chained transaction has its whole time.
The time that the first statement takes to reach a connection is still not counted.

We weighed two other ways, and built neither. Counting on in the site would need news of `COMMIT AND CHAIN`. Passing `BEGIN` through would cost every transaction two round trips on a server that has such a limit.

**Cost.** Three more statements in the hand-over's one message, only for sessions with the limit. We have not measured it.

**Tests.** `OutcomesTest.aTransactionsTimeInTheSiteCountsTowardsItsTimeout` failed in its three forms before the fix, and `aTransactionsTimeoutStaysAsItWasSet` guards the rest. The tester's script now agrees with PostgreSQL 18 on this, and so did ten
more with chains, savepoints, errors and changes of the limit.

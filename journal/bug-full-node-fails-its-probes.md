# At the limit on connections, /healthz was closed without an answer

**Found by** a tester of clients.

**How it showed.** With as many SQL clients as the limit, `/healthz` and `/metrics` got a closed connection. A liveness probe would kill a full but healthy cache, whose clients would then fill the next.

**Cause.** Both ports share one count of connections, and the HTTP port refused one before it knew the path.

**Fix.** HTTP has 64 places beyond the limit. A connection in one of them gets one answer and is closed, and a query there gets `53300`.

**Cost.** Up to 64 more open files, within the 2,000 that the limit leaves.

**Test.** `HttpPortTest.aFullNodeAnswersProbesButNoQuery`, which failed before the fix.

# `/v1/query` gave a plain error for a query that had committed a write

**Found by** a tester of clients.

**How it showed.** A view called a function that writes, and its result was too large as JSON. The response was `54000`, which promises that nothing was written.

**Cause.** An error in writing the response became `08007` only if the query's words named a write or a function.

**Fix.** It is also `08007` unless home's verdict on each of the request's transactions was that it wrote nothing. The same goes for a result that is not UTF-8.

**Test.** `HttpValuesTest.aResultThatCannotBeShownDoesNotPassOffAViewsWriteAsFailed`.

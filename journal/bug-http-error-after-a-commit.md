# `/v1/query` said "try again" to a request that had committed

**Found by** a tester of the core.

**How it showed.** The request was `BEGIN; INSERT ...; COMMIT; SELECT ...`, and its read timed out. The response was 503 with `57014`, just as when the read lay inside the transaction and nothing was saved. A retry would have paid twice.

**Cause.** On the SQL port a client sees the tag `COMMIT` before the error. Over HTTP it sees only the error, and any code but `08007` promises that nothing was applied.

**Fix.** An error that follows a `COMMIT` or a `PREPARE TRANSACTION` in its request becomes `08007`, unless the request is known to have only read. Its message has the first code and text. Refusing statements after a `COMMIT` would have broken requests that work today.

**Not covered.** A tester of the fix showed a procedure that commits and then fails, and gets its own error. PostgreSQL tells its own clients no more than that.

**Test.** `HttpValuesTest.anErrorAfterACommitDoesNotPassTheRequestOffAsUndone` got 400 before.

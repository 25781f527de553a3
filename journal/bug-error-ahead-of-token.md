# An error reached the client ahead of its token

A tester of the clients found it. node-postgres rejects on the error, without waiting for `ReadyForQuery`. After `23505`, or a procedure that committed and then failed, the next
read on the same pool missed the row in about three tries of four.

**Cause.** Home held rows and commits for their token, but not errors.

**Fix.** An error waits as a row does. If its transaction may have written, the token is shared with the role's other connections for all tables, since a foreign key's error
tells of another table than the one written. Holding the error until the transaction's own verdict would have been more precise, but inside a transaction block none comes.

**Cost.** Each error waits for one reading of the log's position. After a failed write, the role's reads at that site wait for the log, which takes a few milliseconds.

**Tests.** `PassedTokensTest.anErrorComesAfterItsToken` and `anotherConnectionOfTheRoleSeesTheRowThatAnErrorToldOf`.

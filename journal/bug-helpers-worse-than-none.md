# With a helper, an application missed writes that it saw without one

**Found by** a tester of clients.

**How it showed.** With the Spring recipe, a transaction missed what its own `REQUIRES_NEW` call had committed, 17 times of 20, and a background thread missed its own last write, 18 of 20. `TokenPool` did the same as the first. Without a helper, none missed. And `UserToken.value()` did not cover a `COPY` until its connection was closed.

**Cause.** A connection that was handed a token left [the shared token](shared-token.md), on the ground that its application "knows whose writes matter to whom". But a helper hands over a token only as it lends a connection, and knows nothing of
other threads, of middleware that runs before it, or of what is committed during the loan. The Java client also wiped the token of a connection that it lent to a thread with no user, and noted tokens only after calls through its own wrappers.

**Fix.** The shortcut is gone: a token now counts as well as the shared one. That mends every helper at once, and those that users have written themselves.

The shared token does not reach another site, and the built-in database has none. So the Java client, whose documentation promises it, also hands a connection what its user has seen on the others before each statement. It leaves out a transaction that keeps one snapshot, which a
newer token would fail. A thread with no user has a token of its own for 10 s, and `value()` looks at each connection that is out.

We considered the same catching up in `TokenPool`. It would have to learn each transaction's isolation level, at the price of a round trip or of guessing from the SQL, and the shared token already covers a pool that uses one site.

**Cost.** A read with a token now waits, as one without does, for the few milliseconds that the log takes to bring another connection's write of its rows. In Java, a statement that follows another connection's takes one or two more.

**Tests.** `TokenClientTest`, whose four tests failed before the fix, and `SharedWritesTest`.

# A helper turned a saved write into an error

**Found by** a tester of clients.

**How it showed.** Under SIGTERM of a cache, 4 to 6 of 8 calls of `postgres-token.js` rejected with `57P01`, which means "has not run", with their rows stored. The Rails recipe answered 500 for a confirmed write.

**Cause.** Both asked for the token with a statement of their own, after the work. A cache that is stopping closes a connection just after a write's reply, so that statement's error replaced the work's result.

**Fix.** Rails reads the driver's record of `ParameterStatus`, and sends nothing. postgres.js keeps that record for the pool as a whole, so the helper still has to ask. If it cannot, the result stands, and the user's token becomes a position on a server that
does not exist, which a cache takes as "all that has been saved until now". The built-in database has no positions, so there the helper asks for a strong read. We considered the highest token that the pool had reported, but another visitor's forged cookie passes through there too.

The test then found a worse fault. Version 3 of postgres.js ends the process with a `TypeError` if a reserved connection is used after it has closed, and by its source puts a closed one back among the open ones if it is released. The helper did both. It now
learns of the close as the driver's own transactions do, and does neither. A statement of the application's own on such a connection still meets the driver's fault.

**Cost.** One more statement for each use of `postgres-token.js`, which the cache answers itself.

**Tests.** "keeps a result, and covers its write, when the connection then ends" in `tokens.test.js`, for both versions, and the ending `broken` in `rails_test.rb`. The first failed before the fix.

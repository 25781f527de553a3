# The manual's advice after 08007 could apply a write twice

**Found by** a tester of clients, by reading.

**How it showed.** The manual said "check whether it happened". A pool does that on a new connection, which has no token that covers the write. We thought that a strong read would mend it, but the test shows that it does not: a commit that is
still under way is invisible to any read, and lands afterwards. The booking example had a key, but it included the visitor's id, so a form that was sent twice without cookies booked twice.

**Cause.** Only the database can order a second try after the first, and only a lock or a unique index makes it.

**Fix.** The manual now gives that way, a key of the client's choosing with `ON CONFLICT DO NOTHING`, and says why a read will not do. The example's key is the form's own id.

**Tests.** `UnknownOutcomeTest` holds a commit at a gate, sees a strong read miss it, and sends the write again. `ExamplesTest.aFormThatIsSentTwiceWithoutCookiesBooksOnce` booked twice before the fix.

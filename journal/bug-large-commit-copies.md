# A large commit crossed a thin link ten times and more

**Found by** a tester of the caches.

**How it showed.** Three updates of under 2 MB of log each, on a link of 8 Mbit/s, made home send 96 MB in one run and
208 MB in another. The whole site fell half a minute behind, for all tables.

**Cause.** A frame that is too large to be pushed is fetched. A cache cannot know where frames end, so it asks for a long
gap in 16 slices, and home answered each with the whole frame. While those copies queued, the cache asked again, and
each repeat was answered too.

**Fix.** Home remembers the large pieces that are queued for each cache, and for a second after they have left. It does
not answer a request that one of them covers. A disk that is catching up likewise skips the stretches that a frame has
spanned.

Home stays silent and does not refuse, because a refusal makes the cache fetch one slice at a time. The second of grace
is needed since a request that was sent just before the piece arrived finds the queue empty.

**Cost.** A large piece that is lost with its connection is sent again up to a second later.

**Test.** `LogDeliveryTest.aLargeCommitCrossesAThinLinkOnce`, in which 50,000 rows were sent six times before.

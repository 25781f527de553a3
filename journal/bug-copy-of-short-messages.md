# A `COPY` with one row in each message filled the cache, and was closed

**Found by** a tester of the clients, with pgjdbc's own tests.

**How it showed.** A `COPY FROM STDIN` of 400 MB with rows of 20 bytes, one in each message, ended after about 200 MB with "connections hold more than their 179 MiB". With 400 rows in a message it loaded.

**Cause.** A connection stopped reading only when its queue of requests was full. Each step empties that queue, so it seldom was, and bytes that had not been cut into requests piled up behind it.

**Fix.** Reading also stops while a queue's worth of uncut bytes waits, unless they are the start of one long message. It still goes on while the client takes no answers, since such a client may send all before it reads anything.

**Cost.** None that we know of.

**Test.** `SlowPlansTest.aCopyOfShortMessagesIsReadNoFasterThanItIsPassedOn`. Without the fix the cache held all of its 39 MB.

# Three HTTP queries of short rows ended a cache

**Found by** a tester of clients.

**How it showed.** Three `/v1/query` requests at once, each for 5 million one-digit rows and so far below the limit of 64 MiB, ended a cache of 256 MB with `OutOfMemoryError`. As many bytes in wide rows did no harm.

**Cause.** A query kept an object and an array for each row, about 60 bytes, and reported the 12 that it had received. The budget that evicts the largest connection therefore saw a fifth of the truth.

**Fix.** The rows are kept end to end in one buffer, and the query reports that buffer's capacity.

Our first test copied the finder's rows at a smaller heap, and passed without the fix: the fixed part of the heap left just enough room. Rows with no columns, of 7 bytes, make the gap wide enough.

**Cost.** None measured.

**Test.** `HttpValuesTest.resultsOfManyShortRowsDoNotEndTheCache`.

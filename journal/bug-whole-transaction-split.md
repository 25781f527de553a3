# A transaction that was sent whole could get 40001

**Found by** reading, when statements were first made to follow the schema.

**How it showed.** One message held a read, a statement on a table that did not exist, and a write. The table was made
between the read and that statement's turn. The transaction then went home with an earlier read to be checked, and so
could lose a conflict, which a whole one is promised not to.

**Cause.** The look ahead stops before a statement that will fail. If writes came before it, they went home as a part,
and were withdrawn if the error had gone by then. Reads alone were answered by the cache, and could not be withdrawn.

**Fix.** A transaction's first reads take the same way as writes if they stop before an error that another schema might
not give, and the transaction may write. We did not look whether a write follows, since that would parse the rest of a
pipeline of megabytes in one turn. Sending every such batch home was too wide: a closed statement's `26000` needs no trip.

**Cost.** The reads in front of such an error go home, so their message fails a round trip later.

**Test.** `OldSchemaTest.aWholeTransactionGoesAgainIfOnlyReadsCameBeforeTheErrorThatSplitIt`.

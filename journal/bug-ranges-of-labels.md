# A multirange over an enum cost the slot

**Found by** a tester of the mirror.

**How it showed.** Each insert of `{[monday,friday]}` failed the stream with `IllegalArgumentException`, so home made a new slot and compared every table. A plain range took only its own table out of the sites. No answer was wrong.

**Cause.** Home checks that a streamed value has only labels that it knows. It guessed the value's layout from its first byte: zero for an array, and anything else for a label. And only an `SqlException` counted as the failure of one table.

**Fix.** The column's type gives the layout. Any exception while a table's changes are decoded or applied now sets back that table alone.

**Cost.** None.

**Test.** `RowsTest.rangesOfLabelsAreFollowed`, in the mirror's module.

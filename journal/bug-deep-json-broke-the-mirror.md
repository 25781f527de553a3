# One deeply nested jsonb value broke the mirror of every table

**Found by** a tester of the mirror.

**How it showed.** A value of 250 bytes, nested 110 deep, went into a column with an index on `->>`. The mirror then broke every 0.4 s, and all tables were passed through.

**Cause.** The index's key was found with a reader that refuses more than 100 levels. Keys are made inside the store's seal, where a failure belonged to no table, so it ended the connection. The repair met the same row.

**Fix.** Finding a member now only counts the brackets of the others, so the value is held, and no visitor can take its table out either. And whatever fails while a seal prepares one table's rows
now names that table. It is set back, as for any value that cannot be held, and the seal goes ahead with the rest.

**Cost.** None.

**Tests.** `OutagesTest.deeplyNestedJsonIsIndexed`, with 3,000 levels, and `aRowThatCannotBeIndexedCostsOnlyItsTable`, which damages a stored row. Both failed before.

# `/v1/query` cut values to the types that their columns had just left

**Found by** a tester of the clients, who read the fix for JSON arrays and then tried it beside a migration.

**How it showed.** After `ALTER TABLE ... TYPE timestamp` on a `date` column, made straight to PostgreSQL, a request with an
array among its `params` got 200 and stored midnight for 12:34:56. A `real` that had become `numeric` stored 1234570 for
1234567.89. Without the array, both were stored whole.

**Cause.** It was our own regression. A request with an array first asks for its parameters' types, to learn whether to spell
the array as SQL or as JSON. The site may answer that from a description that is up to 2 s old. The request then declared
all those types, so PostgreSQL read each value under its old type and cast it to the new one.

**Fix.** The request declares no type, and PostgreSQL infers each as it runs the statement. There is one exception. The types
were declared so that `{}`, an empty SQL array, could not be stored as an empty object in a column that had just become
`jsonb`. So an empty array keeps its declared type: it has no element to cut. Any other array is an error in the wrong
spelling, since `{"a"}` is no JSON and `["a"]` is no SQL array.

Declaring the types of the arrays alone, as the finder suggested, would still have cut a `date[]` that had become
`timestamp[]`. Asking PostgreSQL for each description would have cost a local read with `= ANY($1)` a round trip.

**Cost.** None.

**Test.** `HttpValuesTest.aValueIsNotCutToATypeThatItsColumnHasJustLeft`, which stored midnight twice before.

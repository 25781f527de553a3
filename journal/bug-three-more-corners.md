# Three more corners in which a value differed from PostgreSQL's

**Found by** a tester of the core.

| How it showed | Cause | Fix |
|---|---|---|
| `'2024-11-03 00:59:59.9999999'` in New York was an hour off. | The fraction was rounded up to the change of the clocks before the offset was chosen. | The whole seconds choose it, as in PostgreSQL. |
| `ntile(n)` was null throughout a partition if `n` was null in its first row. | Only that row was asked. | The count starts at the first row that has a value. |
| `'{"a": {"b": 1}, "a": {}}'::json #>> '{a,b}'` was null, not 1. | Each step took the last of a repeated key, and PostgreSQL takes the last whole match. | A path that ends nowhere beyond a repeated key is passed through. |

All three apply to the built-in database too, which gives `0A000` for the last.

**Test.** `ProofTest`, in `corners.txt`.

# A bulk update ends results that none of its rows belongs to

**Found by** a tester of the sites' queries. No answer is wrong.

**How it showed.** After `UPDATE item SET n = n + 1` on 60,000 rows, a cache that holds no rows asked home again for
`count(*) ... WHERE id < 100 AND n < 0`, though no row passed that condition before or after.

**Cause.** The log gives a bulk change as its ranges and its columns, and perhaps its statement. It has no old values.

**Still open.** From that record the result cannot be kept in general. With `n > 0 AND n < 5` as the condition, a table of all
-9 and a table of all 0 give the same record and the same cached result, and only the second changes it. We looked at what else could be sent:

| option | why not |
|---|---|
| Every row's old and new values | That is the flood of the log which bulk changes exist to prevent. |
| Each column's least and greatest value | Conditions are code that runs on one row, so it takes a second evaluator over intervals, whose mistakes would be stale answers. One outlier defeats it. |
| Test the rows that the cache holds | It does in effect: such a cache makes the result again from its own pages, with no trip. |

We built the first, by lifting the limits on the rows that a commit lists. The result then outlived an update of 5,000 rows, but was still ended by one of 20,000 or 60,000, with 16 MB of memory and with 1 GB.
We did not find which later bound ended it. Five tests of how bulk commits are carried failed too, so we took it out.

No short record can do in general. To keep the result of `WHERE n = k` just when no row has come to `k`, for every `k`, a cache must be told the set of new values. A result that is ended needlessly costs one run.

**Test.** `NeedlessEndsTest.aBulkUpdateOfRowsThatFailItsConditionEndsNoResult`, as an expected failure.

# Times that a zone skips

A tester of the core joined a `timestamp` column with a `timestamptz` column, on values around a change of offset. The site differed from PostgreSQL in 3 of 494 queries. We suspected our index
ranges and hash keys, and were wrong.

PostgreSQL defines such a comparison by casting the `timestamp`. In New York, 02:30 on 8 March 2026 does not exist, and becomes the same instant as 03:30. So the cast keeps neither order nor
distinctness, but PostgreSQL's planner takes it to keep both. In 3,000 random queries on such rows, PostgreSQL 18 gave about 150 answers that changed when its index scans and merge joins were switched off.

| PostgreSQL's plan | What it does with a skipped time |
|---|---|
| An index scan on the `timestamp` | It misses rows: 6, where its own sequential scan finds 12. |
| A merge join | It misses rows, or fails with `XX000`. |
| `IN` as a join to the distinct values | It counts a row twice. |
| A left join to distinct values, which it removes | It gives one row where two match. |
| `ORDER BY` a column that equals a constant | It does not sort. |

With the casts spelled out, PostgreSQL has no such plans, and `SkippedTimesTest` finds the site equal to it on every query, through writes and kept results. It covers `date` too, and zones that skip a midnight or a whole day.

**We changed nothing.** The site's answer is the one that PostgreSQL's operator defines. To be equal to PostgreSQL's plan as well, it would have to pass the query through.

| option | why not |
|---|---|
| Pass through every such comparison in a zone with changes of offset | `created_at > now()` on a `timestamp` column is everywhere, and JDBC sends the machine's zone. |
| Pass through when a run meets a skipped time | All that it would do is replace right answers with wrong ones. And it would not make them equal, since PostgreSQL's index can be misled by a row that the site never reads. |

# Predicting the fit

`postgres check` said which tables would be mirrored, but what decides adoption is the share of reads that stay in a site. To learn that, a team had to install everything.

It now builds the catalog that sites would get, with the mirror's own code, and gives each read in `pg_stat_statements` to the sites' planner, as its role and with that role's defaults.
A refused one goes to the code that decides whether an answer may be kept. Those two shares are shown apart, since the statistics do not say how often values repeat.

## The texts have lost their constants

We recorded 39 queries, chosen for awkward constants, and also sent each once to a real site, which ran 35.

| The planner is given | Predicted to run |
|---|---|
| The text, with a likely constant where no parameter can stand, as in `interval $1` and `extract($1 FROM ...)` | 27 |
| Also a second guess, with a number after `THEN`, in `ARRAY[...]` and beside arithmetic | 33 |

None of the four that the site refused was predicted to run. The two misses are a join to `VALUES`, and `GROUP BY n / 10`, where PostgreSQL 18 replaces the constant in only one of its two places.
Having PostgreSQL prepare each text would not help: it too takes `CASE ... THEN $1 ELSE $2` for text.

Two surprises. PostgreSQL records its checks of deferred foreign keys as top-level statements, which made 1.6% of Wagtail's reads seem to leave. And the command's own queries of the catalog are there at its next run.
So the former are dropped, and reads that name a catalog, or nothing of the database's own, are only counted.

## Against real runs

Each workload ran straight at PostgreSQL 18 for the prediction, and then through one cache at 20 ms. These are single runs.

| Workload | Reads judged | Predicted to run in a site | Reads through the site | Not passed through |
|---|---|---|---|---|
| `fernway` at scale 0.02 | 4,646 | 100% | 5,458 | 100% |
| Wagtail, 122 requests | 1,660 | 97.7%, with the checks of foreign keys still counted | 1,764 | 99.2% |
| Directus, 151 requests | 357 | 100% | 394 | 93.9% |

For Wagtail it named the one query that left, a text search, with the site's own reason and its 0.7%.
The runs through the site include the applications' starts. Of the 24 reads that left for Directus, the 22 that we looked at read PostgreSQL's catalog.

It cannot see transactions. An application that reads after writing in one, or at `REPEATABLE READ`, will do worse than predicted, and the output says so.

## The disk

A fixed ratio to PostgreSQL's size would miss that each secondary index copies narrow rows. So the estimate follows the store's layout, from each table's rows, width and indexes, before compression.
For `fernway` it gave 249 MB, where the store took 152 and PostgreSQL's database 347. Bloat, and indexes that home leaves unbuilt, also make it err high. Values that PostgreSQL has compressed count at that size, which may err low.

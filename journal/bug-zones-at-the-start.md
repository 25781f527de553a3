# For a minute after a start, a site missed a short change of offset

**Found by** the engineer who [made the sampling finer](bug-zones-behind-the-server.md), and left it open.

**How it showed.** We gave a PostgreSQL its own zone files, with six days of +05 added to Dubai, and started a cluster. All 40 reads of the first 8 s had those days an hour off.
Our first try passed on the old build too, because one of its samples fell into the week that we had chosen.

**Cause.** The mirror waits for the first comparison of zones in each run of the server, so that one sampled only every four weeks.

**Fix.** There is one comparison now, and it is the fine one. We had taken its samples for what made it slow, but most of the time went into searching the 151 zones that differ for their changes.
So that search is coarse at first. Its outcome is checked finely like any other zone, and searched again finely if it fails. The same 40 reads were then right, and none was passed through.

| one run, at a load average of 80 | coarse | fine |
|---|---|---|
| Checking all zones | 1.3 s | 2.2 s |
| Searching those that differ | 1.1 s | 5.4 s |

We also considered passing all zones but UTC through until the fine pass had ended. The zones are part of a catalog's ground, so every site would then drop all its plans and results
a few seconds after each start.

**Cost.** After a start of home or PostgreSQL, the first seal waits for fine samples in the place of coarse ones. From the table, that is about 1.5 s more on a busy machine. Before 1910, and over 15 years from now,
a zone that differs is sampled every four weeks and at the changes that we know. The hourly pass used to sample those years finely too.

**Test.** `ZoneReaderTest.aWeekThatOnlyTheServerKnowsIsFound`, which now goes the way of the first answer, and `aGlanceShowsThatTheServerHasOtherZones`.

# A standby with one more stop word gave other search results

**Found by** the developer of [the fix for the user's own files](bug-standby-with-other-synonyms.md), who showed that no sample closes this.

**How it showed.** With `settee` added to `english.stop` on one server, the two passed for alike.

**Cause.** An ordinary role cannot read those files, so they were tried on a sample of words.

**Fix.** The sample is gone. A search that reads any file goes home, unless both servers give the same checksums of their files. Those come from a function that a superuser makes, and it is called only if nobody else can have written it.

Every database now has a configuration that is not proved, and it is usually the default. So a query that names `simple` throughout would have gone home too. `Searches` now asks for the default only if a call leaves its configuration out, or a match may have text on its left.

**Cost.** Without that function, searches in a language, `unaccent`, searches inside views and routines, and most uses of `@@` take the trip home. A managed service that gives no superuser cannot have it.

**What is left.** Files are compared once a minute, and a server process keeps a dictionary that it has loaded. So an edit under running servers shows late, as it does among PostgreSQL's own sessions. That was [mended later](bug-stop-words-edited-under-a-server.md).

**Tests.** The expected failure is now a case of `LikenessTest.anEditedDictionaryIsNoticed`, which runs the manual's SQL. `StandbyTest.aSearchByPostgresqlsOwnFilesGoesHomeUnlessTheyAreCompared` has the default. Two tests of the sample went with it. Their synonyms run on no standby, which `aSearchByAFileOfTheUsersGoesHome` shows.

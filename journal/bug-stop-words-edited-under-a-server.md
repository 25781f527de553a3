# An edit of stop words under a running server went unseen

**Found by** the developer who had [the files compared](bug-standby-with-other-stop-words.md), and left this part.

**How it showed.** It was listed as a minute's delay, which is how often a standby is compared. From reading, it was worse on the primary: a kept search stayed until its table was written, and a busy pool kept processes that had loaded the old file.

**Cause.** PostgreSQL gives no sign of the edit. A process reads a dictionary once, and only that comparison called the manual's function.

**Fix.** Three watches now call it.

| Watch | How often | What follows a change |
|---|---|---|
| The mirror's | Each second | Sites drop their kept answers and compare their standbys. It counts twice, a second apart, in case the pool was later. |
| The pool's | With each look at the roles, for which a login waits | It replaces its connections, as after a hand edit of the catalog. |
| A cache's, on its standby | Each second | The standby is compared again, and gets new connections. |

We did not put the call into the catalog's fingerprint. An unreadable file would then stop every seal.

**Cost.** One small query for each look, and with the function a reading of the files. We did not measure it. An edit ends a standby's transactions with `40001`.

**Still open** without the function. Then no standby runs such a search, but a kept answer and the pool's processes outlast the edit. An ordinary role cannot read the files, and [no sample of words shows an added one](bug-standby-with-other-synonyms.md). The same goes for synonyms, thesauri and Ispell files, which the function leaves out. An answer that a standby gives in the second before its own edit is noticed can be kept too.

**Tests.** `EditedStopWordsTest` has the steps on a cluster. It also passed without the mirror's watch, so `CatalogChangesTest.anEditOfADictionaryIsFoundAndEndsAllKeptAnswers` has that one. `LikenessTest.anEditUnderARunningServerIsNoticed` edits a real file, and `anEditUnderARunningServerGoesUnseenWithoutTheManualsFunction` is expected to fail.

# A harmless call got `40001` if a token came before it in its pipeline

**Found by** the simulator, in seeds 2 and 34 of `--two-clusters`, once another change had given each seed a new run.

**How it showed.** After a stale read, a client sent `SET tidemark.token` and a call of a function that only reads, while a new primary had left its site with no catalog. The site refused the call.

**Cause.** Home may clear one statement by itself, whose tables the site cannot name. The `SET` counted as a second statement.

**Fix.** Leading statements that only set Tidemark's own settings are not counted.

**Cost.** None that we know of.

**Test.** `RoutedRunTest.tokensAreGoodInBothOfTwoClusters` failed without it, in seed 2. Any change of the code can give that seed another run.

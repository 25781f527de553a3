# Installing `hstore` turned the standby off, with no reason in `status`

**Found by** a tester of sites with a standby.

**How it showed.** All of 60 reads went home, each as one that "may read the clock".

**Cause.** Every operator of the user's counted for every query, and `#=` can make a date of the text `now`.

**Fix.** An operator counts only for the texts that spell it, unless a keyword, an index or the planner can bring it in. If what is left still keeps every query away, the survey fails and `status` says so.

**Cost.** None.

**Test.** `StandbyTest` now runs with `hstore`, and has `anOperatorKeepsAwayOnlyWhatSpellsIt` and `statusNamesCodeThatKeepsEveryQueryAway`.

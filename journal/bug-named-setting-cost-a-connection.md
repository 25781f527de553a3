# A view that named a new custom setting cost sessions their connections

**Found by** `SessionStateTest.aViewThatIsDroppedAsItsReaderCommitsMovesOnlyItsOwnSession`, which failed in one run of the suite and had passed in the one before. With 150 rounds in place of five, five ended their session with `57P01`.

**Cause.** Home checks a login again every few seconds, and replaces its connections if sessions now start otherwise. What it compared included the list of custom settings that the catalog's code names and nobody has set. A check that fell within the view's short life saw another list, and retired a connection in the middle of its transaction. That session then could not prove its setting, and was ended.

**Wrong guesses.** We first suspected the new termination of abandoned processes, and then the new renewal for time zones. Logging each close with its stack showed the login check just before every failure.

**Fix.** That list is left out of the comparison. Only sites use it, and they get it with each check. It costs nothing.

**Test.** `SessionStateTest.aViewThatOnlyNamesANewSettingCostsNoConnection` failed before. None of 150 rounds of the first test fails now.

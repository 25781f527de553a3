# A path in quotes, or tables without commas, were taken as written

**Found by** a tester of the operator's tools, after [the first slips in config files](bug-config-lines-that-mean-something-else.md) had been mended.

**How it showed.** With `data-dir = "/var/lib/db-1"`, with `~/db-1` and with an empty value, a node kept its data under its working directory, and so not on the disk that was meant. `exclude = logs cards`
excluded nothing.

**Cause.** The first fix looked only at a home node's tables, and only for quotes. It also guessed wrong that a cache's `"Orders"` means something: a catalog quotes only a name that has a dot or a quote in it,
so that setting matched no table either. Nor did `*_log`, since a cache takes no patterns.

**Fix.** Every path of every command goes through `PlainPath`. Its error says where the data is, if a node has already run there, because a lone node that is merely given the mended path would start an empty database.
Expanding `~` or taking the quotes off would have done just that without a word. A table with a space, a semicolon or `%` in it is an error, and so is `*` at a cache. A cache takes an odd name in double quotes, since it has no `*`
to stand for the odd character.

**Cost.** A node whose file has such a line no longer starts until it is mended. A misspelt table is still no error, since it may come later.

**Tests.** `NodeSettingsTest.aPathOrATableThatWouldBeTakenAsWrittenIsAnError`, `aCacheTakesAnOddNameInQuotes` and two rows of `aFileThatWouldMeanSomethingElseIsAnError`. All failed before.

# A function that runs any text ended its sessions

**Found by** a tester of [the fix for state that was lost in silence](bug-hidden-setting-lost-in-silence.md), which had caused it.

**How it showed.** A session called `run('DELETE FROM post')`, whose body is `EXECUTE $1`. It changed connections, called the function again, and ended with `57P01`.

**Cause.** Home took the first call to keep anything, and the second to read anything, though both commands lay before it.

**Fix.** If a function runs its argument as it is, and a statement passes it a literal, a parameter, or a `||` or `format` of those that are literals, home reads that command as it would the client's own (`GivenCommands`). A `SET` in it is then carried like any other.
The call still counts as unread code, so [a mistake here](bug-unread-code-without-signs.md) cannot hide a setting that is read by name.

Pinning such sessions was the other way. With more of them than the pool has connections, all other sessions would then get `53000`.

**What is left.** A command that comes from a row or another function, or a call with several arguments, counts as before.

**Tests.** `CarriedStateTest.aFunctionThatIsGivenItsCommandsEndsNoSession` and `CatalogGraphTest.aCommandThatIsGivenToARoutineCountsForWhatItIs`.

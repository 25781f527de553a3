# Running tests without their fixes

Many tests from 40b6e513 to 0a31ff39 had only been seen to pass. A reviewer who wrote none of them ran each once without its fix. Those whose own entries say that they failed before were mostly not run again.

A fix of a regression needs a product that has the regression, so there were three.

| Product | These failed |
|---|---|
| 57767543, before all those fixes | 16 tests of stale reads in `LostUpdatesTest`, and the new ones of `StandbyWritersTest`, `StandbyTest`, `QueuedBatchesTest`, `ResetNameTest`, `EditedStopWordsTest`, `ManagedServiceTest` and `AlteredBuiltInsTest`. So did three of `WritesInDoubtTest`, two of `AbandonedWritesTest` and two of `OutcomesTest`. |
| 506850d1, after the first of them | `LostUpdatesTest`'s `butARetryThatFindsTheRowGoneCanMakeItAgain`, `butAJobThatReadsItsHugeListAgainFailsOnlyOnce` and `soCanOneThatSeeksItByAnotherColumn`. `HeldCommitsTest`'s `aTriggersLocalSettingIsNotReported` and `aNoticeLetsNoCompletionGoBeforeItsCommit`. |
| 0a31ff39, with several unrelated fixes taken out or turned off | The new ones of `HttpPortTest`, `PoolTest`, `LikenessTest` and `CatalogChangesTest`, three of `RollTest` and two of `SharedTokensTest`. `aPrimaryWhoseDialHangsIsNotSaidToRun`, `anIdleProcessOfOursFindsOutWithinTenSecondsThatItsSocketIsGone`, `aNoticeDoesNotOvertakeAnEarlierStatementsCompletion` and `anOffsetFromTheClockIsNoSuchValue`. Both tests of [another session's temporary function](bug-anothers-function.md), in spite of their eight tries. |

These passed. Each guards against a fix that goes too far, or belongs to one from before 57767543.

- `HeldCommitsTest`'s `aLastingOneIs`, `aCallByNumberCommitsOrFails` and `aProcedureThatHasJustBeenGivenACommitMayRunIt`.
- `OutcomesTest`'s `theParameterOfAStatementThatPostgresqlHasParsedKeepsItsTypeThroughAMigration` and `aStatementThatIsPreparedBeforeTheSiteHearsOfAMigrationTakesTheNewType`.
- `RollTest.onlyALeaderPromises`.

The fixes of [a call behind a token](bug-call-behind-a-token.md) and [a doubt's deadline](bug-doubt-outlasted-the-deadline.md) have only the simulator's seeds, which any change can shift. They were not tried.

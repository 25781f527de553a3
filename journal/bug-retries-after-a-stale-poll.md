# Three flaws in what follows a stale poll (open)

**Found by** a tester of the fixes for polls and lost rows. The causes are from reading, and no fix has been tried.

| How it showed | Cause | Test |
|---|---|---|
| A `DELETE` of a row that another had taken got `40001`. After an empty poll of its key it passed, and removed the row. The release does so at the first try. | Only a refused `UPDATE` goes on waiting for the lost row. | `LostUpdatesTest.norDoesAnEmptyPollOfItsKeyFreeARefusedDelete` |
| A transaction locked such a row by its key and updated it, and got `40001` on each of 18 tries in 10 s. The release had none. | A second read must name every column that the first may have missed, including one that it only filtered by. | `LostUpdatesTest.aRetryThatLocksARowWhichHasLeftAPollPasses` |
| Seventy rows had left a list, and a job that restarts on `40001` restarted once for each row that it deleted or inserted, where it had restarted once. | Refusals are now kept for each lost row. We kept that, since one refusal had let the other rows' saves undo commits. | `LostUpdatesTest.norDoesARefusalForOneOfManyLostRowsFreeTheOthers` shows the rule. |

The first two tests are known to fail. The same tester measured a cost of the fix for new views: while a session holds a read in doubt, a passed-through read of a view over computed SQL takes three round trips, or 77 ms in place of 27.

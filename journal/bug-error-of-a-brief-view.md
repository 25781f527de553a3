# A transaction showed the error of a view that no survey had judged

**Found by** an earlier developer, by reading.

**How it showed.** A view was made and dropped within one seal, and the standby stood between the two. A routine read it, and its client got a division by zero that the primary could never give.

**Cause.** An error releases the locks that the witness goes by. The extra witness after `Bind` came before the routine had run.

**Fix.** That witness is gone. An error is shown only if the log says that no relation has stirred since just before the query. A `Describe` now has a witness too.

**Cost.** Beside a temporary table or an analysis, a query's own error can become `40001`. The retry gets the real one from home.

**Test.** `StandbyTest.theErrorOfAViewThatComesAndGoesIsNotShownIfOnlyARoutineReadsIt`.

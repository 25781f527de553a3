# A pool's own next write passes for a commit that its read has missed

This bug is open.

**Found by** a tester of ordinary clients.

**How it showed.** One thread read a row on one connection of an autocommit pool and saved it on the next. Every read was fresh and nobody else wrote, yet 1 or 2 of 40 saves got `40001`, in 8 runs of 8. In a mix of statements, 125 of 5,161 failed. The release had none.

**Cause.** By our reading, a read's second look begins after the read, so it also sees the other connection's commit and keeps it as a missed one. The reader's next write to that row is then refused.

**An attempt that failed.** Only a read in a transaction gives its second look a head start on another connection's write. We gave it to any read, where the write cannot be the save of a copy. Of four runs of 40 saves with SQLAlchemy, two still had one error. After a standby's reads, which the pool's other connections do not hear of, the error stayed. It would also cost such a write 20 ms, so we left it out.

**A look just below that commit cannot work.** All the commits between two seals are one step of the log. One that the read has really missed can share its step with the pool's own, so a look below that step would pass a stale read for a fresh one. We did not build it.

**A second attempt, which mends only a part.** We held the other connection's commit until the reader's look was back from PostgreSQL, for at most a second. That changes no rule, so it lets no stale write through. In one run at 60 ms, all 160 saves on autocommit pools passed, where each of the four pools had failed once or twice. But a node finds another's read only if it has run that query itself, for one row by its key. After a list, a kept answer or a standby's, 42 of 60 writes still failed. It also took the median of a write that follows another connection's read of its row from 68 ms to 139 ms, which any popular row would pay. We had no time to run the fault tests under that change, and left it out. A whole fix needs such a wait for reads of any shape, or home has to take the look before it commits the write.

**Test.** `SecondLooksTest.aPoolsOwnNextWriteIsNotOneThatItsReadHasMissed`, marked as a known bug. It passed with the second attempt.

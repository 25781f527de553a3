# A pool's own next write passes for a commit that its read has missed

This bug is open.

**Found by** a tester of ordinary clients.

**How it showed.** One thread read a row on one connection of an autocommit pool and saved it on the next. Every read was fresh and nobody else wrote, yet 1 or 2 of 40 saves got `40001`, in 8 runs of 8. In a mix of statements, 125 of 5,161 failed. The release had none.

**Cause.** By our reading, a read's second look begins after the read, so it also sees the other connection's commit and keeps it as a missed one. The reader's next write to that row is then refused.

**An attempt that failed.** Only a read in a transaction gives its second look a head start on another connection's write. We gave it to any read, where the write cannot be the save of a copy. Of four runs of 40 saves with SQLAlchemy, two still had one error. After a standby's reads, which the pool's other connections do not hear of, the error stayed. It would also cost such a write 20 ms, so we left it out.

**Not tried.** The same tester found that a transaction's exclusive lock can block its own second look, so that its commit fails after 2 s. That is a race, which 14 of 64 tries lost.

**Test.** Neither has one yet.

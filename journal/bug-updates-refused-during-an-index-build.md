# A table that lost its key refused updates for the whole of an index build

**Found by** reasoning in [the journal](doing-no-harm.md), and shown by a tester of the mirror.

**How it showed.** A migration, run straight at PostgreSQL, dropped a primary key and built its successor concurrently. Updates were refused for all 12 s of the build, where the manual says about 2.

**Cause.** Unpublishing a table needs the lock that the build holds.

**Fix.** If that has failed twice, and no lock keeps the table's writers waiting anyway, home sets the publication to send no updates or deletes. That needs no table's lock. The option is put back only once no published table lacks an identity.

A second keeper's failure was found beside it by a tester of the tools. A role that had lost `REPLICATION` could not drop its overgrown slot, and that error ended each pass before any table was unpublished. It is now logged, and the pass goes on.

**Cost.** Every table is passed through for the rest of the build, and is then compared. A migration that is sent through Tidemark never comes to this.

**Tests.** `HarmTest.aTableWithoutItsKeyTakesUpdatesWhileAnIndexIsBuilt` and `thePublicationIsKeptByARoleThatCannotDropItsSlot`.

# A read passed its own write to a new partition

**What happened.** A tester made a partition, inserted a row into it through a site, and read it on the same connection.
The site answered with no row, under the write's own token. It took no fault: 1 try in 15 after 31 partitions were made
together, and 9 in 15 while a lock kept home from publishing the partition.

**Why.** A new partition is not in the publication until home adds it, so the stream omits its rows. The table stays
served meanwhile, because each *seal* asks PostgreSQL whether that partition is still empty. The
[early changes](early-changes.md) took the stream for all there is. We had listed what the stream omits (migrations, shed
tables, grants) and had missed the one omission that is no event, but a lasting state.

**The fix.** Each seal tells the early changes which served tables have such a partition, and every frame then counts
as a change of those tables. That list must not be older than the migration which made it necessary. So after any change
of the catalog, the leader now tells nothing until a seal has passed that change. Before, it went on at once, and relied
on the catalog's version to make those frames useless. It costs the role's readers one more seal's wait for each
migration. The tester's script then missed 0 of 15 and 0 of 50.

**The kind.** Whatever a seal learns by asking PostgreSQL, and not from the stream, the early changes cannot know. We
went through the sealer's other questions: visibility (early changes answer nothing from an invisible commit),
rolled-back subtransactions (such a commit counts for its whole tables), and the catalog (a gap). The simulator's model
has unpublished partitions, but 1,300 seeds did not reach this.

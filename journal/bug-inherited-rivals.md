# A change of indexes left results stale for good, or stopped nodes

**Found by** a tester of the sites' queries and a tester of the caches, apart from each other.

**How it showed.** After `DROP INDEX`, or after `CREATE INDEX` of a wider one, a cached result never changed again, even
for the connection that wrote and for a strong read. After a plain `CREATE INDEX`, a join's sum stayed at 200 where
PostgreSQL had 655, or a cache or home halted with an `IndexOutOfBoundsException`. It took a table with statistics, and
a query that a rival plan won.

**Cause.** A plan outlives a change of its table's indexes if it would be planned alike. Only the plan that seems best
was compared, but its rivals were handed on with it. That had two effects:

- A rival went on reading an index that was gone. The log gets no changes for such an index, and the check took that
  for its rows being unchanged.
- Home's workers plan afresh, and so had other rivals than a node that had inherited. Each range of a result names its
  scan by a number, and the two meant different scans by it. One table's rows were tested with another's filter, or the
  number had no scan at all.

Indexes that home builds or drops by itself reach the sites as the same kind of patch, and did the same.

**Fix.** There are three checks, and each trusts neither of the others.

1. `Heirs` compares the first plan and every rival: for each scan its relation, index, conditions and columns.
2. `Frontier.adopt` keeps another node's result only under the frontier's own plan, and only if that plan has each of
   its scans, on the same index.
3. When a result's interval crosses a change of the catalog, `LogPoint.hasFollowed` asks whether each of its indexes
   still exists. That covers ranges which are checked by their group's stamp too.

**Options.** Dropping every plan of a table whose indexes change would have been simpler, but the manual promises that
results which an index does not affect stay. Sending a digest of the plan with each result would change the protocol,
and adds little to the second check.

**Cost.** After a migration of a table, each of its queries is planned up to eight times rather than twice, once, when
it is next wanted. A query that gains or loses a rival has its results made again. We did not time either.

**Tests.** `RacingPlansTest` compares every answer with PostgreSQL's through random migrations, on tables where rivals
win. They include policies, renamed labels, and indexes of a large table that home puts off. CI runs two seeds, and
`-Dseed=3 -Dseeds=24` found no difference either. `ProofsOfOtherPlansTest` has the second and third checks by themselves.

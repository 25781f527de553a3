# A kept answer outlived a short-lived right, policy or partition

**Found by** a tester of the core.

**How it showed.** A role was made a member of another, read a salary through a site, and lost the membership, all within one seal. The site went on giving it the salary, even with the token of the `REVOKE`. So it did
after `BYPASSRLS`, `SUPERUSER` and a permissive policy, and a sum kept the rows of a partition or an inheriting child that had come and gone.

**Cause.** Home works out which answers to end from two readings of the catalog, and each of these leaves the two equal. The tripwire of relations did trip, but it ended only answers with a name that can be hidden.

| option | against it |
|---|---|
| End every kept answer whenever a wire trips | Each temporary table and each `ANALYZE` would end them all. |
| Have the pool say under which catalog the query ran | Its looks have the same blind spot. |
| **End what each kind of trace can bear on** | Chosen. |

**Fix.** [A role's trace](bug-role-changed-and-put-back.md) ends all kept answers, and a policy's those of tables with row-level security. [A partition's or a child's](bug-partition-that-came-and-went.md) ends its parent's.
At first the wire of relations ended those of every partitioned table, and a tester found that 13 temporary tables a second then left only 14% of such reads in the site.

With only the first two, the tester's script passed, which misled us for a while: the pool had come to keep no answer of the first query after a migration. Asking twice showed the bug again.

**What is left.** By reading, a cast or a security label that is made and dropped within one seal still leaves no trace.

**Cost.** That of the traces.

**Test.** `KeptAnswersTest.anAnswerEndsWithWhatCameAndWent`.

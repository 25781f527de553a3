# A query that had begun to write got `72000`

It was known from [the simulator](simulating-postgres.md), and a tester of faults showed it on the real system. A view was replaced by one that writes while a site's log was
stalled. A query of it committed, its reply was lost, and the client was told to try again.

**Cause.** The site proved from its own catalog that the query only read, and home checked only those that the site could not prove.

**Fix.** The site only guesses now, and home proves every run from a look at the catalog that began after the group's turn came. If home cannot, it objects, and the
statement waits until the site has heard. An objection that comes only of a failed look does not mark the text for later.

**Cost.** A query that is passed through waits for one more look, which is a round trip inside the home site. While home's role cannot connect, it also takes a second trip
from the site, and gets `08007` if it is then lost.

**What is left.** A migration can commit between the look and the query, most easily while the query waits for that migration's lock. Only two things would close that: `08007`
for every lost query, or holding back the commit of each, which a simple `Query` does not allow.

**Test.** `OutcomesTest.aViewThatHasBegunToWriteUnknownToTheSiteMayHaveCommitted`.

# A lone home node did not take up `db` at a reload

**Found by** a tester who followed the manual's runbooks.

**How it showed.** The first node logged that `db` needs a restart, and turned the second away until then.

**Cause.** A node that starts alone refuses callers who list others, in case it has lost its own list. Nothing ended that guard.

**Fix.** A mirror's reload takes up the list, and ends the guard if the list has other nodes.

**Cost.** None.

**Test.** `ReloadTest.aSecondNodeJoinsOnceTheFirstListsIt`.

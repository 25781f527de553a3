# Forwarding and the site's standby stayed with a home that was gone

**Found by** a tester of the operator's tools.

**How it showed.** After a move to [the second home](a-second-home.md), SQL worked again. But every forwarded request got 503, and the site's standby took no read, since "home has not said what the primary is like". Restarting the cache did not help.

**Cause.** A node had two lists of home nodes: those that its `db` setting leads to, and those in use. Forwarding and standbys were built beside the second home, and each took the first list. No test had both features.

**Fix.** Both take the list in use. The other list's remaining users are home nodes, which have only one.

**Test.** `SecondHomeTest.forwardedRequestsAndTheSitesStandbyMoveToo`. Both of its checks failed before.

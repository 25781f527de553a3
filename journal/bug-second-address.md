# Far sites could not reach a home node at its second address

**Found by** a tester of the operator's tools.

**How it showed.** With `bind = 0.0.0.0` and a secondary address as `host`, home was ready and TCP worked, but no far site
ever joined.

**Cause.** Replies from a wildcard UDP socket leave from the address that the kernel picks. The caller had dialled another,
and dropped them.

**Fix.** Such a node also listens on its `host`, if that is one of the machine's addresses when it starts. The kernel prefers
that socket for packets to that address. It costs a few more sockets.

**Test.** `BetweenSitesTest.aHomeNodeThatListensEverywhereIsReachedAtItsSecondAddress`.

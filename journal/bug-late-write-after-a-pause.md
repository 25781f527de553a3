# A home node that woke ran writes that had been given up

**Found by** a tester of the gateways, who paused one of three home nodes under twelve sessions.

**How it showed.** A session's `UPDATE` got `08007`, and its next `UPDATE` of the same row was confirmed through another node. When the paused node woke, the first ran and replaced the second. That happened to all 14 writes that had got `08007`.
A `COMMIT` in the node's socket did the same, and so did a forwarded request.

**Cause.** There were two. Home started whatever a known stream had sent, however long it had lain in the socket, and the site's word that the stream was over lay behind it. And the session went on after `08007`, though its write could still be running.

**Fix.** `08007` for a lost connection now ends the session, so no clock is needed for the order within one. Since applications then try again on a new connection, home also starts nothing without [a permit](permits.md) from the site that is still good.
That covers a first statement, the rest of a pipeline, a `COMMIT` that home has held back for a proof, a write whose turn in the queue comes after a cut, and each part of a forwarded request. Home stops a running statement at the moment when its site must have given it up, where it used to wait 2 s longer.
Statements that wait for a planned stop wait in their cache, so nothing of theirs lies at home.

**Cost.** A client must connect again after `08007`. Each segment from a site is about 18 bytes longer. A cut of about 4 s now always fails the statements that are running, and after a gap of about a second in the pings, statements wait for up to a round trip more.

**Tests.** `AbandonedWritesTest.aHomeNodeThatWakesRunsNoWriteOrCommitThatWasGivenUp` found both rows changed before the fix. `FaultsTest.aRequestThatWasGivenUpDoesNotRunWhenItsHomeNodeWakes` covers forwarding.
Its first version passed without the fix, because the simulated node read the site's next ping in the same turn. It now cuts the site off too. `TunnelTest` tries every length of pause, with a running clock and a stopped one.

# A path that narrowed under an open connection went unnoticed

**Found by** the developer of [the ways round UDP](when-udp-fails.md), who listed it as a limit.

**How it showed.** Once a path dropped datagrams of full size, long messages never arrived, and the cache took no other way home.

**Cause.** Only silence ended a connection, and pings still passed.

**Fix.** A cache now and then sends a datagram that fills a packet, and home answers with another. If 48 in a row get no answer, `WidthCheck` has the connection closed. No handshake crosses such a path, so another way is then taken.

**Cost.** Each connection carries two more datagrams of 1,150 bytes for each check.

**Test.** `BetweenSitesTest.tcpTakesOverFromAPathThatNarrows`.

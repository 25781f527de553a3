# Home wrote to the old primary for 30 s after the URL's name had moved

**Found by** a tester of the operator's tools.

**How it showed.** The URL had one host name, as with a managed service. The standby was promoted and the name was pointed at it, while the old primary lived on. In two runs, 66 and 64 inserts were confirmed on the old
primary alone, and strong reads gave the old row for 17 s. The manual promised a second.

**Cause.** Home [logs in each second](bug-address-moved.md) to learn where its address leads, but the JVM keeps a name's address for 30 s and a failed look-up for 10 s, whatever their TTL. The test of that fix moved a proxy, and never a name.

**Fix.** Every command turns both caches off as it starts, so each connection asks the system's resolver, as libpq does. That holds for the nodes' own names too. We weighed keeping names for a second, with the JVM's
fall-back on a stale address while the resolver fails. That would have doubled the window in which writes are lost. The tester's case then lost no write.

**Cost.** Each home node makes a look-up a second for each host, and one for each new connection. None is made on a thread that serves clients. While the resolver is down, no new connection can be made to a name, where that used to take up to 30 s to show.

**Test.** `MovedNameTest`.

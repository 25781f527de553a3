# Home wrote to the old primary for 30 s after the URL's name had moved

**Found by** a tester of the operator's tools.

**How it showed.** The URL had one host name, as with a managed service. The standby was promoted and the name was pointed at it, while the old primary lived on. In two runs, 66 and 64 inserts were confirmed on the old
primary alone, and strong reads gave the old row for 17 s. The manual promised a second.

**Cause.** Home [logs in each second](bug-address-moved.md) to learn where its address leads, but the JVM keeps a name's address for 30 s and a failed look-up for 10 s, whatever their TTL. The test of that fix moved a proxy, and never a name.

**Fix.** Every command has the JVM keep an address for a second, and no failure at all. One thread then looks the name up again, while the others use the last address, for up to a minute if the resolver fails. That holds for the nodes' own names too.

We first kept nothing, so that each connection asked the resolver, as libpq does. A tester silenced the first of two name servers, which makes each look-up take 5 s. Writes then failed, and after a restart of PostgreSQL every login did.

**Cost.** A moved name is noticed within two seconds, where a moved address takes one. Each home node makes a look-up a second for each host, none of them on a thread that serves clients.

**Test.** `MovedNameTest`.

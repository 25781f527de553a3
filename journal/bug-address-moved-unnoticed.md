# An address moved to a lower timeline, or to a server that refused home, and the old server stayed in use

**Found by** a tester of the operator's tools, in [the fix for an address that moves](bug-address-moved.md).

**How it showed.** A balancer was moved from a server that had once failed over to a fresh one, as in a blue-green upgrade. For a minute an open session had its inserts confirmed on the old server. In another run the new server's `pg_hba.conf`
lacked home's role, and the old one was used without end. After a `pg_upgrade` in place, the new server was refused for a minute.

**Cause.** Timelines were compared without their system's id, so the new server passed for a former primary, and connections to the old one were kept meanwhile. And a refused login said nothing of which server had refused it.

**Fix.** Timelines are compared only within one system. When a host first leads to a lower one, the connections to the higher are closed too, so that it is used only if the host leads there again.

For a refusal, `AddressWatch` keeps its last good connection, sleeps on it, and sends a cancel to the address. A cancel needs no login, and takes effect only if the address still leads to that server. If two in a row are missed, the old server is left.

We first left out a server that is short of connections, which may be too busy to cancel in time. A tester moved the address to such a one, and lost 66 writes. It is now tested too, with twice the patience. If that verdict is wrong, it costs the open connections, but the server is not barred.

| Other option | Against it |
|---|---|
| Leave the server at any refusal | A changed password or an expired certificate would end every connection at once, on a healthy server. |
| Go by the pool's own dials | They come only when a session needs a new connection. |

**Cost.** Each home node holds one more connection. While its login is refused, the server logs one cancelled statement a second. A move to a server that refuses home is noticed after up to 3 s, or 4 s if it is full. An address that strays to a former primary
for a moment now costs the open connections once.

**Tests.** `FormerPrimaryTest.isLeftOnceItsAddressLeadsToAServerThatRefusesUsButNotForRefusingUsItself`, and `SuccessionTest`, whose test of a straying host used to demand that the connections be kept.

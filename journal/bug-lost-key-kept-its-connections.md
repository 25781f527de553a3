# A lost key could be shut out only by stopping the cluster

**Found by** an earlier developer, who wrote that nothing revokes a key. Trying the steps showed the rest.

**How it showed.** The manual said to restart every node on a new authority, and old and new nodes refuse each other meanwhile. Nodes can change authority while they run. But after that, a cache with the old key went on giving fresh reads.

**Cause.** A certificate was checked only at the handshake, and a node's connections last for good.

**Fix.** When an authority's key leaves `ca.crt`, a node closes each connection whose certificate no longer passes. It checks again when a peer states its name, since a handshake may have begun before. The manual has steps that restart no node. A renewal keeps the authority's key, and closes nothing.

| Option | Why not |
|---|---|
| A list of revoked certificates | It must reach every node too. `init --renew` keeps no earlier serial numbers, and clients would go on trusting the lost node's `server.key`. |
| Refuse a name that `status --forget` has removed | A site's key can take any new name. |

**Cost.** One more check of a chain for each connection. A session whose external token has expired must log in again, since its ticket was signed under the old authority. Raft's connections belong to a library, so the built-in database's replicas still need a restart, one at a time.

**Tests.** `CredentialsTest.aNodeThatDropsAnAuthorityEndsItsOpenConnections`, and `SecureClusterTest.aNewAuthorityShutsOutALostKeyThatIsInUse`, which takes the manual's steps.

## Until then, the key can lie

Caches tell home nodes of failovers, so that one with an empty disk and no peers does not use a former primary. A stolen key can thus make home leave a sound primary. This stays open, with `FailoversTest` as its expected failure. We worked out three fixes, and built none:

| Option | Against it |
|---|---|
| Ignore what caches say | Plain faults would lose confirmed writes again. |
| Have a home node sign it | The node that needs the word knows no peer's key, so the certificate must come along, at an estimated 500 bytes. A cache sends 15 pings a second with up to three such words, or over 3 MB a second for a site of 150. |
| Send the signature only on request | The word must count before the cache's first stream. And a true word would be void once its signer had been replaced, as it may be after the very fault that it tells of. |

None would close the kind. The same key can say that caches have moved to the second home, and in its own site it can give neighbours false rows and a false log. Those need a design for nodes that lie, which the guarantees rule out.

# Who a node is, and how long a login lasts

## Certificates

In 0.1.0 any certificate from the cluster's authority passed as any node, so a far cache's key could
vote on Raft's port. Those certificates already had the node's name as their common name; nothing
read it.

| option | outcome |
|---|---|
| Refuse certificates that state no role | Safe, but every cluster must reissue before it can upgrade. |
| Accept them as anything, with a warning | Leaves the hole open by default. |
| Check the name, and let `--db` give the role | Chosen. An old cache's certificate has a name that is not in `--db`, so it cannot pass as a replica's, and nothing needs reissuing. |

New certificates state the role too, which covers a cache that was issued a replica's name. The site
is not bound: `init` does not know it, and a cache of any site may read and write everything anyway.

Ratis builds its TLS contexts once, but takes a key manager and a trust manager, which Netty asks at
each handshake. That is how Raft's port follows replaced files. The trust manager sees only a
handshake, so an interceptor compares each request's sender with the certificate. On our own TCP
links the dialler used to queue messages behind the handshake; now it holds them until it has seen
the name.

The authority was made a moment before its first certificates, with the same lifetime, so it expires
first and new leaves alone would not help. `--renew` signs the authority's certificate again with
the same key and name, and so old and new files work together.

A wrong guess: that an authority's own certificate would do as the throwaway one for QUIC without
secrets. No handshake finished, presumably because its key usage allows only signing certificates.

## Users

A node that could not read its users file kept the old users, which is the wrong way to fail just
after someone was removed. A log line would not have stopped them, so the node now admits nobody and
fails `/readyz`. The price is that a typing error takes a node out of service. `scp` truncates a file
before it fills it, so a change counts only when two reads, half a second apart, agree.

PostgreSQL keeps sessions when a password changes. We close them: nodes see only the copied file, in
which a user who was removed and added again looks the same as one with a new password.

## Host names

Comparing `Origin` with `Host` proves nothing once the page's owner points their name at the node.
Without TLS, `Host` must now be an address or a name that the operator gave, for reads too. With TLS
the browser checks the name against the certificate and the page has no password, so a list would
only break proxies.

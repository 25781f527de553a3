# The mirror did not verify a server that the pool refused, and the pool refused servers that the mirror took

**Found by** a tester of the operator's tools, who compared `postgres check`, a client's login and `psql` on one URL.

**How it showed.**

- With `sslmode=require` and an `sslrootcert` that had not signed the server's certificate, `psql` and the pool refused the server. `check`, `setup` and the mirror logged in to it.
- With `verify-full` to an address that the certificate has as its common name, or with the default `sslmode` and a `hostnossl` line, `check` passed and no client could log in.
- The new test found two more. The mirror took an address in the common name although the alternative names held another address. Both refused it if the certificate also had a DNS name.

**Cause.** Home's own connections had the JDBC driver's rules, and the pool had Java's rules for HTTPS and no second try. Neither set is libpq's.

**Fix.** One class, `Tls`, now says for both what is verified, and `ServerName` says whether a certificate names a host. The rules were read in libpq's
`fe-secure-openssl.c` and `fe-secure-common.c`. The pool checks the name within the handshake, since a cancel request sends its key as soon as that ends.
Under `prefer` and `allow` the pool tries the other way once if `pg_hba.conf` refuses the first, and `allow` now starts without TLS.

Two of libpq's habits were left out on purpose. It also tries again after a refused password, which would send that password a second time and without TLS. And under `prefer` it
verifies against a root file and goes on in plain TCP if that fails, which protects nothing.

**Cost.** Under `hostnossl` with `prefer`, or `hostssl` with `allow`, each new connection of the pool is dialled twice. A key in DER or PKCS #12 still goes through the driver's own factory, which is told the mode in effect.

**Test.** `DiallerTest.thePoolAndHomesOwnConnectionsAgreeWithLibpq` and `bothLookForTheHostInTheCertificateAsLibpqDoes` (nine of their cases failed before), and `ServerNameTest`.

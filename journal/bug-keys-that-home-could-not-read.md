# Home could not read an EC key, or one in PKCS #1

**Found by** the engineer who made the nodes' own keys load as people save them.

**How it showed.** With such a file as `sslkey`, home and `postgres check` could not connect. `psql` takes both.

**Cause.** The driver reads a PEM key only as RSA in PKCS #8. With `sslrootcert=system` it was also given a factory that shows no certificate at all.

**Fix.** `PemSockets` makes the connection's TLS whenever the key is in PEM, with the reader that the nodes' keys have. That takes a byte-order mark and Windows line ends too, and says when the key is not the certificate's.
The driver's check of the file's permissions stays; the first version had lost it. Writing a converted copy for the driver would have put the key into a second file.

**Cost.** The mirror's module now uses the transport's package for TLS.

**Test.** `DiallerTest.homesOwnConnectionsTakeAKeyAsPeopleSaveIt`.

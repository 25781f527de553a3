# The tools read only the first certificate of `--ca`

**Found by** a tester of the operator's tools, who followed the steps for shutting out a lost key.

**How it showed.** Those steps join the old and the new authority in one file. Once a node had its new certificate, `status`, `sessions` and `take-out` failed with "Path does not chain with any of the trust anchors". libpq took the same file.

**Cause.** The tools and `check` each had their own code for this, and both read one certificate.

**Fix.** They share one reader, which takes every certificate. A file that has a key after its certificate, which they used to take, now gets an error that names it.

**Test.** `SecureClusterTest.statusTrustsEachOfTheJoinedAuthorities` failed before.

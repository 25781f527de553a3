# An expired server certificate replaced the good one

**Found by** a tester of the operator's tools.

**How it showed.** Last year's `server.crt` was copied over the one in use. The node said that it was using it, every verifying client failed, and `tidemark_certificates_unusable` was 0.

**Cause.** A node's own certificate is checked against the authority, dates included. The one for clients may come from any authority, and was only checked against its key.

**Fix.** A replacement must be valid now. One that is not is reported, and tried again at each look, so a certificate whose validity starts later is taken up when it does. A node still starts with an expired one, having no other, and warns.

**Cost.** None.

**Test.** `CertificatesTest.aServerCertificateThatIsOutOfDateReplacesNone`, which failed before the fix.

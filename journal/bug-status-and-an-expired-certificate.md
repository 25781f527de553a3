# `status` said that nothing was wrong while a certificate had expired

**Found by** a tester of the operator's tools.

**How it showed.** A cache's `server.crt` expired, and no client that verifies it could log in. The alert and the log warned of it, and `status` said "Nothing is wrong."

**Cause.** A node's report said nothing of its certificates.

**Fix.** A node counts those in use that have expired, as `tidemark_certificates_expired`. Its report says whether there are any, and the overview makes that a critical problem.

**Cost.** One more byte in each report.

**Tests.** `StatusExchangeTest.anExpiredCertificateIsAProblem`, and `CertificatesTest.aServerCertificateThatIsOutOfDateReplacesNone` for the count.

# A login outlived its right to a start-up parameter

**Found by** a tester of clients.

**How it showed.** A loader connected with `session_replication_role=replica`. After `REVOKE SET ON PARAMETER`, PostgreSQL refused that login, but new sessions still got in through a cache, and stored rows that broke a foreign key.

**Cause.** The watch on roles did not read `pg_parameter_acl`, so it went on vouching for the login.

**Fix.** Any change to that catalog has every login tried again, as a reload does.

**Test.** `SharedPoolTest.aWithdrawnRightToAStartUpParameterKeepsNewSessionsOut`.

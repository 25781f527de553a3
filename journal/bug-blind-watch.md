# A watch whose query was refused noticed no failover

**Found by** a tester of the operator's tools.

**How it showed.** The server had revoked `pg_stat_get_wal_senders` or `pg_walfile_name` from `PUBLIC`. After a promotion home went on confirming writes on the old primary, and neither `check` nor `status` said anything.

**Cause.** A host whose query failed counted as dead. With no host known as a primary, every one was allowed.

**Fix.** The watch [no longer counts senders](bug-hidden-promotion.md). A host that refuses its query counts as one that refuses the login, and the error names the function. `postgres check` gives the same error.

**Cost.** A URL with several hosts now needs `pg_walfile_name`, `pg_current_wal_lsn` and `pg_is_in_recovery`, which every role has unless they were revoked.

**Test.** `FormerPrimaryTest.isNotUsedByARoleThatCannotWatch`.

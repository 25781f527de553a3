# Kept answers about the catalog outlived a tablespace's renaming

**Found by** a tester of the core.

**How it showed.** `pg_tables.tablespace` and `pg_indexes.indexdef` kept an old name after `ALTER TABLESPACE` or
`ALTER OPERATOR CLASS ... RENAME`, until the next change of the schema.

**Cause.** Those views read two catalogs that home neither hashed nor had a tripwire for.

**Fix.** Both are among the small catalogs that each seal hashes.

**Cost.** Each seal scans about 180 more catalog rows. We did not time it.

**Test.** `LooseNamesTest.noAnswerOutlivesAChangeThatOnlyASuperuserCanMake`.

# A domain that was named like a function gave wrong answers

**Found by** a tester of the operator's tools.

**How it showed.** After `CREATE DOMAIN length AS numeric(8, 1)`, PostgreSQL reads `length('12.345')` as a cast, and gives 12.3. A site gave 6. Once object ids had wrapped around, a kept answer outlived the new domain too.

**Cause.** A site compared a call's name with the users' routines, and not with their types. And home noticed a new type by the highest id, which no longer moves after a wrap.

**Fix.** A call is passed through if a type on the session's path has its name. Each heartbeat hashes the types that users have declared.

**Cost.** That hash scans `pg_type`, which has two rows for each table and view. We did not time it.

**Tests.** `AlteredBuiltInsTest.aDomainThatIsNamedLikeAFunctionMakesItsCallACast`, and `CatalogChangesTest`, which gives an earlier type one of the last ids.

# A site ran its own code for a built-in function that had been replaced

**Found by** a tester of the core, as a lead, and twice more by a tester of the sites.

**How it showed.** A superuser replaced `md5` and `lpad` with `CREATE OR REPLACE FUNCTION pg_catalog...`, renamed `upper`, and moved `reverse` to another schema. The site went on giving
the old values, even with the commit's token. `REVOKE` was already obeyed.

**Cause.** Home read only the functions and operators that users had made, and the rights on the others.

**Two rules that failed.** The first took any function whose row was written after `initdb` for altered. A grant on `round(numeric)` then ended all caching for good, since no undoing sets a row's version back.
The second guessed from a function's name and rights whether a change was harmless. It missed `ALTER FUNCTION concat STRICT` and a renamed type, and `ALTER FUNCTION age(timestamp) COST 5` still ended all caching.

**Fix.** The catalog does not say what a row used to hold, so we ship that. `built-ins.txt` has a checksum of the meaning of each built-in function, aggregate, operator, type, cast and collation in PostgreSQL 15 to 18.
Rights, owners and hints to the planner are no part of a meaning. Home holds the rows that were written after `initdb` against that list. While any differs, sites run and keep no query, and `tidemark.queries`
names the object. Putting it back brings the reads back.

Rows that nobody has touched are not compared, so an untouched fork keeps its caches. The list leaves out volatile functions, `pg_stat_*` and those that PostgreSQL itself withholds, since no site runs or keeps them and a managed
service may replace them. An object that is not listed counts only if it is a function under a name that sites know.

| option | why not |
|---|---|
| Pass through only the queries that name the function | Operators, keywords and other functions call it without naming it. |
| One checksum for each version's whole catalog | It cannot tell a fork from a change. |
| Compare with `template0` or `template1` | The first takes no connections, and the second may have been changed too. |
| Let PostgreSQL print each definition | Home would need the right to call more functions. So it drops the positions from the parsed bodies itself, and the signs of their bytes, which differ between processors. |

**Checked.** The lists from 15.1, 16.0, 17.0 and 18.0 equal those from 15.18, 16.14, 17.10 and 18.6, all on x86-64. Reads stayed in the site after `pg_upgrade` from 15 to 18 of a database with grants on built-in functions, after `VACUUM (FULL, FREEZE)`,
after a grant on all of them, and after six extensions were made. We had no fork to try.

**Cost.** All reads leave the sites while a built-in object differs. Only `tidemark.queries` says so, and not `status`. On a fork, or a version after 18, a grant on a function whose definition is not the listed one counts as a change, for good.
A tester of the sites found two changes that count though they may alter no query: making the cast from `int` to `bool` an assignment cast, and `SECURITY DEFINER` on `pg_get_userbyid`.
A database that hides `pg_aggregate` from home's role is not followed until that is granted, as `postgres check`, `status` and the changelog say. Each seal also hashes the built-in casts. A new version needs a new list, which `BuiltInsTest.makeTheList` writes.

**Still open.** An `UPDATE` by hand of `pg_proc`, `pg_type`, `pg_operator` or `pg_cast` is noticed. One of another catalog, such as `pg_aggregate` or `pg_amop`, is not, and nor is a deleted row. That would take hashing those catalogs at every seal, and we did not try it.

**Tests.** `BuiltInsTest` and `AlteredBuiltInsTest`, with `aCatalogThatIsEditedByHandIsObeyed` as an expected failure. `AuditTest` needs a wrong answer, and uses that open case.
One case renamed `lower`, and failed once with "cannot restore the session's settings": the pool calls `lower` itself as it opens a connection. That case now renames `initcap`.

# A site ran its own code for a built-in function that had been replaced

**Found by** a tester of the core, as a lead.

**How it showed.** A superuser replaced `md5` and `lpad` with `CREATE OR REPLACE FUNCTION pg_catalog...`, renamed `upper`, and moved `reverse` to another schema. The site went on giving
the old values, even with the commit's token. `REVOKE` was already obeyed.

**Cause.** Home read only the functions and operators that users had made, and the rights on the others.

**Fix.** Home hashes all rows of `pg_proc` and `pg_operator`. A built-in function counts as altered if its row was written after `initdb` noted the initial rights, and an operator if it has left `pg_catalog`.
While any is, sites run and keep no query, and `tidemark.queries` says why. Two kinds of change do not count, so that hardened servers keep their caches: new rights on a function whose name is still a built-in one, and any change
to a function that is still C code of its own name, such as `LEAKPROOF`. Putting such a function back therefore brings the reads back.

| option | why not |
|---|---|
| Pass through only the queries that name the function | A renamed function's old name is nowhere in the catalog, and operators and keywords call functions without naming them. |
| Ship each version's list of functions | It would have to follow every fork of PostgreSQL. |

**A regression.** A tester of the sites found that our first rule ended all caching for good after a grant on `round(numeric)` or on all functions at once, and after `ALTER FUNCTION array_to_string ... IMMUTABLE`.
No undoing sets a row's version back. Those three count as harmless now.

**Still open.** The same tester made `concat` `STRICT` and renamed the type `uuid`, and a site obeyed neither. Nor does it see a function renamed to a name that looks built in, or a replaced one that has new rights too.
The catalog does not say what a row used to hold, so an exact rule needs each version's own catalog to compare with. That is untried.

**Cost.** All reads leave the sites while a built-in function counts as altered. That is for good if it is a rarer one whose harmless change we cannot tell from a renaming. Only `tidemark.queries` says so, and not `status`.

**Test.** `AlteredBuiltInsTest`, with `aFunctionThatIsMadeStrictIsObeyed` as an expected failure. `AuditTest` used a replaced function to get a wrong answer, and now uses that open case.

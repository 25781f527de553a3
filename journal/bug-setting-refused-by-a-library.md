# A setting that its library refused failed later queries

**How it showed.** After `SET hnsw.ef_search = 2000`, which pgvector does not allow, a search failed with "cannot restore the session's settings". In PostgreSQL the queries go on.

**Cause.** A site takes any value for a dotted name whose prefix it does not know, as PostgreSQL does until the library is loaded. The pool then set it on a connection that had loaded the library.

**Fix.** If a used connection refuses a session's dotted settings, the session gets a new one. There PostgreSQL takes the value, and drops it with a warning as the library loads, just as on a direct connection.
Such a warning has home read the session's settings back, so the site forgets the value too.

Home could have found the refused setting and dropped it itself. But the same `42501` comes from a withdrawn `set_config`, and it might then have dropped a tenant's name.

**Test.** `CarriedStateTest.aSettingThatItsLibraryRefusesFailsNoLaterQuery` failed with `22023` before.

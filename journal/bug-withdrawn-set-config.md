# The site ran set_config for a role that had lost it

**Found by** a tester of rights.

**How it showed.** `EXECUTE` on `set_config` was revoked from `PUBLIC`, which is how a role that may only send queries is kept from choosing its tenant.
`SELECT set_config('app.tenant', 'b', false)` succeeded in the site, and the next read gave tenant b's rows. A `set_config` of the database's own, earlier in the
search path, was passed over in the same way.

**Cause.** A query with no table that calls `set_config`, or names one of Tidemark's settings, is planned against an empty catalog, so that a token can be handed in
at a site that is cut off or has not joined the log. It therefore never met the proof that its functions are the built-in ones. That was true of everything else in such
a query too: `SELECT upper(current_setting('tidemark.source'))` ran the built-in `upper`, whatever the database had.

**Fix.** `BuiltInRoutines` holds every other function and operator of such a query against a catalog that is proved fresh, and `set_config` too when its
argument turns out to be a setting of PostgreSQL's. Only the calls about Tidemark's own settings need no catalog. If the name is withdrawn or shadowed, the statement is passed through.

**Cost.** `set_config` of a custom setting now needs a fresh catalog, as the read after it does. At a site that has been cut off for 2 s it fails where it used to succeed.

**Tests.** `TenantsTest.aWithdrawnSetConfigChoosesNoTenant` and `theDatabasesOwnFunctionsRunBesideTidemarksToo`, which both failed before the fix.

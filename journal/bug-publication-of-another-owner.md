# Home could not unpublish a table, and `status` did not say why

**Found by** a tester of the operator's tools.

**How it showed.** `REASSIGN OWNED` gave the publication to another role. A table then lost its key, and PostgreSQL refused its updates
for good. `status` advised `postgres setup` for the table, and only the log and `postgres check` named the publication.

**Cause.** The keeper logged each step that failed, once, and told nobody else.

**Fix.** A step that fails for want of a right is now a problem in `status`, with PostgreSQL's reason, until it is done or no longer needed.
The refusals themselves cannot be ended by home: every statement that would end them needs the publication's owner, or the table's. I
weighed making that ownership a condition of following, as the server's settings are. That would take every table out of the sites, and
end no refusal.

**Cost.** None.

**Tests.** `HousekeepingTest.statusSaysWhyATableThatHasLostItsKeyStaysPublished` and `StatusExchangeTest`. They read a new field, so they
could not run before the fix; the finder's script failed before it.

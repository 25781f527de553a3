# Bugs

Each entry says who found the bug, how it showed, what caused it, how it was fixed and at what cost, and which test shows it. Those that are still open are
among [the known issues](../README.md#known-issues).

- [/v1/query changed values on their way in and out](bug-http-changed-values.md)
- [`backup` and `restore` succeeded on damaged and incomplete copies](bug-unchecked-backups.md)
- [`lastval()` gave the id of an earlier insert](bug-lastval-of-an-earlier-insert.md)
- [`postgres check` passed where `setup` failed, and a superuser's `setup` shut home out](bug-check-passed-and-setup-failed.md)
- [`SHOW tidemark.token` gave the token from before its group](bug-shown-token.md)
- [A `REPEATABLE READ` transaction did not keep its snapshot](bug-snapshot-in-site.md)
- [A bare WAL position read stale after a restore](bug-bare-position.md)
- [A batch with a long value lost its session, depending on the lengths before it](bug-short-first-piece.md)
- [A bulk update by a long list hung every cache](bug-bulk-by-long-list.md)
- [A burst of notifications stalled other sessions' results](bug-burst-of-notifications.md)
- [A cache's key opens more than the manual said](bug-what-a-key-opens.md)
- [A cancelled write ran on, and committed](bug-lost-cancels.md)
- [A change of indexes left results stale for good, or stopped nodes](bug-inherited-rivals.md)
- [A client hung if PostgreSQL died in the middle of a long row](bug-note-inside-a-row.md)
- [A commit that the site could not see got `08006`](bug-hidden-commit.md)
- [A committed statement got the refusal of the one behind it](bug-refusal-of-the-next-group.md)
- [A custom setting became empty where it should have been reset](bug-custom-setting-reset-to-empty.md)
- [A damaged head kept a cache from ever starting](bug-damaged-disk-head.md)
- [A damaged snapshot made a replacement fail in a loop](bug-damaged-snapshot.md)
- [A direct writer's token crashed the Node helper, and no helper took one](bug-helpers-and-positions.md)
- [A function that was called as a field was not followed](bug-function-as-field.md)
- [A good token got `22023` after a synchronous failover](bug-good-token-after-failover.md)
- [A helper turned a saved write into an error](bug-helper-fails-a-saved-write.md)
- [A home node died on a folder from which no program may run](bug-noexec-data-dir.md)
- [A home node that lost power held its locks for 15 minutes](bug-locks-of-a-powerless-home.md)
- [A home node that restarted while it could not seal refused everything](bug-restart-without-a-seal.md)
- [A huge row was held whole, and one of over 1 GB was tried five times](bug-huge-rows.md)
- [A large commit crossed a thin link ten times and more](bug-large-commit-copies.md)
- [A leader with damaged rows kept the lead](bug-damaged-leader.md)
- [A lone replica took damage for a torn tail](bug-lone-torn-log.md)
- [A long value beside a list ran a cache out of memory](bug-long-key-ranges.md)
- [A lost commit's token was accepted after a rebuild](bug-tokens-after-rebuild.md)
- [A member without the owner's rights could unpublish a table](bug-unpublish-by-any-member.md)
- [A new lone home node refuses caches that list three, and status does not say so (open)](bug-lone-home-refuses-caches-in-silence.md)
- [A node read some settings as something else, with no word](bug-settings-read-as-something-else.md)
- [A pipeline takes a round trip for each query that home objects to (open)](bug-pipeline-objections.md)
- [A pipelined read was answered for a tenant whose SET had been rolled back](bug-read-ahead-under-a-lost-setting.md)
- [A procedure could not commit after a `Parse` and a `Flush`](bug-call-after-flush.md)
- [A query that had begun to write got `72000`](bug-query-that-began-to-write.md)
- [A read at a neighbouring cache missed a write that was just confirmed](bug-neighbour-had-not-heard.md)
- [A repair never ended while a small partition kept getting a new file](bug-repair-never-ended.md)
- [A repair trusted the old rows, and lost a partition or missed a restore](bug-repair-trusted-old-rows.md)
- [A replacement with the wrong `postgres` setting spoiled the cluster](bug-wrong-upstream.md)
- [A replacement without its list founded a second database](bug-second-database.md)
- [A restarted home went back to the primary that it had left](bug-failover-forgotten.md)
- [A role ran on plans that another role had made](bug-plans-of-another-role.md)
- [A role that may not call `set_config` or `version` was locked out](bug-locked-out-by-withdrawn-functions.md)
- [A routine ran with another tenant's types](bug-types-of-another-tenant.md)
- [A session got the rights of any role that later had its role's name](bug-role-held-by-name.md)
- [A session lost its role when its settings were restored](bug-role-lost-on-restoring.md)
- [A SET LOCAL ROLE that the site followed is replayed by name (open)](bug-local-role-replayed-by-name.md)
- [A setting in two spellings showed another tenant's rows](bug-setting-in-two-spellings.md)
- [A setting that unread code had made was lost in silence](bug-hidden-setting-lost-in-silence.md)
- [A site confirmed a commit that PostgreSQL never made](bug-commit-confirmed-in-site.md)
- [A site joined a later catalog with earlier rows](bug-catalog-ahead-of-rows.md)
- [A site ran the built-in to_jsonb where the database had its own](bug-row-overloads.md)
- [A site read some texts as another version of PostgreSQL does](bug-versions-read-differently.md)
- [A site served the row that a short-lived policy hid](bug-policy-that-came-and-went.md)
- [A slot was left behind, to fill the disk](bug-slots-left-behind.md)
- [A slower request put an older token back in the cookie](bug-slow-response-lowers-the-cookie.md)
- [A superuser's `postgres setup` handed over every role's verifier](bug-verifiers-handed-over-unasked.md)
- [A table that lost its key refused updates for the whole of an index build](bug-updates-refused-during-an-index-build.md)
- [A token of over 10,000 bytes could not log in](bug-long-token-refused.md)
- [A token was ignored once a transaction had its snapshot](bug-token-newer-than-snapshot.md)
- [A transaction that had been rolled back got `08007`](bug-doubt-after-rollback.md)
- [A transaction that was open across a repair left a value that was never committed](bug-writer-open-across-a-repair.md)
- [A TRUNCATE under a join halted a cache](bug-index-put-back.md)
- [A user's function made a built-in one of its name seem steady](bug-overloaded-built-ins.md)
- [A value with "current_setting" in it can end a session (open)](bug-data-that-names-current-setting.md)
- [A WITH query hid the system view that it read](bug-with-hides-catalog.md)
- [A write after a skipped `Query` was dropped](bug-skipped-query.md)
- [A write that should have been skipped was run](bug-skipped-write-ran.md)
- [A write was confirmed by a primary that had just been replaced](bug-write-on-a-replaced-primary.md)
- [A zero byte in an HTTP request added parameters to home's login](bug-zero-bytes-in-a-login.md)
- [Access outlived its revocation](bug-access-outlives-revocation.md)
- [After a failover, a token did not cover its write](bug-position-of-another-server.md)
- [After a restore, the mirror waited until somebody wrote](bug-idle-restore.md)
- [After DROP COLUMN, deleted rows came back](bug-index-on-a-dropped-column.md)
- [After the steps for a leaked key, the next `user add` deleted every user](bug-user-add-deletes-users.md)
- [An enum label that was added, written and renamed unseen stayed misspelt](bug-label-renamed-unseen.md)
- [An error reached the client ahead of its token](bug-error-ahead-of-token.md)
- [An expired server certificate replaced the good one](bug-expired-certificate-replaces-a-good-one.md)
- [An unreadable users file shut nobody out in front of PostgreSQL](bug-unreadable-users-in-front.md)
- [An update of an unused column ended a result, in a table of over 63 columns](bug-late-columns-end-results.md)
- [Any bug in the executor halted a cache](bug-executor-failure-halts-cache.md)
- [At the limit on connections, /healthz was closed without an answer](bug-full-node-fails-its-probes.md)
- [Caches served a lost history after home went back](bug-home-goes-back.md)
- [Far sites could not reach a home node at its second address](bug-second-address.md)
- [Home altered its publication without end, and missed that it was widened](bug-publication-options.md)
- [Home nodes of two releases did not refuse each other](bug-mixed-releases.md)
- [Home opened more connections than the manual allows](bug-own-connections.md)
- [Kept answers about the catalog outlived a tablespace's renaming](bug-renamed-tablespace.md)
- [Kept answers outlived the renaming of a table that a regclass named](bug-names-of-objects.md)
- [Nodes that could not reach the leader said that they were ready](bug-misleading-readiness.md)
- [One deeply nested jsonb value broke the mirror of every table](bug-deep-json-broke-the-mirror.md)
- [One locked table took every view out of the sites until the next migration](bug-views-stayed-out.md)
- [Our statement inside a migration ran operators from the search path](bug-search-path-in-a-migration.md)
- [Prepared statements lived longer or shorter than in PostgreSQL](bug-statement-lifetimes.md)
- [Reading the titles of wide rows halted the neighbouring cache](bug-unbounded-neighbour-replies.md)
- [Removal took away an identity that the user's row filter needed](bug-identity-under-a-row-filter.md)
- [Replicas that were each restored parted ways, and lost confirmed writes](bug-restored-replicas-part.md)
- [Rows left with no token while home's role could not connect](bug-rows-without-token.md)
- [Sessions whose tokens had expired were starved, or ended without need](bug-expired-tokens-starve-sessions.md)
- [Setting a password to what it already was refused logins, and ends sessions](bug-same-password-new-salt.md)
- [Six corners in which a site's value differed from PostgreSQL's](bug-corners-of-values.md)
- [Statements hung when PostgreSQL's machine went silent](bug-silent-postgres-hangs-statements.md)
- [Temporary objects, and other tables' migrations, took untouched tables out of the sites](bug-withheld-for-nothing.md)
- [The built-in database reads a text under another type than its client was told](bug-told-parameter-types.md)
- [The checker allowed 15 s and reported 5](bug-checker-allowed-late-answers.md)
- [The checker placed every commit wrongly once bare positions had become safe](bug-checker-took-a-bare-position.md)
- [The count of refused reads is wrong in both directions (open)](bug-refused-reads-miscounted.md)
- [The manual's advice after 08007 could apply a write twice](bug-unsafe-advice-on-unknown-outcomes.md)
- [The pool's own SQL ran another role's operator](bug-pool-ran-others-operators.md)
- [The recipes lost the token on most ways out of a request](bug-recipes-lost-the-cookie.md)
- [The self-check and `verify` never read a secondary index](bug-indexes-never-checked.md)
- [The site ran set_config for a role that had lost it](bug-withdrawn-set-config.md)
- [The text of a view or a policy was not checked for routines](bug-routines-in-views.md)
- [Three HTTP queries of short rows ended a cache](bug-http-rows-exhaust-the-heap.md)
- [Three migrations failed although they were sent through Tidemark](bug-forbidden-migrations.md)
- [Three tests rested on one read staying in the site](bug-tests-of-the-source.md)
- [tidemark.queries showed some values to every role](bug-values-in-the-queries-view.md)
- [Tokens and staleness bounds were lost in statements that were passed through](bug-own-settings-passed-through.md)
- [Two alerts took WAL positions for microseconds, and a wrong answer had none](bug-alerts-took-positions-for-times.md)
- [Two fixes of `setup` broke restoring a dump, and gave the publication to a stranger](bug-setup-marked-and-chose-wrongly.md)
- [Two small faults that came with other fixes (open)](bug-lock-and-idle-cancel.md)
- [While the mirror cannot follow a restarted server, replies are slow and one token fails (open)](bug-server-that-is-not-followed.md)
- [With a helper, an application missed writes that it saw without one](bug-helpers-worse-than-none.md)
- [Writes and settings that the pool's scan did not see](bug-unseen-writes-and-settings.md)

# Bugs

Each entry says who found the bug, how it showed, what caused it, how it was fixed and at what cost, and which test shows it. Those that are still open are
among [the known issues](../docs/known-issues.md).

- [/v1/query changed values on their way in and out](bug-http-changed-values.md)
- [`--standby` showed a password to every user of the machine](bug-password-on-the-command-line.md)
- [`/v1/query` changed the numbers that it was given](bug-numbers-respelled.md)
- [`/v1/query` cut values to the types that their columns had just left](bug-http-old-parameter-types.md)
- [`/v1/query` gave a plain error for a query that had committed a write](bug-http-view-that-writes.md)
- [`/v1/query` said "try again" to a request that had committed](bug-http-error-after-a-commit.md)
- [`backup` and `restore` succeeded on damaged and incomplete copies](bug-unchecked-backups.md)
- [`CLOSE ALL` left a site's portal open](bug-close-all-left-a-sites-portal.md)
- [`FETCH ABSOLUTE` gave a later row of a half-fetched portal](bug-portal-lost-its-row-numbers.md)
- [Ending a stalled node's processes could show a commit that no standby had](bug-eviction-before-the-standbys-wait.md)
- [`idle_session_timeout` ended a session that was never idle](bug-idle-timeout-of-a-resting-connection.md)
- [`lastval()` failed once a full pool had handed its connection on](bug-lastval-in-a-full-pool.md)
- [`lastval()` gave the id of an earlier insert](bug-lastval-of-an-earlier-insert.md)
- [`lastval()` gave the id that a login trigger had drawn](bug-the-id-of-a-login-trigger.md)
- [`now()` was earlier than `statement_timestamp()` in a lone query](bug-now-before-its-statement.md)
- [`pg_restore --clean` failed while anything was taken out](bug-restore-met-what-is-taken-out.md)
- [`pg_restore --clean` failed while home ran](bug-restore-meets-the-publication.md)
- [`postgis_topology` and common audit triggers pinned every session, and other databases' pins never gave way](bug-needless-pins.md)
- [`postgres check` and `setup` failed while a listed standby's machine was off](bug-absent-standby-failed-the-check.md)
- [`postgres check` passed where `setup` failed, and a superuser's `setup` shut home out](bug-check-passed-and-setup-failed.md)
- [`postgres remove` stopped at a table of another owner](bug-removal-stopped-half-way.md)
- [`postgres resume` did not end a pause that the leader had never heard of](bug-resume-at-a-new-leader.md)
- [`RETURN user` gave the role in place of a parameter](bug-parameter-named-by-a-keyword.md)
- [`SELECT * FROM tidemark.use_token(...)` failed on PostgreSQL 15](bug-use-token-after-from.md)
- [`SELECT 1` succeeded in a session whose lock had gone to another](bug-ping-of-a-lost-lock.md)
- [`SHOW tidemark.token` gave the token from before its group](bug-shown-token.md)
- [`statement_timeout` began again when a write left the queue](bug-timeout-began-again-after-the-queue.md)
- [`statement_timeout` did not count the wait for a connection](bug-timeout-in-the-queue.md)
- [`status` said that nothing was wrong while a certificate had expired](bug-status-and-an-expired-certificate.md)
- [A `COPY` with one row in each message filled the cache, and was closed](bug-copy-of-short-messages.md)
- [A `REPEATABLE READ` transaction did not keep its snapshot](bug-snapshot-in-site.md)
- [A `TRUNCATE` of a detached partition removed a stale row](bug-truncate-of-a-detached-partition.md)
- [A bare WAL position read stale after a restore](bug-bare-position.md)
- [A batch that waited for a row outlived its session](bug-batch-outlived-its-session.md)
- [A batch undid a commit after its `40001` and a read of something else](bug-batch-that-read-something-else.md)
- [A batch with a long value lost its session, depending on the lengths before it](bug-short-first-piece.md)
- [A bulk change that lengthened rows could fill a cache's heap](bug-lengthened-rows.md)
- [A bulk update by a long list hung every cache](bug-bulk-by-long-list.md)
- [A bulk update ends results that none of its rows belongs to](bug-bulk-update-ends-results.md)
- [A burst of notifications stalled other sessions' results](bug-burst-of-notifications.md)
- [A burst of silent connections stopped a home node](bug-connections-took-every-file.md)
- [A cache stayed with the second home after others had gone back](bug-cache-ignored-word-of-a-move-back.md)
- [A cache that had been stopped was no witness of set-back folders](bug-stopped-cache-no-witness.md)
- [A cache that had not joined the log failed every statement that also asked for the token](bug-token-at-an-unjoined-cache.md)
- [A cache that started while the mirror could not follow passed nothing through](bug-cache-that-cannot-join.md)
- [A cache that was down through a move went back to the abandoned home](bug-cache-down-through-a-move.md)
- [A cache that was stalled, cut off or joining missed its neighbour's write](bug-neighbour-missed-a-notice.md)
- [A cache was ready while it could pass nothing through](bug-ready-behind-waiting-homes.md)
- [A cache went on trusting a forgotten home node, and heard of no new one](bug-cache-lost-its-way-home.md)
- [A cache with no disk chose the abandoned home](bug-new-cache-chose-the-abandoned-home.md)
- [A cache's first bulk update got reads refused](bug-first-bulk-update-refused-reads.md)
- [A cache's key opens more than the manual said](bug-what-a-key-opens.md)
- [A cancelled write ran on, and committed](bug-lost-cancels.md)
- [A change of indexes left results stale for good, or stopped nodes](bug-inherited-rivals.md)
- [A change to the catalog could be announced only before the standby had it](bug-change-told-before-its-place.md)
- [A client hung if PostgreSQL died in the middle of a long row](bug-note-inside-a-row.md)
- [A client that read slowly lost its result after 19 minutes](bug-slow-reader-loses-its-result.md)
- [A cluster that was never ready, a replica that did not start, and a COPY that spun](bug-start-that-never-ended.md)
- [A cold site fails reads, and caches that come or go stall theirs](bug-cold-site-fails-reads.md)
- [A column named `update` got `25006` on every retry](bug-column-named-update.md)
- [A commit that the site could not see got `08006`](bug-hidden-commit.md)
- [A committed statement got the refusal of the one behind it](bug-refusal-of-the-next-group.md)
- [A copy of the disk from before home first ran fooled a new home node](bug-copy-from-before-the-first-seat.md)
- [A copy of the primary took over by answering first](bug-copy-answered-first.md)
- [A copy replaced a running primary whose slot had been dropped](bug-copy-beside-a-primary-without-its-slot.md)
- [A copy that ran as a primary took over with no promotion](bug-copy-took-over.md)
- [A COPY's early tag, and a timeout's code](bug-replies-of-a-copy-and-a-timeout.md)
- [A repeated poll, a save through a partition and an upsert can undo a commit (open)](bug-three-saves-past-the-rule.md)
- [A stale row was forgotten while its write was still under way](bug-mark-forgotten-under-a-write.md)
- [A write's rows and tags came before its commit](bug-replies-before-their-commit.md)
- [A custom setting became empty where it should have been reset](bug-custom-setting-reset-to-empty.md)
- [A cut inside a pipeline lost a confirmed setting or lock in silence](bug-state-lost-inside-a-pipeline.md)
- [A damaged head kept a cache from ever starting](bug-damaged-disk-head.md)
- [A damaged snapshot made a replacement fail in a loop](bug-damaged-snapshot.md)
- [A delete removed a row that had come back since its stale read](bug-deleted-row-that-came-back.md)
- [A direct writer's token crashed the Node helper, and no helper took one](bug-helpers-and-positions.md)
- [A direct writer's token got 22023 after a PostgreSQL process crashed](bug-direct-token-after-a-crash.md)
- [A domain that was named like a function gave wrong answers](bug-domain-named-like-a-function.md)
- [A domain's default kept `lastval()` from being carried](bug-lastval-beside-a-domain.md)
- [A first copy never ended while a long row kept getting new keys](bug-copy-chased-a-moving-row.md)
- [A first copy never ended while a small partition kept changing](bug-first-copy-never-ended.md)
- [A first copy never ended while long rows kept swapping their keys](bug-copy-of-swapped-keys.md)
- [A fix for long texts stopped home at any statement of 256 KB to 1 MB](bug-lexemes-that-could-not-change.md)
- [A function named as its table let rows past a policy](bug-names-in-functions.md)
- [A function that had just been made or changed wrote a stale value back](bug-call-of-a-new-function.md)
- [A function that runs any text ended its sessions](bug-function-that-runs-any-text.md)
- [A function that was called as a field was not followed](bug-function-as-field.md)
- [A function wrote a stale value back while the mirror started again](bug-call-while-the-mirror-is-empty.md)
- [A function's `SET TRANSACTION` ran on the standby and was lost](bug-standby-lost-set-transaction.md)
- [A good token got `22023` after a synchronous failover](bug-good-token-after-failover.md)
- [A good token got `22023` if its home node died between two failovers](bug-token-died-with-its-home-node.md)
- [A half-fetched portal could hang its session, or fail a transaction that only read](bug-portals-that-were-handed-over.md)
- [A harmless call got `40001` if a token came before it in its pipeline](bug-call-behind-a-token.md)
- [A healthy neighbour missed the first write through a cache](bug-first-notice-late.md)
- [A heartbeat failed for a minute after one stale read](bug-heartbeat-that-failed-for-a-minute.md)
- [A helper turned a saved write into an error](bug-helper-fails-a-saved-write.md)
- [A hidden `pg_class` pinned sessions for good, or kept them out](bug-more-hidden-catalogs.md)
- [A hidden catalog kept roles out, or made their writes look lost](bug-hidden-catalogs.md)
- [A home node died on a folder from which no program may run](bug-noexec-data-dir.md)
- [A home node set the upgraded successor aside, and stayed on the former primary](bug-successor-set-aside.md)
- [A home node that had missed the way back stopped the others](bug-way-back-missed.md)
- [A home node that had missed two restarts gave too low a token](bug-missed-two-restarts.md)
- [A home node that lost power held its locks for 15 minutes](bug-locks-of-a-powerless-home.md)
- [A home node that missed a failover and the upgrade after it wrote to the former primary](bug-missed-failover-and-upgrade.md)
- [A home node that restarted while it could not seal refused everything](bug-restart-without-a-seal.md)
- [A home node that waited for the third took every site down](bug-waiting-node-took-the-sites.md)
- [A home node that was turned away still ran the sites' statements](bug-turned-away-gateway.md)
- [A home node that woke ran writes that had been given up](bug-late-write-after-a-pause.md)
- [A home node whose election met a full disk never stood again](bug-election-never-held-again.md)
- [A home that was resumed from a snapshot of its memory went unnoticed](bug-resumed-from-a-snapshot.md)
- [A huge row was held whole, and one of over 1 GB was tried five times](bug-huge-rows.md)
- [A hung proxy kept the rows of a write that commits by itself locked](bug-hung-proxy-kept-rows-locked.md)
- [A job that read its 5 MB list again failed once for each changed row](bug-job-that-restarted-for-each-row.md)
- [A kept answer outlived a short-lived right, policy or partition](bug-answer-outlived-what-came-and-went.md)
- [A killed cache's write committed after its retry](bug-killed-caches-write-came-last.md)
- [A large commit crossed a thin link ten times and more](bug-large-commit-copies.md)
- [A leader that alone could not reach the promoted standby kept the lead](bug-leader-missed-a-failover.md)
- [A leader that the sites cannot reach goes on leading (open)](bug-leader-out-of-the-sites-reach.md)
- [A new leader took every table from the sites](bug-new-leader-withheld-every-table.md)
- [A leader that woke ended its successor's stream](bug-woken-leader-ended-the-stream.md)
- [A leader whose disk failed its reads kept the lead](bug-unreadable-disk-kept-the-lead.md)
- [A leader with a stalled disk, or no path to PostgreSQL, kept the lead](bug-leader-that-does-nothing.md)
- [A leader with damaged rows kept the lead](bug-damaged-leader.md)
- [A list that had lost a row counted as a second read of it](bug-list-that-lost-its-row.md)
- [A login outlived its right to a start-up parameter](bug-withdrawn-right-to-a-parameter.md)
- [A login trigger did not see the application's name](bug-login-trigger-and-the-name.md)
- [A login trigger's run was not treated as a transaction of its session](bug-the-run-of-a-login-trigger.md)
- [A lone home node did not take up `db` at a reload](bug-lone-node-ignored-db.md)
- [A lone replica took damage for a torn tail](bug-lone-torn-log.md)
- [A long copy could be given up again and again under updates of rows with long values](bug-copy-under-updates-of-long-rows.md)
- [A long open write keeps the mirror from making its slot](bug-open-write-delays-the-slot.md)
- [A long value beside a list ran a cache out of memory](bug-long-key-ranges.md)
- [A lost commit's token passed after a rebuild, if home's clocks had been ahead](bug-rebuild-after-fast-clocks.md)
- [A lost commit's token passed after a restore, if home's timestamps had been ahead](bug-restore-after-fast-clocks.md)
- [A lost commit's token was accepted after a rebuild](bug-tokens-after-rebuild.md)
- [A lost key could be shut out only by stopping the cluster](bug-lost-key-kept-its-connections.md)
- [A member without the owner's rights could unpublish a table](bug-unpublish-by-any-member.md)
- [A migration changed the type of a prepared statement's parameter](bug-parameter-retyped-by-a-migration.md)
- [A migration doubles the stream's lag for a moment](bug-migration-doubles-a-lag.md)
- [A mirror that has filled its disk may not start again](bug-mirror-outgrows-its-disk.md)
- [A multirange over an enum cost the slot](bug-ranges-of-labels.md)
- [A new lone home node refused caches that list three, and status did not say so](bug-lone-home-refuses-caches-in-silence.md)
- [A new serial column took over the counter of one that was rolled back](bug-counter-of-a-rolled-back-sequence.md)
- [A new session had its role's defaults of a moment ago](bug-defaults-of-a-moment-ago.md)
- [A new session whose token had expired met a policy from before its login](bug-expired-token-met-an-old-policy.md)
- [A new session's `regrole` literal meant the role that had had the name before](bug-old-role-in-a-shared-statement.md)
- [A node read some settings as something else, with no word](bug-settings-read-as-something-else.md)
- [A null was missing from a range without ends](bug-null-in-an-endless-range.md)
- [A parallel `pg_dump` with a token got `40001`](bug-parallel-dump-with-a-token.md)
- [A parameter that was used twice got another type than in PostgreSQL](bug-order-of-parameters.md)
- [A Parse was confirmed, and then failed](bug-parse-confirmed-and-failed.md)
- [A pasted `exclude` line mirrored the table that it named](bug-pasted-exclude.md)
- [A path in quotes, or tables without commas, were taken as written](bug-paths-and-tables-taken-as-written.md)
- [A path that narrowed under an open connection went unnoticed](bug-path-narrowed.md)
- [A paused home node kept its transactions' locks](bug-locks-of-a-paused-home-node.md)
- [A paused home node kept the locks of a role at its connection limit](bug-locks-of-a-role-at-its-limit.md)
- [A pipeline took a round trip for each query that home objected to](bug-pipeline-objections.md)
- [A pipelined read was answered for a tenant whose SET had been rolled back](bug-read-ahead-under-a-lost-setting.md)
- [A poll excused a write by the column that it sorted or selected by](bug-poll-by-the-column-that-is-written.md)
- [A poll that had lost over 64 rows excused a write to one of them](bug-poll-that-lost-many-rows.md)
- [A poll that showed another row counted as a second read](bug-poll-that-showed-another-row.md)
- [A pool saved a stale copy on another connection](bug-stale-copy-on-another-connection.md)
- [A pool's next connection missed what its own write had seen](bug-read-passed-a-write.md)
- [A pool's own next write passes for a commit that its read has missed](bug-own-commit-taken-for-a-missed-one.md)
- [A pooled connection kept old types, a setting, and another session's constant](bug-stale-types-and-computed-fields.md)
- [A prepared `use_token` failed whenever it was passed through](bug-token-call-in-postgres.md)
- [A procedure could not commit after a `Parse` and a `Flush`](bug-call-after-flush.md)
- [A promoted standby was ignored if it had not replayed an adoption](bug-standby-without-the-adoption.md)
- [Three ways past the record of servers](bug-past-the-record.md)
- [A provisional session was ended after its write had run](bug-two-judges-of-a-login.md)
- [A query of no table ran on an old catalog](bug-tableless-query-on-old-catalog.md)
- [A query over HTTP took 8 s to fail while PostgreSQL was silent](bug-http-login-outlasted-its-query.md)
- [A query that had begun to write got `72000`](bug-query-that-began-to-write.md)
- [A read at a neighbouring cache missed a write that was just confirmed](bug-neighbour-had-not-heard.md)
- [A read beside a cleared token missed its role's write](bug-cleared-token-beside-a-read.md)
- [A read had no answer 5 s after it was sent](bug-late-read-after-failovers.md)
- [A read missed a write through a cache that its site did not know](bug-write-through-an-unknown-cache.md)
- [A read of another table freed a batch's refused save](bug-batch-freed-by-another-table.md)
- [A read queued as the write that had its name before](bug-read-queued-as-a-write.md)
- [A read that came with its save freed the row](bug-read-that-came-with-its-save.md)
- [A read that had waited for home took over 5 s if home was lost again](bug-late-after-two-faults.md)
- [A read waited for as long as a standby's process was paused](bug-paused-backend-of-a-standby.md)
- [A rebuild took a replica's replay for a fast clock](bug-rebuild-took-replay-for-fast-clock.md)
- [A refusal that the client never heard excused its stale write](bug-refusal-that-nobody-heard.md)
- [A refused save of one row of a long list committed when it was sent again](bug-resent-save-from-a-long-list.md)
- [A refused value passed when it was sent again in a spelling that sites cannot read](bug-refused-value-in-another-spelling.md)
- [A rejected certificate, or a replica that the URL does not list, hid a promotion](bug-hidden-promotion.md)
- [A reload did not lower an open session's bound on staleness](bug-reload-missed-the-bound.md)
- [A repair never ended while a small partition kept getting a new file](bug-repair-never-ended.md)
- [A repair trusted the old rows, and lost a partition or missed a restore](bug-repair-trusted-old-rows.md)
- [A replacement with the wrong `postgres` setting spoiled the cluster](bug-wrong-upstream.md)
- [A replacement without its list founded a second database](bug-second-database.md)
- [A replacement's copy starts again after a stall, and a second crash keeps home out](bug-copy-starts-again.md)
- [A replica never came back after a brief disk error](bug-replica-that-never-closed.md)
- [A replica that had run on an old copy overwrote the newest folders](bug-forked-replica-overwrites.md)
- [A reset blanked a pinned session's `application_name`](bug-reset-blanked-the-name.md)
- [A restart forgot which standbys had outlived an adoption](bug-restart-forgot-a-standby.md)
- [A restarted home went back to the primary that it had left](bug-failover-forgotten.md)
- [A restore on a new machine left a folder that the node could not reach](bug-restore-left-a-closed-parent.md)
- [A restore through Tidemark kept tables out of the sites for an hour](bug-restore-held-the-mirror-back.md)
- [A retry failed while its table was out of the site](bug-retry-while-a-table-is-copied.md)
- [A retry that had read again got a second `40001`](bug-retry-refused-again.md)
- [A retry that read and wrote in one pipeline kept failing](bug-pipelined-retry-kept-failing.md)
- [A retry that sought its row by a unique column failed for 10 s](bug-retry-by-a-unique-column.md)
- [A retry's read-only snapshot was stale, and counted as fresh](bug-snapshot-that-passed-for-fresh.md)
- [A returning home node took the whole cluster back to the former primary](bug-returning-node-moved-the-cluster.md)
- [A role ran on plans that another role had made](bug-plans-of-another-role.md)
- [A role that may not call `set_config` or `version` was locked out](bug-locked-out-by-withdrawn-functions.md)
- [A role that was changed and put back between two looks was missed](bug-role-changed-and-put-back.md)
- [A role's default for the bound on staleness was dropped in silence](bug-own-settings-as-defaults.md)
- [A routine ran with another tenant's types](bug-types-of-another-tenant.md)
- [A routine's outdated plan answered for every session](bug-answer-of-an-outdated-plan.md)
- [A row kept a label that had gone to another, if home reconnected before its commit](bug-label-reused-across-a-reconnect.md)
- [A row that an insert had just collided with was missed](bug-collision-missed.md)
- [A row that was loaded outside a transaction undid a commit](bug-read-outside-a-transaction.md)
- [A running home node did not learn of a successor on the same timeline](bug-successor-not-learned.md)
- [A savepoint that the site had made was lost with a refusal](bug-savepoint-lost-with-a-refusal.md)
- [A seed was lost with the function that set it, and `isn_weak` stayed on a shared connection](bug-seed-of-a-passing-function.md)
- [A session got the rights of any role that later had its role's name](bug-role-held-by-name.md)
- [A session got what a login trigger had set for an earlier login](bug-login-trigger-of-an-earlier-login.md)
- [A session lost its role when its settings were restored](bug-role-lost-on-restoring.md)
- [A session timed out as idle between a Flush and its Sync](bug-flushed-session-timed-out.md)
- [A session's own token was refused after two failovers in quick succession](bug-foreseen-token-outlived-its-server.md)
- [A SET LOCAL ROLE that the site followed was replayed by name](bug-local-role-replayed-by-name.md)
- [A setting in two spellings showed another tenant's rows](bug-setting-in-two-spellings.md)
- [A setting that its library refused failed later queries](bug-setting-refused-by-a-library.md)
- [A setting that names an object broke its session for good](bug-setting-that-needs-a-role.md)
- [A setting that was set to its default followed a reload](bug-setting-equal-to-its-default.md)
- [A setting was lost in silence if the code that made it showed no sign](bug-unread-code-without-signs.md)
- [A short `statement_timeout` failed a statement that had finished](bug-review-under-a-short-timeout.md)
- [A short stall of a gateway failed the writes in its queue](bug-queued-writes-and-a-stalled-gateway.md)
- [A silent primary passed for a running one, and the caches did not move](bug-silent-primary-passed-for-unfenced.md)
- [A simple query with its own `COMMIT` started late](bug-query-with-its-own-commit.md)
- [A site confirmed a commit that PostgreSQL never made](bug-commit-confirmed-in-site.md)
- [A site joined a later catalog with earlier rows](bug-catalog-ahead-of-rows.md)
- [A site kept what an older session read under a policy that had been edited by hand](bug-old-policys-answer-was-kept.md)
- [A site lacked the rows that were in a short-lived partition](bug-partition-that-came-and-went.md)
- [A site missed a short change of offset, and an update of the zone files](bug-zones-behind-the-server.md)
- [A site ordered text otherwise than a server whose locale had been edited](bug-edited-locale.md)
- [A site ran its own code for a built-in function that had been replaced](bug-replaced-built-ins.md)
- [A site ran the built-in to_jsonb where the database had its own](bug-row-overloads.md)
- [A site read some texts as another version of PostgreSQL does](bug-versions-read-differently.md)
- [A site served the row that a short-lived policy hid](bug-policy-that-came-and-went.md)
- [A site's own checks cost a session its connection, and then its life](bug-checks-took-a-sessions-connection.md)
- [A site's standby confirmed a commit that a failover then lost](bug-site-standby-confirms-commits.md)
- [A slot was left behind, to fill the disk](bug-slots-left-behind.md)
- [A slow but steady reader was cut off as a stalled one](bug-slow-reader-taken-for-stalled.md)
- [A slow write got `08007` when only home's probe had stalled](bug-stalled-probe-gave-up-a-write.md)
- [A slower request put an older token back in the cookie](bug-slow-response-lowers-the-cookie.md)
- [A stale outer join, or an empty read by an expression, let a duplicate in](bug-rows-that-were-not-there.md)
- [A stale read made an ORM drop a save, or make a duplicate](bug-stale-read-decided-a-write.md)
- [A stale row could be saved once its partition was detached](bug-save-to-a-detached-partition.md)
- [A stale save passed after its cache had skipped part of the log](bug-save-after-a-skipped-log.md)
- [A stale value passed in another spelling, and a batch passed after one refusal](bug-first-copy-in-another-spelling.md)
- [A stall of a second or two got reads refused](bug-short-stall-refused-reads.md)
- [A standby counted as dead between two of the watch's connections](bug-standby-between-connections.md)
- [A standby was used whatever its own settings were](bug-standby-with-unsafe-settings.md)
- [A standby with one more stop word gave other search results](bug-standby-with-other-stop-words.md)
- [A standby with other dictionary files gave other search results](bug-standby-with-other-synonyms.md)
- [A standby's address moved to a copy, which passed for a promotion](bug-moved-standby-passed-for-promoted.md)
- [A standby's stale read of a partition undid a commit](bug-standby-read-of-a-partition.md)
- [A statement for which nothing was running was excused from its 5 s](bug-stalled-statement-excused.md)
- [A statement got `57P03`, which is the error of a login](bug-statement-got-a-logins-error.md)
- [A statement that waited for its permit passed for one that was running](bug-unpermitted-statement-was-excused.md)
- [A statement waited for as long as its server process was stopped](bug-statement-of-a-stopped-process.md)
- [A steady lag of just over a second sent every read to PostgreSQL](bug-steady-lag-of-a-second.md)
- [A steady lag of over a second stopped every copy and repair](bug-lag-stopped-repairs.md)
- [A stopped process was not examined in a full pool, or after one failure](bug-stopped-process-was-examined-once.md)
- [A stopped process went unnoticed after a Flush, or in a full pool](bug-stopped-process-went-unexamined.md)
- [A stray backslash in a configuration file could print a password](bug-joined-line-showed-a-password.md)
- [A superuser's `postgres setup` handed over every role's verifier](bug-verifiers-handed-over-unasked.md)
- [A table that lost its key refused updates for the whole of an index build](bug-updates-refused-during-an-index-build.md)
- [A table that was taken out came back](bug-taken-out-came-back.md)
- [A table with a value that the mirror cannot hold was said to await its copy](bug-suspended-table-said-to-await-its-copy.md)
- [A tenant that was changed under a computed name stayed the same in the site](bug-computed-name-of-a-default.md)
- [A test of `lastval()` failed by chance](bug-test-of-a-last-value.md)
- [A test of clearing a token depended on how fast it ran](bug-test-of-a-cleared-token.md)
- [A test of outcomes took a rightful `40001` for a fault](bug-refusals-in-random-pipelines.md)
- [A token of over 10,000 bytes could not log in](bug-long-token-refused.md)
- [A token was ignored once a transaction had its snapshot](bug-token-newer-than-snapshot.md)
- [A transaction could last twice its `transaction_timeout`](bug-timeout-began-again.md)
- [A transaction had a snapshot that the site did not know of](bug-snapshot-taken-unseen.md)
- [A transaction on a lagging standby kept a right that had been withdrawn](bug-standby-kept-a-withdrawn-right.md)
- [A transaction on a standby showed states that never existed](bug-standby-snapshot-outlived-a-migration.md)
- [A transaction showed the error of a view that no survey had judged](bug-error-of-a-brief-view.md)
- [A transaction that had asked for `lastval()` could not be prepared](bug-lastval-and-two-phase-commit.md)
- [A transaction that had been rolled back got `08007`](bug-doubt-after-rollback.md)
- [A transaction that was open across a repair left a value that was never committed](bug-writer-open-across-a-repair.md)
- [A transaction that was sent whole could get 40001](bug-whole-transaction-split.md)
- [A transaction undid a commit that had already returned](bug-stale-read-written-back.md)
- [A transaction's `now()` is the time of its hand-over (open)](bug-transaction-begins-late.md)
- [A transaction's own lock blocked its second look](bug-own-lock-blocked-a-second-look.md)
- [A transaction's own token claimed writes that its snapshot lacked](bug-own-token-beyond-snapshot.md)
- [A trial promotion of the second home's standby moved the caches](bug-trial-promotion-moved-the-caches.md)
- [A trigger that was made while a lone write waited undid a commit](bug-trigger-behind-a-lone-write.md)
- [A trigger's `IF ... THEN UPDATE` undid a commit](bug-branch-of-a-trigger.md)
- [A TRUNCATE under a join halted a cache](bug-index-put-back.md)
- [A type that was made just before a reading of the catalog was not watched](bug-renamed-type-unseen.md)
- [A user's function made a built-in one of its name seem steady](bug-overloaded-built-ins.md)
- [A value with "current_setting" in it can end a session (open)](bug-data-that-names-current-setting.md)
- [A very long Parse stalled home, and failed](bug-long-parse-stalled-home.md)
- [A view that named a new custom setting cost sessions their connections](bug-named-setting-cost-a-connection.md)
- [A virtual column lost its collation](bug-virtual-column-lost-its-collation.md)
- [A waiting home left a slot on its standby, and filled that server's log](bug-second-home-burdened-its-standby.md)
- [A watch whose query was refused noticed no failover](bug-blind-watch.md)
- [A WITH query hid the system view that it read](bug-with-hides-catalog.md)
- [A withdrawn token admitted new sessions for 9 s](bug-withdrawn-token-admitted.md)
- [A write after a skipped `Query` was dropped](bug-skipped-query.md)
- [A write got `53000` in a queue that moved, because its new connection was slow to come](bug-slow-login-in-a-moving-queue.md)
- [A write in doubt replaced its role's later write, if either was `SELECT f()`](bug-query-in-doubt-came-last.md)
- [A write in doubt started late, and replaced a write of another role](bug-late-write-replaced-anothers.md)
- [A write replaced a new row that a stale list had lacked](bug-row-that-a-list-lacked.md)
- [A write that ended just at its timeout got no ReadyForQuery](bug-late-timeout-hung-a-held-write.md)
- [A write that had waited for PostgreSQL got its error after 5 s](bug-doubt-outlasted-the-deadline.md)
- [A write that lies in a stopped server process's socket starts late](bug-write-in-a-stopped-servers-socket.md)
- [A write that should have been skipped was run](bug-skipped-write-ran.md)
- [A write was confirmed by a primary that had just been replaced](bug-write-on-a-replaced-primary.md)
- [A write was described with a column's old type](bug-write-described-from-old-schema.md)
- [A write whose connection to PostgreSQL was lost replaced its client's next write](bug-write-in-doubt-came-last.md)
- [A wrong SCRAM proof led to a request for the password](bug-wrong-proof-asked-for-the-password.md)
- [A zero byte in an HTTP request added parameters to home's login](bug-zero-bytes-in-a-login.md)
- [Access outlived its revocation](bug-access-outlives-revocation.md)
- [After 100,000 refusals, a full disk gave 08007](bug-refusals-of-a-full-disk.md)
- [After `pg_upgrade`, a home node that had missed a failover used the former primary](bug-failover-missed-after-an-upgrade.md)
- [After a clock had been wrong for 2 s, `now()` stayed wrong for hours](bug-now-stayed-ahead.md)
- [After a failover, a token did not cover its write](bug-position-of-another-server.md)
- [After a reset in a `DO`, `application_name` was empty](bug-name-blank-after-a-block.md)
- [After a reset in a routine, `application_name` was empty](bug-name-blank-after-a-routine.md)
- [After a reset, `application_name` was empty until the transaction ended](bug-name-blank-until-the-commit.md)
- [After a restore, the mirror waited until somebody wrote](bug-idle-restore.md)
- [After a stale total, a write to an untouched row was refused (partly open)](bug-refusal-of-an-untouched-row.md)
- [After a trial promotion, caches still came to use the trial server](bug-tie-between-homes-passed-for-a-move.md)
- [After an adoption and a removal, a promoted standby was ignored](bug-erased-adoption.md)
- [After DROP COLUMN, deleted rows came back](bug-index-on-a-dropped-column.md)
- [After one failed sync, the built-in database confirmed writes on a log with a hole](bug-sync-that-failed-once.md)
- [After the steps for a leaked key, the next `user add` deleted every user](bug-user-add-deletes-users.md)
- [An address moved to a lower timeline, or to a server that refused home, and the old server stayed in use](bug-address-moved-unnoticed.md)
- [An address moved to a standby, and the old primary stayed in use until after the promotion](bug-address-moved-to-a-standby.md)
- [An address moved to another server, and home used both](bug-address-moved.md)
- [An application's name beyond ASCII was not PostgreSQL's](bug-a-name-beyond-ascii.md)
- [An edit of stop words under a running server went unseen](bug-stop-words-edited-under-a-server.md)
- [An election on a full disk kept a home node from ever starting again](bug-election-on-a-full-disk.md)
- [An enum label that was added, written and renamed unseen stayed misspelt](bug-label-renamed-unseen.md)
- [An error reached the client ahead of its token](bug-error-ahead-of-token.md)
- [An expired server certificate replaced the good one](bug-expired-certificate-replaces-a-good-one.md)
- [An old primary was used while its successor turned home away](bug-successor-out-of-reach.md)
- [An old trace that was erased late hid a new one](bug-traces-erased-late.md)
- [An ordinary audit trigger got sessions ended](bug-audit-trigger-ended-sessions.md)
- [An owner who may not use PL/pgSQL could not drop a column through Tidemark](bug-owner-without-plpgsql.md)
- [An unreadable users file shut nobody out in front of PostgreSQL](bug-unreadable-users-in-front.md)
- [An update of an unused column ended a result, in a table of over 63 columns](bug-late-columns-end-results.md)
- [An upgrade threw the mirror away](bug-upgrade-threw-the-mirror-away.md)
- [Another session's new function ended a session, or failed its commit](bug-anothers-function.md)
- [Another tenant's answer counted as a second read](bug-reread-under-other-settings.md)
- [Any bug in the executor halted a cache](bug-executor-failure-halts-cache.md)
- [Any home certificate could join, and a replaced node displaced its successor](bug-who-is-a-home-node.md)
- [At its role's connection limit, a login skipped the login trigger](bug-a-full-role-skipped-its-login-trigger.md)
- [At the limit on connections, /healthz was closed without an answer](bug-full-node-fails-its-probes.md)
- [Behind the shipped balancers, a slow download was cut off](bug-balancers-hid-a-slow-reader.md)
- [Caches served a lost history after home went back](bug-home-goes-back.md)
- [Clients that asked for their ids starved the others](bug-asking-for-ids-starved-the-pool.md)
- [Code that ran after the last look, or that no call named, undid a commit](bug-code-after-the-last-look.md)
- [Common ways to write a config file silently meant something else](bug-config-lines-that-mean-something-else.md)
- [Disabling a trigger ended healthy sessions](bug-disabled-trigger-ended-sessions.md)
- [Each home pod of the chart had the keys of all three](bug-chart-shared-home-keys.md)
- [Each pause of a standby made the next read wait four times as long](bug-second-pause-of-a-standby.md)
- [Each short cut from PostgreSQL left an idle process there](bug-cuts-left-idle-processes.md)
- [Every role saw every other role's statements](bug-statements-of-other-roles.md)
- [Every write waited 2 s for a neighbour that was gone](bug-writes-waited-for-a-dead-neighbour.md)
- [Extensions changed rows of which the stream said nothing](bug-rows-that-change-unseen.md)
- [Far sites could not reach a home node at its second address](bug-second-address.md)
- [Five more polls counted as a second read of a row that they had lost](bug-polls-that-still-excused-a-write.md)
- [Followers' gateways asked for no seal](bug-followers-asked-for-no-seal.md)
- [For a minute after a start, a site missed a short change of offset](bug-zones-at-the-start.md)
- [Forwarded requests were cut short, or changed by another client](bug-forwarded-requests-cut-or-changed.md)
- [Forwarding and the site's standby stayed with a home that was gone](bug-left-at-the-first-home.md)
- [Garbage passed for a full heap, and cost the slot](bug-garbage-cost-the-slot.md)
- [Heartbeats took a third of a core in a database with 10,000 views](bug-heartbeats-of-a-large-catalog.md)
- [Home altered its publication without end, and missed that it was widened](bug-publication-options.md)
- [Home could not read an EC key, or one in PKCS #1](bug-keys-that-home-could-not-read.md)
- [Home could not unpublish a table, and `status` did not say why](bug-publication-of-another-owner.md)
- [Home kept the text of every statement that a transaction had closed](bug-closed-statements-stayed.md)
- [Home nodes of two releases did not refuse each other](bug-mixed-releases.md)
- [Home opened more connections than the manual allows](bug-own-connections.md)
- [Home went back to a primary whose successor's timeline was no later](bug-replaced-primary-revived.md)
- [Home wrote to the old primary for 30 s after the URL's name had moved](bug-name-kept-for-thirty-seconds.md)
- [In an upgrade from 0.2.0, a user could miss a write despite a token](bug-token-of-an-older-release.md)
- [In the built-in database, `now()` lay before writes that a read had to reflect](bug-now-behind-home.md)
- [In the built-in database, `now()` was old just after a freeze](bug-now-after-a-freeze.md)
- [Installing `hstore` turned the standby off, with no reason in `status`](bug-hstore-turned-the-standby-off.md)
- [Installing `postgis_topology` turned the standby off](bug-topology-turned-the-standby-off.md)
- [JDBC stored dates with day and month swapped](bug-half-a-date-style.md)
- [Kept answers about the catalog outlived a tablespace's renaming](bug-renamed-tablespace.md)
- [Kept answers outlived a change to a collation or a type that PostgreSQL came with](bug-altered-built-ins.md)
- [Kept answers outlived the renaming of a table that a regclass named](bug-names-of-objects.md)
- [Lock waiters held up writes that needed none of their locks](bug-lock-waiters-and-triggers.md)
- [Logins waited 4 s for a home node that had fallen silent, while two others served](bug-login-waited-for-a-silent-node.md)
- [Long errors ran home out of heap](bug-long-errors-killed-home.md)
- [New logins wait while many known ones are tried again](bug-new-logins-behind-known-ones.md)
- [New sessions lost their name to a routine that was older than they were](bug-remembered-login-missed-a-reset.md)
- [New sessions ran a statement that was parsed before a migration](bug-statement-of-a-dead-session.md)
- [Nodes kept every stream that they had read](bug-streams-never-closed.md)
- [Nodes that could not reach the leader said that they were ready](bug-misleading-readiness.md)
- [On a standby, a query had the wrong timeout](bug-timeouts-on-a-standby.md)
- [One archived table took every table out of the sites](bug-archived-table.md)
- [One bad block on the mirror's leader kept every replacement out](bug-bad-block-kept-replacements-out.md)
- [One client's hang-up stalled all writes of its role](bug-hang-up-stalled-its-role.md)
- [One commit killed every home node, and again at each restart](bug-commit-outgrew-the-heap.md)
- [One deeply nested jsonb value broke the mirror of every table](bug-deep-json-broke-the-mirror.md)
- [One home node that lost PostgreSQL stopped a role's writes everywhere](bug-doubt-of-a-cut-off-node.md)
- [One late answer shrank a link to 128 KB a second](bug-late-answer-shrank-a-link.md)
- [One locked table took every view out of the sites until the next migration](bug-views-stayed-out.md)
- [One long statement within the limit killed a cache](bug-long-text-killed-a-cache.md)
- [One overloaded cache kept home's link busy, and cut off other sites](bug-flood-of-streams.md)
- [One refusal and a poll freed the save of a row that had left it](bug-refusal-that-freed-lost-rows.md)
- [One role at its connection limit kept others from the pool](bug-one-roles-limit.md)
- [One table's rewrite delays every seal](bug-rewrite-delays-every-seal.md)
- [One virtual column sent all views and policies home](bug-id-beyond-16-bits.md)
- [Ordinary names sent every call of a query to PostgreSQL](bug-ordinary-names-passed-through.md)
- [Ordinary settings stopped the mirror, and nothing said why](bug-stopped-by-a-setting.md)
- [Our statement inside a migration ran operators from the search path](bug-search-path-in-a-migration.md)
- [Paused downloads made a fast client's requests fail](bug-paused-downloads-failed-a-fast-one.md)
- [pg_upgrade refuses the slot](bug-pg-upgrade-refuses-the-slot.md)
- [Pinned sessions gave way too seldom, too soon, and in vain](bug-pinned-sessions-gave-way-wrongly.md)
- [Prepared statements lived longer or shorter than in PostgreSQL](bug-statement-lifetimes.md)
- [Queued writes got `08006` after 5 s, with no fault](bug-queued-writes-and-a-stalled-cache.md)
- [Quiet streams used up the windows of forwarded bodies](bug-quiet-streams-kept-their-room.md)
- [Reading the titles of wide rows halted the neighbouring cache](bug-unbounded-neighbour-replies.md)
- [Reads that fall back, and a comparison, slow the writes](bug-comparison-starves-writes.md)
- [Removal took away an identity that the user's row filter needed](bug-identity-under-a-row-filter.md)
- [Replicas that were each restored parted ways, and lost confirmed writes](bug-restored-replicas-part.md)
- [Resetting a setting with an unusual name halted home](bug-unusual-name-halted-home.md)
- [Rival relays appeared while a new leader caught up](bug-rival-relays.md)
- [Rows left with no token while home's role could not connect](bug-rows-without-token.md)
- [Sessions that logged in together shared one run of a login trigger](bug-one-run-of-a-login-trigger-for-many.md)
- [Sessions whose tokens had expired were starved, or ended without need](bug-expired-tokens-starve-sessions.md)
- [Setting a home node's clock forward stopped its running statements](bug-clock-step-stopped-statements.md)
- [Setting a password to what it already was refused logins, and ends sessions](bug-same-password-new-salt.md)
- [Several kinds of write still went to PostgreSQL with their commit](bug-more-writes-went-with-their-commit.md)
- [SIGHUP killed a node that was starting](bug-early-reload-killed-a-node.md)
- [Sites misread two kinds of view](bug-misread-views.md)
- [Sites missed an `UPDATE` of `pg_aggregate`](bug-catalog-edited-by-hand.md)
- [Sites missed an `UPDATE` of `pg_policy`](bug-policy-edited-by-hand.md)
- [Six corners in which a site's value differed from PostgreSQL's](bug-corners-of-values.md)
- [Six kinds of overwriting passed the second look](bug-overwrites-that-passed.md)
- [Small gaps in tokens](bug-tokens-of-held-sessions.md)
- [SQL's `CLOSE` did not find a portal whose rows a site had all sent](bug-close-of-a-spent-portal.md)
- [State that unread code had made was lost in silence](bug-hidden-setting-lost-in-silence.md)
- [Statements failed for 10 s more after a lost zone's standby had been promoted](bug-dial-outlasted-a-failover.md)
- [Statements hung when PostgreSQL's machine went silent](bug-silent-postgres-hangs-statements.md)
- [Temporary objects, and other tables' migrations, took untouched tables out of the sites](bug-withheld-for-nothing.md)
- [Ten shortcuts let a stale read undo a commit](bug-stale-reads-that-were-excused.md)
- [Tests that failed by chance](bug-tests-that-failed-by-chance.md)
- [Tests that had been made looser](bug-tests-that-were-loosened.md)
- [Texts and plans filled a cache's heap, outside its budgets](bug-memory-of-each-loop.md)
- [The simulator's two servers were one run](bug-model-servers-shared-a-run.md)
- [The benchmark called answers wrong that were not](bug-benchmark-blamed-right-answers.md)
- [The built-in database divided integers where PostgreSQL divides numerics](bug-built-in-order-of-parameters.md)
- [The built-in database ignored the token for "all that is saved" in a snapshot](bug-fresh-token-in-a-snapshot.md)
- [The built-in database read a text under another type than its client was told](bug-told-parameter-types.md)
- [The built-in database started on earlier copies of its folders, and said nothing](bug-set-back-disks.md)
- [The built-in database started writes that their sites had given up](bug-late-write-in-the-built-in-database.md)
- [The check of overwrites let through what it did not recognise](bug-writes-that-were-not-recognised.md)
- [The cache's own migration hid one that a read had missed](bug-migration-hidden-by-the-caches-own.md)
- [The check of stale reads slowed sessions that never wrote, and sent reads home](bug-busy-reads-were-slow.md)
- [The checker allowed 15 s and reported 5](bug-checker-allowed-late-answers.md)
- [The checker placed every commit wrongly once bare positions had become safe](bug-checker-took-a-bare-position.md)
- [The clients and recipes lost tokens](bug-clients-lost-tokens.md)
- [The count of refused reads was wrong in both directions](bug-refused-reads-miscounted.md)
- [The Django recipe took a connection for every request](bug-django-held-a-connection.md)
- [The fault check could not see a pool miss its own write](bug-check-never-read-on-another-connection.md)
- [The first copy of a table with long values ran home out of memory](bug-sorted-copy-of-long-values.md)
- [The HTTP port cut off a steady upload or download](bug-slow-http-body-was-cut-off.md)
- [The manual's advice after 08007 could apply a write twice](bug-unsafe-advice-on-unknown-outcomes.md)
- [The mirror did not verify a server that the pool refused, and the pool refused servers that the mirror took](bug-two-sets-of-tls-rules.md)
- [The only writer of a table got 40001 after reading it on a standby](bug-sole-writer-refused-after-a-standby.md)
- [The pool kept a check that had been edited by hand](bug-pool-kept-an-edited-check.md)
- [The pool kept a policy or a trigger that had been edited by hand](bug-pool-kept-an-edited-policy.md)
- [The pool kept a time zone's old rules for good](bug-pool-kept-old-zones.md)
- [The pool's own queries waited for a safe snapshot](bug-own-queries-were-deferrable.md)
- [The pool's own SQL ran another role's operator](bug-pool-ran-others-operators.md)
- [The pool's own statements ran with a tenant's rights](bug-restoring-with-the-wrong-rights.md)
- [The Python and Java helpers lost the token of a read](bug-helper-missed-a-read.md)
- [The Rails recipe held a connection that its action needed](bug-rails-held-a-connection.md)
- [The recipes lost the token on most ways out of a request](bug-recipes-lost-the-cookie.md)
- [The self-check and `verify` never read a secondary index](bug-indexes-never-checked.md)
- [The simulator asked a new cache to know that a function only reads](bug-ledger-asked-too-much-of-a-new-cache.md)
- [The simulator's paused home counted as no fault](bug-pause-was-no-fault.md)
- [The site ran set_config for a role that had lost it](bug-withdrawn-set-config.md)
- [The slot could fill PostgreSQL's disk while home ran without a leader](bug-slot-without-a-leader.md)
- [The slot of a role that lost REPLICATION stayed, and held WAL](bug-slot-of-a-role-without-replication.md)
- [The Spring recipe lost a body that was written after its request's thread had left](bug-spring-late-body.md)
- [The tests of a stopped process raced a signal and the pool](bug-test-of-a-stopped-process.md)
- [The text of a view or a policy was not checked for routines](bug-routines-in-views.md)
- [The tools read only the first certificate of `--ca`](bug-tools-read-one-authority.md)
- [The tools said nothing of a listed host that they could not reach](bug-unreachable-host-unreported.md)
- [Three flaws in what follows a stale poll (open)](bug-retries-after-a-stale-poll.md)
- [Three guesses about login triggers were wrong](bug-login-triggers-taken-on-trust.md)
- [Three HTTP queries of short rows ended a cache](bug-http-rows-exhaust-the-heap.md)
- [Three migrations failed although they were sent through Tidemark](bug-forbidden-migrations.md)
- [Three more corners in which a value differed from PostgreSQL's](bug-three-more-corners.md)
- [Three more ways in which a recipe lost the token](bug-recipes-last-three-ways.md)
- [Three set-back replicas served clients before a cache had stopped them](bug-listening-ended-early.md)
- [Three small differences from a direct connection (open)](bug-small-differences-of-sessions.md)
- [Three tests rested on one read staying in the site](bug-tests-of-the-source.md)
- [tidemark.queries showed some values to every role](bug-values-in-the-queries-view.md)
- [Tokens and staleness bounds were lost in statements that were passed through](bug-own-settings-passed-through.md)
- [Truncating many tables stalled every other](bug-truncations-stalled-the-seal.md)
- [Two alerts took WAL positions for microseconds, and a wrong answer had none](bug-alerts-took-positions-for-times.md)
- [Two faults of the operator's tools, after a full disk and after a restart](bug-after-a-full-disk-or-a-restart.md)
- [Two fixes of `setup` broke restoring a dump, and gave the publication to a stranger](bug-setup-marked-and-chose-wrongly.md)
- [Two recipes lost the token away from the request's own thread or fiber](bug-recipes-off-the-requests-thread.md)
- [Two rights that a pooled session did not have as PostgreSQL gives them](bug-rights-that-the-pool-cannot-mirror.md)
- [Two rows that swapped a value passed for unchanged](bug-swapped-values.md)
- [Two serializable transactions took the same seat](bug-seat-booked-twice.md)
- [Two small faults that came with other fixes](bug-lock-and-idle-cancel.md)
- [Under an overload of reads, Rails confirmed a write and set no cookie](bug-hand-over-shed.md)
- [What a login trigger had made passed to other sessions](bug-what-a-login-trigger-made.md)
- [What a login trigger had set unseen passed to other sessions](bug-what-a-login-trigger-hid.md)
- [Where `pg_roles` was hidden, every write pinned its session](bug-hidden-roles-pinned-sessions.md)
- [Where the built-in database differs from PostgreSQL](bug-built-in-differences.md)
- [While the mirror could not follow a restarted server, replies were slow and one token failed](bug-server-that-is-not-followed.md)
- [With a helper, an application missed writes that it saw without one](bug-helpers-worse-than-none.md)
- [With many roles or policies, each temporary table delayed the seals](bug-temporary-tables-and-many-roles.md)
- [With over 32 schemas, a transaction that had written read nothing in the site](bug-many-schemas.md)
- [With the nginx rules, one visitor stopped all of a site's writes](bug-long-head-stopped-nginx.md)
- [With the shipped nginx rules, one POST ran 11 times](bug-redirect-ran-a-post-again.md)
- [Without a locale, `--exclude bücher` excluded nothing](bug-arguments-without-a-locale.md)
- [Without TLS, two caches of one name make their site unready (open)](bug-twin-cache-without-tls.md)
- [Writers were refused while a far transaction held their row](bug-row-of-a-far-transaction.md)
- [Writes and settings that the pool's scan did not see](bug-unseen-writes-and-settings.md)
- [Writes failed after a standby had given only a query's first row](bug-first-row-from-a-standby.md)
- [Writes were refused on one gateway while the others' queues moved](bug-writes-starved-on-one-gateway.md)
- [Awaited transactions held up other writes](bug-awaited-transactions-held-up-others.md)
- [A read passed its own write to a new partition](bug-early-pass-of-unpublished-partition.md)
- [A Query that showed the token ended its session](bug-end-of-a-statement.md)
- [A strong read was answered just after home was paused](bug-pause-that-had-not-begun.md)

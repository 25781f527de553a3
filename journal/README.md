# The journal

Each file records one design decision or [one bug](bugs.md). A decision has the problem, the options that were tried with their numbers, the
choice, and what went wrong. A file describes the code as it was when the decision was made, so its figures
and names may be out of date. [The manual](../README.md#documentation) describes today's product. To follow the
main line, read [the job](job-and-target.md), [the baseline](baseline.md), [held rows](held-rows.md) and
[the mirror](mirror-and-seals.md).

Language models wrote Tidemark and this journal. Where an entry speaks of a tester or a reviewer, that was another such
model, which had not written the code in question.

## The job and its measure

- [The job, and the number to chase](job-and-target.md)
- [The baseline](baseline.md)
- [Checking answers while measuring speed](checking-answers.md)

## In front of PostgreSQL

- [The mirror and its seals](mirror-and-seals.md)
- [Noticing a change to the catalog without reading it](tripwires.md)
- [Learning of the catalog's changes from the stream](catalog-in-the-stream.md)
- [Reading a large catalog by parts](catalog-by-parts.md)
- [What a migration costs among thousands of tables](a-migration-among-thousands.md)
- [The time of a seal, and whether a mirror needs Raft](time-of-a-seal.md)
- [The mirror's write path](write-path.md)
- [A mirror without a quorum](a-mirror-without-a-quorum.md)
- [Finding the home nodes, and replacing one](finding-home-nodes.md)
- [Full size in front of PostgreSQL](full-size-in-front.md)
- [Surviving failures at full size](surviving-full-size.md)
- [The brief's whole load](the-brief-s-whole-load.md): five busy sites, and where the time goes
- [Backlogs under heavy writing](backlogs.md)
- [Sorting the first copy](first-copy.md)
- [References in secondary indexes](references.md)
- [Keeping the application's migrations working](doing-no-harm.md)
- [Failovers, restores and the tokens that cross them](failover-and-restore.md)
- [Agreeing on offsets without a quorum](agreeing-on-offsets.md)
- [Upgrading with two clusters](two-clusters.md), and [the formats that they share](workings/shared-formats.md)
- [Sharing the gateways' work, and waiting one's turn](sharing-the-gateways-work.md)
- [The cost of a write, and the gateway's threads](cost-of-a-write.md)
- [Telling the site which commit a reply confirms](naming-a-commit.md)
- [Adopting a primary: what tells a copy of its disk from the real one](adopting-a-primary.md)
- [The record of a cluster's servers](the-record-of-servers.md)
- [A new home node needs a witness](a-new-node-needs-a-witness.md)
- [Large transactions in PostgreSQL](large-transactions.md)
- [What a bulk update costs the other tables](behind-the-sender.md)
- [Drafting a large transaction before its commit](drafts.md)
- [The memory of a seal](memory-of-a-seal.md)
- [Attempts at six bugs that stay open](unmended-harms.md)
- [Comparing the mirror with PostgreSQL](compare-and-repair.md)
- [A mirrored table through a migration](surviving-change.md)
- [Long values beside a counter](long-values.md)
- [Proving that a site answers as PostgreSQL would](proving-a-read.md)
- [Keeping PostgreSQL's answers](kept-answers.md)
- [Ending a kept answer only by writes to what it read](narrowing-kept-answers.md)
- [A standby in the site](standby-in-the-site.md)
- [One era for a transaction on a standby](one-era-for-a-transaction.md)
- [Collations](collations.md)
- [Whose rules of time zones](time-zones.md)
- [Times that a zone skips](skipped-times.md)
- [Resuming the mirror before the sites' proofs run out](resuming-the-mirror.md)
- [Changing the leader before the sites' proofs run out](changing-the-leader.md)
- [A follower that is ready to lead](a-follower-that-is-ready.md)
- [Passing statements through to PostgreSQL](pass-through.md)
- [The gateway's layout](gateway-layout.md)
- [Who ends the server processes of a gateway that has stalled](a-stalled-gateways-processes.md)
- [A listed standby that refuses home](a-standby-that-refuses-home.md)
- [Why the fault check missed late writes, and what it judges now](judging-the-order-of-writes.md)
- [Lost commits that no node can tell from an ordinary day](what-no-node-can-tell.md)
- [Cancelling and terminating by the process id of a login](signals-by-a-logins-id.md)
- [A range of timestamps for each history of the built-in database](ranges-of-timestamps.md)
- [A chain of marks: no cache mixes the two logs of a resumed home](a-chain-of-marks.md)
- [Whose fault a known issue is](whose-fault-it-is.md)
- [Permits: how home knows that a site still wants a statement](permits.md)
- [Keeping transactions in the site](transactions-in-the-site.md)
- [Reads in a transaction that has written](reads-after-writes.md)
- [`now()` inside a transaction](time-of-a-transaction.md)
- [Stale saves: ask the log and PostgreSQL](stale-saves-by-log-and-probe.md), which supersedes [a second look at what a
  transaction has read](lost-updates.md), [proving a write independent](proving-writes-independent.md) and [five stricter
  rules](refusing-more-after-a-stale-read.md)
- [Asking PostgreSQL what a statement has changed](the-probe.md)
- [A save in one round trip](one-trip-saves.md), which [whole pages beside a standby](whole-pages.md) called for
- [One path for a commit](one-path-for-a-commit.md)
- [Naming a row's first commit within a seal](first-commit-in-a-seal.md)
- [Judging the check of stale saves by its rule](judging-stale-saves.md), and [closing the ways past
  it](closing-the-stale-save-check.md)
- [The simulator's lost updates, and a planted bug that was none](the-simulators-lost-updates.md)
- [One connection for both kinds of database](one-connection.md)
- [Judging a transaction by the catalog](judging-by-the-catalog.md)
- [Pinning the sessions that run unread code](pinning-unread-code.md)
- [What a reply from PostgreSQL waits for](what-a-reply-waits-for.md)
- [Writers that wait for locks](lock-waits.md)
- [What a write costs PostgreSQL](cost-of-a-write.md)
- [Falling back without feeding on itself](falling-back.md)
- [One deadline for a statement, and what a lost one is told](one-deadline.md)
- [Convoys: many sessions' reads on one connection](convoys.md)
- [Watching logins](watching-logins.md)
- [Logins without a round trip](provisional-logins.md)
- [Defaults that the pool cannot restore](defaults-that-cannot-be-restored.md)
- [Pinning a session as it logs in](pinning-at-login.md)
- [Managed services, passwords that expire, and other databases](managed-services.md)
- [A token for applications that know of none](shared-token.md)
- [Sending the request home](forwarding-requests.md)
- [Who waits for a write](imprints.md)
- [What a failing write costs other readers](cost-of-an-error.md)
- [Holding a read against many pending writes](pending-index.md)
- [No read passes a write](no-read-passes-a-write.md), which [the early changes](early-changes.md) have superseded
- [Why a reply overtakes its early changes, and the main job's stall](late-early-changes.md)
- [Leases between the caches of a site](leases-between-neighbours.md)
- [Neighbours without leases](neighbours-without-leases.md)
- [Holding the confirmation for the log](holding-the-confirmation.md)
- [Tokens behind a pooler](tokens-behind-a-pooler.md)
- [A migration's one slow second](a-migrations-second.md)
- [What real applications showed](real-applications.md)
- [The trips of requests that only read](trips-of-reading-requests.md)
- [Drivers' own tests, through a site](drivers-own-tests.md)

## The cache

- [Held rows](held-rows.md)
- [Matching writes against results](predicate-matching.md)
- [Patching results instead of running them again](patching-results.md)
- [Bulk updates at the caches](bulk-updates-at-caches.md)
- [Rows on a cache's disk](rows-on-disk.md)
- [Coming back warm](warm-restart.md)
- [A cold site under full traffic](cold-start.md)
- [Warming, whatever the tables' shape](warming.md)
- [A cold or overloaded cache under the main job](no-cliff.md)
- [Packing a block once](packing-once.md)
- [What a hit costs](hit-path.md)
- [What a read costs in front of PostgreSQL](cost-of-a-routed-read.md)
- [The read path's roofline](the-read-paths-roofline.md)
- [Where a cache's processor time goes](cache-cpu.md)
- [One process to a machine](threads.md)
- [What makes the tail](tail.md)

## The log and the links

- [Safe time, and freshness without clocks](safe-time.md)
- [A paused machine whose clock stands still](paused-clocks.md)
- [One relay a site, and no election](relay-and-membership.md)
- [A lagging partition](lagging-partition.md)
- [The link between sites](link-between-sites.md)
- [When UDP does not pass](when-udp-fails.md)
- [Reaching home through another site](through-another-site.md)
- [A second home](a-second-home.md)
- [Thin links](thin-links.md)

## The built-in database

- [The commit pipeline](commit-pipeline.md)
- [The stages of a write](stages-of-a-write.md)
- [Bulk commits](bulk-commits.md)
- [Applying a write at most once](at-most-once.md)
- [Replicating the database](replication.md)
- [Letting a replacement catch up](catching-up.md)
- [Cluster identity, and disks that cannot be trusted](cluster-identity.md)
- [Telling a torn Raft log from a damaged one](torn-log.md)
- [Who writes a backup, and how new it is](backups.md)
- [The size of a replica](size-of-a-replica.md)
- [Keeping what 0.1.0 stored](released-data.md)

## SQL and sessions

- [The parser, and keeping it off the hot path](parser.md)
- [One executor, for the database and for the caches](executor.md)
- [Planning by cost, and letting plans race](planning-by-cost.md)
- [Pairs, limits over unions, and giving up once](poor-plans.md)
- [Indexes on expressions](expression-indexes.md)
- [Widening the executor for applications written for PostgreSQL](wider-sql.md)
- [Generated columns, extensions' types, citext, ranges and JSON paths](ordinary-columns.md)
- [Running the users' functions in a site](users-functions.md)
- [How rows, keys and values are encoded](value-encodings.md)
- [SQL that we do not know, or read in another way](unknown-sql.md)
- [Answering catalog queries](catalog-queries.md)
- [Dropping and renaming in the built-in store, and setting sequences](reshaping-tables.md)
- [What a statement means while the schema changes](schema-meaning.md)
- [Looking ahead in a client's messages](looking-ahead.md)

## Overload and scale

- [Protecting home](home-budget.md)
- [More reads than CPU](overload.md)
- [Limiting work by bytes and time](work-by-bytes-and-time.md)
- [Limits that follow delay](limits-that-follow-delay.md)
- [Growing to 150 nodes a site](scale.md)
- [A copy on each machine](machines.md)
- [From one site to five](full-size.md)
- [Work and memory within a row, and what an event loop may do](cost-within-a-row.md)
- [Five sites on few machines](five-sites-on-few-machines.md)
- [Measuring in front of PostgreSQL, without tokens](measuring-in-front.md)

## Operating

- [Faults, status and deployment](operating-a-cluster.md)
- [An image and a chart](kubernetes.md)
- [Listing and ending sessions](listing-sessions.md)
- [Taking a table or a statement out of the sites](taking-out.md)
- [Things that look like holes](holes-or-choices.md)
- [Predicting the fit](predicting-the-fit.md)
- [Planned stops, Patroni and standbys](planned-stops.md)
- [Sending clients elsewhere when no home node answers](without-home.md)
- [Settings that change while a node runs](reloading-settings.md)
- [A status page that tells the truth](status-page.md)
- [Showing where clients wait](where-clients-wait.md)
- [Counting statements on the hit path](statement-figures.md)
- [Who a node is, and how long a login lasts](trust.md)
- [Caches that a scheduler starts](interchangeable-caches.md)
- [Starting nodes quickly](start-up.md)

## Correctness before speed

- [Every bug, by its title](bugs.md)
- [What the fixes of wrong answers and lost writes cost](cost-of-the-fixes.md)
- [Epochs: proving that a cache's position is a point of the log](epochs.md)
- [Marks: telling the two logs of a resumed home apart](marks-of-batches.md)
- [A read that is passed through has no label](labels-of-passed-reads.md)
- [Random pipelines, judged by PostgreSQL's rows](generated-outcomes.md)

## Testing

- [The simulator, and what it found](simulator.md)
- [Simulating the sessions, the pool and the mirror](simulating-postgres.md)
- [Judging a real cluster from the outside](fault-checks.md)
- [Faults under TLS, HTTP, COPY, LISTEN and power cuts](faults-around-the-core.md)
- [The promises, held against a recorded load](promises-under-faults.md)
- [Which of the admitted differences are bugs](differences-and-holes.md)
- [Modules and names](modules-and-names.md), with the old names that earlier entries use
- [What the fixes for stale reads cost](cost-of-correctness.md), and [what is left of that](main-job-with-writes.md)
- [Running tests without their fixes](tests-without-their-fixes.md)
- [A suite that fails for a reason](a-suite-that-fails-for-a-reason.md)
- [Comparing answers with PostgreSQL](comparing-with-postgresql.md)
- [Generated sessions](generated-sessions.md)
- [Values against PostgreSQL's regression SQL](values-against-postgresql.md)
- [Replaying real applications' migrations](replaying-migrations.md)
- [Deploying from the manual alone](reading-the-manual.md)

## The workings in detail

These describe mechanisms, constants and formats as they stood shortly before 0.2.0, in more detail than the manual does.

- [Why the guarantees hold](workings/correctness.md)
- [Home in front of PostgreSQL](workings/in-front.md), as it stood before 0.3.0
- [The log](workings/log.md), and [the links between nodes](workings/links.md)
- [The cache](workings/cache.md)
- [The store and the built-in database](workings/database.md), with the files in a home node's folder
- [Overload](workings/overload.md), and [failures at scale](workings/failures.md)
- [The checker](workings/testing.md), [the simulator](workings/simulator.md) and [the load generator](workings/benchmarks.md)

## Earlier figures

- [Three workloads beside a standby, with writes from the site](figures-beside-a-standby.md)
- [Further figures from before 0.3.0](figures-before-0.3.0.md)
- [The figures of the snapshot 0f23840](figures-0f23840.md)
- [The figures of release 0.1.0](figures-0.1.0.md)
- [Failures at scale, as measured on 0.1.0](failures-0.1.0.md)
- [Notes on runs made on the way to 0.2.0](notes-on-runs.md)

# Testing

The [promises](../../docs/guarantees.md) are tested three ways. [The simulator](simulator.md) reaches rare
orders of events, by seed. `./tidemark check` judges real processes from the outside, as a client.
Tests of single modules pin down each mechanism.

```sh
./tidemark test          # every module's tests, 300 simulated seeds and one short fault check
testing/check/scripts/all        # the fault checks on six real clusters: eight minutes, about 16 cores
```

In the modules whose tests start servers, one test class runs for every five cores, and
`-DslowTestForks=1` runs one at a time.

The module `drivers` runs [real clients](../../docs/reference/built-in.md) against a cluster. Tests whose programs are
not installed are skipped; `.ci/run` installs them all on Debian.

`FullDiskTest` needs a small file system to itself, and is skipped without one. `.ci/full-disk` makes one and runs it.

## Each promise

The checker tests every row below but the last two, and the simulator has [its own list](simulator.md#what-it-checks).
Most of the checker's writes also add a row, their *receipt*, to a table, so that a later read can tell whether and how often the write was applied.

| promise | what the checker requires | other tests |
|---|---|---|
| Saved writes | Every read at or above a confirmed write's timestamp finds its receipt, the last reads through every node included. | `ReplicationTest`, `DiskDatabaseTest`, `FullDiskTest` |
| No wait for a far cache | During a fault that hits only far caches, home confirms writes in both the first and the second half of it. | |
| Tokens | The label reaches the highest timestamp that the client had seen, or taken from another site. | `TokensTest`, `TokenTest` |
| One snapshot | The rows equal the model's at the label. A `REPEATABLE READ` keeps its first label. | `StaleResultTrapsTest`, `HeldRowsTest`, `KeptResultsTest`, `PatchedResultsTest` |
| Two seconds | The label reaches every commit that any client had confirmed `max_staleness` before the read was sent. | `FreshnessTest`, `SkewedClockTest` |
| Rejoining | The label reaches the `tidemark_recovered_watermark` that the node last showed. | `LogDeliveryTest` |
| Serializable writes | Each statement, cached reads too, got the answer that it gets when the commits run one at a time in timestamp order. A commit is above every label seen before it was sent. | `SerializabilityTest`, `TransactionTest` |
| At most once | No receipt counts above 1. A write that failed has none. One in doubt has all its effects from one timestamp on, or none. | `TransactionsTest`, `RollingRestartTest` |
| An answer in time | A running node answers in 5.25 s, which allows for the client's own delay, and with a documented error. A transaction sent whole never gets `40001`. | |
| Service | Most reads at caches are answered in their site, most writes commit, and every node serves at the end. Where caches hold no rows, `--reread` adds repeated reads; over 20% of the other clients' reads must then still be answered in their site. | `RandomFaultsTest` |
| One history after a restore or a rebuild | | `DevClusterTest`, `RebuildTest` |
| Saved writes, with lost or old disks | | `ClusterIdentityTest`, `RecoveryTest` |

## The same answers as PostgreSQL

The module `conformance` starts a real PostgreSQL, gives both databases the same statements, and
compares rows, column names and types, row counts and SQLSTATEs.

| test | compares |
|---|---|
| `ValuesTest` | text and binary forms, casts and arithmetic, value by value |
| `ExecutorTest` | seeded stories of DDL, writes and queries, and `edges.sql`, on the executor alone |
| `SpellingTest` | `spellings.sql` and random nested queries, respelled and mutated. Each must give the same answer, or `0A000`, and must fail if it fails in PostgreSQL |
| `LibraryTest` | every signature of a function or operator on awkward values, and random regular expressions |
| `ClusterTest` | the same through pgjdbc on a cluster, asking earlier queries again at another site after each write; and what psql and JDBC metadata say of a schema |

A mismatch names its seed. This replays seed 357 and prints its statements; `-Dseeds=5000` runs that
many seeds instead:

```sh
./tidemark test -pl testing/system/conformance -am -Dtest=ExecutorTest -Dseed=357 -Dtrace=true
```

Other tests run a site [in front of PostgreSQL](../../docs/local-reads.md), and compare its replies with PostgreSQL's
byte for byte. They need the locales `en_US` and `sv_SE`, which Debian has in `locales-all`.

| test | covers |
|---|---|
| `ProofTest` | A script of types, collations, settings, schemas, grants, views and policies, with whether each query must be run, kept or passed through. |
| `MixedTypesTest` | Random queries that put columns of every type into every construct. Run more with `-Dseed=10 -Dseeds=12 -Dqueries=20000`. |
| `GeneratedSessionsTest` | Seeded programs of three sessions on a pool of two, with settings, roles, triggers, policies, locks, cursors and pipelines. One that differs is shrunk and printed. Run more with `-Dseed=100 -Dseeds=500`. |
| `KeptAnswersTest`, `ClockTest`, `AuditTest` | The races of kept answers, of `now()` and of audits. |

## The checker

```sh
./tidemark dev --db-nodes 3 --sites eu=80,ap=250 --loss 1 --empty      # then, in another terminal:
./tidemark check --dir .tidemark/dev --seed 7 --duration 120
./tidemark check --judge .tidemark/dev/history.jsonl                   # judge it again
```

It drops and makes three tables named `check_*`, with about 20,000 rows. Each node gets five pgjdbc
clients, some with prepared statements and some with simple queries. All that they send and get goes
into a history, a JSON object a line. The judge replays it on a model that shares no code with the
product, prints how often each promise was checked and broken, and exits with 1 if any was broken.
The seed fixes each client's random draws and the order of the faults, but not the timing.

| operations | |
|---|---|
| Queries | Points; ranges, often empty; a filter on one column; a secondary index; a sum over several partitions; top-N by index and by sort; a grouped join; a left join; whole tables |
| Reads | With no token, the connection's own, or another site's newest by `SET`, comment or `use_token`; `max_staleness` of 0, 0.1, 0.4, 1 and 2 s; pinned snapshots held for up to 3.6 s |
| Small writes | Inserts, upserts, updates of plain and indexed columns, changes of primary key, deletes |
| Bulk writes | About 3,000 rows inserted, deleted, rekeyed or updated, some out of their own `WHERE` |
| Transactions | Sent whole; or a cached read and then a write to the same row (lost update) or another (write skew) |
| Schema | An index made and dropped |
| Searches, with `--wide` | Pipelines of named statements: top-N over 40 shelves or 8 tags, plain, joined, left-joined and grouped, with more rows than a patched result keeps |
| Lone bulk statements, with `--wide` | Up to three at once every 1.5 s, of up to the whole table, by key range, secondary index or `IN` list. The database runs them in pieces and in turn. |

A lone bulk statement has no receipt. If its answer is lost, the judge allows it to have committed once
or not at all, within 20 s, and lets the reads decide.

With `--dir` it also causes faults, each for 1, 3 or 6 s: one at a time, or up to three with
`--overlap`. It kills, stops, wipes, pauses and cuts off caches, relays, leaders and followers, adds a cache,
cuts off or kills a whole site, kills all three replicas, and makes the log slow, lag or stall.

It does not cover `COPY`, the HTTP query port, types other than `bigint`, NULLs, load shedding, or a restore. The
comparison with PostgreSQL in `testing/system/conformance/` covers SQL's meaning, and the simulator varies schemas.

### In front of PostgreSQL

```sh
TIDEMARK_POSTGRES=postgresql://tidemark@localhost/tidemark testing/check/scripts/run '--db-nodes 3' --seed 7
```

The checker notices this mode by itself; `--user`, `--database` and `PGPASSWORD` give its login. It reads
every commit's position and rows from a replication slot of its own, `check_witness`, so its user needs
`REPLICATION` and the server `test_decoding`. That slot does not outlive a failover or a restore, which
`ServerFaultsTest` covers. If the checker is killed, drop the slot.

Each labelled read must equal PostgreSQL's rows at the [seal](../../docs/design.md#seals) after its label, and each confirmed write
must have committed once, at or below its token. Isolation and passed-through reads are PostgreSQL's, and
are not judged. A statement that goes there may deadlock, or wait for the locks of a lost node until 10 s after its loss. One client at
each replica writes only rows of its own, so that some write must commit while a site is cut off.

With `--migrate`, another client changes the busiest table every 2.5 s. It adds and drops columns and indexes,
truncates, runs `VACUUM FULL`, rolls a bulk change back to a savepoint, and drops Tidemark's slot.

### On your own machines

Name the nodes, and cause the faults yourself. List those in a file, a line each, so that the judge
excuses a node that was off, and reports the times to recover.

```sh
export PGPASSWORD=...
./tidemark check --ca secrets/ca.crt --duration 300 --fault-log faults.txt \
    --node db=10.0.0.1:5433:7480 --node db=10.0.0.2:5433:7480 --node db=10.0.0.3:5433:7480 \
    --node eu=10.1.0.1:5433:7480 --node eu=10.1.0.1:5434:7481
```

```text
1799153936.6 1799153941.9 db-2 power loss
1799154137.6 1799154145.7 eu-1,eu-2 cut both ways
```

The numbers are the Unix times at which the fault began and was mended. The checker's own machine
must reach every node throughout.

## Time to recover

The checker reports the worst case of each kind of fault that came alone:

| column | meaning |
|---|---|
| no commit | The longest time in which no write was confirmed anywhere. Its clients alone leave gaps of up to about 0.1 s. |
| no read | The longest time in which some cache that the fault spared answered no read. Its clients wait for tokens and for strong reads, which alone gives gaps of up to about 0.3 s. |
| recovery | From the start of the mending until every node that was hit has confirmed a write and answered a read, a cache from its own site. It includes starting the JVM. |

Times are in seconds, and most are of a single fault, so they show the size and not the spread.

### On separate machines

Three replicas and two caches ran on virtual machines of 8 cores, with TLS and passwords but without systemd. The
caches were 250 ms away with 1% loss and 1,500-byte packets, and kept their rows on disk. The replicas also held
the 133M rows of [the full size](../figures-0f23840.md#at-full-size). The checker ran on a sixth machine for 230 s with
`--speed 2`. A power loss drops all that was not synced to disk. Times are in seconds, and are the worst of each kind.

| Fault | No commit | No read | Recovery |
|---|---|---|---|
| Each replica in turn loses power for 5 s | 1.0 | 0.3 | 9.6 |
| All three lose power for 5 s | 19.1 | 17.4 | 14.2 |
| Each cache in turn loses power for 4 s | 0.0 | 0.6 | 8.4 |
| A replica is cut from the others for 8 s, and not from the caches | 1.2 | 0.0 | 6.8 |
| A replica is paused for 6 s | 0.8 | 0.0 | 0.1 |
| The far site is cut off for 8 s | 0.0 | 0.0 | 1.6 |

No promise was broken in 184,000 statements, of which 24,000 were confirmed writes.

If something else takes the room that a replica frees on a full disk, the replica cannot close
timestamps, so reads are refused too until there is room.

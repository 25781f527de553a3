# Running benchmarks

`./tidemark bench` drives a workload at a fixed rate, times it, and checks every answer against its
label. It is an ordinary PostgreSQL client, so it also runs against PostgreSQL. This page is the method, and
[The figures](../figures-0f23840.md) have the results.

```sh
bench/scripts/standard                        # starts a cluster, loads, warms, times, stops
./tidemark bench --dir D --scale 0.01         # against a running dev cluster
./tidemark bench --site home=127.0.0.1:5432 --site eu=127.0.0.1:5433 --connections 32
```

It loads the data if the database does not hold that workload, scale and seed, and exits with 1 if
an answer is wrong. It creates a table `bench_data` and the workload's tables, and drops only tables
that it made. It runs on Linux. With `--ca` it uses TLS, and it takes a password from `PGPASSWORD`.

## The standard run

`bench/scripts/standard` runs Fernway, a made-up travel site, at scale 0.1: far sites at 80 and 250 ms, 1% loss each way,
three nodes a site, and 60 s timed after at most 180 s of warm-up from empty caches. Its arguments go
to `bench`; the comment at its top lists the environment variables that shape the cluster.

```sh
SCALE=0.01 bench/scripts/standard                       # a smaller machine
bench/scripts/standard --workload tracker --seed 7
bench/scripts/standard --scenario lag --pooled --out lag.json
SERVERS=../older-checkout bench/scripts/standard        # this load against other servers
```

## Workloads

Data and rates grow with `--scale`. At scale 1 each far site reads 240,000 times a second, and there
are 30,000 writes a second. Home makes 95% of them. The rest are transactions sent whole from far
sites, each followed at once by its user's read of what it changed, through any node of the site.

| workload | rows at scale 1 | keys | reads | writes |
|---|---|---|---|---|
| `fernway`, travel | 40M users, 20M bookings, 200,000 hotels in 2,000 cities, 73M nights | integers; (hotel, date) | 35% a hotel, 30% its availability for 1-7 nights, 10% a city's cheapest 20, 25% the user's profile or bookings | prices and stock; bookings |
| `brokerage` | 10M accounts, 40M holdings, 10M orders, 200,000 instruments | text; UUID; (UUID, text) | 45% a quote, 10% a sector's top 10, 25% a portfolio joined to prices, 20% recent orders or the account by email | price ticks; orders |
| `tracker`, issues | 30M tickets in 300,000 projects, 10M members, 10M comments | (text, integer); UUID | 40% a ticket and its reporter, 35% a project's counts by status or its top 15, 25% a member or their comments | status and priority; comments |

Reads choose hotels, cities, instruments and projects with a skew of Zipf 0.99, and writes with Zipf 0.7
over the same ranking. Every second the least popular hotel becomes the most popular and the others move down
one place; cities do so every 10 s. Check-in is exponential with a mean of 30 days ahead.

A user is drawn evenly and makes 40 reads on average, about one a second. Each carries their own
token, which is handed to the connection with `tidemark.use_token` in the same pipeline as the read.
With `--pooled`, connections keep their tokens, which so rise with every read. With `--no-tokens`, no
connection is handed one, as in an application that has changed only its connection string. `--writes-at-sites`
sends home's writes through the far sites too.

## Method

- **Open loop.** Operations fall due as a Poisson process, and latency counts from the time that an
  operation was due. The report shows the generator's own lateness, which is part of every latency.
- **No queueing behind a slow read.** Each read has a connection to itself, and pools grow up to
  `--connections`. `--pipeline N` gives that up for more reads from each generator core.
- **Ramp.** With `--ramp SECONDS` the warm-up starts at 1% of both rates, and multiplies them by the
  same factor each second. A large site needs this, since it cannot warm under full traffic.
- **Percentiles** are of operations that succeeded, to within 1%. The share over 5 ms also counts
  those that failed. Errors are listed by SQLSTATE, or as `lost` (the connection closed), `unsent`
  (no connection within 5 s) or `timeout`.
- **Warm.** `warm s` is the first second from which a site answers 99% of its reads for three seconds
  running. Warm-up ends early after 10 s with 99.95% local and at most 2 database reads per 1,000.
- **Nodes** are sampled once a second: `/metrics`, and CPU time and resident memory where
  `cluster.json` gives a process id. Watermark lag is the generator's clock minus the watermark.

`--out FILE` keeps the whole result, compressed if the name ends in `.gz`, and `--csv FILE` each second's figures.

```sh
./tidemark bench report lag.json
./tidemark bench plot --out lag.svg --title 'A lagging partition' now=lag.json before=old.json
```

## What is checked

An answer is wrong if its rows differ from the workload's model at its label, if its label is below
its token, or if its label is below a write confirmed 2 s before the read began. The last line of a
report counts all answers, those of the warm-up too.

| count | meaning |
|---|---|
| right, wrong | Compared byte for byte. The first five wrong ones are printed beside the right rows. |
| in doubt | A write of unknown outcome touched its rows. After 20 s it can no longer commit, the rows are read back from the database, and the doubt ends. PostgreSQL gives no labels, so there every write leaves doubt for good. |
| not checked | The checker was 3M answers behind, or the generator died or lost its hub. |

If the data has been written to since it was loaded, a run first reads the changing columns back from the database.
Nothing else may write to the workload's tables during a run.

### In front of PostgreSQL

`bench` notices this mode by itself. A write there is told only an upper bound of its position, and a
label stands for [the next seal](../../docs/design.md#seals). So an answer is right if it fits the
model at its label or after some later write. One that fits nowhere is in doubt if it was passed through,
or if writes to its rows overlapped so that their order is unknown; otherwise it is wrong. Writes of
unknown outcome are never settled, and watermark lag is not shown. `./tidemark check` is the exact test.

```sh
POSTGRES=1 bench/scripts/standard      # makes a PostgreSQL from the programs on PATH, and loads it directly
bench/scripts/mirror                   # lists its parts: copying, following, cost and large transactions
```

With a server of your own, load it with `bench load --site home=HOST:5432` before home starts, and wait
until `status` shows no table being copied. The server must trust the user `tidemark` from home.

## Scenarios

`--scenario NAME` adds trouble to the timed part after 15 calm seconds, at the site `--at`, and
prints each target beside what was measured.

| name | what happens |
|---|---|
| `slow` | One partition's usual path stalls for 60 s. |
| `lag` | One partition's records arrive by no path for 60 s. |
| `stall` | None of the log arrives for 60 s, while requests still flow. |
| `cut` | The site is cut off for 10 s. |
| `bulk` | The site caches 300,000 results (`--bulk-rows`), and one `UPDATE` changes all their rows every 10 s for two minutes. |
| `bulk-reads` | The reads of `bulk` with no update, to compare with where memory is short. With little memory, both miss the targets that are relative to the 15 calm seconds. |
| `hot` | One search is read 20,000 times a second over all sites: cold everywhere, then invalidated once, then 100 times a second. |
| `kill` | One of the site's nodes is killed. |
| `restart` | All of its nodes are killed, and started 3 s later. |
| `rolling` | Its nodes are stopped and started in turn. Each gets no requests from just before its stop until its `/readyz` passes. |
| `migrate` | In front of PostgreSQL, the largest table gains, widens and loses columns, and gains and loses an index. |
| `update`, `rewrite`, `lost-slot` | In front of PostgreSQL, one `UPDATE` changes `--bulk-rows` of that table; `VACUUM FULL` rewrites it; or Tidemark's slot is dropped. |
| `all` | `bulk`, `hot` and `lag` together, with a node killed in the middle. |

```sh
bench/scripts/scenarios results lag bulk hot --pooled     # several on one cluster
```

Faults are caused with `./tidemark fault`. On other clusters, `--manual-faults` prints each when it
is due.

## Several generator machines

`bench/scripts/machines` starts each machine's nodes from one layout file, and prints the
`cluster.json` for it. Warm large sites first, with `--read-rate 200 --write-rate 0`: reads that miss
compete with the fetching that ends them.

One generator at home is the **hub**, and up to 255 others join it. Give them all the same
`cluster.json`, with a `host` for each node and no `pid`, and the same rates, times and scenario: the
hub refuses one that differs. Load the data first. Start them in any order.

```sh
./tidemark bench load --dir D --scale 1 --loaders 16
export TIDEMARK_BENCH_JAVA_OPTS="-Xms6g -XX:SoftMaxHeapSize=4g"          # for scale 1
run="./tidemark bench --dir D --connections 256 --ramp 150 --warm-up 180 --duration 600"
$run --hub g0:7000 --generators 52 --drive home=0.5 --out run.json.gz    # on g0, at home
$run --join g0:7000 --drive home=0.5                                     # on g1, at home
$run --join g0:7000 --through eu-host-3                                  # on each of 50 cache machines
```

| option | meaning |
|---|---|
| `--through HOST_OR_NODE,...` | Connect only to these caches, and sample only them. The generator takes the same part of the site's load, a scenario's reads included, as they are of its caches. |
| `--drive SITE=SHARE,...` | Take this part instead. |
| `--start-at EPOCH_SECONDS` | On the hub: begin then, with whoever is ready. Otherwise the run begins 6 s after all are ready, and the hub waits 15 minutes for them. |

The hub prints what part of each site is driven, and then every site's figures each second. Its
report and its result file cover the whole run. It alone reads the starting state, samples the
database, makes a scenario's writes and causes its faults.

Each generator checks all of its own answers. It tells the hub of its writes, and the hub sends
everyone's in commit order, about ten bytes each, ten times a second. That stream goes to each site
once, and down a tree three wide there, through ports that the system chooses. It is plain TCP with
no password; where links lose packets, set `net.ipv4.tcp_congestion_control=bbr` on the generators.

| if this dies | then |
|---|---|
| A generator that joined | Checking pauses until its connection breaks or 30 s pass, and then catches up. Its last few seconds of answers are not checked, and the report names it. Writes are announced 4 s before they are sent, so those that it may have made count as of unknown outcome. |
| The hub | The others drive on, but check nothing more. Give each an `--out` of its own, and `bench report` can join those files. |

A generator that is cut off from the hub for 30 s but still writes makes the others report right
answers as wrong.

## Restarts, cold starts and disks

`bench/scripts/disk` has a part for each of these, which the comment at its top describes. For data that outgrows memory, it
drops the files' pages from the page cache whenever they exceed a cap. That is harsher than a memory
limit, which would keep the hot pages.

## Single parts

| Command | What it measures |
|---|---|
| `bench/scripts/following` | Each far cache's processor time under 30,000 writes a second and no reads. It needs `jq`, `curl` and seven cores. |
| `bench/scripts/ways-in` | The cost of a cached read by each kind of statement, and over HTTP |
| `bench/scripts/threads` | How one cache's hits grow with its threads |
| `cluster/transport/link-benchmark 30` | The lag of the log and of requests over an emulated link, under loss and caps. Set `JAVA_HOME` to a JDK 25. |

`StoreBenchmark` runs the built-in database's replicas in one process, with no client protocol:

```sh
mvn -q -pl home/store -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xmx8g -XX:+UseZGC -cp "home/store/target/classes:home/store/target/test-classes:$(<home/store/target/classpath)" \
  tidemark.store.StoreBenchmark /tmp/store 3 4000000 flood=1000 commits=30000 bulk=300000 failover
```

## Side by side with PostgreSQL and Valkey

`bench/scripts/compare` needs 16 cores, `jq`, and both peers' programs on `PATH`. With fewer than 24
cores, pgbench may be the limit on pipelined hits. The script pins each system to the same cores,
alternates runs, and prints medians, ranges and ratios. The system being read takes 3,000 writes/s.

| part | measures |
|---|---|
| `rate` | The highest rate of each workload at which the p99 stays under 5 ms: one cache in front of PostgreSQL, whose clients carry no tokens, against a hot standby, each on four cores. The load climbs in steps until a rate fails twice, does so again, and then falls until a rate holds for the whole timed period. |
| `reads` | `pgbench -M prepared` point, range and search reads, plain and in pipelines of 16: one node against a hot standby, on one core. |
| `hits` | A hotel's row against Valkey `GET` of 64 bytes, plain and in pipelines of 16, on one core: through `bench hits`, and through each one's own client. |
| `commits` | Durable single-row updates on four cores. |

Except in `rate`, each system runs with the number of clients at which it did best. Nodes warm up on
spare cores, for 3 to 8 s on each kind of read and 40 s on searches, and are then pinned with their
collector and compiler. The settings for PostgreSQL are in `bench/scripts/postgres.sh`.

`./tidemark bench hits` is one light client for both protocols. It draws keys evenly, and does not
have each result described. pgbench does, draws by Zipf, and costs far more than `valkey-benchmark`.
Valkey's writes go to the keys that are read; Tidemark's go to another table, whose log it follows.

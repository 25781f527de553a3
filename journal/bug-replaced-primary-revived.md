# Home went back to a primary whose successor's timeline was no later

**Found by** a tester of the operator's tools, in two ways.

**How it showed.** Two standbys were promoted in turn, and the second had not heard of the first, so both took timeline 2. When the first came
back, home confirmed writes there. In another run the successor went through `pg_upgrade`, which gives it a new system id, and home returned to the primary before it.

**Cause.** Who had been replaced was worked out afresh from the timelines each time, and never recorded.

**Fix.** `TIMELINES` also names each host's successor, until that host is promoted again or the URL drops the successor. A standby that is seen to become
primary replaces any host of the same timeline. If two primaries have one timeline and no promotion was seen, the one that was there first is used.

My first idea was to let the later of two equal timelines always win for good. But a disk that is moved between two hosts keeps its timeline,
and could then never have moved back.

The same tester found that `postgres setup` and `remove` took the first primary in the URL, and so acted on a former one. They now look at every host first,
and refuse two primaries that they cannot tell apart. And when home kept away from a primary, its errors gave only the last host's reason, such as "it is a standby". They now say who replaced it.

That rule first took two names of one server for two primaries. A tester showed that it stopped home after a writer's and a reader's name had changed places, and had the commands refuse two balancers. Hosts that lead to one run of a server now count as one.

A former primary that was rewound and started without `standby.signal` still lost its mark. We tried keeping the mark until a promotion is seen, but by reasoning that refuses a writer's
name that has moved to the successor. [A later fix](bug-copy-took-over.md) tells the two apart, and has home nodes share what they know.

**Tests.** `SuccessionTest`, `FormerPrimaryTest` and `FailoverTest`.

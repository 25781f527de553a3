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

**What is left.** A home node that saw neither promotion cannot tell which of two equal timelines is the later. A replacement has no `TIMELINES`, though the others could tell it in the roll call.

A former primary that is rewound and started without `standby.signal` has its successor's timeline, and loses its mark. A restarted home then uses whichever answers first. We tried keeping the mark until a promotion is seen, but by reasoning that refuses a writer's
name that has moved to the successor, which is the commoner event. `SuccessionTest.aFormerPrimaryThatWasOnlyRewoundStaysReplaced` is expected to fail.

**Tests.** `SuccessionTest`, `FormerPrimaryTest` and `FailoverTest`.

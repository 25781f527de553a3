# Full size in front of PostgreSQL

## The question that one machine left

On 32 cores, one site held 30,000 commits a second and five did not, with the machine full ([the write path](write-path.md#together)). Those sites had 1,000 reads a second and 2M rows.
A site's 240,000 reads take some twenty cores with their generators, and PostgreSQL and three home nodes take twenty more. So only more machines can say:

1. Does one site keep a p99 of 5 ms at 240,000 reads a second, 250 ms away, while home follows 30,000 commits a second on 133M rows, with `fsync` on and four more sites to feed?
2. What breaks first under the three failures, and when the leader is killed?
3. Does home still hold with 750 caches to serve? That is asked only once the first holds.

The smallest cluster for the first two is PostgreSQL and three home nodes of eight cores each, eight such machines for the busy site, and four cores for each light one: 112 cores.

The first cluster's machines had too little to spare at 30,000 reads a second each, and it showed three faults, which are below. A second asks all three questions of the mended code.
It has eleven machines at the busy site, and 23 small caches on each of 32 more, which are added only once the mirror has its copy.

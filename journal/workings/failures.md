# Failures at scale

Some things go wrong only in a large deployment. This page says what Tidemark does about each, and how an
operator sees it. Most can be caused on purpose with a [benchmark scenario](benchmarks.md#scenarios).
[Overload](overload.md) covers clients that ask for too much.

## One of the 64 partitions lags

If the rows of one [partition of the log](log.md#a-slow-or-lagging-partition) stop arriving, its watermark
stops, and so does the site's. But the site still gets a summary of each change in that partition, which
names the keys and columns that changed. The summaries prove right every result that they do not touch,
even a search over all partitions. Only a read of a row that changed in that partition goes home.

It shows in `tidemark_partition_watermark`, and fires `TidemarkPartitionLagging`.

If the whole log stalls, every read that needs newer data goes home. Once that is more than
[home allows the site](cache.md#going-home), its caches refuse the excess themselves.

## One table outruns a site's link

No fault is needed for a site to fall behind: it is enough to write one table faster than the link
carries. Home then sends that site [only summaries of that table](log.md#when-the-link-cannot-carry-the-log),
so only reads of that table go home.

It shows in `tidemark_log_summarized_tables`, and fires `TidemarkLinkTooSmall`.

## One update invalidates 300,000 results

The built-in database sends a bulk update as one record, with its condition and its assignments. Results
are checked against it when they are next read, and held rows are rewritten when they are next used. So
there is no queue of invalidations that could fall behind. In front of PostgreSQL the statement is not known, so the
record has each row's key and changed values, packed into a few bytes. Beyond 4 MB of those once compressed, or 2 MB a second,
it names only ranges, which the sites fetch again. A table that [outruns the stream](../../docs/postgres.md#bulk-changes)
is passed through for a while.

It shows as a jump in `tidemark_invalidations_total`. A backlog would show in
`tidemark_watermark_lag_seconds`, and fire `TidemarkLogBacklog`.

## One query is read 20,000 times a second

Every cache that the query enters keeps its result, and makes it again from held rows after a write. Where
the rows are not held, each cache, each site and home run only one refill of it at a time. Readers whose
floor the old result still meets are served from it meanwhile. Readers whose token has passed the write
must wait for the refill, which is why a token for each user is quicker than one for a whole pool.

The status page lists the busiest queries and what invalidates them. If refills reached home they
would show in `tidemark_db_reads_total`, and fire `TidemarkHomeOverloaded`.

## Every cache of a site restarts

Caches with disks [come back warm](../../docs/operations.md#restarting-and-upgrading), and only the reads of the first second or two go
home. Caches without disks fetch their rows again, within the site's budget at home. Either way the new
processes have yet to compile their code, so reads queue in their clients for some seconds.

## A site is cut off

Writes at home do not notice, since they wait for no cache. The site goes on answering reads until its last
proof of freshness is 2 s old, and then refuses them with `72000`. When the link returns, it fetches the log
that it missed and serves again.

It shows as a missing site on the status page, and fires `TidemarkNodesMissing` and `TidemarkReadsRefused`.

# A very long Parse stalled home, and failed

**Found by** a tester of abandoned writes and crashes.

**How it showed.** A prepared `INSERT` of 60 MiB, within the limit of 64, got `08007` or `53000`. In our run the other home nodes also took its node for stalled, and ended 6 of 18 other clients' transactions.

**Cause.** The first guess was the time that it takes to send. That was the lesser part. A long simple query comes in pieces that nobody reads, but a Parse comes whole, and the pool's one thread
decoded it, folded its case and searched it for migrations, though it counted as unread anyway. By then the site's notice of its deadline had come, and home refused it for not having started.

**Fix.** Home neither decodes nor searches a text of over 4 MiB. Such a message is refused as late only after it has waited a second for a connection. With only the search and one decoding gone, the
others' transactions lived and it still got `53000`. With all of the fix the tester's script passed, in one run.

**Cost.** A prepared migration of over 4 MiB does not take its table out of the publication first, as a simple query of over 1 MiB does not either.

**What is left.** A profile showed 0.2 s of plain copies at home, and a search of 0.3 s in the cache.

**Test.** `LongParseTest` counts what reading 32 MiB allocates, which was 369 MB. The later refusal and the bound on the search have no test of their own.

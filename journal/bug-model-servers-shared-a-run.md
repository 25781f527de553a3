# The simulator's two servers were one run

**Found by** seeds 326, 981 and 989 of `simulate --postgres`.

**How it showed.** The first primary ran on after its standby's promotion. Every home node logged that it had moved to the
new one, and yet a read got the old one's rows 0.1 s later.

**Cause.** The model was wrong. Home knows a run of a server by `pg_postmaster_start_time()`, and uses any host that leads
to the run with the seat, since one server may have two names. The model started both of its servers in the same
microsecond, so the old primary passed for a second name of the new one. It took the first failover of a run, since a
rebuilt standby has a later start. The model also gave a promoted standby a new start, which PostgreSQL does not, so only the
watch's older connection showed the shared one.

**Fix.** No two of the model's servers share a start, and a promotion keeps it. The judge and the product are unchanged.

**Why not the product.** It could compare timelines as well. But tokens, the pool and the election all know a server by
its run, and two real servers share one only if they start in the same microsecond or a machine's memory is cloned.

**Test.** `RoutedRunTest.noReadComesFromAPrimaryThatHasBeenReplaced` has the three seeds, which failed before.

**A planted bug had gone stale.** `postgres-old-primary-used` broke the comparison of timelines, and 600 seeds showed no
read from a former primary, since a seat now goes by its count of successions first. It only seemed caught, by a seed that
fails without it too. It now lets any running primary pass for the one with the seat, which seed 98 is the first to show.

# Without TLS, two caches of one name make their site unready (open)

**Found by** a tester of the operator's tools.

**How it showed.** Beside a running `eu-1`, a second `eu-1` and an `eu-2` were started with no certificates. About 25 s later all three failed `/readyz`, in three runs of three. No answer was wrong, and `status` named the twin. With TLS only one twin was unready, in one run.

**Cause.** By our reading, a node without certificates always counts as one of home's, so the newcomer stands aside. Home has meanwhile given the route to the newest connection.

**Fix and test.** There is neither yet.

# A test of clearing a token depended on how fast it ran

**Found by** two engineers, whose runs of `SessionsTest` failed where the full suite had passed.

**How it showed.** After `use_token('')`, `SHOW tidemark.token` gave a token and not 0. The test passed alone, and failed after the test of migrations that comes before it.

**Cause.** The product did as the manual says. A connection keeps its role's shared token whatever it is handed, so each message raises its token again until that lapses. The test dates from before that rule, and
passed only when its loop took long enough. I first suspected the new check of tableless queries, and then an unplaced position. Printing the call's own result showed 0 there, and the same older token after each of three clears.

**Fix.** The test wants 0 from the call itself, then a token below the one that was handed in, and 0 from `SHOW` once the shared token has lapsed.

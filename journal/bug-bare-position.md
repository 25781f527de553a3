# A bare WAL position read stale after a restore

It stood in the manual as a caveat, and a tester of faults showed it. A position that does not name its server was taken for one of the server that the site knew, which had long passed it. At a cache that had
just restarted, it got `72000`.

**Fix.** A bare position now also asks for a proof of freshness from after it was handed in, as one of an unknown server does. Its write was confirmed before that, whichever the server. Refusing the form would have broken
programs that follow the manual.

A tester of the core then found that such a demand lived only in the session, which handed back the token 1. A request that made no read saved that in its cookie. So a `SET` or `use_token` of a position that
does not name the site's server is passed through, and its reply brings a real token.

**Cost.** A round trip to home for that statement, or for a read that has the position in a comment. Inside a transaction that already has its snapshot, it gives `40001`.

**Test.** `FailoverTest` hands in a bare position that is far too low, and checks the token that comes back.

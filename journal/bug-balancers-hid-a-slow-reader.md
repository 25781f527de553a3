# Behind the shipped balancers, a slow download was cut off

**Found by** a tester of [the fix for slow readers](bug-slow-reader-taken-for-stalled.md).

**How it showed.** A long download that was read at 16 KB a second or less was reset, through nginx and through HAProxy.

**Cause.** A balancer's sockets hold megabytes, and take more only once a third of that is free. So a cache saw no progress for over its minute, and HAProxy saw none for its own.

**Fix.** A cache gives a request with `X-Forwarded-For` an hour, and leaves it to the balancer to end a stalled reader. Both rules allow that 310 s, and limit its send buffer to 256 KB, so that its progress shows.

**Cost.** A stalled download keeps its place for five minutes behind a balancer, and for an hour if a direct client sends that header. The bound on memory is unchanged. One download moves at most about 500 KB for each round trip to its browser, which was not measured.

**Test.** `HttpTest.aClientMayStallForAMinuteAndAProxyForAnHour`. On real processes, downloads of 50 MB that were read at 2, 4, 10 and 100 KB a second for their first 130 s arrived whole through both balancers.

# With the nginx rules, one visitor stopped all of a site's writes

**Found by** a tester of forwarding.

**How it showed.** After two responses with 20 KB of headers, every `POST` got 502 for 10 s.

**Cause.** The rules had smaller buffers than a cache, and nginx counted each failure against the cache. They also forbade all retries, so a dead cache failed a request every 10 s.

**Fix.** Both balancers' rules take heads and silences as long as a cache does, and nginx takes no cache out. It has no setting to retry only what was never sent, except that it does so for a `POST`. So each request passes a hop on loopback as one, and gets its own method back there.

**Cost.** One more local hop. nginx has no health checks, so a cache whose machine is gone costs its share of requests 2 s each, and one that is cut off from home answers its share with 503.

**Test.** `ForwardingTest.aBalancerRoutesByTheGivenRulesAndSendsNothingTwice`.
